"""What the SQL port needs of a member's PostgreSQL database. An instance lasts as long as its adapter."""

import asyncio
import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from functools import lru_cache

from dejima.backends.postgresql.apply.store import Statement
from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.catalog.deparsing import DefinitionReader
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, build_settings_call
from dejima.backends.postgresql.errors import translate_error
from dejima.backends.postgresql.schema.triggers import CAPTURE_SETTINGS
from dejima.backends.postgresql.sessions import protection
from dejima.backends.postgresql.sessions.calls import CATALOG_PATH, ROLLBACK
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.drawn_keys import DrawnKeyChecker
from dejima.backends.postgresql.sessions.dump import match_dump_statement
from dejima.backends.postgresql.sessions.guard import (
    IDEMPOTENCY_KEY,
    LAST_TRANSACTION_ID,
    build_unsupported_error,
)
from dejima.backends.postgresql.sessions.login import Endpoint
from dejima.backends.postgresql.sessions.names import MemberNames
from dejima.backends.postgresql.sessions.planning import SessionPlanner
from dejima.backends.postgresql.sessions.recording import SCRIPT_SETTINGS
from dejima.backends.postgresql.sessions.role_code import ROLE_QUERIES, describe_refusal
from dejima.backends.postgresql.sessions.roles import verify_role
from dejima.backends.postgresql.sessions.runner import SessionRunner, commit_statements, prepare_statements
from dejima.backends.postgresql.sessions.statements import (
    SessionStatement,
    StatementClassifier,
    match_key_assignment,
)
from dejima.backends.postgresql.sessions.unmanaged import TABLES_VERSION_SQL, UnmanagedNames
from dejima.backends.postgresql.sessions.views import SharedTables, build_search_path
from dejima.backends.postgresql.trials.notifications import build_notify_settings
from dejima.backends.postgresql.trials.pool import RunnerPool, build_trial_timeouts
from dejima.config.model import PeerConfig
from dejima.engine.backend import Operation, ViewWrite
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.engine import Engine
from dejima.engine.interface import Commit, OpenCommit, Trial, TrialRequest
from dejima.engine.refusals import StepError
from dejima.engine.steps.putbacks import write_shared_table
from dejima.errors import StorageError
from dejima.model.changes import LockSet, Row
from dejima.model.transactions import Refusal, Status
from dejima.sql import wire
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.scram import Credentials
from dejima.sql.templates import CACHE_SIZE, LONG_SQL_LENGTH, MAX_SQL_LENGTH
from dejima.sql.text import quote_text

_SETTINGS_SQL = """SELECT name, current_setting(name) FROM pg_settings
WHERE context = 'user' AND category ~ '^(Client Connection Defaults|Version and Platform)'
AND name !~ 'transaction_|^(client_encoding|idle_|local_preload|temp_)'"""
"""The settings on which the result of a rule can depend."""
_SCHEMAS_SQL = "SELECT name::text FROM unnest(current_schemas(false)) AS name WHERE name !~ '^pg_temp'"
"""The peer's search path. Its text would mean other schemas to a client's role, above all "$user"."""
_MAX_ROLE_LOGIN_COUNT = 4
"""Unauthenticated clients can hold this many connections to the server at once."""
_REPORTED_SETTINGS = ("DateStyle", "IntervalStyle", "standard_conforming_strings", "TimeZone")
_KEEPALIVE_SETTINGS = {
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "1",
    "tcp_keepalives_count": "5",
}

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Loan:
    """A transaction that waits in its backend for the vote."""

    connection: SessionConnection
    operations: list[Operation]
    is_open: bool = True
    is_in_use: bool = False
    has_committed: bool | None = None
    on_return: Callable[[bool | None], None] | None = None


def build_ended_session_error() -> StepError:
    return StepError("conflict", "the session's transaction has ended", status=Status.OVERLOADED)


class SessionDatabase:
    """Implements `SessionHost` for the sessions of this process."""

    def __init__(
        self,
        config: PeerConfig,
        engine: Engine,
        backend: PostgresqlBackend,
        pool: RunnerPool,
        schema: MemberSchema,
        run_in_session: Callable[[TrialRequest, int], Trial],
    ) -> None:
        self._peer = config.name
        self.manages_new_tables = config.managed_tables == "all"
        self._run_in_session = run_in_session
        self._engine = engine
        self._backend = backend
        self._pool = pool
        self._schema = schema
        self._store = store = backend.store
        with pool.use_connection() as connection:
            self._settings: dict[str, str] = (
                dict(connection.fetch_rows(_SETTINGS_SQL)) | build_trial_timeouts()
            )
            schemas = [name for (name,) in connection.fetch_rows(_SCHEMAS_SQL)]
        self._script_settings = self._settings | {"search_path": self._settings["search_path"] + ", pg_temp"}
        self.search_path = self._settings["search_path"] = build_search_path(schemas)
        self._settings["role"] = "none"
        [(self._settings["synchronous_commit"],)] = store.connection.fetch_rows("SHOW synchronous_commit")
        self.shared_tables = SharedTables(pool.shared_views, schemas)
        self.planner = SessionPlanner(
            store.connection, schema, engine.executor, pool.auditor, store.sequences
        )
        self.drawn_keys = DrawnKeyChecker(store.sequences, pool)
        self.deferred_sql = schema.deferred_sql
        self.is_closed = False
        self._set_endpoint(store.connection)
        self._endpoint_connection = store.connection
        self._role_logins = asyncio.Semaphore(_MAX_ROLE_LOGIN_COUNT)
        self._connections: set[SessionConnection] = set()
        self._loans: dict[int, _Loan] = {}
        self.role_refusals: dict[str, str] = {}
        """By the role of each open session, the result of `describe_unsafe_code`."""
        self._code_version: object = None
        self._tables_version: object = None
        self._reader: DefinitionReader | None = None
        self.classifier_version = object()
        """Is replaced whenever `classify_statement` may give other results."""
        self.refresh_definitions()

    @property
    def server_check_call(self) -> bytes:
        """Returns a row unless the backend is on the writer's server, which is known to have all commits."""
        return wire.build_call(b"SELECT WHERE pg_try_advisory_xact_lock_shared(%d)" % self._store.session_key)

    def _set_endpoint(self, connection: Connection) -> None:
        self._endpoint, self._is_endpoint_refused = Endpoint(connection.libpq, self._store.url), False
        self._endpoint.is_pooler = connection.backend_pid != connection.libpq.backend_pid
        self._endpoint.on_refusal = lambda: setattr(self, "_is_endpoint_refused", True)

    def refresh_definitions(self) -> None:
        """Follow the writer to another server, and classify statements again if code has changed."""
        if (connection := self._store.connection) is not self._endpoint_connection:
            self._set_endpoint(connection)
            self._endpoint_connection = connection
        elif self._is_endpoint_refused:
            self._is_endpoint_refused = False
            with suppress(StorageError), closing(Connection(self._store.url)) as other_connection:
                self._set_endpoint(other_connection)
        tables_version = connection.fetch_rows(TABLES_VERSION_SQL)
        version = self._pool.auditor.version
        is_changed = self._code_version is not version or self._tables_version != tables_version
        if is_changed or self._reader is None or self._reader.is_outdated(connection):
            names = MemberNames(reader := DefinitionReader(connection))
            unmanaged_names = UnmanagedNames(reader, names, self.shared_tables.names)
            self._names, self._reader = names, reader
            self._classifier = StatementClassifier(
                self._names, unmanaged_names, self._schema.system_functions, self.shared_tables.names
            )
            self._get_cached_statement = lru_cache(CACHE_SIZE)(self._classifier.classify_statement)
            self.planner.clear_cache()
            self.classifier_version = object()
            self._code_version, self._tables_version = version, tables_version
        self.role_refusals = {
            role: describe_refusal(
                *(connection.fetch_rows(sql, role, self._endpoint.get_user()) for sql in ROLE_QUERIES)
            )
            for role in {each.role for each in self._connections if each.role}
        }

    def fetch_definitions(self) -> list[Row]:
        """In a lane, return the rows of `protection.DEFINITIONS_SQL`, or raise `StepError`."""
        try:
            with self._pool.use_connection() as connection:
                call = connection.bind_values(protection.DEFINITIONS_SQL)  # It may send the queue.
                connection.queue.append(build_settings_call({"search_path": CATALOG_PATH}, is_local=True))
                return connection.execute_command(*call)[0]
        except StorageError as error:
            raise translate_error(error, is_client_sql=False) from None

    def skip_duplicate_key(self, detail: str, tried_details: set[str]) -> bool:
        """In a lane, call `SequenceTracker.skip_duplicate_key`."""
        return self._store.sequences.skip_duplicate_key(detail, tried_details, self._pool.use_connection)

    def is_code_current(self, rows: Sequence[wire.RawRow]) -> bool:
        """`rows` are those of `CODE_VERSION_SQL`."""
        return self._code_version == [tuple(value and int(value) for value in row) for row in rows]

    def has_rows(self, sql: str) -> bool:
        """In a lane, return whether `sql` has a row on a connection of the peer. A failure counts as none."""
        with suppress(StorageError), self._pool.use_connection() as connection:
            return bool(connection.fetch_rows(f"SELECT 1 WHERE EXISTS ({sql})"))
        return False

    def build_settings(self, client_settings: Mapping[str, str], *, is_read_only: bool) -> dict[str, str]:
        """Return the start-up settings of a backend. RESET ALL restores these."""
        access = {"default_transaction_read_only": "on"} if is_read_only else {}
        own_settings = {**CAPTURE_SETTINGS, IDEMPOTENCY_KEY: "", LAST_TRANSACTION_ID: "", **access}
        return {**_KEEPALIVE_SETTINGS, **client_settings, **own_settings}

    def create_connection(self) -> SessionConnection:
        connection = SessionConnection(self._endpoint, self._pool.create_capture(needs_confirmation=True))
        self._connections.add(connection)
        return connection

    async def verify_credentials(
        self, credentials: Credentials, client_settings: Mapping[str, str]
    ) -> tuple[str, dict[str, str]]:
        """See `verify_role`."""
        endpoint = self._endpoint.copy_for_user(*credentials)
        async with self._role_logins:
            with closing(
                SessionConnection(endpoint, self._pool.create_capture(needs_confirmation=True))
            ) as connection:
                role, settings = await verify_role(connection, self._endpoint.get_user(), client_settings)
        self.role_refusals.pop(role, None)
        return role, settings

    def adopt_connection(self, connection: SessionConnection) -> None:
        """Take over a connection of the previous adapter."""
        connection.capture = self._pool.create_capture(needs_confirmation=True)
        self._connections.add(connection)

    def close_connection(self, connection: SessionConnection) -> None:
        self._connections.discard(connection)
        self._loans.pop(connection.process_id, None)
        connection.close()

    def classify_statement(self, sql: str) -> SessionStatement:
        """Describe one statement, or raise `StepError` if a client may not run it."""
        if statement := match_dump_statement(sql):
            return statement
        if len(sql) < LONG_SQL_LENGTH:
            return match_key_assignment(sql) or self._get_cached_statement(sql)
        if len(sql) > MAX_SQL_LENGTH:
            message = f"sql_length={len(sql)} exceeds max_sql_length={MAX_SQL_LENGTH}"
            raise StepError("statement_too_large", message, status=Status.INVALID)
        return self._classifier.classify_statement(sql)

    def has_effect(self, operations: Sequence[Operation]) -> bool:
        """Return whether a trigger or a default of the changed tables may have done more than change rows."""
        names, tables = self._names.effect_names, self._schema.tables
        return bool(names) and any(tables[operation[0]].relation_name in names for operation in operations)

    def can_run_as_trial(self, statement: SessionStatement, connection: SessionConnection) -> bool:
        """Return whether a trial would do all that `statement` does in an uncustomized session."""
        if (
            statement.has_effect
            or statement.holds_locks
            or statement.assignments
            or not statement.waits_for_locks
        ):
            return False
        if (
            connection.role
            or connection.is_read_only_by_default()
            or connection.parameters[b"client_encoding"] != b"UTF8"
        ):
            return False
        if any(
            connection.parameters[name.encode()] != self._settings[name].encode()
            for name in _REPORTED_SETTINGS
        ):
            return False
        query = self.planner.plan_statement(statement, frozenset())
        tables = [self._schema.tables[name] for name in query.plan.tables]
        if "nextval" in statement.names or (
            "insert" in statement.names and any(table.sequences for table in tables)
        ):
            return False  # The session may ask for currval next.
        names = statement.names.union(table.relation_name for table in tables)
        return query.audit_scope is None and names.isdisjoint(
            self._names.effect_names | self._names.notice_names | self._names.session_names
        )

    def list_replay_sql(self, operations: Sequence[Operation]) -> list[str]:
        """Return statements without parameters that repeat `operations`."""
        statements = self._store.replayer.list_statements(operations)
        return [sql.replace("$1", quote_text(rows.decode())) for sql, rows in statements]

    def build_script(self, statements: Sequence[str]) -> str:
        """Return a migration that runs `statements` and restores the peer's settings, or "" for none."""
        calls = (
            f"set_config('{name}', {quote_text(self._script_settings[name])}, true)"
            for name in SCRIPT_SETTINGS
        )
        return "\n;".join([*statements, f"SELECT {', '.join(calls)}"]) if statements else ""

    def write_shared_table(
        self,
        connection: SessionConnection,
        statement: SessionStatement,
        writes: Sequence[ViewWrite],
        locks: LockSet,
    ) -> list[Operation]:
        """In a lane, run the putback of `writes`. Add its locks, and return its operations."""
        if len(statement.targets) != 1 or (view := self._engine.views.get(min(statement.targets))) is None:
            raise build_unsupported_error(
                "only a statement's own INSERT, UPDATE or DELETE can write a shared table"
            )
        self._engine.executor.locks = locks
        try:
            with self._use_runner(connection, [], keeps_changes=True) as runner:
                write_shared_table(view, writes, self._engine.executor, None)
                self._engine.executor.lock_operations(0)
        except StepError as error:
            if error.code != "database_busy" or connection.is_closed:
                raise
            # The putback has a trial's lock_timeout, but the protocol does not repeat it as it does a trial.
            message = "another transaction locks a row that the shared table's rule writes"
            raise StepError("conflict", message, status=Status.OVERLOADED) from None
        return runner.operations

    def lend_connection(self, connection: SessionConnection, operations: Sequence[Operation]) -> None:
        """Let trials and the apply use the transaction of `connection`, which has executed `operations`."""
        self._loans[connection.process_id] = _Loan(connection, list(operations))

    def reclaim_connection(self, connection: SessionConnection, reply: Callable[[bool | None], None]) -> None:
        """Reply, once `connection` is free, whether the apply committed in it, or None if it did not try."""
        loan = self._loans.pop(connection.process_id)
        if loan.is_in_use:
            loan.on_return = reply
        else:
            reply(loan.has_committed)

    def run_trial(self, request: TrialRequest) -> Trial | None:
        """Run `request` in the lent transaction of its `connection_id`."""
        connection_id = request.connection_id
        return self._run_in_session(request, connection_id) if connection_id in self._loans else None

    @contextmanager
    def open_trial(self, connection_id: int) -> Iterator[None]:
        """Make the backend run a trial in a lent transaction, or raise `StepError` if that has ended."""
        loan = self._loans.get(connection_id)
        if loan is None or not loan.is_open or loan.connection.is_closed:
            raise build_ended_session_error()
        if loan.is_in_use:
            raise StepError("database_busy", "an earlier trial uses the session", status=Status.UNAVAILABLE)
        with _use_loan(loan), self._use_runner(loan.connection, loan.operations, keeps_changes=False):
            yield

    def commit_in_session(self, commit: OpenCommit, statements: Sequence[Statement]) -> bool:
        """Add `statements` and the putbacks' operations to the lent transaction, and commit it."""
        if (loan := self._loans.get(commit.connection_id)) is None:
            return False
        loan.has_committed = False
        if loan.is_open and not loan.is_in_use:
            replay = self._list_replay_statements(_list_added_operations(loan, commit))
            with _use_loan(loan):
                settings = self._settings | {"lock_timeout": "0"}
                loan.has_committed = commit_statements(loan.connection, [*statements, *replay], settings)
        loan.is_open = False
        return loan.has_committed

    def prepare_session(self, connection_id: int, commit: Commit) -> Refusal | bool:
        """Add the putbacks' rows to the lent transaction, and run PREPARE TRANSACTION as the peer's role.

        Return True after that, and False if the transaction has ended.
        """
        if (loan := self._loans.get(connection_id)) is None or not loan.is_open or loan.is_in_use:
            return False
        added = [each for each in _list_added_operations(loan, commit) if each[0] != NOTIFICATION_TABLE]
        loan.is_open = False
        try:
            with _use_loan(loan):
                statements = self._list_replay_statements(added)
                prepare_statements(loan.connection, statements, self._settings, commit.transaction_id)
        except StepError as error:
            return error.build_refusal(self._peer)
        return True

    def _list_replay_statements(self, operations: Sequence[Operation]) -> list[Statement]:
        return [(sql, [rows]) for sql, rows in self._store.replayer.list_statements(operations)]

    def abort_session(self, process_id: int) -> bool:
        """Roll back the session whose backend blocks an apply. Return False if that is impossible."""
        if (loan := self._loans.get(process_id)) is not None:
            if loan.is_open and not loan.is_in_use:
                logger.warning(
                    "session_commit_failed", extra={"cause": "its row lock blocks an earlier commit"}
                )
                loan.is_open = False
                loan.connection.send_calls([ROLLBACK])
            return True
        message = "the transaction held a lock that a decided commit needed"
        return any(
            each.abort_transaction(message)
            for each in list(self._connections)
            if each.process_id == process_id
        )

    def abort_transactions(self) -> None:
        """Abort every open transaction. Even a reader has table locks that block DDL."""
        for connection in list(self._connections):
            connection.abort_transaction("the peer is migrating its schema")

    def abort_waiting_writers(self) -> None:
        """Abort the sessions that have locked rows in the server and wait for the peer's locks on them.

        Call this when a server lock blocks a trial, which may be of the transaction that they wait for.
        """
        for connection in list(self._connections):
            if connection.abort_if_blocked is not None:
                connection.abort_if_blocked()

    def close(self) -> None:
        self.is_closed = True
        for connection in list(self._connections):
            connection.expire_rules()

    @contextmanager
    def _use_runner(
        self, connection: SessionConnection, executed: list[Operation], *, keeps_changes: bool
    ) -> Iterator[SessionRunner]:
        runner = SessionRunner(
            connection, executed, self._pool.auditor, self._store.replayer, self.shared_tables
        )
        self._backend.current_state.set(runner)
        settings = dict(self._settings)
        if keeps_changes:
            if connection.role:  # Its privileges and policies on the base tables apply to a shared table.
                del settings["role"], settings["row_security"]
        else:
            settings |= build_notify_settings(settings["search_path"], calls_notify=self._schema.calls_notify)
            connection.capture.get_handler_functions = self._pool.auditor.get_handler_functions
        try:
            with runner.use_settings(settings, keeps_changes=keeps_changes):
                yield runner
        except StorageError as error:
            raise translate_error(error, is_client_sql=False) from None
        finally:
            connection.capture.get_handler_functions = None
            self._backend.current_state.set(None)


def _list_added_operations(loan: _Loan, commit: Commit) -> list[Operation]:
    return [each for chunk in iterate_operations(commit) for each in chunk][len(loan.operations) :]


@contextmanager
def _use_loan(loan: _Loan) -> Iterator[None]:
    loan.is_in_use = True
    try:
        yield
    finally:
        loan.is_in_use = False
        if loan.on_return is not None:
            asyncio.get_running_loop().call_soon(loan.on_return, loan.has_committed)
