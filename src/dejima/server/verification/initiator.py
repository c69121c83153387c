"""Verifies one group: has its members open snapshots at one timestamp, and compares their digests."""

import asyncio
import random
import secrets
from collections.abc import Callable, Iterable
from contextlib import suppress
from time import monotonic
from typing import Any

from dejima.config.model import Group
from dejima.engine.copies.comparison import TableComparison, TableReport
from dejima.protocol.membership.groups import compute_fingerprint
from dejima.protocol.messages import VerifyReply, VerifyRequest, VerifyState
from dejima.protocol.sequencer.barrier import SnapshotBarrier
from dejima.server.verification.responder import SILENCE_TIMEOUT_SECONDS

RESEND_INTERVAL_SECONDS = 0.2
TIMESTAMP_MARGINS_SECONDS = (0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 2.0)
"""How far each try puts the timestamp ahead of all clocks, so that the request arrives before it passes."""

_FAILURE_DESCRIPTIONS = {
    VerifyState.FAILED: "restarted, or could not read its snapshot; see its log",
    VerifyState.MISMATCHED: "has another definition of the group in effect",
}


class Verification:
    def __init__(
        self,
        group_name: str,
        group: Group,
        barrier: SnapshotBarrier,
        schedule_poll: Callable[[], None],
        is_proposed: bool,
    ) -> None:
        self._group_name = group_name
        self._group = group
        self._is_proposed = is_proposed
        self._barrier = barrier
        self._schedule_poll = schedule_poll
        self.session = secrets.randbits(63)
        self._requests: dict[str, VerifyRequest] = {}
        """The latest request to each member."""
        self._replies: dict[str, VerifyReply] = {}
        self._contact_times: dict[str, float] = {}
        self._errors: dict[str, str] = {}
        self._reply_event = asyncio.Event()
        self._resend_time = monotonic() + RESEND_INTERVAL_SECONDS

    async def compare_tables(self) -> list[TableReport]:
        try:
            await self._open_snapshots()
            return [await self._compare_table(table) for table in self._group.tables]
        finally:
            for member, request in self._requests.items():
                self._send_request(
                    member, VerifyRequest(request.group, self.session, request.sequence + 1, is_last=True)
                )

    def handle_reply(self, sender: str, reply: VerifyReply) -> None:
        request = self._requests.get(sender)
        if request is None or reply.sequence != request.sequence:
            return
        self._contact_times[sender] = monotonic()
        if reply.state in _FAILURE_DESCRIPTIONS:
            self._errors[sender] = f"{sender} {_FAILURE_DESCRIPTIONS[reply.state]}"
        if reply.state is not VerifyState.RUNNING:
            self._replies[sender] = reply
            self._reply_event.set()

    async def _open_snapshots(self) -> None:
        members = self._group.members
        # A member serves few verifications at a time. Acquiring them in name order prevents a deadlock.
        for member in sorted(members):
            await self._call_members([member])
        for margin_seconds in TIMESTAMP_MARGINS_SECONDS:
            replies = await self._call_members(members)
            clock = max((reply.clock for reply in replies.values()), default=0)
            replies = await self._call_members(members, timestamp=clock + int(margin_seconds * 1e6))
            late_members = [member for member, reply in replies.items() if reply.state is VerifyState.LATE]
            if not late_members:
                return
            # Each try advances the members' clocks, which can make a concurrent verification late.
            await asyncio.sleep(random.uniform(0, margin_seconds))
        self._errors.update({member: f"{member} is not ready, or is overloaded" for member in late_members})

    async def _compare_table(self, table: str) -> TableReport:
        group, fingerprint = self._group, compute_fingerprint(self._group)
        comparison = TableComparison(f"{self._group_name}_{table}", group.tables[table])
        while ranges := comparison.ranges:
            replies = await self._call_members(
                group.members,
                fingerprint=fingerprint,
                table=table,
                ranges=ranges,
                is_proposed=self._is_proposed,
            )
            summaries = {member: reply.summary for member, reply in replies.items() if reply.summary}
            if not summaries:
                break
            comparison.add_summaries(summaries)
        comparison.report.error = "; ".join(
            self._errors[name] for name in group.members if name in self._errors
        )
        return comparison.report

    async def _call_members(self, members: Iterable[str], **fields: Any) -> dict[str, VerifyReply]:
        """Return the replies of the `members` that have not failed."""
        members = [member for member in members if member not in self._errors]
        for member in members:
            sequence = self._requests[member].sequence + 1 if member in self._requests else 1
            request = VerifyRequest(self._group_name, self.session, sequence, **fields)
            self._requests[member], self._contact_times[member] = request, monotonic()
            self._replies.pop(member, None)
            self._send_request(member, request)
        while waiting := set(members).difference(self._replies, self._errors):
            await self._wait_for_reply()
            for member in waiting:
                if monotonic() - self._contact_times[member] > SILENCE_TIMEOUT_SECONDS:
                    self._errors[member] = f"{member} does not answer"
        return {member: self._replies[member] for member in members if member not in self._errors}

    async def _wait_for_reply(self) -> None:
        self._reply_event.clear()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._reply_event.wait(), RESEND_INTERVAL_SECONDS)
        if monotonic() >= self._resend_time:
            self._resend_time = monotonic() + RESEND_INTERVAL_SECONDS
            for member, request in self._requests.items():
                keepalive = VerifyRequest(request.group, self.session, 0)
                self._send_request(member, keepalive if member in self._replies else request)

    def _send_request(self, member: str, request: VerifyRequest) -> None:
        self._barrier.send_message(member, request)
        self._schedule_poll()
