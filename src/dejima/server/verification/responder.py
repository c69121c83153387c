"""A member's part in verifications: one snapshot for each, which it summarizes on request."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, closing, nullcontext, suppress
from time import monotonic

from dejima.config.launch import PeerLaunch
from dejima.engine.copies.range_digests import RangeSummary
from dejima.engine.copies.scans import ScanError, ScanPriority, ViewScan
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.messages import SummaryRequest, VerifyReply, VerifyRequest, VerifyState
from dejima.protocol.sequencer.barrier import SnapshotBarrier
from dejima.server.verification.scanner import Scanner

MAX_SESSION_COUNT = 4
"""A peer serves this many verifications at a time, each with a scanner process, and initiates as many."""
MAX_BATCH_GROUP_COUNT = 64
"""One verification covers at most this many groups."""
SILENCE_TIMEOUT_SECONDS = 10.0
"""Either side abandons a verification after this long without a message from the other."""
MAX_HOLD_SECONDS = 0.25
"""Commits wait at most this long for the scanner to open a snapshot."""

logger = logging.getLogger(__name__)


class Responder:
    """Serves one verification at a time. Requests may be lost or repeated."""

    def __init__(
        self,
        launch: PeerLaunch,
        database: ManagedDatabase,
        barrier: SnapshotBarrier,
        find_view: Callable[[str, SummaryRequest], str | None],
        schedule_poll: Callable[[], None],
        barrier_lock: asyncio.Lock,
        parallel_scan_lock: AbstractAsyncContextManager[None],
    ) -> None:
        """All responders of a peer share the locks. `barrier` holds one timestamp."""
        self._parallel_scan_lock = parallel_scan_lock
        self._launch = launch
        self._database = database
        self._barrier = barrier
        self._barrier_lock = barrier_lock
        self._find_view = find_view
        self._schedule_poll = schedule_poll
        self.session: tuple[str, int] | None = None
        """The initiator and its session number."""
        self._reply = VerifyReply("", 0, 0)
        self._requests: asyncio.Queue[tuple[str, VerifyRequest, VerifyReply] | None] = asyncio.Queue()
        """None only shows that the initiator is alive."""
        self._task: asyncio.Task[None] | None = None
        self.barrier_event: asyncio.Event | None = None
        """While this is not None, set it once the barrier is reached."""
        self._start_position = 0
        self._is_background = False
        self._background_time = 0.0
        """When the pause after the last background scan ends."""

    def delays_background_sessions(self) -> bool:
        """A member runs one background scan at a time, and then pauses as long, so its vacuum catches up."""
        return (self.session is not None and self._is_background) or monotonic() < self._background_time

    def handle_request(self, sender: str, request: VerifyRequest, *, may_start: bool) -> None:
        reply = VerifyReply(request.group, request.session, request.sequence)
        if self.session is None and request.sequence == 1 and may_start:
            self.session, self._reply = (sender, request.session), VerifyReply("", 0, 0)
            self._start_position, self._is_background = self._database.position, request.is_background
        if self.session != (sender, request.session):
            reply.state = VerifyState.RUNNING if request.sequence == 1 else VerifyState.FAILED
        elif request.sequence > self._reply.sequence:
            self._reply = reply
            self._requests.put_nowait((sender, request, reply))
            self._task = self._task or asyncio.create_task(self._execute_requests())
            if request.is_last:
                self.session = None
        else:
            reply = self._reply if request.sequence == self._reply.sequence else reply
            self._requests.put_nowait(None)
        self._send_reply(sender, reply)

    async def _execute_requests(self) -> None:
        """Run a scanner until it fails or no verification needs it."""
        try:
            with closing(Scanner()) as scanner, suppress(TimeoutError):
                while True:
                    if entry := await asyncio.wait_for(self._requests.get(), SILENCE_TIMEOUT_SECONDS):
                        sender, request, reply = entry
                        reply.state = await self._execute_request(scanner, sender, request, reply)
                        reply.clock = self._barrier.read_clock()
                        self._send_reply(sender, reply)
        except (ScanError, OSError) as error:
            logger.error("verification_failed", extra={"cause": str(error)})
            if self.session is not None:
                self._reply.state = VerifyState.FAILED
                self._send_reply(self.session[0], self._reply)
        finally:
            self.session, self._task, self._requests = None, None, asyncio.Queue()

    async def _execute_request(
        self, scanner: Scanner, sender: str, request: VerifyRequest, reply: VerifyReply
    ) -> VerifyState:
        if request.is_last:
            await scanner.disconnect_database()
        elif request.timestamp:
            async with self._barrier_lock:
                if not await self._open_snapshot(scanner, request.timestamp):
                    return VerifyState.LATE
        elif not request.tables:
            # The members are acquired one by one, so the first reply does not wait for the scanner to start.
            if request.sequence > 1:
                await scanner.connect_database(self._database.pin_url(self._launch.database_url))
        else:
            reply.summaries = await self._summarize_tables(scanner, sender, request)
        return VerifyState.DONE

    async def _summarize_tables(
        self, scanner: Scanner, sender: str, request: VerifyRequest
    ) -> list[RangeSummary | None]:
        scans = [self._find_scan(sender, table) for table in request.tables]
        if request.is_background:
            priority = ScanPriority.LOW
        else:
            priority = (
                ScanPriority.HIGH if self._database.position == self._start_position else ScanPriority.NORMAL
            )
        start_time = monotonic()
        async with self._parallel_scan_lock if priority is ScanPriority.HIGH else nullcontext():
            summaries = iter(await scanner.summarize_views(list(filter(None, scans)), priority))
        if request.is_background:
            self._background_time = 2 * monotonic() - start_time
        return [next(summaries) if scan else None for scan in scans]

    def _find_scan(self, sender: str, request: SummaryRequest) -> ViewScan | None:
        if (view := self._find_view(sender, request)) is None:
            return None
        try:
            return ViewScan(
                *self._database.adapter.describe_shared_table(view, request.table), request.ranges
            )
        except KeyError:  # A migration has removed the views.
            return None

    async def _open_snapshot(self, scanner: Scanner, timestamp: int) -> bool:
        """Return whether the scanner now sees exactly the shared commits below `timestamp`."""
        if not self._barrier.hold_commits(timestamp):
            return False
        self.barrier_event, timer = asyncio.Event(), None
        self._schedule_poll()
        try:
            await asyncio.wait_for(self.barrier_event.wait(), SILENCE_TIMEOUT_SECONDS)
            timer = asyncio.get_running_loop().call_later(MAX_HOLD_SECONDS, self._release_commits)
            await scanner.open_snapshot()
        finally:
            if timer is not None:
                timer.cancel()
            is_consistent = self._release_commits()
        return is_consistent

    def _release_commits(self) -> bool:
        self.barrier_event = None
        self._schedule_poll()
        return self._barrier.release_commits()

    def _send_reply(self, initiator: str, reply: VerifyReply) -> None:
        self._barrier.send_message(initiator, reply)
        self._schedule_poll()
