"""Opens a member's PostgreSQL database."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from itertools import chain
from time import monotonic
from typing import Any, cast

import psycopg
from msgspec import structs

from dejima.backends.postgresql import server_selection, takeover
from dejima.backends.postgresql.apply.blockers import BlockerRemover, LockClassifier
from dejima.backends.postgresql.apply.prepared import cancel_waiting_ddl, check_resolved
from dejima.backends.postgresql.apply.staging import StagedWrites
from dejima.backends.postgresql.apply.store import AttachedStore, PostgresqlStore
from dejima.backends.postgresql.attachment import Attachment
from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.catalog import partition_layouts
from dejima.backends.postgresql.catalog.prerequisites import list_server_errors
from dejima.backends.postgresql.catalog.queries import COMMITS_TABLE, RESULTS_TABLE
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, build_call
from dejima.backends.postgresql.errors import ServerError, translate_error
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout, is_lock_timeout
from dejima.backends.postgresql.pinned_url import PinnedUrl
from dejima.backends.postgresql.schema import absent_members, installation, partition_images, table_images
from dejima.backends.postgresql.schema.definition_tracker import PostgresqlDefinitionTracker
from dejima.backends.postgresql.schema.reservation import reserve_tables
from dejima.backends.postgresql.sessions.database import SessionDatabase, build_ended_session_error
from dejima.backends.postgresql.sessions.drawn_keys import DrawnKeyChecker, LockedTableError
from dejima.backends.postgresql.sessions.host import SessionHost
from dejima.backends.postgresql.trials.capture import Capture
from dejima.backends.postgresql.trials.pool import MAX_CONNECTION_COUNT, RunnerPool
from dejima.backends.postgresql.trials.requests import RequestRunner
from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import NO_MIRROR
from dejima.engine import waiting
from dejima.engine.adapter import Adapter, Reservation, ServerWriter
from dejima.engine.claims import runner as claims
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.copies.table_images import ImagePart, TableImage, decompress_parts
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.interface import Commit, OpenCommit, Refused, Step, StepResult, Trial, TrialRequest
from dejima.engine.jobs import UNREADABLE_RESULT, ReserveTables
from dejima.engine.refusals import UNIQUE_VIOLATION, StepError
from dejima.engine.shares import get_sql_name
from dejima.errors import (
    ConfigurationError,
    DatabaseUnavailableError,
    DejimaError,
    StorageError,
    TablesLockedError,
)
from dejima.model.transactions import Refusal, Statement
from dejima.sql.templates import LONG_SQL_LENGTH

_MAX_PLANNING_SECONDS = 0.01
_GUARD_LOCK_TIMEOUT_MS = 1000
_BLOCKED_CODES = ("database_busy", "database_contended")
_OWN_TABLES_CALL = build_call(f"SELECT FROM {COMMITS_TABLE}, {RESULTS_TABLE} LIMIT 0")


class PostgresqlDatabase(Adapter):
    """Pooled connections run trials with triggers on, and another applies commits with triggers off."""

    def __init__(
        self,
        url: str,
        connection: Connection,
        alliance: Alliance,
        config: PeerConfig,
        attachment: Attachment | None = None,
        *,
        is_standby: bool = False,
    ) -> None:
        """Without `attachment`, become the database's writer. A standby does so in `take_over`."""
        settings = alliance.settings
        if attachment is None:
            self._catalog_version = is_standby and takeover.read_catalog_version(connection)
            schema = (
                _read_schema(connection, config) if is_standby else _install_schema(url, connection, config)
            )
            store = PostgresqlStore(url, connection, schema.tables)
        else:
            schema, store = attachment.schema, AttachedStore(attachment, connection)
        url = store.url
        self._url, self._alliance, self.schema, self.store = url, alliance, schema, store
        view_sql = "\n".join(share.view or "" for share in config.shares)
        self.pool = RunnerPool(url, schema, self.store, settings.max_changed_rows, view_sql, attachment)
        self.backend = PostgresqlBackend(url, config.name, schema, self.store, self.pool)
        with ExitStack() as cleanup:
            cleanup.callback(self.pool.close_unused_runners)
            with self.pool.disable_timeouts():
                super().__init__(self.backend, alliance, config)
            cleanup.pop_all()
        self.needs_sync = connection.fetch_rows("SELECT current_setting('synchronous_commit')") == [("off",)]
        self._has_absent_member_readers = absent_members.has_absent_member_readers(connection)
        self.trial_connection_count = 1 if self._totals else MAX_CONNECTION_COUNT
        self.pool.auditor.lock_tables = self._executor.lock_tables
        self.pool.monitor.shared_tables = {
            table for view in self.views.values() for table in view.base_tables
        }
        self.store.sequences.set_shared_tables(self.pool.monitor.shared_tables)
        self._drawn_keys = DrawnKeyChecker(self.store.sequences, self.pool)
        self.is_closed = False
        self.attached_backend_pids: dict[object, list[int]] = {}
        """The trial connections of each attached process."""
        self.blockers = BlockerRemover(url, self._is_trial_backend)
        connection.on_wait = lambda seconds: self.blockers.remove_blockers(
            self.store.connection.backend_pid, seconds
        )
        self._staged_writes = StagedWrites(url, self.store)
        self._lock_classifier = LockClassifier(self.pool.use_connection)
        self.requests = RequestRunner(
            config.name, self.backend, self.pool, self._runner, self._executor, self._predictor, schema.tables
        )
        self.row_cache = self.requests.copies.cache
        with self.pool.disable_timeouts():
            self.sessions = SessionDatabase(
                config, self, self.backend, self.pool, schema, self._run_in_session
            )
        self.session_host: SessionHost = self.sessions
        self.on_trials_blocked: Callable[[], None] = lambda: self.session_host.abort_waiting_writers()
        """A server lock has made a trial fail, and a session may hold it."""
        self.blockers.abort_session = lambda process_id: self.session_host.abort_session(process_id)

    def has_current_schema(self) -> bool:
        with suppress(StorageError):
            return self._catalog_version == takeover.read_catalog_version(self.store.connection)
        return False

    def take_over(self) -> bool:
        with suppress(DejimaError, psycopg.Error):
            takeover.end_other_writers(self.store.connection, self.pool.list_backend_pids())
            if self.has_current_schema():
                installation.lock_database(self.store.connection)
                cancel_waiting_ddl(self.store.connection)
                with self.store.connection.open_session() as session:
                    installation.install_objects(session, self.schema, self._config.name)
                self.store.load_state()
                return self.has_current_schema() and not self.schema.has_outdated_triggers
        return False

    def pin_url(self, url: str, position: int) -> str:
        pinned_url = PinnedUrl.from_server(url, self.store.url.server, position)
        pinned_url.start_time = self.store.url.start_time
        return pinned_url

    def is_connected_to(self, url: str) -> bool:
        return isinstance(url, PinnedUrl) and self.store.connection.server == url.server

    def record_server(self, history: TimelineHistory) -> TimelineHistory:
        return server_selection.record_server(history, self.store.connection)

    def get_server_writer(self) -> ServerWriter:
        return self.store

    def abort_sessions(self) -> None:
        self.session_host.abort_transactions()

    def create_definition_tracker(self) -> DefinitionTracker:
        return PostgresqlDefinitionTracker(self.schema, self.store.connection)

    def read_image_parts(self, url: str, names: Collection[str]) -> Iterable[ImagePart]:
        return table_images.read_tables(url, [self.schema.tables[name] for name in sorted(names)])

    def install_image(self, url: str, image: TableImage) -> None:
        if image.partition_changes:
            partition_images.install_image(url, image)
        else:
            table_images.write_tables(url, decompress_parts(image))

    def reserve_tables(self, url: str, config: PeerConfig, job: ReserveTables) -> Connection:
        return waiting.run_in_thread(partial(reserve_tables, url, config, job.table_oids, job.script))

    def use_reservation(self, reservation: Reservation) -> None:
        self.store.reservation = cast(Connection, reservation)

    def finish_migration(self, script: str) -> None:
        if self.schema.catalog.partition_roots:
            with self.store.connection.open_session() as session:
                partition_layouts.mark_migrated_partitions(session, script)

    def track_partitions(self) -> None:
        self.pool.monitor.tracks_partitions = any(
            table.is_partitioned for table in self.schema.tables.values()
        )

    def has_unlogged_partitions(self) -> bool:
        if not self.pool.monitor.tracks_partitions:
            return False
        with suppress(StorageError):
            self.requests.check_schema(self.store.connection)
            return self.pool.monitor.has_unlogged_partitions
        return True

    def create_partition_commit(self, url: str) -> Commit | None:
        if (monitor := self.pool.monitor).problem or not monitor.has_unlogged_partitions:
            return None
        try:
            return waiting.run_in_thread(partial(partition_images.create_commit, url, self.schema.tables))
        except StorageError:
            return None
        except DejimaError as error:
            monitor.partition_problem = (
                f"another connection attached partitions, and {error}: detach them, and attach fewer rows"
            )
            return None

    def mark_partitions_logged(self, image: TableImage) -> None:
        self.set_metadata(partition_layouts.LOGGED_LAYOUT, partition_images.encode_layout(image))

    def create_attachment(self) -> Attachment:
        """Return the argument of `attach_database`, which is valid until this adapter closes."""
        return Attachment(
            self._url,
            self._alliance,
            self._config,
            self.store.connection.settings,
            self.store.session_key,
            self.pool.confirmation_secret,
            self.schema,
            self.pool.monitor,
            self.pool.auditor.initial_views,
        )

    def can_attach_trials(self) -> bool:
        """Return False if trials depend on totals, which only the process that applies commits can keep."""
        return not (self._totals or self.is_closed)

    def prepare_attached_trials(self, steps: Sequence[Step]) -> None:
        """Call this before another process runs `steps`. It lets `estimate_locks` know their usual SQL."""
        self.store.is_recovering = False
        deadline = monotonic() + _MAX_PLANNING_SECONDS
        for statement in (each for step in steps for each in step.statements):
            if len(statement.sql) < LONG_SQL_LENGTH and monotonic() < deadline:
                with suppress(StepError):
                    self._executor.compile_client_statement(statement)

    def _is_trial_backend(self, pid: int) -> bool:
        return pid in chain(self.pool.list_backend_pids(), *self.attached_backend_pids.values())

    @property
    def trial_connection(self) -> Connection:
        """The connection that the next trial will use."""
        with self.pool.use_connection() as connection:
            return connection

    @property
    def apply_connection(self) -> Connection:
        return self.store.connection

    def create_capture(self) -> Capture:
        """Return the capture of a client's own connection, which must have `CAPTURE_SETTINGS`."""
        return self.pool.create_capture(needs_confirmation=True)

    def run_trial(self, steps: Sequence[Step], base: Sequence[Any] = ()) -> Trial:
        return self.run_trials([TrialRequest(steps, base)])[0]

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        self.store.is_recovering = False
        try:
            self.backend.check_writability()
            is_partial = False
            statements: list[Statement] = []
            for request in requests:
                for step in request.steps:
                    is_partial |= step.is_partial
                    statements += step.statements
            run_batch = partial(self._executor.claims.run_batch, requests, self._run_complete_trials)
            if is_partial:
                return run_batch()
            trials = self._drawn_keys.run_trials(statements, run_batch) if statements else run_batch()
            tried_details: set[str] = set()
            while self._skip_duplicate_keys(trials, tried_details):
                trials = run_batch()
        except StepError as error:
            if isinstance(error, LockedTableError) and len(requests) > 1:  # Refuse only those that draw keys.
                return [self.run_trials([request])[0] for request in requests]
            return [self.requests.build_refused_trial(request, error, {}) for request in requests]
        return trials

    def capture_statements(self, statements: Sequence[Statement]) -> Trial:
        tried_details: set[str] = set()
        trial = self._drawn_keys.run_trials(statements, partial(super().capture_statements, statements))
        while self._skip_duplicate_keys([trial], tried_details):
            trial = super().capture_statements(statements)
        return trial

    def _skip_duplicate_keys(self, trials: Sequence[Trial], tried_details: set[str]) -> bool:
        """Return whether `trials` must run again, because a sequence may have generated a stored key."""
        has_skipped = False
        for step in _list_refused_steps(trials, UNIQUE_VIOLATION[:1]):
            skip_key = self.store.sequences.skip_duplicate_key
            has_skipped |= skip_key(step.refusal.detail, tried_details, self.pool.use_connection)
        return has_skipped

    def _run_complete_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        start_time = monotonic()
        trials = self._run_requests(requests)
        self._complete_trials(requests, trials, start_time)
        if steps := _list_refused_steps(trials, _BLOCKED_CODES):
            self.on_trials_blocked()
            if self._lock_classifier.are_locks_transient():  # The protocol then waits longer.
                for step in steps:
                    step.refusal = structs.replace(step.refusal, code="database_contended")
        return trials

    def _run_requests(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        pooled_requests = [each for each in requests if each.connection_id is None]
        if len(pooled_requests) == len(requests):
            return self.requests.run_requests(requests)
        others = iter(self.requests.run_requests(pooled_requests))
        return [
            next(others) if each.connection_id is None else self._run_at_session_host(each)
            for each in requests
        ]

    def _run_at_session_host(self, request: TrialRequest) -> Trial:
        trial = self.session_host.run_trial(request)
        return trial or self.requests.build_refused_trial(request, build_ended_session_error(), {})

    def _run_in_session(self, request: TrialRequest, connection_id: int) -> Trial:
        locks = self._executor.locks = {}
        claims.current_request.set(request)
        try:
            with self.sessions.open_trial(connection_id):
                return Trial([self._runner.run_step(step) for step in request.steps], locks)
        except StepError as error:
            return self.requests.build_refused_trial(request, error, locks)
        finally:
            self.requests.end_trial(locks)
            for totals in self._totals:
                totals.forget_groups()  # The session's snapshot may be older than the committed state.

    def _complete_trials(
        self, requests: Sequence[TrialRequest], trials: Sequence[Trial], start_time: float
    ) -> None:
        """Add the operations on sequences, and raise `StepError` if the trials ran on a changed schema."""
        pairs: list[tuple[Step, StepResult]] = []
        for request, trial in zip(requests, trials, strict=True):
            pairs += zip(request.steps, trial.steps, strict=True)
        try:
            for step, _ in pairs:
                if step.replay and not step.incoming:
                    self.pool.run_sentinel(start_time)  # Such a step may have run no statement.
                    break
            self.requests.check_schema_if_noticed()
            self.store.sequences.complete_results(
                pairs, self.pool.use_connection, self._alliance.settings.max_changed_rows
            )
        except StorageError as error:
            raise translate_error(error, is_client_sql=False) from None

    def get_results(self, idempotency_keys: Sequence[str]) -> list[bytes | None]:
        """While the database is unreachable, a key that may be stored has `UNREADABLE_RESULT`."""
        if not self.store.connection.is_closed():
            with suppress(StorageError):
                return self.store.read_results(idempotency_keys, self.pool.use_connection)
        return [UNREADABLE_RESULT if self.store.may_have_result(key) else None for key in idempotency_keys]

    def reads_absent_members(self) -> bool:
        return self._has_absent_member_readers or super().reads_absent_members()

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        if problem := self.store.problem:
            raise StorageError(problem)
        return absent_members.store_absent_members(self.store.connection, reasons)

    def get_outside_version(self) -> str:
        return self.pool.monitor.get_outside_version()

    def get_problem(self) -> str:
        return self.store.problem or self.pool.monitor.problem

    def stage_chunks(self, stage_id: int, chunks: Sequence[bytes], chunk_count: int) -> bool:
        return self._staged_writes.stage_chunks(stage_id, chunks, chunk_count)

    def discard_stage(self, stage_id: int) -> None:
        self._staged_writes.discard_stage(stage_id)

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        commit_open_transaction = None
        if commits and isinstance(commit := commits[0], OpenCommit):
            commit_open_transaction = partial(self.session_host.commit_in_session, commit)
        elif len(commits) == 1 and commits[0].chunks and not commits[0].operations:
            commit_open_transaction = partial(self._staged_writes.commit_stage, commits[0].chunks)
        if commit_open_transaction is not None:
            for totals in self._totals:
                totals.begin_apply()
            self.store.apply_commits(commits, position, now, commit_open_transaction)
            for totals in self._totals:
                totals.forget_groups()
                totals.end_apply(())
        else:
            super().apply_commits(commits, position, now)
        self.row_cache.add_committed_operations(self.row_cache.select_operations(commits))

    def prepare_session(self, connection_id: int, commit: Commit) -> Refusal | None:
        self.store.prepared.transaction_ids.add(commit.transaction_id)
        result = self.session_host.prepare_session(connection_id, commit)
        return (
            None if result is True else result or build_ended_session_error().build_refusal(self._config.name)
        )

    def list_prepared(self) -> set[str]:
        return set(self.store.prepared.transaction_ids)

    def check_resolved(self, transaction_ids: Collection[str]) -> None:
        check_resolved(self.store.connection, transaction_ids)

    def mark_unlogged(self, transaction_ids: set[str]) -> None:
        self.blockers.unlogged_prepared_ids = transaction_ids

    def discard_prepared(self, transaction_ids: Collection[str]) -> None:
        if self.store.prepared.discard_transactions(transaction_ids):
            with self.pool.use_connection() as connection:
                self.store.prepared.roll_back_discarded(connection, has_writer_lock=False)

    def check_server(self) -> None:
        self.row_cache.images = {}  # Bounds how long a change that bypasses the guards goes unnoticed.
        if self._are_own_tables_locked() or not self.store.check_server():
            return
        is_writer = not isinstance(self.store, AttachedStore)
        if is_writer and self.schema.has_outdated_triggers and not self.list_prepared():
            raise DatabaseUnavailableError("the peer restarts to replace its triggers")
        with suppress(StorageError):  # The next call reconnects, or finds a locked table free.
            for _ in self._run_periodic_queries():
                waiting.run_queued_calls()

    def _are_own_tables_locked(self) -> bool:
        """Return whether the store's queries would wait, as during VACUUM FULL or REINDEX."""
        try:
            execute_with_lock_timeout(self.store.connection, _OWN_TABLES_CALL)
        except StorageError as error:
            return is_lock_timeout(error)
        return False

    def _run_periodic_queries(self) -> Iterator[None]:
        """Yield wherever an apply may use the connection, so that none waits for all these round trips."""
        yield
        if not isinstance(self.store, AttachedStore):
            self.store.key_filter.sweep_range()
            yield
            self.store.prepared.roll_back_discarded(self.store.connection, has_writer_lock=True)
            yield
        self.pool.auditor.refresh_code(self.store.connection, may_wait=False)
        yield
        self.sessions.refresh_definitions()
        yield
        if self.pool.monitor.poll_changes(self.store.connection, self.pool.auditor.version):
            yield
            self.requests.check_schema(self.store.connection)
        yield
        if not isinstance(self.store, AttachedStore):
            yield from self.store.sequences.poll_values(self.store.connection)
            yield

    def close(self) -> None:
        self.is_closed = True
        self.sessions.close()
        for runner in self.pool.runners:
            runner.connection.close()
        self._staged_writes.close()
        self.blockers.close()
        super().close()


def _read_schema(connection: Connection, config: PeerConfig) -> MemberSchema:
    with connection.open_session() as session:
        return MemberSchema(session, config)


def _install_schema(url: str, connection: Connection, config: PeerConfig) -> MemberSchema:
    installation.lock_database(connection)
    cancel_waiting_ddl(connection)
    with connection.open_session() as session:
        installation.create_schema(session, PinnedUrl.from_server(url, connection.server), config)
        schema = MemberSchema(session, config)
        session.execute("SET session_replication_role = origin")  # Tests the privilege before installing.
        if config.is_serving and not config.keeps_managed_tables:
            session.execute(f"SET lock_timeout = {_GUARD_LOCK_TIMEOUT_MS}")
        try:
            installation.install_objects(session, schema, config.name)
        except psycopg.errors.LockNotAvailable:
            raise TablesLockedError.from_file(config.file) from None
        except installation.BlockedGuardsError:
            schema = installation.postpone_new_tables(session, schema, config)
        session.execute("SET lock_timeout = 0")
    return schema


def attach_database(attachment: Attachment) -> PostgresqlDatabase:
    """Return an adapter for trials, sessions and readers that derives the same locks as the writer's.

    It cannot apply commits. Call `check_server` periodically. A failure raises `DejimaError`.
    """
    for share in attachment.config.shares:
        del attachment.schema.catalog.views[get_sql_name(share)]  # Compiling the shares adds them again.
    with ExitStack() as cleanup:
        connection = cleanup.enter_context(closing(Connection(attachment.url, attachment.settings)))
        database = PostgresqlDatabase(
            attachment.url, connection, attachment.alliance, attachment.config, attachment
        )
        cleanup.pop_all()
    return database


def _list_refused_steps(trials: Sequence[Trial], codes: Collection[str]) -> list[Refused]:
    steps = []
    for trial in trials:
        for step in trial.steps:
            if isinstance(step, Refused) and step.refusal.code in codes:
                steps.append(step)
    return steps


def open_postgresql_database(
    alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_standby: bool = False
) -> PostgresqlDatabase:
    try:
        with ExitStack() as cleanup:
            connection = cleanup.enter_context(closing(Connection(url)))
            for server_error in list_server_errors(connection, config):
                raise server_error
            _set_durability(connection, durable=durable, has_mirror=config.mirror != NO_MIRROR)
            database = PostgresqlDatabase(url, connection, alliance, config, is_standby=is_standby)
            cleanup.pop_all()
        return database
    except (psycopg.Error, ServerError) as error:
        fix = "correct the URL, or grant its role the privileges in docs/postgresql.md"
        raise ConfigurationError(config.file, "database", str(error), fix) from None


def _set_durability(connection: Connection, *, durable: bool, has_mirror: bool) -> None:
    """Pin the member's `synchronous_commit` against a reload. Only a mirrored log makes "off" durable."""
    with connection.open_session() as session:
        [(level,)] = session.execute("SHOW synchronous_commit")
    level = "on" if level == "off" and not has_mirror else level
    connection.change_settings({"synchronous_commit": level if durable else "off"})
