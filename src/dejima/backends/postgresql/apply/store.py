"""Applies commits, and stores the applied position, the change feed and idempotency results with them."""

import logging
import secrets
from binascii import b2a_hex
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, nullcontext, suppress
from functools import partial
from hashlib import blake2b
from typing import NamedTuple, cast

from msgspec import json

from dejima.backends.postgresql import takeover
from dejima.backends.postgresql.apply.expiry import RowExpiry
from dejima.backends.postgresql.apply.prepared import DELETE_MARKER_SQL, PreparedTransactions
from dejima.backends.postgresql.apply.replay import ROW_COUNT_MISMATCH, Replayer
from dejima.backends.postgresql.apply.sequences import SequenceTracker
from dejima.backends.postgresql.apply.statistics import StatisticsRefresher
from dejima.backends.postgresql.attachment import Attachment
from dejima.backends.postgresql.catalog.queries import (
    COMMITS_TABLE,
    OWN_SCHEMA,
    RECEIPTS_TABLE,
    RESULTS_TABLE,
)
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import START_TIME_SQL, Connection, NoReplyError
from dejima.backends.postgresql.errors import DEADLOCK_DETECTED, QUERY_CANCELED, ServerError, describe_cause
from dejima.backends.postgresql.pinned_url import PinnedUrl
from dejima.backends.postgresql.scans import build_script_command
from dejima.backends.postgresql.schema.indexes import INDEX_TABLE
from dejima.backends.postgresql.schema.installation import lock_database
from dejima.backends.postgresql.schema.triggers import REPLAY_SETTINGS
from dejima.backends.postgresql.trials.notifications import SEND_SQL, list_send_statements
from dejima.backends.postgresql.values import encode_parameters
from dejima.backends.postgresql.watched_session import NO_REPLY_MESSAGE
from dejima.config.model import Retention
from dejima.engine import waiting
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.commits.feed import add_feed_schema, encode_batch
from dejima.engine.commits.key_filter import KeyFilter
from dejima.engine.commits.metadata import FEED_SCHEMAS, MIGRATION_RECORDS, TIMELINES
from dejima.engine.interface import Commit, Operations
from dejima.engine.migrations.steps import NewMigration
from dejima.errors import DatabaseUnavailableError, LogGapError, StorageError
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.definitions import Table

RETRY_INTERVAL_SECONDS = 0.2
_REFUSAL_CLASSES = ("22", "23", "42", "55")
"""The SQLSTATE classes of an apply that fails because of the member's rows or schema."""
_SETTINGS = {
    **REPLAY_SETTINGS,
    # Every statement finds its rows by key, so its plan must not depend on the size that a table once had.
    "plan_cache_mode": "force_generic_plan",
    **dict.fromkeys(("enable_seqscan", "enable_bitmapscan", "enable_hashjoin", "enable_mergejoin"), "off"),
    **dict.fromkeys(("enable_material", "enable_memoize", "enable_sort", "enable_incremental_sort"), "off"),
}
_INSERT_BATCH_SQL = f"INSERT INTO {COMMITS_TABLE} VALUES ($1, $2, $3, $4)"
_INSERT_POSITION_SQL = f"{_INSERT_BATCH_SQL} ON CONFLICT (position) DO NOTHING"
_INSERT_RESULTS_SQL = f"""INSERT INTO {RESULTS_TABLE}
SELECT decode(key, 'base64'), $1, decode(value, 'base64') FROM json_each_text($2)
ON CONFLICT (key_digest) DO UPDATE SET stored_at = excluded.stored_at, result = excluded.result"""
_INSERT_RECEIPTS_SQL = f"""INSERT INTO {RECEIPTS_TABLE}
SELECT row ->> 0, row ->> 1, $1, decode(row ->> 2, 'base64') FROM jsonb_array_elements($2) AS rows (row)
ON CONFLICT (key, part) DO UPDATE SET stored_at = excluded.stored_at, value = excluded.value"""
_RESULTS_SQL = f"""SELECT key_digest, result FROM {RESULTS_TABLE}
WHERE key_digest = ANY (ARRAY(SELECT decode(json_array_elements_text($1), 'base64')))"""
_STATE_SQL = f"""
SELECT concat(inet_server_addr(), current_setting('port'), '{COMMITS_TABLE}'::regclass::oid),
    coalesce(position, 0), coalesce(applied_at, 0), coalesce(end_offset, 0)
FROM (SELECT) AS one
LEFT JOIN (SELECT * FROM {COMMITS_TABLE} ORDER BY position DESC LIMIT 1) AS last ON true"""
_SET_METADATA_SQL = f"""INSERT INTO {OWN_SCHEMA}.metadata VALUES ($1, $2)
ON CONFLICT (name) DO UPDATE SET value = excluded.value"""
_DIGESTS_SQL = f"SELECT key_digest FROM {RESULTS_TABLE} WHERE key_digest >= $1 ORDER BY 1 LIMIT $2"
_SYNC_SQL = f"""UPDATE {COMMITS_TABLE} SET end_offset = end_offset
WHERE position = (SELECT max(position) FROM {COMMITS_TABLE})
AND current_setting('synchronous_commit') = 'off' RETURNING set_config('synchronous_commit', 'on', true)"""

Statement = tuple[str, Sequence[bytes | None]]
"""SQL and the text of its parameters."""

logger = logging.getLogger(__name__)


class _StoredState(NamedTuple):
    identity: str
    """Of the server and the installation. Readers may still be connected to a server that was replaced."""
    position: int
    applied_time: float
    end_offset: int


def check_writer_session(connection: Connection, session_key: int) -> None:
    """Raise an error unless `connection` has the writer's server, which is known to have all commits."""
    if connection.fetch_rows("SELECT pg_try_advisory_xact_lock_shared($1::bigint)", session_key)[0][0]:
        raise DatabaseUnavailableError("the database has restarted, and the peer has yet to recover")


def _is_read_only(connection: Connection) -> bool:
    return bool(connection.fetch_rows("SELECT current_setting('transaction_read_only')::bool")[0][0])


def _read_metadata(connection: Connection, name: str) -> bytes:
    rows = connection.fetch_rows(f"SELECT value FROM {OWN_SCHEMA}.metadata WHERE name = $1", name)
    return rows[0][0] if rows else b""


def _bind_values(sql: str, *values: object) -> Statement:
    return sql, encode_parameters(range(len(values)), values)[1]


def _digest_key(idempotency_key: str) -> bytes:
    """A key may be too long for an index entry, or hold a NUL character."""
    return blake2b(idempotency_key.encode(), digest_size=20).digest()


def _group_operations(commits: Sequence[Commit]) -> Iterable[Operations]:
    operations = []
    for commit in commits:
        if commit.chunks:
            return (part for each in commits for part in iterate_operations(each))
        operations += commit.operations
    return [operations]


class PostgresqlStore:
    """Implements `CommitStore` on a connection with triggers and foreign keys off."""

    def __init__(self, url: str, connection: Connection, tables: Mapping[str, StoredTable]) -> None:
        self.connection = connection
        self.replayer = Replayer(tables)
        self.sequences = SequenceTracker(connection, tables)
        self.is_recovering = True
        """No trial has run, so commits come from the log and may be ahead of the sequences."""
        self.repeats_failures = False
        """If set, a failed apply sets `problem` and is repeated until it succeeds."""
        self.problem = ""
        self.running_position: int | None = None
        """The position that is being applied."""
        self.reservation: Connection | None = None
        """Has the open transaction in which the next migration is applied. See `reserve_tables`."""
        self.url = PinnedUrl.from_server(url, connection.server)
        """All other connections must open this URL. The peer restarts if the writer has to leave it."""
        self.url.start_time = connection.fetch_rows(START_TIME_SQL)[0][0]
        self.is_locked_out = False
        """The last reconnection found the writer's lock taken."""
        self._tables = tables
        self._expiry = RowExpiry()
        self._statistics = StatisticsRefresher(self.url)
        self.load_state()

    def load_state(self) -> None:
        """Read the position and the stored keys that another writer has left."""
        self.connection.change_settings(_SETTINGS)
        self._state = self._read_state(self.connection)
        self._timelines = self.get_metadata(TIMELINES)
        self.prepared = PreparedTransactions(self.connection)
        self._begin_session()

    def _begin_session(self) -> None:
        self.session_key = secrets.randbits(63)
        """An advisory lock that is held while the connection lasts, once its server has been verified."""
        self.connection.fetch_rows("SELECT pg_advisory_lock($1::bigint)", self.session_key)
        self.key_filter = KeyFilter(
            lambda *values: [row[0] for row in self.connection.fetch_rows(_DIGESTS_SQL, *values)]
        )
        self.key_filter.sweep_range()

    def apply_commits(
        self,
        commits: Sequence[Commit],
        position: int,
        now: float,
        commit_in_session: Callable[[list[Statement]], bool] | None = None,
    ) -> None:
        """`commit_in_session` commits the given statements in a transaction that already has the rows.

        If it returns False, that transaction may or may not have committed, and the operations are replayed.
        """
        prepared_ids, is_prepared, results = self.prepared.transaction_ids, False, {}
        for commit in commits:
            is_prepared |= commit.is_prepared or commit.transaction_id in prepared_ids
            for key, result in commit.results:
                results[_digest_key(key)] = result
        if is_prepared and len(commits) > 1:
            return self._apply_separately(commits, position, now)
        for operations in _group_operations(commits) if self.is_recovering else ():
            self.reserve_keys(operations)
        self.sequences.begin_apply(self._state.position, position)
        self.sequences.remove_pending_values(commits)
        for digest in results:
            self.key_filter.add_digest(digest)
        self._expiry.record_results(len(results), now)
        batch_statement, state = self._encode_batch(commits, position, now)
        statements = [batch_statement]
        if results:
            statements.append((_INSERT_RESULTS_SQL, [b"%r" % now, json.encode(results)]))
        for commit in commits:
            if commit.receipt_rows:
                statements.append((_INSERT_RECEIPTS_SQL, [b"%r" % now, json.encode(commit.receipt_rows)]))
        self.running_position = position
        if not is_prepared and commit_in_session is not None and commit_in_session(statements):
            self._state, self.running_position = state, None
            return
        replay: list[Statement] = []
        for operations in _group_operations(commits):
            for sql, rows in self.replayer.list_statements(operations):
                replay.append((sql, [rows]))
            if self.is_recovering:
                replay += [(new[0], ()) for table, _, new in operations if table == INDEX_TABLE]
            waiting.yield_if_due()
        if is_prepared:
            self._store_state(partial(self._try_prepared, commits[0], statements, replay), state)
            prepared_ids.discard(commits[0].transaction_id)
            return
        later_sends: list[Statement] = []
        if replay and replay[0][0] == SEND_SQL and not any(commit.chunks for commit in commits):
            later_sends += [(sql, [rows]) for sql, rows in list_send_statements(commits)]
            replay[0] = later_sends.pop(0)
        try:
            self._store_state(partial(self._try_statements, statements + replay), state)
        except LogGapError:
            if len(commits) < 2:
                raise
            return self._apply_separately(commits, position, now)  # Keeps those before the refused one.
        for statement in later_sends:
            self._try_statements([statement])

    def _apply_separately(self, commits: Sequence[Commit], position: int, now: float) -> None:
        for commit_position, commit in enumerate(commits, position - len(commits) + 1):
            self.apply_commits([commit], commit_position, now)

    def _try_prepared(
        self, commit: Commit, statements: list[Statement], replay: list[Statement]
    ) -> StorageError | None:
        """Commit the prepared transaction of `commit`, or else `replay`, and then `statements`."""
        try:
            has_rows = self.prepared.commit_transaction(self.connection, commit.transaction_id)
        except StorageError as error:
            return error
        if has_rows:
            notifications = (
                each for part in iterate_operations(commit) for each in part if each[0] == NOTIFICATION_TABLE
            )
            replay = [(sql, [rows]) for sql, rows in self.replayer.list_statements(notifications)]
            replay.append(_bind_values(DELETE_MARKER_SQL, commit.transaction_id))
        return self._try_statements(statements + replay)

    def expire_rows(self, now: float, retention: Retention) -> bool:
        self._statistics.start_refresh(now // retention.sweep_seconds)
        try:
            return self._expiry.expire_rows(self.connection, now, retention)
        except StorageError:  # The next step repeats it, and a lasting failure also stops the applies.
            return True

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        batch_statement, state = self._encode_batch([commit], position, now)
        script_sql = build_script_command(commit.migration, is_first_apply=isinstance(commit, NewMigration))
        schemas = add_feed_schema(self.get_metadata(FEED_SCHEMAS), position, self.list_tables())
        statements = [
            (script_sql, ()),
            _bind_values(_SET_METADATA_SQL, FEED_SCHEMAS, schemas),
            _bind_values(_SET_METADATA_SQL, MIGRATION_RECORDS, commit.configuration),
            batch_statement,
        ]
        self._store_state(partial(self._try_migration, statements), state)

    def _try_migration(self, statements: list[Statement]) -> StorageError | None:
        if (reservation := self.reservation) is None:
            return self._try_statements(statements)
        writer, self.connection, self.reservation = self.connection, reservation, None
        reservation.on_wait = writer.on_wait
        try:
            return self._try_statements([*statements, ("COMMIT", ())])
        finally:
            self.connection = writer
            reservation.close()

    def _encode_batch(
        self, commits: Sequence[Commit], position: int, now: float
    ) -> tuple[Statement, _StoredState]:
        """Return the statement that stores `position` and the feed entry, and the resulting state."""
        feed, byte_count = encode_batch(commits)
        state = _StoredState(self._state.identity, position, now, self._state.end_offset + byte_count)
        arguments = b"%d" % position, b"%r" % now, b"%d" % state.end_offset, b"\\x" + b2a_hex(feed)
        statement = _INSERT_BATCH_SQL if commits else _INSERT_POSITION_SQL, arguments
        return statement, state if commits or position > self._state.position else self._state

    def _store_state(self, try_commit: Callable[[], StorageError | None], state: _StoredState) -> None:
        """Repeat `try_commit` until it has led to `state`. A decided commit cannot be refused."""
        self.running_position = state.position
        try:
            while (error := try_commit()) is not None:
                if self._check_connection(state) and self._state == state:
                    break
                sqlstate = error.sqlstate if isinstance(error, ServerError) else ""
                if sqlstate in (DEADLOCK_DETECTED, QUERY_CANCELED):
                    continue
                cause = "one names a missing row" if sqlstate == ROW_COUNT_MISMATCH else describe_cause(error)
                error_type = StorageError if sqlstate else DatabaseUnavailableError
                if sqlstate.startswith(_REFUSAL_CLASSES):
                    error_type = LogGapError
                    cause += '. See "A commit that cannot be applied" in docs/postgresql.md'
                elif isinstance(error, LogGapError):
                    error_type = LogGapError
                if not self.repeats_failures:
                    raise error_type(f"applying commits up to position={state.position} failed: {cause}")
                self._set_problem(f"decided commits cannot be applied: {cause}")
                waiting.sleep(RETRY_INTERVAL_SECONDS)
            self._state, self.problem = state, ""
        finally:
            self.running_position = None

    def _try_statements(self, statements: Sequence[Statement]) -> StorageError | None:
        """All statements and the commit take one round trip."""
        connection = self.connection
        try:
            connection.queue += [(connection.get_command(sql), arguments) for sql, arguments in statements]
            connection.send_queue()
            connection.collect_results(blocks=True, results=[])
        except StorageError as error:
            return error
        return None

    def check_server(self) -> bool:
        """Reopen a lost connection, and update `problem`. Return whether there is a connection."""
        self.repeats_failures = True
        if not self._check_connection(self._state):
            return False
        with suppress(StorageError):
            self._set_problem("the database server is read-only" if _is_read_only(self.connection) else "")
        return True

    def _has_better_host(self) -> bool:
        """Return whether the connection is read-only, although a new one would accept writes."""
        with suppress(StorageError):
            if _is_read_only(self.connection):
                with closing(Connection(str(self.url))) as connection:
                    return not _is_read_only(connection)
        return False

    def _check_connection(self, next_state: _StoredState) -> bool:
        """Reconnect if necessary, read the stored state, and return whether that succeeded.

        Raise `DatabaseUnavailableError` unless that is the known state or `next_state`. Only a start of the
        peer can recover a server that has lost commits.
        """
        if self._has_better_host():
            self.connection.close()
        try:
            state: _StoredState | None = self._read_state(self.connection)
        except StorageError:
            try:
                state = self._reconnect(next_state)
            except StorageError as error:
                self._set_problem(f"the database is unreachable: {describe_cause(error)}")
                return False
        if state is None:
            raise DatabaseUnavailableError("the database has another history: its timelines differ")
        if state not in (self._state, next_state):
            raise DatabaseUnavailableError(f"the database has another history: position={state.position}")
        self._state = state
        return True

    def _reconnect(self, next_state: _StoredState) -> _StoredState | None:
        """Return None if the server lacks the last timeline, which can begin without a commit."""
        self.connection.close()
        try:
            connection = Connection(self.url, self.connection.settings)
        except DatabaseUnavailableError as error:
            if isinstance(error, NoReplyError):
                self.report_silent_server()
            connection = Connection(str(self.url), self.connection.settings)
        with ExitStack() as cleanup:
            cleanup.callback(connection.close)
            try:
                lock_database(connection)
            except DatabaseUnavailableError:
                self.is_locked_out = not connection.is_closed()
                raise
            self.is_locked_out = False
            if _read_metadata(connection, TIMELINES) != self._timelines:
                return None
            if (state := self._read_state(connection)) in (self._state, next_state):
                self.sequences.advance_sequences(connection, state.position)
                connection.fetch_rows("SELECT pg_advisory_lock($1::bigint)", self.session_key)
                connection.fetch_rows("SELECT pg_advisory_lock($1::bigint)", self.url.start_time)
                connection.on_wait, self.connection = self.connection.on_wait, connection
                cleanup.pop_all()
                logger.info("database_reconnected")
        return state

    def report_silent_server(self) -> None:
        """Set `problem` unless there is one. The next successful check or commit clears it."""
        self._set_problem(self.problem or NO_REPLY_MESSAGE)

    def _set_problem(self, problem: str) -> None:
        if problem not in ("", self.problem):
            logger.warning("database_problem", extra={"cause": problem})
        self.problem = problem

    def _read_state(self, connection: Connection) -> _StoredState:
        state = _StoredState(*connection.fetch_rows(_STATE_SQL)[0])
        return state._replace(identity=f"{connection.server} {state.identity}")

    def sync_commits(self) -> None:
        """A synchronous commit that writes a row also flushes the log records of all earlier commits."""
        while self._try_statements([(_SYNC_SQL, ())]) is not None:
            self._check_connection(self._state)
            waiting.sleep(RETRY_INTERVAL_SECONDS)

    def get_applied_position(self) -> int:
        return self._state.position

    def get_applied_time(self) -> float:
        return self._state.applied_time

    def get_result(self, idempotency_key: str) -> bytes | None:
        return self.read_results([idempotency_key], lambda: nullcontext(self.connection))[0]

    def may_have_result(self, idempotency_key: str) -> bool:
        return self.key_filter.may_contain(_digest_key(idempotency_key))

    def read_results(
        self,
        idempotency_keys: Sequence[str],
        use_connection: Callable[[], AbstractContextManager[Connection]],
    ) -> list[bytes | None]:
        """This takes one round trip, or none if the key filter rules out all keys."""
        digests = list(map(_digest_key, idempotency_keys))
        results: dict[bytes, bytes] = {}
        if candidates := list(filter(self.key_filter.may_contain, digests)):
            with use_connection() as connection:
                results = dict(connection.fetch_rows(_RESULTS_SQL, json.encode(candidates).decode()))
        return list(map(results.get, digests))

    def get_metadata(self, name: str) -> bytes:
        return _read_metadata(self.connection, name)

    def set_metadata(self, name: str, value: bytes) -> None:
        self.connection.fetch_rows(_SET_METADATA_SQL, name, value)
        if name == TIMELINES:
            self._timelines = value

    def list_tables(self) -> list[Table]:
        return [table.definition for table in self._tables.values()]

    def get_send_time(self) -> float:
        return self.connection.send_time

    def end_lock_holder(self) -> None:
        takeover.end_lock_holder(self.url)

    def reserve_keys(self, operations: Operations) -> None:
        self.sequences.replay_values(operations, self.connection)

    def close(self) -> None:
        self.connection.close()


class AttachedStore(PostgresqlStore):
    """The store of a process beside the writer. It neither applies commits nor looks up their results."""

    def __init__(self, attachment: Attachment, connection: Connection) -> None:
        self.session_key = attachment.session_key
        super().__init__(attachment.url, connection, attachment.schema.tables)
        self.url = cast(PinnedUrl, attachment.url)

    def _begin_session(self) -> None:
        check_writer_session(self.connection, self.session_key)

    def check_server(self) -> bool:
        """Reopen a lost connection. Return whether there is one to the writer's server."""
        with suppress(StorageError):
            self._begin_session()
            return True
        self.connection.close()
        with suppress(StorageError):
            self.connection = Connection(self.url, self.connection.settings)
            self._begin_session()
            return True
        return False
