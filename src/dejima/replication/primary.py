"""The primary's side of replication: which standbys are in sync, and what they have all answered."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable, Coroutine
from pathlib import Path

from msgspec.structs import replace

from dejima.config.launch import PeerLaunch
from dejima.database.connect import get_sqlite_path
from dejima.errors import ReplacedError
from dejima.protocol.interface import ReplicaStatus
from dejima.protocol.witness_messages import ReplicaConfiguration
from dejima.replication.link import KeepAliveSender, StandbyLink
from dejima.replication.messages import StandbyClient
from dejima.replication.register import ConfigurationRegister
from dejima.replication.unlogged_state import UnloggedState
from dejima.runtime.writer import LogWriter
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import LogFrame, MirrorUnavailableError

TICK_SECONDS = 0.025
DISK_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Primary:
    """A round ends once every standby that could be promoted has answered a request sent after its start.

    That makes the round's frame durable, and proves that no other replica had taken over at its start.
    """

    local: LogDirectory

    def __init__(
        self,
        launch: PeerLaunch,
        configuration: ReplicaConfiguration,
        former_primary: int,
        register: ConfigurationRegister,
        create_client: Callable[[int], StandbyClient],
        report_failure: Callable[[BaseException], None],
    ) -> None:
        self.epoch = configuration.epoch
        self.database_path: Path | None = get_sqlite_path(launch.database_url)
        self.has_database = asyncio.Event()
        self.round_number = 0
        self.last_frame: LogFrame | None = None
        """It may not be in `local` yet."""
        self.is_available = True
        """False while rounds cannot end, because too few standbys answer or none can be removed."""
        self.is_vouched: Callable[[], bool] = lambda: False
        self.availability_listeners: list[Callable[[bool], None]] = []
        self.switchover_event = asyncio.Event()
        self.create_client = create_client
        self._index = launch.replica_index
        self._min_copy_count = launch.min_log_copies
        self._timeout_tick_count = launch.alliance.settings.unreachable_timeout_ms / 2000 / TICK_SECONDS
        self._register = register
        self._report_failure = report_failure
        indexes = [index for index in range(launch.replica_count) if index != self._index]
        self._links = [StandbyLink(self, index, create_client(index)) for index in indexes]
        for link in self._links:
            link.failure = "it was replaced" if link.index == former_primary else ""
        self._in_sync = {link for link in self._links if link.index in configuration.in_sync}
        self._required = set(self._in_sync)
        """Also has the standbys whose addition is proposed, because it may be chosen."""
        self._was_promoted_alone = not self._in_sync
        self._has_unlisted_replica = len(self._in_sync) + 1 < len(configuration.in_sync)
        self._write: tuple[int, asyncio.Future[None]] | None = None
        self._confirmations: deque[tuple[int, Callable[[bool], None]]] = deque()
        self._silent_tick_counts = dict.fromkeys(self._links, 0)
        self._review_event = asyncio.Event()
        self._loop_time = time.monotonic()
        self._keep_alive_senders = {
            link: KeepAliveSender(create_client(link.index), self.epoch, lambda: self._loop_time)
            for link in self._links
        }
        self._tasks: list[asyncio.Task[None]] = []

    async def replicate_log(self, local: LogDirectory) -> None:
        """Return once every in-sync standby has all of `local`, whose commits may then become visible."""
        self.local = local
        work = [
            self._count_ticks(),
            self._change_membership(),
            *(link.replicate_log() for link in self._links),
        ]
        for coroutine in work:
            self.start_task(coroutine)
        while self._has_unlisted_replica or not all(link.has_log for link in self._required):
            await asyncio.sleep(TICK_SECONDS / 5)

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        """Run `coroutine` until `close`. Its failure stops the process."""
        self._tasks.append(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._handle_task_end)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def release_standbys(self) -> None:
        """Let a standby take over at once."""
        for sender in self._keep_alive_senders.values():
            sender.close()

    def step_down(self, cause: str) -> None:
        self.release_standbys()  # Closing the database may hang.
        self._report_failure(ReplacedError(cause))

    def list_successors(self) -> list[int]:
        """Return the indexes of the standbys that could take over."""
        return sorted(
            link.index
            for link in self._in_sync
            if not (self._is_silent(link) or self._keep_alive_senders[link].is_outdated)
        )

    def send_unlogged_state(self, state: UnloggedState) -> None:
        for sender in self._keep_alive_senders.values():
            sender.unlogged_state = state

    async def watch_disk(self, writer: LogWriter) -> None:
        """Give way to a standby if one sync of `writer` outlasts `DISK_TIMEOUT_SECONDS`."""
        while True:
            blocked_sync = writer.blocked_sync
            await asyncio.sleep(DISK_TIMEOUT_SECONDS)
            writer.check_completion()
            if blocked_sync is not None and blocked_sync == writer.blocked_sync and self.list_successors():
                return self.step_down("a sync of the log has not finished")

    def start_write(self, frame: LogFrame) -> asyncio.Future[None]:
        """Return a future that is done when `frame` is durable at the standbys. Write one at a time."""
        self.last_frame = frame
        self._write = self.round_number + 1, (future := asyncio.get_running_loop().create_future())
        self._start_round(frame)
        return future

    def confirm_epoch(self, callback: Callable[[bool], None]) -> None:
        """Call `callback` with True if this replica is still the primary now, or False if that is unknown."""
        if not self.is_available:
            return callback(False)
        self._confirmations.append((self.round_number + 1, callback))
        self._start_round(None)

    def describe_replicas(self) -> list[ReplicaStatus]:
        statuses = {self._index: ReplicaStatus("primary", 0)}
        for link in self._links:
            role = "in_sync" if link.is_streaming and link in self._in_sync else "catching_up"
            if self._keep_alive_senders[link].is_outdated:
                role = "outdated"
            is_reachable = link.is_following and not (link.is_streaming and self._is_silent(link))
            frame_lag = max(0, self.local.next_sequence - link.next_sequence)
            statuses[link.index] = ReplicaStatus(role if is_reachable else "unreachable", frame_lag)
        return [statuses[index] for index in sorted(statuses)]

    # For the links.

    async def authorize_repair(self, index: int, next_sequence: int) -> None:
        """Return if this replica may overwrite the log of a standby that has just begun to follow it."""
        if self._was_promoted_alone and not self.is_vouched() and next_sequence > self.local.next_sequence:
            # If this disk is old, that standby has the best remaining copy.
            raise MirrorUnavailableError(
                f"replica {index} keeps its longer log until this one is vouched for"
            )
        await self._validate_epoch()

    def finish_rounds(self) -> None:
        if len(self._in_sync) + 1 < self._min_copy_count:
            return
        round_number = min([link.answered_round for link in self._required], default=self.round_number)
        if self._write is not None and self._write[0] <= round_number:
            (_, future), self._write = self._write, None
            future.set_result(None)
        while self._confirmations and self._confirmations[0][0] <= round_number:
            self._confirmations.popleft()[1](True)

    def review_standbys(self) -> None:
        self._review_event.set()

    def _start_round(self, frame: LogFrame | None) -> None:
        self.round_number += 1
        for link in self._links:
            link.start_round(frame)
        if not self._required:
            self.finish_rounds()

    def _is_silent(self, link: StandbyLink) -> bool:
        return bool(link.failure) or self._silent_tick_counts[link] > self._timeout_tick_count

    async def _count_ticks(self) -> None:
        """Timeouts count ticks, so that a stall of this process is not blamed on a standby."""
        awaited_rounds = dict.fromkeys(self._links, 0)
        stalled_tick_count = 0
        while True:
            await asyncio.sleep(TICK_SECONDS)
            self._loop_time = time.monotonic()
            for link in self._links:
                is_waiting_for_primary = link.has_log and not self.has_database.is_set()
                if link.answered_round >= awaited_rounds[link] or is_waiting_for_primary:
                    awaited_rounds[link], self._silent_tick_counts[link] = self.round_number, 0
                else:
                    self._silent_tick_counts[link] += 1
            is_stalled = len(self._in_sync) + 1 < self._min_copy_count or any(
                map(self._is_silent, self._required)
            )
            stalled_tick_count = stalled_tick_count + 1 if is_stalled else 0
            self._set_available(stalled_tick_count <= self._timeout_tick_count)
            if any(self._keep_alive_senders[link].wants_switchover for link in self._in_sync):
                self.switchover_event.set()
            self.review_standbys()

    def _set_available(self, is_available: bool) -> None:
        if is_available != self.is_available:
            self.is_available = is_available
            logger.log(
                *(
                    (logging.INFO, "standbys_available")
                    if is_available
                    else (logging.ERROR, "standbys_unavailable")
                )
            )
            for listener in self.availability_listeners:
                listener(is_available)
        while self._confirmations and not is_available:
            self._confirmations.popleft()[1](False)

    async def _change_membership(self) -> None:
        while True:
            await self._review_event.wait()
            self._review_event.clear()
            candidates = self._in_sync.union(link for link in self._links if link.is_streaming)
            links = {link for link in candidates if not self._is_silent(link)}
            if 1 + sum(link.is_following for link in links) < self._min_copy_count:
                links |= self._in_sync  # Any of them may be the first to answer again.
            if links != self._in_sync or self._has_unlisted_replica:
                await self._choose_in_sync(links)
            elif any(map(self._is_silent, links)):  # A silent standby may have taken over.
                if (await self._register.peek_configuration()).epoch != self.epoch:
                    await self._validate_epoch()
                await asyncio.sleep(TICK_SECONDS)

    async def _choose_in_sync(self, links: set[StandbyLink]) -> None:
        """A new standby is proposed only once no frame can be durable without it."""
        new_links, round_number = links - self._in_sync, self.round_number
        self._required |= new_links
        while any(link.answered_round < round_number for link in new_links):
            if any(map(self._is_silent, new_links)):
                self._required = set(self._in_sync)
                return self.finish_rounds()
            await asyncio.sleep(TICK_SECONDS / 5)
        in_sync = tuple(sorted([self._index, *(link.index for link in links)]))
        self._check_epoch(
            await self._register.change_configuration(
                lambda current: replace(current, in_sync=in_sync) if current.epoch == self.epoch else current
            )
        )
        self._in_sync, self._required, self._has_unlisted_replica = links, set(links), False
        logger.info("replicas_changed", extra={"in_sync": in_sync})
        self.finish_rounds()

    async def _validate_epoch(self) -> None:
        self._check_epoch(await self._register.change_configuration(lambda current: current))

    def _check_epoch(self, configuration: ReplicaConfiguration) -> None:
        if configuration.epoch != self.epoch:
            raise ReplacedError(f"replica {configuration.primary} has taken over")

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._set_available(False)
            self._report_failure(error)
