"""A member's database whose shares and schema can change while the peer runs."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from typing import TYPE_CHECKING, Any, Self

from msgspec.structs import replace

from dejima.config.model import Alliance, PeerConfig, Retention
from dejima.engine import jobs, waiting
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.chunks.large_steps import capture_step, run_large_step
from dejima.engine.copies.table_images import TableImage, decode_image, encode_image, list_image_tables
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.interface import (
    Commit,
    Operations,
    Refused,
    Step,
    SupportsPreparedTransactions,
    Trial,
    apply_in_order,
)
from dejima.engine.migrations.sources import has_sources
from dejima.engine.migrations.steps import InPlaceMigration
from dejima.engine.migrations.unlogged_tables import (
    parse_unlogged_marker,
    read_unlogged_tables,
    update_unlogged_tables,
)
from dejima.engine.refusals import StepError
from dejima.errors import ConfigurationError, DejimaError, StorageError
from dejima.model.changes import LockKey, LockSet
from dejima.model.transactions import RefusalError, Statement
from dejima.sql.catalog import KEPT_REASON
from dejima.sql.definitions import Table

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter, Reservation

PrepareAdapter = Callable[["Adapter"], None]


def _describe_rules(alliance: Alliance, config: PeerConfig) -> object:
    shares = {
        (share.group, share.table): (share, alliance.groups[share.group].tables[share.table])
        for share in config.shares
    }
    return shares, config.managed_tables, config.exempt_tables, config.function_tables


class ManagedDatabase:
    """Runs the protocol's jobs on the current `adapter`. Implements `CommitStore` and `LockEstimator`."""

    def __init__(
        self,
        open_adapter: Callable[[Alliance, PeerConfig], "Adapter"],
        alliance: Alliance,
        config: PeerConfig,
    ) -> None:
        self._open_adapter = open_adapter
        self._alliance, self.config = alliance, config
        self._retention = Retention.from_files(alliance.settings, config)
        self._reservation: Reservation | None = None
        self.is_open = False
        self.position = 0
        """That of the last commit whose apply has finished."""
        self.read_time: Callable[[], float] | None = None
        """If set, commits are stored at this time instead of `Apply.now`. See `RetentionClock`."""
        self.url = ""
        """If set, the rows of the tables that become managed are logged."""
        self.on_tables_logged: Callable[[], None] = lambda: None
        self.on_views_changing: Callable[[], None] = lambda: None
        """Called before a migration that removes the views of the open adapter."""
        self.on_schema_checked: Callable[[], None] = lambda: None
        """Called within each job that may have accepted direct DDL."""
        self.create_migration_context: Callable[[], AbstractContextManager[PrepareAdapter | None]] = (
            nullcontext
        )
        """Its result encloses each script, and may yield a function for the adapter that will run it."""
        self.is_migrating = False
        self.schema_position = 0
        """No migration or table image follows this position."""

    def open_handle(self) -> Self:
        """Shares that do not compile are left out: the log decides which shares are in effect."""
        try:
            self._open(self._alliance, replace(self.config, keeps_managed_tables=True))
        except ConfigurationError:
            self._open_without_shares()
        self.position = self.schema_position = self.get_applied_position()
        return self

    def has_current_schema(self) -> bool:
        """Return whether a standby's rules were compiled for the schema that the database has now."""
        return self.adapter.has_current_schema()

    def pin_url(self, url: str) -> str:
        """Restrict `url` to the server of the last adapter, with the commits applied so far."""
        return url and self.adapter.pin_url(url, self.position)

    def take_over(self) -> Self:
        """Like `open_handle`, but keep an adapter that a standby has opened, unless it is outdated."""
        if not (self.is_open and self.adapter.take_over()):
            self.close()
            return self.open_handle()
        self.position = self.get_applied_position()
        return self

    def install_shares(self, alliance: Alliance, config: PeerConfig) -> None:
        """Reopen with other rules, while no operations are pending. `ConfigurationError` leaves no shares."""
        releases_tables = (
            not config.keeps_managed_tables
            and KEPT_REASON in self.adapter.get_catalog().management_reasons.values()
        )
        if releases_tables or _describe_rules(alliance, config) != _describe_rules(
            self._alliance, self.config
        ):
            self.close()
            try:
                self._open(alliance, config)
            except ConfigurationError:
                self._open_without_shares()
                raise

    def run_job(self, job: jobs.Job) -> Any:
        """Return the result that the type of `job` documents."""
        match job:
            case jobs.RunTrials():
                position, trials = self.position, self.adapter.run_trials(job.requests)
                for trial in trials:
                    trial.snapshot_position = position
                return trials
            case jobs.Apply():
                self._apply_own_commits(job)
                return self.adapter.needs_sync
            case jobs.Sync():
                return self.adapter.sync_commits()
            case jobs.LookUpResults():
                return self.adapter.get_results(job.idempotency_keys)
            case jobs.PredictUpdates():
                return [self.adapter.predict_updates(*source) for source in job.sources]
            case jobs.PrepareSession():
                assert isinstance(self.adapter, SupportsPreparedTransactions)
                return self.adapter.prepare_session(job.connection_id, job.commit)
            case jobs.DiscardPrepared() if isinstance(self.adapter, SupportsPreparedTransactions):
                with suppress(StorageError):
                    self.adapter.discard_prepared([job.transaction_id])
            case jobs.CheckServer():
                self.adapter.check_server()
                if self.read_time is not None:
                    self.expire_rows(self.read_time(), self._retention)
                self.on_schema_checked()
                if job.logs_partitions:
                    return self._create_partition_commit()
            case jobs.StoreAbsentMembers():
                with suppress(StorageError):
                    return self.adapter.store_absent_members(job.reasons)
            case jobs.LogPartitions():
                return self._check_partitions()
            case jobs.CaptureStep() | jobs.RunLargeStep():
                return self._run_large_job(job)
            case jobs.ListFinalTables():
                return self.adapter.list_final_tables(job.group, job.chunks)
            case jobs.StageChunks():
                return self.adapter.stage_chunks(job.stage_id, job.chunks, job.chunk_count)
            case jobs.DiscardStage():
                return self.adapter.discard_stage(job.stage_id)
            case jobs.ReadSharedRows():
                try:
                    return self.adapter.read_shared_rows(job.group, job.keys)
                except RefusalError:
                    return None
            case jobs.ReserveKeys():
                for commit in job.commits:
                    for operations in iterate_operations(commit):
                        self.reserve_keys(operations)
            case jobs.ReserveTables():
                return self._reserve_tables(job)
            case jobs.InstallShares():
                try:
                    self.install_shares(job.alliance, job.config)
                    self.on_schema_checked()
                    return self._create_image_commit()
                except ConfigurationError as error:
                    return error

    def _apply_own_commits(self, job: jobs.Apply) -> None:
        """This database has the rows of its own table images."""
        commits, images = job.commits, [commit.table_image for commit in job.commits if commit.table_image]
        if images:
            commits = [replace(commit, table_image=b"") for commit in commits]
        apply_in_order(self, commits, job.position, self.read_time() if self.read_time else job.now)
        for image in images:
            with suppress(StorageError):  # The next installation then logs the tables again.
                self._mark_image_logged(decode_image(image))

    def _mark_image_logged(self, image: TableImage) -> None:
        if image.partition_changes:
            self.adapter.mark_partitions_logged(image)
        else:
            self.mark_logged(image.names)

    def _check_partitions(self) -> Commit | str:
        if not (self.url and self.adapter.has_unlogged_partitions()):
            return ""
        return self._create_partition_commit() or "a direct change of partitions has yet to be logged"

    def _create_partition_commit(self) -> Commit | None:
        return self.adapter.create_partition_commit(self.pin_url(self.url)) if self.url else None

    def _create_image_commit(self) -> Commit | None:
        if not (names := self._list_managed_tables() & read_unlogged_tables(self) if self.url else set()):
            return None
        try:
            parts = self.adapter.read_image_parts(self.pin_url(self.url), names)
            image = waiting.run_in_thread(partial(encode_image, names, parts))
        except (DejimaError, OSError) as error:
            self.close()
            self._open_without_shares()
            cause = f"the tables {sorted(names)} become managed, so their rows must be logged, but {error}"
            fix = "manage fewer tables at a time, or move rows out and insert them through the peer later"
            raise ConfigurationError(self.config.file, "managed_tables", cause, fix) from None
        return Commit("", [], [], table_image=image, omitted_tables=tuple(sorted(names)))

    def _list_managed_tables(self) -> set[str]:
        return set(self.adapter.get_catalog().management_reasons)

    def mark_logged(self, names: Iterable[str]) -> None:
        """Record that the log has all rows of the tables `names`."""
        update_unlogged_tables(self, (), names)
        self.on_tables_logged()

    def run_procedure(self, procedure: jobs.Procedure[None]) -> None:
        """Run the jobs of `procedure` on the calling thread, before the peer has a driver."""
        result = None
        with suppress(StopIteration):
            while True:
                result = self.run_job(procedure.send(result))

    def _reserve_tables(self, job: jobs.ReserveTables) -> str:
        config = replace(self.config, shares=(), keeps_managed_tables=True)
        # A reservation omits the tables that this guards.
        if not self.adapter.can_reopen_reserved or has_sources(job.script):
            self.install_shares(self._alliance, config)
        try:
            self._reservation = self.adapter.reserve_tables(self.pin_url(self.url), config, job)
        except DejimaError as error:
            return str(error)
        return ""

    def _run_large_job(self, job: jobs.CaptureStep | jobs.RunLargeStep) -> Trial:
        position, settings = self.position, self._alliance.settings
        try:
            if isinstance(job, jobs.CaptureStep):
                trial = capture_step(self.adapter, settings, job.step)
            else:
                trial = run_large_step(self.adapter, settings, job)
        except StepError as error:
            trial = Trial([Refused(error.build_refusal(self.config.name))], {})
        trial.snapshot_position = position
        return trial

    def estimate_locks(self, statements: Sequence[Statement]) -> LockSet:
        return self.adapter.estimate_locks(statements)

    def estimate_read_locks(self, statements: Sequence[Statement]) -> LockSet:
        return self.adapter.estimate_read_locks(statements)

    def coarsen_locks(self, locks: LockSet, max_key_count: int) -> LockSet:
        return self.adapter.coarsen_locks(locks, max_key_count)

    def add_intention_locks(self, locks: LockSet) -> None:
        self.adapter.add_intention_locks(locks)

    def lock_replaced_operations(self, removed: Operations, added: Operations) -> LockSet:
        return self.adapter.lock_replaced_operations(removed, added)

    def list_missing_locks(self, locks: LockSet, commit: Commit) -> LockSet:
        return self.adapter.list_missing_locks(locks, commit)

    def find_claimed_range(self, steps: Iterable[Step]) -> LockKey | None:
        return self.adapter.find_claimed_range(steps)

    def reads_absent_members(self) -> bool:
        return self.adapter.reads_absent_members()

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        self.adapter.apply_commits(commits, position, now)
        self.position = position

    def expire_rows(self, now: float, retention: Retention) -> bool:
        return self.adapter.expire_rows(now, retention)

    def sync_commits(self) -> None:
        self.adapter.sync_commits()

    def get_applied_position(self) -> int:
        return self.adapter.get_applied_position()

    def get_applied_time(self) -> float:
        return self.adapter.get_applied_time()

    def get_result(self, idempotency_key: str) -> bytes | None:
        return self.adapter.get_result(idempotency_key)

    def get_metadata(self, name: str) -> bytes:
        return self.adapter.get_metadata(name)

    def set_metadata(self, name: str, value: bytes) -> None:
        self.adapter.set_metadata(name, value)

    def list_tables(self) -> list[Table]:
        return self.adapter.list_tables()

    def create_definition_tracker(self) -> DefinitionTracker:
        return self.adapter.create_definition_tracker()

    def change_schema(self, change: Callable[[], None]) -> None:
        schema_position = self.schema_position
        self.close()
        change()
        self.open_handle()
        self.schema_position = schema_position

    def reserve_keys(self, operations: Operations) -> None:
        self.adapter.reserve_keys(operations)

    def close(self) -> None:
        if self._reservation is not None:
            self._reservation.close()
            self._reservation = None
        if self.is_open:
            self.is_open = False
            self.adapter.close()

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        self.schema_position, self.is_migrating = position, True
        try:
            if commit.table_image:
                self._apply_image(commit, position, now)
            elif isinstance(commit, InPlaceMigration):
                self._apply_in_place(commit, position, now)
            else:
                with self.create_migration_context() as prepare_adapter:
                    self._apply_script(commit, position, now, prepare_adapter)
        finally:
            self.is_migrating = False

    def _apply_in_place(self, commit: Commit, position: int, now: float) -> None:
        """All writes wait, so read the catalog once instead of three times."""
        self.on_views_changing()
        self.adapter.apply_migration(commit, position, now)
        self.position = position
        self.close()
        self.open_handle()

    def _apply_image(self, commit: Commit, position: int, now: float) -> None:
        self.close()
        self.adapter.install_image(self.pin_url(self.url), decode_image(commit.table_image))
        self.open_handle()
        self.schema_position = position
        self.apply_commits([commit], position, now)
        self.mark_logged(list_image_tables(commit.table_image))

    def _apply_script(
        self, commit: Commit, position: int, now: float, prepare_adapter: PrepareAdapter | None
    ) -> None:
        """The log has the rows of the managed tables that the script creates or rebuilds."""
        reservation, self._reservation = self._reservation, None
        self.install_shares(self._alliance, replace(self.config, shares=(), keeps_managed_tables=True))
        unmanaged_tables = self.adapter.get_catalog().unmanaged_tables
        old_tables, unlogged_tables = self._list_managed_tables(), read_unlogged_tables(self)
        unlogged_tables = old_tables.intersection(unlogged_tables).union(unmanaged_tables)
        adopted_tables = parse_unlogged_marker(commit.migration)
        update_unlogged_tables(self, adopted_tables, ())  # Before the apply, so that a crash cannot skip it.
        if reservation is not None:
            self.adapter.use_reservation(reservation)
        if prepare_adapter is not None:
            prepare_adapter(self.adapter)
        self.adapter.apply_migration(commit, position, now)
        self.position = position
        self.close()
        self._open_without_shares()
        if self.url:
            self.adapter.finish_migration(commit.migration)
        tables = self._list_managed_tables()
        if unlogged_tables - tables - self.adapter.get_catalog().unmanaged_tables:
            tables &= old_tables  # A new name may be that of a renamed table.
        self.mark_logged(tables - unlogged_tables - adopted_tables)

    def _open_without_shares(self) -> None:
        config = replace(self.config, shares=(), keeps_managed_tables=True)
        for releases_exempt_tables in (False, True):
            with suppress(ConfigurationError):
                return self._open(
                    self._alliance, replace(config, releases_exempt_tables=releases_exempt_tables)
                )
        managed_tables = "all" if config.managed_tables == "all" else "shared"
        self._open(self._alliance, replace(config, managed_tables=managed_tables, exempt_tables=()))

    def _open(self, alliance: Alliance, config: PeerConfig) -> None:
        self.adapter, self.is_open = self._open_adapter(alliance, config), True
        if self.url:
            self.adapter.track_partitions()
        self._alliance, self.config = alliance, config
