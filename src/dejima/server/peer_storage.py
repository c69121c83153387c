"""Opens and recovers a peer's log, mirror and database, and begins its next timeline."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec.structs import replace

from dejima.backends.connect import get_sqlite_path, open_database, select_system
from dejima.config.launch import PeerLaunch
from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import NO_MIRROR
from dejima.engine.commits.timelines import TimelineHistory, read_history, write_history
from dejima.engine.interface import Database, SupportsPreparedTransactions
from dejima.engine.migrations.unlogged_tables import read_unlogged_tables, update_unlogged_tables
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import ConfigurationError, DatabaseUnavailableError, LogGapError
from dejima.protocol.records import LogHeader, Record
from dejima.protocol.recovery import RecoveredState, recover_state
from dejima.protocol.upgrade import upgrade_peer_state
from dejima.replication.archive_repair import MAX_REPAIR_INTERVAL_SECONDS, RemoteArchive, exchange_segments
from dejima.replication.mirror_link import MirrorReplicator
from dejima.replication.primary import Primary
from dejima.replication.replicator import Replicator
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.writer import LogWriter
from dejima.server.process import get_directory_owner
from dejima.server.snapshot_refreshes import SnapshotRefresher
from dejima.storage.directory import LogDirectory
from dejima.storage.files import lock_database_file
from dejima.storage.follower import LogFollower
from dejima.storage.interface import Expiry, Mirror, MirrorUnavailableError
from dejima.storage.log import Log, decode_records
from dejima.storage.merged_log import MergedLog, merge_copies
from dejima.storage.mirror import RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT, DirectoryMirror
from dejima.storage.recovery import Recovery, recover_database
from dejima.storage.replay import (
    check_continuity,
    compute_table_versions,
    has_schema_commit,
    list_altered_tables,
    list_live_transactions,
    list_replayed_tables,
    read_current_records,
    read_logged_tables,
)
from dejima.storage.table_definitions import read_history_with_definitions, record_definitions
from dejima.storage.unmanaged_tables import mark_outdated_tables

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter

RETRY_SECONDS = 0.2
STANDBY_TIMEOUT_SECONDS = 5.0

_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class PeerStorage:
    """Holds the locks of the peer's directories until `close`. The caller closes the database."""

    def __init__(self, launch: PeerLaunch, identity: TlsIdentity, *, is_standby: bool = False) -> None:
        self._launch = launch
        self._identity = identity
        self._is_standby = is_standby
        self._ends_other_writers = False
        self._unknown_prepared_ids: set[str] = set()
        """Prepared before the last check that this replica is the primary, and so not by a successor."""
        self.unlogged_prepared_ids: set[str] = set()
        """Prepared without a log record. They were aborted, unless the log turns out to be stale."""
        self._is_database_known = False
        """`managed_database` has been opened, so any later adapter must have its position."""
        self._written_history: TimelineHistory | None = None
        self._gap_deadline = 0.0
        self._manages_replayed_tables = False
        """Set only after a failed replay, because finding those tables reads the log again."""
        self._follower: LogFollower | None = None
        self.system = select_system(launch.database_url)
        self._database_path = get_sqlite_path(launch.database_url)
        self._log: Log | None = None
        self._table_versions: dict[str, bytes] = {}
        self.history = TimelineHistory()
        self.database_url = launch.database_url
        """A recovery restricts it to the server that it selects."""
        self.keeps_prepared = False
        """If set, a recovery raises `DejimaError` instead of rolling back a prepared transaction."""
        self.open_listeners: list[Callable[[], None]] = []
        """Called before each change of the views. A migration begins by removing all views."""
        self.managed_database = ManagedDatabase(self._open_adapter, launch.alliance, launch.peer)
        self.managed_database.url = launch.database_url
        self.managed_database.on_tables_logged = lambda: self._update_header(self.managed_database.adapter)
        self.managed_database.on_views_changing = self._call_open_listeners
        # One closed segment is enough to have a segment in common with a mirror that missed a checkpoint.
        retained_count = RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT if launch.mirror == NO_MIRROR else 1
        # Only a SQLite member's mirror has a snapshot, which a rebuild stores again.
        self._archives_segments = launch.mirror == NO_MIRROR or self._database_path is None
        with ExitStack() as resources:
            self.local = LogDirectory(
                Path(launch.data_directory),
                get_directory_owner(launch),
                retained_count,
                archives_segments=self._archives_segments,
            )
            resources.callback(self.local.close)
            if self._database_path is not None and self._database_path.parent.is_dir():
                resources.enter_context(lock_database_file(self._database_path))
            self.mirror = _open_mirror(launch, identity)
            if self.mirror is not None:
                resources.enter_context(closing(self.mirror))
            self.close = resources.pop_all().close

    def end_standby(self, follower: LogFollower | None) -> None:
        self._is_standby, self._follower = False, follower

    def check_installation(self) -> None:
        """Raise `LogGapError` if a replay could overwrite the direct writes that followed an uninstall."""
        copies = [self.local] if self.mirror is None else [self.local, self.mirror]
        if any(copy.describe_log().next_sequence for copy in copies) and self.is_uninstalled():
            raise LogGapError(
                "the peer has a log, but its tables are not in the database: they were uninstalled, or the "
                "database precedes the peer's first start; restore a newer backup, or keep this database "
                "with `dejima peer resynchronize`"
            )

    def recover_database(self, primary: Primary | None = None, *, accepts_gap: bool = False) -> Recovery:
        """See `dejima.storage.recovery.recover_database`. `primary` is given for a promoted standby.

        With `accepts_gap`, roll back the prepared transactions whose commit may be in a gap of the log.
        """
        try:
            return self._recover_database(primary, accepts_gap)
        except Exception as error:
            self._is_database_known = False  # A failed replay may have stored a part of its commits.
            if not isinstance(error, LogGapError):
                raise
            if not self.system.is_embedded and not self._manages_replayed_tables:
                self._manages_replayed_tables = True
                return self.recover_database(primary, accepts_gap=accepts_gap)
            self._gap_deadline = self._gap_deadline or time.monotonic() + STANDBY_TIMEOUT_SECONDS
            lacks_standby = primary and len(primary.list_snapshot_sources()) < len(primary.links)
            if lacks_standby and time.monotonic() < self._gap_deadline:
                raise MirrorUnavailableError(f"{error}; waiting for the other replicas' files") from error
            raise

    def _recover_database(self, primary: Primary | None, accepts_gap: bool) -> Recovery:
        if isinstance(self.mirror, RemoteMirror):
            self.mirror.connect()
        follower, self._follower = self._follower, None
        self._ends_other_writers = primary is not None and not self.system.is_embedded
        self.database_url = self._launch.database_url
        if not self.managed_database.is_open:
            self.check_installation()
        standbys = primary.list_snapshot_sources() if primary else []

        def open_selected_database() -> ManagedDatabase:
            self._select_server(follower)
            return self._open_database(standbys if self._manages_replayed_tables else [], accepts_gap)

        recovery = recover_database(
            self.local,
            self.mirror,
            self._database_path,
            open_selected_database,
            follower,
            standbys,
            lambda path: mark_outdated_tables(self._launch.peer, path, read_logged_tables(self.local)),
        )
        self._ends_other_writers = False
        state = recovery.state
        self._find_unlogged_tables(state)
        upgrade_peer_state(state, self._launch.alliance)
        self.managed_database.read_time = recovery.clock.read_time
        is_confirmed = recovery.was_mirror_current and isinstance(self.mirror, RemoteMirror)
        state.is_vouched_by_mirror = is_confirmed and state.identity.is_vouched
        return recovery

    def _select_server(self, follower: LogFollower | None) -> None:
        """The local log must have been reconciled with the mirror."""

        def read_last_history() -> TimelineHistory:
            records = (
                decode_records(follower.payloads, Record) if follower else read_current_records(self.local)
            )
            headers = (record for record in reversed(records) if isinstance(record, LogHeader))
            header = next(headers, follower.state.header if follower else None)
            return header.history if header else TimelineHistory()

        url = self.system.select_server(self._launch.database_url, read_last_history, self._launch.peer)
        self.database_url, database = url or self._launch.database_url, self.managed_database
        if url and not (database.is_open and database.adapter.is_connected_to(url)):
            database.close()
            self.check_installation()

    def _find_unlogged_tables(self, state: RecoveredState) -> None:
        """A standby or a restored backup may have guards on a table that was unmanaged at the log's end."""
        database = self.managed_database
        if state.is_log_stale or state.identity.fence_reason:
            database.url = ""  # A commit would give the database another history than the complete log.
        elif state.header is not None and state.header.table_versions:
            managed_tables = database.adapter.get_catalog().management_reasons.keys()
            update_unlogged_tables(database, managed_tables - state.header.table_versions.keys(), ())
        self._update_header(database.adapter)

    def _open_database(self, standbys: Sequence[Mirror], accepts_gap: bool) -> ManagedDatabase:
        """An aborted transaction that the server still holds as prepared could block the replay."""
        copy = merge_copies(self.local, self.mirror, *standbys)
        self._is_database_known, self.unlogged_prepared_ids = False, set()
        with ExitStack() as cleanup:
            database = cleanup.enter_context(closing(self.managed_database.take_over()))
            self._is_database_known = True
            if self._manages_replayed_tables:
                self._manage_replayed_tables(database, copy)
            adapter = database.adapter
            if isinstance(adapter, SupportsPreparedTransactions) and (
                transaction_ids := adapter.list_prepared()
            ):
                transaction_ids.difference_update(list_live_transactions(copy, database.position))
                if self.keeps_prepared:
                    adapter.check_resolved(transaction_ids)
                if transaction_ids and not accepts_gap:
                    check_continuity(copy, database.position)
                    state = recover_state(read_current_records(self.local))
                    if _is_log_incomplete(state, database.position):
                        transaction_ids.clear()
                    elif state.position == database.position or not _may_change_guards(copy, database):
                        # They stay until the log has been checked, unless they block its replay.
                        self.unlogged_prepared_ids = transaction_ids
                        adapter.mark_unlogged(transaction_ids)
                if self._ends_other_writers and not transaction_ids <= self._unknown_prepared_ids:
                    self._unknown_prepared_ids = transaction_ids
                    raise DatabaseUnavailableError(
                        "the log lacks prepared transactions; checking that no other replica has taken over"
                    )
                adapter.discard_prepared(transaction_ids - self.unlogged_prepared_ids)
            cleanup.pop_all()
        return database

    def _manage_replayed_tables(self, database: ManagedDatabase, copy: MergedLog) -> None:
        """A server applies commits only to managed tables, and the files may have released some since."""
        config = self._launch.peer
        names = list_replayed_tables(copy, database.position) if copy.describe_log().segments else set()
        exempt_tables = tuple(name for name in config.exempt_tables if name not in names)
        config = replace(config, shares=(), exempt_tables=exempt_tables, keeps_managed_tables=True)
        if config.managed_tables != "all":
            catalog = database.adapter.get_catalog()
            existing_names = catalog.unmanaged_tables.union(catalog.management_reasons)
            config = replace(config, managed_tables=tuple(sorted(names & existing_names)))
        with suppress(ConfigurationError):  # The replay then names the table.
            database.install_shares(self._launch.alliance, config)

    def start_mirror_link(self, report_failure: Callable[[BaseException], None]) -> MirrorReplicator | None:
        if not isinstance(self.mirror, RemoteMirror):
            return None
        return MirrorReplicator(self.local, self.mirror, self._database_path, report_failure)

    async def refresh_snapshots(self) -> None:
        if self.mirror is not None and self._database_path is not None:
            refresher = SnapshotRefresher(self._launch, self.mirror, self._identity, self._database_path)
            self.open_listeners.append(refresher.detect_direct_ddl)
            await asyncio.gather(
                refresher.refresh_after_direct_ddl(self.managed_database),
                refresher.refresh_once_per_retention(),
            )

    async def repair_archives(
        self, replicator: Replicator[Any] | None, read_time: Callable[[], float]
    ) -> None:
        """A log copy lacks the segments that were archived before its rebuild, or while it was down."""
        retention, archive = self._launch.retention, self.local.archive

        def get_expiry_time() -> float:
            return read_time() - retention.log_seconds

        while self._archives_segments:
            await asyncio.sleep(min(retention.sweep_seconds, MAX_REPAIR_INTERVAL_SECONDS))
            if isinstance(self.mirror, DirectoryMirror):
                await exchange_segments(archive, self.mirror.archive, get_expiry_time)
            for link in replicator.links if replicator else ():
                if link.is_streaming:
                    remote = RemoteArchive(link.get_address(), self._identity, Path())
                    with closing(remote), suppress(MirrorUnavailableError):  # The link reports that.
                        await exchange_segments(archive, remote, get_expiry_time)

    async def start_writer(self, recovery: Recovery, replicator: Replicator[Any] | None = None) -> LogWriter:
        """Begin a timeline in the log and then in the database, whose state thus stays one of the log."""
        state, database = recovery.state, recovery.database
        create_header = None
        if not state.is_log_stale:
            self.history = read_history_with_definitions(database).begin_timeline(state.position)
            self.history = replace(self.history, clock_offset=time.time() - recovery.clock.read_time())
            if state.header is not None:
                tables = list_altered_tables(state.header.table_versions, self._table_versions)
                positions = self.history.schema_positions | dict.fromkeys(tables, state.position)
                self.history = replace(self.history, schema_positions=positions)
            old_versions, versions = state.header.table_versions if state.header else {}, self._table_versions
            unaltered_names = {name for name, _ in old_versions.items() & versions.items()}
            self.history = record_definitions(self.history, database, old_versions, versions, unaltered_names)
            self.history = self.managed_database.adapter.record_server(self.history)
            create_header = partial(self.create_header, recovery.clock.read_time)
        if replicator is None:
            self._log = Log(self.local, self.mirror, create_header)
            writer = LogWriter(self._log)
        else:
            self._log = Log(self.local, None, create_header, writes_first_frame=False)
            writer = LogWriter(self._log, replicator)
            replicator.availability_listeners.append(partial(setattr, writer, "is_mirror_available"))
            failure: asyncio.Future[BaseException | None] = asyncio.get_running_loop().create_future()
            writer.start_sync(failure.set_result)
            if error := await asyncio.shield(failure):
                raise error
        self._log.create_expiry = lambda is_sweep: Expiry(
            recovery.clock.read_time(), self._launch.retention, is_sweep
        )
        if not state.is_log_stale:
            write_history(database, self.history)
            self._written_history = self.history
            database.sync_commits()
        return writer

    def list_logged_tables(self) -> set[str]:
        return set(self._table_versions)

    def create_header(self, read_time: Callable[[], float]) -> LogHeader:
        return LogHeader(self.history, self._table_versions, read_time())

    async def retry_while_unavailable(
        self, operation: Callable[[], _Result], primary: Primary | None = None
    ) -> _Result:
        """Wait for a database server, and for a mirror process, which tells whether the disk is current.

        Raise `ReplacedError` if `primary` is replaced meanwhile, because its successor has the same server.
        """
        last_cause = ""
        while True:
            try:
                return operation()
            except (MirrorUnavailableError, DatabaseUnavailableError) as error:
                is_mirror = isinstance(error, MirrorUnavailableError)
                if not (is_mirror or self.local.describe_log().next_sequence):
                    raise  # At the first start, the URL is more likely wrong than the server down.
                if str(error) != last_cause:
                    last_cause = str(error)
                    event = "mirror_unavailable" if is_mirror else "database_unavailable"
                    logger.warning(event, extra={"cause": last_cause})
                await asyncio.sleep(RETRY_SECONDS)
                if primary is not None and not self.system.is_embedded:
                    await primary.check_not_replaced()

    def _call_open_listeners(self) -> None:
        for listener in self.open_listeners:
            listener()

    def _open_adapter(self, alliance: Alliance, config: PeerConfig) -> "Adapter":
        self._call_open_listeners()
        url = self.database_url
        if self._is_database_known:
            url = self.managed_database.pin_url(url)
        if self._ends_other_writers:
            self.system.end_other_writers(url)
        database = open_database(alliance, config, url, is_standby=self._is_standby)
        if self._is_database_known:
            with ExitStack() as cleanup:
                cleanup.callback(database.close)
                self._check_history(database)
                cleanup.pop_all()
        for warning in database.list_schema_warnings():
            logger.warning("schema_warning", extra={"cause": warning})
        self._update_header(database)
        return database

    def _check_history(self, database: Database) -> None:
        """A server may have failed over since the last adapter closed. Only a start can replay the log."""
        position, history = database.get_applied_position(), self._written_history
        if position != self.managed_database.position or history not in (None, read_history(database)):
            raise DatabaseUnavailableError(f"the database has another history: {position=}")

    def _update_header(self, database: Database) -> None:
        """The header lists the tables of which the log has all writes."""
        unlogged_tables = database.get_catalog().unmanaged_tables | read_unlogged_tables(database)
        versions = compute_table_versions(database)
        versions = {name: version for name, version in versions.items() if name not in unlogged_tables}
        if versions != self._table_versions:
            self._table_versions = versions
            if self._log is not None:
                self._log.append_header()

    def is_uninstalled(self) -> bool:
        return self.system.is_uninstalled(self.database_url)


def _is_log_incomplete(state: RecoveredState, database_position: int) -> bool:
    """Return whether the log is empty, fenced or stale, so that it may lack a transaction's commit."""
    identity = state.identity
    return not identity.boot or bool(identity.fence_reason) or state.position < database_position


def _may_change_guards(copy: MergedLog, database: ManagedDatabase) -> bool:
    """Return whether the replay may have to guard a table, which a prepared transaction can prevent."""
    managed_tables = database.adapter.get_catalog().management_reasons.keys()
    replayed_tables = list_replayed_tables(copy, database.position)
    return not replayed_tables <= managed_tables or has_schema_commit(copy, database.position)


def _open_mirror(launch: PeerLaunch, identity: TlsIdentity) -> Mirror | None:
    if launch.mirror == NO_MIRROR:
        return None
    if Path(launch.mirror).is_absolute():
        return DirectoryMirror(
            Path(launch.mirror), get_directory_owner(launch), get_sqlite_path(launch.database_url)
        )
    return RemoteMirror(launch.mirror, identity, Path(launch.data_directory, "snapshot.upload"))
