"""The `PeerService` of a real process."""

import asyncio
import logging
import re
import uuid
from collections.abc import Callable, Container, Mapping
from functools import partial
from time import monotonic, time
from typing import TYPE_CHECKING, TypeVar, TypeVarTuple, cast

from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch
from dejima.config.model import Alliance, Group
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.copies.comparison import TableReport
from dejima.engine.engine import Engine
from dejima.engine.interface import Reader
from dejima.engine.migrations.steps import CONFLICT_CAUSE
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.changes import LockSet
from dejima.model.timings import Timings
from dejima.model.transactions import Outcome, Refusal, Statement, Status, TransactionRequest
from dejima.protocol.clock import TICK_SECONDS
from dejima.protocol.interface import Captured, PeerStatus, ReplyCallback
from dejima.protocol.membership.installation import STALE_READ_CAUSE, InstallationRequest
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.suspension.state import is_suspension
from dejima.protocol.messages import Stage
from dejima.protocol.peer import Peer
from dejima.receipts.rows import BatchKey
from dejima.runtime.driver import Driver
from dejima.server.partial_copies import compile_name_pattern, find_partial_read_refusal
from dejima.server.verification.verifier import Verifier

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase
    from dejima.backends.postgresql.sessions.database import SessionDatabase

DATABASE_CHECK_SECONDS = 1.0
PROBE_INTERVAL_SECONDS = 0.2
PROBE_POLL_SECONDS = 0.002
MAX_PROBE_WAIT_SECONDS = 1.5
DRAIN_TIMEOUT_SECONDS = 3.0
DRAIN_CHECK_SECONDS = 0.01
REOPEN_POLL_SECONDS = 0.01

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


def _log_epochs(epochs: Mapping[str, int]) -> None:
    for member, epoch in epochs.items():
        logger.info(
            "member_suspended" if is_suspension(epoch) else "member_resumed", extra={"member": member}
        )


class RunningPeer:
    def __init__(
        self,
        launch: PeerLaunch,
        peer: Peer,
        database: ManagedDatabase,
        driver: Driver,
        history: TimelineHistory,
    ) -> None:
        self.history = history
        self.name = launch.name
        self.alliance = peer.alliance
        self.rules_version = 0
        self.deferred_reads: list[Callable[[], None]] | None = None
        self._peer = peer
        self._database = database
        self._driver = driver
        self._verifier = Verifier(launch, database, peer, driver)
        self._is_draining = False
        self._has_successor = False
        """A standby will resolve the attempts that are open when this process stops."""
        self._next_probe_time = 0.0
        self.add_process_status: Callable[[PeerStatus], None] = lambda _: None
        self.load_migration_checker: Callable[[Alliance, Callable[[], None]], None]
        self.compute_receipt_lags: Callable[[], dict[str, float]] = dict
        self.on_missing_batches: Callable[[list[BatchKey]], None]
        self._commit_listeners: list[Callable[[], None]] = []
        self._announced_position = peer.position
        driver.poll_listeners.append(self._announce_commits)
        if peer.position == history.upgrade_position:
            peer.reconfiguration.mark_copies_as_partial()
        peer.reconfiguration.listeners.append(self._handle_reconfiguration)
        peer.reconfiguration.suspensions.epochs.listeners.append(_log_epochs)
        peer.reconfiguration.find_read_refusal = self.find_read_refusal
        self.partial_copy_pattern = self._compile_partial_copy_pattern()

    def check_launch(self, launch: Launch, on_finished: Callable[[str], None]) -> None:
        self.install_launch(launch, lambda: None, on_finished, is_dry_run=True)

    def install_launch(
        self,
        launch: Launch,
        activate: Callable[[], None],
        on_finished: Callable[[str], None],
        *,
        is_dry_run: bool = False,
    ) -> None:
        assert isinstance(launch, PeerLaunch)
        request = InstallationRequest(
            Files(launch.alliance, launch.peer), activate, on_finished, is_dry_run=is_dry_run
        )
        self._peer.reconfiguration.request_installation(request)
        self._driver.schedule_poll()

    def run_migration(self, script: str, reply: ReplyCallback, read_locks: LockSet, position: int) -> None:
        def send_outcome(cause: str) -> None:
            refusal = Refusal(Status.INVALID, "migration_refused", cause, self.name)
            if cause == STALE_READ_CAUSE or CONFLICT_CAUSE in cause:
                refusal = replace(refusal, status=Status.OVERLOADED, code="conflict")
            reply(Outcome(refusal.status, error=refusal) if cause else Outcome(Status.COMMITTED))

        if not script:
            return self.load_migration_checker(self.alliance, partial(send_outcome, ""))
        files, refusal = self._peer.reconfiguration.get_settled_files(), self._check_admission(None)
        if files is None or refusal is not None:
            refusal = refusal or self._create_refusal("not_ready", "is starting or installing other files")
            return reply(Outcome(refusal.status, error=refusal))
        config = replace(
            files.config, migration_sql=f"/* {uuid.uuid4()} */ {script}"
        )  # Equal scripts run once.
        request = InstallationRequest(
            Files(files.alliance, config), on_finished=send_outcome, reads=(read_locks, position)
        )
        self._call_peer(self._peer.reconfiguration.request_installation, request)

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        return self.partial_copy_pattern

    def find_read_refusal(self, sql: str) -> Refusal | None:
        pattern = self.partial_copy_pattern
        return None if pattern is None else find_partial_read_refusal(pattern, sql, self.name)

    def _handle_reconfiguration(self) -> None:
        self.alliance = self._peer.alliance
        self.partial_copy_pattern = self._compile_partial_copy_pattern()
        self.rules_version += 1
        reads, self.deferred_reads = self.deferred_reads, None
        for read in reads or ():
            asyncio.get_running_loop().call_soon(read)

    def defer_reads(self) -> None:
        """Outdate the running reads, and make new ones wait for the end of the reconfiguration."""
        self.rules_version += 1
        self.deferred_reads = self.deferred_reads or []

    def _compile_partial_copy_pattern(self) -> re.Pattern[str] | None:
        records, adapter = self._peer.reconfiguration.records.values(), self._database.adapter
        if not (tables := {table for record in records for table in record.copied_tables}):
            return None
        assert isinstance(adapter, Engine)
        started = [record for record in records if record.stage is Stage.STARTED]
        complete_views = {
            f"{record.group}_{table}" for record in started for table in record.definition.tables
        }
        return compile_name_pattern(adapter.executor.backend.catalog, tables, complete_views)

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        refusal = self._check_admission(request.idempotency_key)
        self._call_peer(self._peer.submit, request, reply, time(), refusal)

    async def get_outcome(self, idempotency_key: str) -> Outcome | None:
        outcome: asyncio.Future[Outcome | None] = asyncio.get_running_loop().create_future()
        self._call_peer(self._peer.find_outcome, idempotency_key, outcome.set_result)
        return await asyncio.shield(outcome)

    def get_postgresql_adapter(self) -> "PostgresqlDatabase":
        return cast("PostgresqlDatabase", self._database.adapter)

    async def wait_for_session_database(self) -> "SessionDatabase":
        while self.get_postgresql_adapter().sessions.is_closed or self.deferred_reads is not None:
            await asyncio.sleep(REOPEN_POLL_SECONDS)
        return self.get_postgresql_adapter().sessions

    def is_current(self) -> bool:
        return True

    async def wait_until_current(self) -> None:
        """This process is the peer."""

    def get_position(self) -> int:
        return self._peer.position

    def begin_session(self, on_abort: ReplyCallback | None = None, age_seconds: float = 0.0) -> int:
        return self._peer.begin_session(time(), on_abort, age_seconds)

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> bool:
        is_granted = self._peer.acquire_statement_locks(
            session_id, locks, snapshot_position, reply, time(), lock_timeout_seconds
        )
        if not is_granted:
            self._driver.schedule_poll()
        return is_granted

    def execute_in_session(
        self,
        session_id: int,
        statement: Statement,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> None:
        if refusal := self.find_read_refusal(statement.sql):
            return reply(Outcome(refusal.status, error=refusal))
        self._call_peer(
            self._peer.execute_in_session, session_id, statement, reply, time(), lock_timeout_seconds
        )

    def cancel_session_request(self, session_id: int) -> None:
        self._call_peer(self._peer.cancel_session_request, session_id, time())

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        self._call_peer(self._peer.rollback_session, session_id, statement_count, time())

    def commit_session(
        self, session_id: int, captured: Captured | None, idempotency_key: str | None, reply: ReplyCallback
    ) -> None:
        refusal = self._check_admission(idempotency_key)
        self._call_peer(
            self._peer.commit_session, session_id, captured, idempotency_key, reply, time(), refusal
        )

    def close_session(self, session_id: int) -> None:
        self._call_peer(self._peer.close_session, session_id, time())

    def open_reader(self) -> Reader:
        return self._database.adapter.open_reader()

    async def watch_database(self) -> None:
        """Check the database periodically, and refuse attempts while it has a problem."""
        while not self._is_draining:
            has_problem = bool(self._database.adapter.get_problem())
            refusal = self._create_refusal("database_unavailable", "cannot write to its database")
            self._peer.refuse_new_attempts(refusal if has_problem else None)
            self._call_peer(self._peer.submit_server_check)
            await asyncio.sleep(DATABASE_CHECK_SECONDS)

    async def verify_groups(
        self,
        groups: dict[str, Group],
        *,
        is_background: bool = False,
        selected_members: Container[str] | None = None,
    ) -> list[TableReport]:
        return await self._verifier.verify_groups(
            groups, is_background=is_background, selected_members=selected_members
        )

    def set_late_outcome_listener(self, listener: ReplyCallback) -> None:
        self._peer.set_late_outcome_listener(listener)

    def add_commit_listener(self, listener: Callable[[], None]) -> None:
        self._commit_listeners.append(listener)

    def is_ready(self) -> bool:
        return self._peer.is_ready() and not (self._is_draining or self._driver.is_stopped)

    async def probe_nodes(self) -> None:
        if monotonic() >= self._next_probe_time:
            self._next_probe_time = monotonic() + PROBE_INTERVAL_SECONDS
            self._call_peer(self._peer.probe_neighbors, time())
        is_undecided, deadline = self._peer.watch_probes(), monotonic() + MAX_PROBE_WAIT_SECONDS
        delay_seconds = PROBE_POLL_SECONDS
        while self.is_ready() and self._driver.writer.is_mirror_available and monotonic() < deadline:
            if not is_undecided():
                return
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, TICK_SECONDS)

    def release_group(self, name: str, on_finished: Callable[[str], None]) -> None:
        self._call_peer(self._peer.reconfiguration.release_group, name, on_finished)

    def set_maintenance(self, on_finished: Callable[[str], None], *, is_enabled: bool) -> None:
        suspensions = self._peer.reconfiguration.suspensions
        self._call_peer(lambda: suspensions.set_maintenance(on_finished, is_enabled=is_enabled))

    def request_receipt_batches(self, keys: list[BatchKey]) -> None:
        self.on_missing_batches(keys)

    def get_status(self) -> PeerStatus:
        self._verifier.explain_refusals()
        status = self._peer.get_status(time())
        self.add_process_status(status)
        status.database_problem = self._database.adapter.get_problem()
        status.receipt_lags = self.compute_receipt_lags()
        writer = self._driver.writer
        status.counters["log_syncs"] = writer.sync_count
        status.counters["sent_frames"] = self._driver.transport.sent_frame_count
        if not writer.is_mirror_available:
            # The peer then exchanges no messages, so its failed pings say nothing about other nodes.
            status.state, status.unreachable_nodes, status.silent_nodes = "mirror_unavailable", [], []
        return status

    def get_timings(self) -> Timings:
        return self._peer.get_timings()

    async def drain_writes(self) -> None:
        """Refuse new writes, and wait until the accepted ones and all votes have an outcome."""
        self._is_draining = True
        if not self._has_successor:
            self._peer.refuse_new_attempts(self._create_refusal("draining", "is shutting down"))
        deadline = monotonic() + DRAIN_TIMEOUT_SECONDS
        while monotonic() < deadline and not self._driver.is_stopped:
            status = self.get_status()
            if not (status.open_request_count or (status.undecided_attempts and not self._has_successor)):
                break
            await asyncio.sleep(DRAIN_CHECK_SECONDS)
        if not self._has_successor:
            # Without the record of its abort, a vote would look undecided to the commands for a stopped peer.
            self._driver.request_sync()
            while self._driver.is_syncing() and self._driver.may_communicate() and monotonic() < deadline:
                await asyncio.sleep(DRAIN_CHECK_SECONDS)

    def _check_admission(self, idempotency_key: str | None) -> Refusal | None:
        """Return the refusal of a new write that the process does not accept now."""
        if idempotency_key is not None and not self._peer.is_ready():
            return None  # A refusal promises that the key never commits, which this peer cannot know yet.
        if self._is_draining:
            return self._create_refusal("draining", "is shutting down")
        if not self._driver.writer.is_mirror_available:
            return self._create_refusal("mirror_unavailable", "cannot reach its mirror")
        return None

    def _create_refusal(self, code: str, predicate: str) -> Refusal:
        return Refusal(Status.UNAVAILABLE, code, f"peer {self.name} {predicate}", self.name)

    def _call_peer(self, method: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        self._driver.schedule_poll()
        try:
            return method(*arguments)
        except Exception as error:
            self._driver.report_failure(error)
            raise

    def _announce_commits(self) -> None:
        position = self._peer.position
        if position != self._announced_position:
            self._announced_position = position
            for listener in self._commit_listeners:
                listener()
