"""Connects a peer's part in verifications to its state machine."""

import asyncio

from dejima.config.launch import PeerLaunch
from dejima.config.model import Group
from dejima.engine.copies.comparison import TableReport
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.messages import VerifyRequest
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.verification.initiator import Verification
from dejima.server.verification.responder import MAX_SESSION_COUNT, Responder


class Verifier:
    def __init__(self, launch: PeerLaunch, database: ManagedDatabase, peer: Peer, driver: Driver) -> None:
        self._barrier = barrier = peer.barrier
        self._proposals = peer.reconfiguration.proposals
        self._tasks: dict[Proposal, asyncio.Task[None]] = {}
        self._driver = driver
        self._barrier_lock = asyncio.Lock()
        find_view = peer.reconfiguration.find_view
        self._responders = [
            Responder(launch, database, barrier, find_view, driver.schedule_poll, self._barrier_lock)
            for _ in range(MAX_SESSION_COUNT)
        ]
        self._verifications: dict[int, Verification] = {}
        self._semaphore = asyncio.Semaphore(MAX_SESSION_COUNT)
        driver.poll_listeners.append(self._handle_poll)

    async def verify_groups(self, groups: dict[str, Group], is_proposed: bool = False) -> list[TableReport]:
        results = await asyncio.gather(*(self._verify_group(*item, is_proposed) for item in groups.items()))
        return [report for reports in results for report in reports]

    async def _verify_group(self, name: str, group: Group, is_proposed: bool) -> list[TableReport]:
        async with self._semaphore:
            verification = Verification(name, group, self._barrier, self._driver.schedule_poll, is_proposed)
            self._verifications[verification.session] = verification
            try:
                return await verification.compare_tables()
            finally:
                del self._verifications[verification.session]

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
        reports = await self.verify_groups({target.group: target.definition}, True) if has_copies else []
        proposal.differences = [
            line for report in reports for line in (*report.differences, report.error) if line
        ]
        del self._tasks[proposal]

    def _handle_poll(self) -> None:
        barrier = self._barrier
        while barrier.inbox:
            sender, message = barrier.inbox.popleft()
            if isinstance(message, VerifyRequest):
                self._select_responder((sender, message.session)).handle_request(sender, message)
            elif message.session in self._verifications:
                self._verifications[message.session].handle_reply(sender, message)
        if self._barrier_lock.locked():
            for responder in self._responders:
                if responder.barrier_event is not None and barrier.is_reached():
                    responder.barrier_event.set()

    def _select_responder(self, session: tuple[str, int]) -> Responder:
        """Return the responder of `session`, or else a free one, or else a busy one, which refuses it."""
        return min(self._responders, key=lambda other: (other.session != session, other.session is not None))
