"""Connects a peer's part in verifications to its state machine."""

import asyncio
from collections.abc import Container
from contextlib import nullcontext

from dejima.backends.connect import select_system
from dejima.config.launch import PeerLaunch
from dejima.config.model import Group
from dejima.engine.copies.comparison import TableReport
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.messages import VerifyRequest
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.verification.initiator import Verification
from dejima.server.verification.responder import MAX_BATCH_GROUP_COUNT, MAX_SESSION_COUNT, Responder


class Verifier:
    def __init__(self, launch: PeerLaunch, database: ManagedDatabase, peer: Peer, driver: Driver) -> None:
        self._barrier = barrier = peer.barrier
        self._proposals = peer.reconfiguration.proposals
        self._suspension = peer.reconfiguration.suspensions.epochs.state
        self._tasks: dict[Proposal, asyncio.Task[None]] = {}
        self._driver = driver
        self._barrier_lock = asyncio.Lock()
        scan_lock = (
            asyncio.Lock() if select_system(launch.database_url).has_parallel_queries else nullcontext()
        )
        find_view = peer.reconfiguration.find_view
        self._responders = [
            Responder(
                launch, database, barrier, find_view, driver.schedule_poll, self._barrier_lock, scan_lock
            )
            for _ in range(MAX_SESSION_COUNT)
        ]
        self._verifications: dict[int, Verification] = {}
        self._semaphore = asyncio.Semaphore(MAX_SESSION_COUNT)
        self._background_lock = asyncio.Lock()
        driver.poll_listeners.append(self._handle_poll)

    async def verify_groups(
        self,
        groups: dict[str, Group],
        *,
        proposal: Proposal | None = None,
        is_background: bool = False,
        selected_members: Container[str] | None = None,
    ) -> list[TableReport]:
        """Groups share snapshots, so that one scan of a base table can serve all its views.

        In the background each group has its own, because an old snapshot slows the updates of hot rows.
        """
        reports: dict[str, list[TableReport]] = {}

        async def verify_batch(names: list[str]) -> None:
            async with self._background_lock if is_background else self._semaphore:
                verification = Verification(
                    {name: groups[name] for name in names},
                    self._barrier,
                    self._driver.schedule_poll,
                    frozenset(proposal.suspended_members)
                    if proposal
                    else self._suspension.list_suspended_members(),
                    is_proposed=proposal is not None,
                    is_background=is_background,
                    selected_members=selected_members,
                )
                self._verifications[verification.session] = verification
                try:
                    reports.update(await verification.compare_tables())
                finally:
                    del self._verifications[verification.session]
            await asyncio.gather(*(verify_batch([name]) for name in verification.list_coupled_failures()))

        names, size = list(groups), 1 if is_background else MAX_BATCH_GROUP_COUNT
        await asyncio.gather(
            *(verify_batch(names[start : start + size]) for start in range(0, len(names), size))
        )
        return [report for name in names for report in reports[name]]

    def explain_refusals(self) -> None:
        """Start to locate the differences of refused changes. That takes scans, so call it only on demand."""
        for proposal in self._proposals.values():
            if (
                proposal.offer.is_requested
                and proposal.is_refused()
                and proposal.differences is None
                and proposal not in self._tasks
            ):
                self._tasks[proposal] = asyncio.create_task(self._locate_differences(proposal))

    async def _locate_differences(self, proposal: Proposal) -> None:
        target = proposal.target
        has_copies = proposal.copy is not None
        reports = (
            await self.verify_groups({target.group: target.definition}, proposal=proposal)
            if has_copies
            else []
        )
        proposal.differences = [
            line for report in reports for line in (*report.differences, report.error) if line
        ]
        del self._tasks[proposal]

    def _handle_poll(self) -> None:
        barrier = self._barrier
        while barrier.inbox:
            sender, message = barrier.inbox.popleft()
            if isinstance(message, VerifyRequest):
                is_delayed = any(each.delays_background_sessions() for each in self._responders)
                responder = self._select_responder((sender, message.session))
                responder.handle_request(
                    sender, message, may_start=not (message.is_background and is_delayed)
                )
            elif message.session in self._verifications:
                self._verifications[message.session].handle_reply(sender, message)
        if self._barrier_lock.locked():
            for responder in self._responders:
                if responder.barrier_event is not None and barrier.is_reached():
                    responder.barrier_event.set()

    def _select_responder(self, session: tuple[str, int]) -> Responder:
        """Return the responder of `session`, or else a free one, or else a busy one, which refuses it."""
        return min(self._responders, key=lambda other: (other.session != session, other.session is not None))
