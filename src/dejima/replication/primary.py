"""The primary's side of replication: which standbys are in sync, and what they have all answered."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from dejima.backends.connect import get_sqlite_path
from dejima.config.launch import PeerLaunch
from dejima.errors import ReplacedError, StorageError
from dejima.protocol.consensus.witness_messages import ReplicaConfiguration
from dejima.protocol.interface import ReplicaStatus
from dejima.protocol.recovery import recover_state
from dejima.replication.election import REQUEST_TIMEOUT_SECONDS, ProvisionalConfiguration
from dejima.replication.keep_alive import KeepAliveSender
from dejima.replication.messages import Inspect, KeepAlive, StandbyClient, StandbyState
from dejima.replication.register import ConfigurationRegister
from dejima.replication.replicator import Replicator
from dejima.replication.standby_link import StandbyLink
from dejima.runtime.writer import LogWriter
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import MirrorUnavailableError
from dejima.storage.replay import read_current_records

TICK_SECONDS = 0.025
DISK_TIMEOUT_SECONDS = 5.0
SWITCHOVER_TIMEOUT_SECONDS = 30.0
WITNESS_RECOVERY_SECONDS = 2.0
"""Witnesses that take longer to recover presumably wait for one that is down."""

logger = logging.getLogger(__name__)


class Primary(Replicator[StandbyLink]):
    """A round ends once every standby that could be promoted has answered a request sent after its start.

    That makes the round's frame durable, and proves that no other replica had taken over at its start.
    """

    keep_alive_sender_type = KeepAliveSender

    def __init__(
        self,
        launch: PeerLaunch,
        local: LogDirectory,
        configuration: ReplicaConfiguration,
        former_primary: int,
        register: ConfigurationRegister,
        create_client: Callable[[int], StandbyClient],
        report_failure: Callable[[BaseException], None],
    ) -> None:
        super().__init__(local, report_failure)
        self.epoch = configuration.epoch
        self.is_provisional = isinstance(configuration, ProvisionalConfiguration)
        self.database_path: Path | None = get_sqlite_path(launch.database_url)
        self.has_database = asyncio.Event()
        self.read_retention_time: Callable[[], float] = time.time
        self.get_configuration_digest: Callable[[], bytes] = bytes
        self.is_vouched: Callable[[], bool] = lambda: False
        self.has_direct_changes: Callable[[StandbyLink], bool] = lambda link: True
        self.availability_listeners.append(_log_availability)
        self.switchover_event = asyncio.Event()
        self.create_client = create_client
        self._index = launch.replica_index
        self._min_copy_count = launch.min_log_copies
        self._timeout_tick_count = launch.alliance.settings.unreachable_timeout_ms / 2000 / TICK_SECONDS
        self._register = register
        self._indexes_by_address: dict[str, int] = {}
        indexes = [index for index in range(launch.replica_count) if index != self._index]
        self.links = [StandbyLink(self, index, self._create_persistent_client(index)) for index in indexes]
        for link in self.links:
            link.failure = "it was replaced" if link.index == former_primary else ""
        self._in_sync = {link for link in self.links if link.index in configuration.in_sync}
        self._required = set(self._in_sync)
        """Also has the standbys whose addition is proposed, because it may be chosen."""
        self._was_promoted_alone = not self._in_sync
        self._has_unlisted_replica = len(self._in_sync) + 1 < len(configuration.in_sync)
        self._silent_tick_counts = dict.fromkeys(self.links, 0)
        self._used_logs: set[tuple[int, int]] = set()
        """The replica index and next sequence number of each log that is known to have commits or votes."""
        self._review_event = asyncio.Event()
        self._loop_time = time.monotonic()
        self._keep_alive_senders = {
            link: self.keep_alive_sender_type(self._create_persistent_client(link.index), self.epoch)
            for link in self.links
        }
        self._update_keep_alives()
        for sender in self._keep_alive_senders.values():
            sender.start(lambda: self._loop_time)

    def _create_persistent_client(self, index: int) -> StandbyClient:
        """Return a client that follows a reload of the standby's address when it reconnects."""
        client = self.create_client(index)
        client.get_configured_address = lambda: self._find_address(index)
        return client

    def _find_address(self, index: int) -> str | None:
        """Return None for an address that another standby has had, whose disk could then count twice."""
        for link in self.links:
            self._indexes_by_address.setdefault(link.get_address(), link.index)
        try:
            address = self.create_client(index).get_address()
        except IndexError:  # A publication lists fewer standbys.
            return None
        return address if self._indexes_by_address.setdefault(address, index) == index else None

    async def replicate_log(self) -> None:
        """Return once every in-sync standby has all of `local`, whose commits may then become visible."""
        work = [
            self._count_ticks(),
            self._wait_for_witnesses() if self.is_provisional else self._change_membership(),
            self._watch_witness_recovery(),
            *(link.replicate_log() for link in self.links),
        ]
        for coroutine in work:
            self.start_task(coroutine)
        while self._has_unlisted_replica or not all(link.has_log for link in self._required):
            await asyncio.sleep(TICK_SECONDS / 5)

    async def check_not_replaced(self) -> None:
        """Raise `ReplacedError` if another replica has taken over. It is for use before `has_database`."""
        while not self.is_provisional:
            with suppress(TimeoutError):
                async with asyncio.timeout(WITNESS_RECOVERY_SECONDS):
                    if (await self._register.peek_configuration()).epoch != self.epoch:
                        await self._validate_epoch()
                    return
            if all(await asyncio.gather(*map(_is_still_following, self._required))):
                return
            if self._allows_provisional_election() and await self._are_standbys_reachable():
                raise ReplacedError("a standby has restarted, and the witnesses cannot recover")
        for link in list(self._in_sync):  # One that takes over, or follows another, closes this connection.
            try:
                await asyncio.to_thread(link.client.describe_log)
            except MirrorUnavailableError as error:
                raise ReplacedError(f"replica {link.index} no longer grants the provisional epoch") from error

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
            if not (self._is_silent(link) or self._keep_alive_senders[link].state.is_outdated)
        )

    def are_successors_informed(self) -> bool:
        """Return whether each standby that could take over has the current `get_configuration_digest`."""
        digest, senders = self.get_configuration_digest(), self._keep_alive_senders
        return all(
            self._is_silent(link) or senders[link].delivered_digest == digest for link in self._in_sync
        )

    def list_snapshot_sources(self) -> list[StandbyClient]:
        """Return the clients of the standbys that have the log. They are idle until `has_database` is set."""
        return [link.client for link in self.links if link.is_waiting_for_database]

    async def watch_disk(self, writer: LogWriter) -> None:
        """Give way to a standby if one sync of `writer` outlasts `DISK_TIMEOUT_SECONDS`."""
        while True:
            blocked_sync = writer.blocked_sync
            await asyncio.sleep(DISK_TIMEOUT_SECONDS)
            writer.check_completion()
            if blocked_sync is not None and blocked_sync == writer.blocked_sync and self.list_successors():
                return self.step_down("a sync of the log has not finished")

    def confirm_epoch(self, callback: Callable[[bool], None]) -> None:
        """Call `callback` with True if this replica is still the primary now, or False if that is unknown."""
        if not self.is_available:
            return callback(False)
        self._confirmations.append((self.round_number + 1, callback))
        self._start_round(None)

    def describe_replicas(self) -> list[ReplicaStatus]:
        statuses = {self._index: ReplicaStatus("primary", 0)}
        for link in self.links:
            is_in_sync = link.is_streaming and link in self._in_sync and self.has_direct_changes(link)
            role = "in_sync" if is_in_sync else "catching_up"
            if self._keep_alive_senders[link].state.is_outdated:
                role = "outdated"
            is_reachable = link.is_following and not (link.is_streaming and self._is_silent(link))
            frame_lag = max(0, self.local.next_sequence - link.next_sequence)
            statuses[link.index] = ReplicaStatus(role if is_reachable else "unreachable", frame_lag)
        return [statuses[index] for index in sorted(statuses)]

    # For the links.

    async def authorize_repair(self, link: StandbyLink, state: StandbyState) -> None:
        """Return if this replica may overwrite the log of a standby that has just begun to follow it."""
        is_resuming = state.verified_epoch == self.epoch
        if self.is_provisional and not is_resuming:
            raise ReplacedError(f"replica {link.index} no longer grants the provisional epoch")
        if is_resuming and not self.is_provisional:
            return  # It has followed no other primary since this one last overwrote its log.
        index, next_sequence = link.index, state.next_sequence
        # Unless this replica may write alone, one more frame is a first frame that it had not synced.
        max_sequence = self.local.next_sequence + (self._min_copy_count > 1)
        # The election has compared the logs of the other in-sync replicas with this one.
        is_uncompared = self._was_promoted_alone or self.is_provisional or link not in self._in_sync
        is_at_risk = is_uncompared and next_sequence > 0 and not self.is_vouched()
        may_be_best_copy = is_at_risk and (next_sequence > max_sequence or self._is_log_fenced())
        log_id = index, next_sequence
        if may_be_best_copy and (
            log_id in self._used_logs or await asyncio.to_thread(_is_log_used, link.client)
        ):
            self._used_logs.add(log_id)
            raise MirrorUnavailableError(f"replica {index} keeps its log until this one is vouched for")
        if not self.is_provisional:
            await self._validate_epoch()

    def finish_rounds(self) -> None:
        if len(self._in_sync) + 1 >= self._min_copy_count:
            super().finish_rounds()

    def review_standbys(self) -> None:
        self._review_event.set()

    def _update_keep_alives(self) -> None:
        """Rank the standbys, so that the best one takes over without delay and without competition."""

        def rate_standby(link: StandbyLink) -> tuple[bool, ...]:
            state = self._keep_alive_senders[link].state
            is_eligible = link in self._in_sync, not state.is_outdated
            return *is_eligible, self.has_direct_changes(link), state.wants_switchover, state.is_warm

        for rank, link in enumerate(sorted(self.links, key=rate_standby, reverse=True)):
            self._keep_alive_senders[link].request = KeepAlive(
                self.epoch, rank, self.get_configuration_digest()
            )

    def _is_log_fenced(self) -> bool:
        """Such a log grows with each start, so its length says nothing about its commits."""
        return bool(recover_state(read_current_records(self.local)).identity.fence_reason)

    def _is_silent(self, link: StandbyLink) -> bool:
        return bool(link.failure) or self._silent_tick_counts[link] > self._timeout_tick_count

    async def _count_ticks(self) -> None:
        """Timeouts count ticks, so that a stall of this process is not blamed on a standby."""
        awaited_rounds = dict.fromkeys(self.links, 0)
        stalled_tick_count = 0
        while True:
            await asyncio.sleep(TICK_SECONDS)
            self._loop_time = time.monotonic()
            for link in self.links:
                if link.answered_round >= awaited_rounds[link] or link.is_waiting_for_database:
                    awaited_rounds[link], self._silent_tick_counts[link] = self.round_number, 0
                else:
                    self._silent_tick_counts[link] += 1
            is_stalled = len(self._in_sync) + 1 < self._min_copy_count or any(
                map(self._is_silent, self._required)
            )
            stalled_tick_count = stalled_tick_count + 1 if is_stalled else 0
            self.set_available(stalled_tick_count <= self._timeout_tick_count)
            if any(self._keep_alive_senders[link].state.wants_switchover for link in self._in_sync):
                self.switchover_event.set()
            self._update_keep_alives()
            self.review_standbys()

    async def _wait_for_witnesses(self) -> None:
        """Give way to an ordinary promotion, whose primary can drop a standby."""
        logger.warning("promotion_provisional")
        await self._register.peek_configuration()
        if self.is_vouched():
            self.switchover_event.set()
            await asyncio.sleep(SWITCHOVER_TIMEOUT_SECONDS)
        raise ReplacedError("a majority of the witnesses has recovered")

    async def _watch_witness_recovery(self) -> None:
        """Give way to a provisional election, which can admit a restarted standby without the witnesses."""
        while not self.is_provisional:
            self._register.resend_missed_requests()
            was_needed = self._needs_provisional_election()
            await asyncio.sleep(WITNESS_RECOVERY_SECONDS)
            if was_needed and self._needs_provisional_election():
                raise ReplacedError("a standby has restarted, and the witnesses cannot recover")

    def _needs_provisional_election(self) -> bool:
        is_possible = self._allows_provisional_election()
        # An idle primary starts no round, so it stays available while a standby waits for the witnesses.
        is_blocked = not (self.is_available and all(link.is_authorized for link in self._required))
        return is_possible and is_blocked and all(link.is_following for link in self.links)

    def _allows_provisional_election(self) -> bool:
        base = self._register.get_unconfirmed_configuration()
        return base is not None and base.epoch == self.epoch and len(base.in_sync) > 1

    async def _are_standbys_reachable(self) -> bool:
        for link in self.links:
            with closing(self.create_client(link.index)) as client:
                if not await _is_answering(client):
                    return False
        return True

    async def _change_membership(self) -> None:
        while True:
            await self._review_event.wait()
            self._review_event.clear()
            candidates = self._in_sync.union(
                link for link in self.links if link.is_streaming or link.is_waiting_for_database
            )
            links = {link for link in candidates if not self._is_silent(link)}
            current_links = {link for link in links if link in self._in_sync or self.has_direct_changes(link)}
            if 1 + sum(link.is_following for link in current_links) >= self._min_copy_count:
                links = current_links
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
        while any(
            link.answered_round < round_number and not link.is_waiting_for_database for link in new_links
        ):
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


async def _is_answering(client: StandbyClient) -> bool:
    try:
        await asyncio.to_thread(client.send_request, Inspect(0), REQUEST_TIMEOUT_SECONDS)
    except MirrorUnavailableError:
        return False
    return True


async def _is_still_following(link: StandbyLink) -> bool:
    """A standby that takes over, or follows another primary, first closes the link's idle connection."""
    return link.is_waiting_for_database and link.client.is_connected and await _is_answering(link.client)


def _is_log_used(client: StandbyClient) -> bool:
    """Return False if the standby's log has only starts that ended before any commit or vote."""
    try:
        state = recover_state(read_current_records(client))
    except StorageError:
        return True
    return bool(state.position or state.last_revision or state.identity.is_vouched)


def _log_availability(is_available: bool) -> None:
    if is_available:
        logger.info("standbys_available")
    else:
        logger.error("standbys_unavailable")
