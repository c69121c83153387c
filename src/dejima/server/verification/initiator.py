"""Verifies groups: has their members open snapshots at one timestamp, and compares their digests."""

import asyncio
import random
import secrets
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping
from contextlib import suppress
from time import monotonic
from typing import Any

from msgspec.structs import replace

from dejima.config.model import MIN_WIDE_GROUP_SIZE, Group
from dejima.engine.copies.comparison import TableComparison, TableReport
from dejima.engine.copies.range_digests import RangeSummary
from dejima.protocol.membership.groups import compute_fingerprint
from dejima.protocol.messages import SummaryRequest, VerifyReply, VerifyRequest, VerifyState
from dejima.protocol.sequencer.barrier import SnapshotBarrier
from dejima.server.verification.responder import SILENCE_TIMEOUT_SECONDS

RESEND_INTERVAL_SECONDS = 0.2
KEEPALIVE_INTERVAL_SECONDS = SILENCE_TIMEOUT_SECONDS / 10
TIMESTAMP_MARGINS_SECONDS = (0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 2.0)
"""How far each try puts the timestamp ahead of all clocks, so that the request arrives before it passes."""


class Verification:
    """Each member opens one snapshot for all its `groups`, and learns nothing about the others."""

    def __init__(
        self,
        groups: dict[str, Group],
        barrier: SnapshotBarrier,
        schedule_poll: Callable[[], None],
        suspended_members: frozenset[str],
        *,
        is_proposed: bool,
        is_background: bool,
        selected_members: Container[str] | None = None,
    ) -> None:
        """`suspended_members` take no part, and each member checks that it knows the same ones.

        With `selected_members`, only their copies are compared.
        """
        self._suspended_members = {
            name: sorted(suspended_members.intersection(group.members)) for name, group in groups.items()
        }
        self._fingerprints = {
            name: compute_fingerprint(group, self._suspended_members[name]) for name, group in groups.items()
        }

        def is_compared(member: str) -> bool:
            return member not in suspended_members and (
                selected_members is None or member in selected_members
            )

        self._groups = groups = {
            name: replace(group, members=tuple(filter(is_compared, group.members)))
            for name, group in groups.items()
        }
        self._group_names: dict[str, list[str]] = defaultdict(list)
        """By member."""
        for name, group in groups.items():
            for member in group.members:
                self._group_names[member].append(name)
        self._is_proposed = is_proposed
        self._is_background = is_background
        self._barrier = barrier
        self._schedule_poll = schedule_poll
        self.session = secrets.randbits(63)
        self._requests: dict[str, VerifyRequest] = {}
        """The latest request to each member."""
        self._replies: dict[str, VerifyReply] = {}
        self._contact_times: dict[str, float] = {}
        self._errors: dict[str, str] = {}
        """By member, why it takes no further part."""
        self._mismatches: set[tuple[str, str]] = set()
        """The (group, member) pairs where the member has another definition."""
        self._reply_event = asyncio.Event()
        self._resend_seconds = RESEND_INTERVAL_SECONDS * max(1, len(self._group_names) / MIN_WIDE_GROUP_SIZE)
        self._resend_time = self._keepalive_time = monotonic() + RESEND_INTERVAL_SECONDS

    async def compare_tables(self) -> dict[str, list[TableReport]]:
        """Return the reports of each group."""
        comparisons = {
            (name, table): TableComparison(f"{name}_{table}", definition)
            for name, group in self._groups.items()
            for table, definition in group.tables.items()
        }
        try:
            await self._open_snapshots()
            while any(comparison.ranges for comparison in comparisons.values()):
                await self._compare_ranges(comparisons)
        finally:
            for member, request in self._requests.items():
                self._send_request(
                    member, VerifyRequest(request.group, self.session, request.sequence + 1, is_last=True)
                )
        reports: dict[str, list[TableReport]] = {name: [] for name in self._groups}
        for (name, _), comparison in comparisons.items():
            errors = (self._describe_error(name, member) for member in self._groups[name].members)
            comparison.report.error = "; ".join(filter(None, errors))
            comparison.report.suspended_members = self._suspended_members[name]
            reports[name].append(comparison.report)
        return reports

    def list_coupled_failures(self) -> set[str]:
        """Return the groups with a member whose failure may be due to another of its groups."""
        names_by_member = (self._group_names[member] for member in self._errors)
        return {name for names in names_by_member if len(names) > 1 for name in names}

    def _describe_error(self, group: str, member: str) -> str:
        if (group, member) in self._mismatches:
            return f"{member} has another definition of the group or other suspensions in effect"
        return self._errors.get(member, "")

    def handle_reply(self, sender: str, reply: VerifyReply) -> None:
        request = self._requests.get(sender)
        if request is None or reply.sequence != request.sequence:
            return
        self._contact_times[sender] = monotonic()
        if reply.state is VerifyState.FAILED:
            self._errors[sender] = f"{sender} restarted, or could not read its snapshot; see its log"
        if reply.state is not VerifyState.RUNNING:
            self._replies[sender] = reply
            self._reply_event.set()

    async def _open_snapshots(self) -> None:
        members = sorted(self._group_names)
        # A member serves few verifications at a time. Acquiring them in name order prevents a deadlock.
        for member in members:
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

    async def _compare_ranges(self, comparisons: dict[tuple[str, str], TableComparison]) -> None:
        """Advance all unfinished `comparisons` with one request to each member."""
        requests: dict[str, list[SummaryRequest]] = defaultdict(list)
        summaries: dict[tuple[str, str], dict[str, RangeSummary]] = {}
        for (name, table), comparison in comparisons.items():
            if comparison.ranges:
                group, summaries[name, table] = self._groups[name], {}
                fingerprint = self._fingerprints[name]
                for member in group.members:
                    requests[member].append(
                        SummaryRequest(name, fingerprint, self._is_proposed, table, comparison.ranges)
                    )
        replies = await self._call_members(requests, requests)
        for member, reply in replies.items():
            for request, summary in zip(requests[member], reply.summaries, strict=False):
                if summary is not None:
                    summaries[request.group, request.table][member] = summary
        for (name, table), found in summaries.items():
            members = self._groups[name].members
            self._mismatches.update((name, each) for each in members if each in replies and each not in found)
            if found:
                comparisons[name, table].add_summaries(
                    {each: found[each] for each in members if each in found}
                )
            else:
                comparisons[name, table].ranges = None

    async def _call_members(
        self, members: Iterable[str], tables: Mapping[str, list[SummaryRequest]] | None = None, **fields: Any
    ) -> dict[str, VerifyReply]:
        """Return the replies of the `members` that have not failed."""
        members = [member for member in members if member not in self._errors]
        for member in members:
            sequence = self._requests[member].sequence + 1 if member in self._requests else 1
            request = VerifyRequest(self._group_names[member][0], self.session, sequence, **fields)
            request.tables, request.is_background = tables[member] if tables else [], self._is_background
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
            self._resend_time = monotonic() + self._resend_seconds
            if needs_keepalive := monotonic() >= self._keepalive_time:
                self._keepalive_time = monotonic() + KEEPALIVE_INTERVAL_SECONDS
            for member, request in self._requests.items():
                if member not in self._replies:
                    self._send_request(member, request)
                elif needs_keepalive:
                    self._send_request(member, VerifyRequest(request.group, self.session, 0))

    def _send_request(self, member: str, request: VerifyRequest) -> None:
        self._barrier.send_message(member, request)
        self._schedule_poll()
