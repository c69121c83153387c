"""Applies commits, and stores the applied position, the change feed and idempotency results with them."""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from hashlib import blake2b

from msgspec import json

from dejima.changes import Row
from dejima.database.chunks import iterate_operations
from dejima.database.feed import FEED_RETENTION_BYTES, encode_batch
from dejima.database.interface import Commit, Operations
from dejima.database.postgresql.connection import Call, Connection
from dejima.database.postgresql.errors import DEADLOCK_DETECTED, QUERY_CANCELED, ServerError
from dejima.database.postgresql.key_filter import KeyFilter
from dejima.database.postgresql.queries import OWN_SCHEMA
from dejima.database.postgresql.replay import ROW_COUNT_MISMATCH, Replayer
from dejima.database.postgresql.scans import build_script_command
from dejima.database.postgresql.tables import StoredTable
from dejima.database.postgresql.triggers import REPLAY_SETTINGS
from dejima.database.postgresql.values import encode_parameters
from dejima.errors import StorageError
from dejima.sql.catalog import Table

_EXPIRY_INTERVAL_SECONDS = 1.0
_MIN_EXPIRY_ROW_COUNT = 64
_SETTINGS = {
    **REPLAY_SETTINGS,
    # Every statement finds its rows by key, so its plan must not depend on the size that a table once had.
    "plan_cache_mode": "force_generic_plan",
    **dict.fromkeys(("enable_seqscan", "enable_bitmapscan", "enable_hashjoin", "enable_mergejoin"), "off"),
    **dict.fromkeys(("enable_material", "enable_memoize"), "off"),
}
_COMMITS, _RESULTS = f"{OWN_SCHEMA}.commits", f"{OWN_SCHEMA}.results"
_INSERT_BATCH_SQL = f"INSERT INTO {_COMMITS} VALUES ($1, $2, $3, $4)"
_INSERT_POSITION_SQL = f"{_INSERT_BATCH_SQL} ON CONFLICT (position) DO NOTHING"
_INSERT_RESULTS_SQL = f"""INSERT INTO {_RESULTS}
SELECT decode(key, 'base64'), $1, decode(value, 'base64') FROM json_each_text($2)
ON CONFLICT (key_digest) DO UPDATE SET stored_at = excluded.stored_at, result = excluded.result"""
_EXPIRE_FEED_SQL = f"""DELETE FROM {_COMMITS}
WHERE position < (SELECT position FROM {_COMMITS} WHERE end_offset > $1 ORDER BY position LIMIT 1)"""
_EXPIRE_RESULTS_SQL = f"""DELETE FROM {_RESULTS} WHERE ctid = ANY
(ARRAY(SELECT ctid FROM {_RESULTS} WHERE stored_at < $1 ORDER BY stored_at LIMIT $2))"""
_SET_METADATA_SQL = f"""INSERT INTO {OWN_SCHEMA}.metadata VALUES ($1, $2)
ON CONFLICT (name) DO UPDATE SET value = excluded.value"""
_DIGESTS_SQL = f"SELECT key_digest FROM {_RESULTS} WHERE key_digest >= $1 ORDER BY 1 LIMIT $2"
_SYNC_SQL = f"""UPDATE {_COMMITS} SET end_offset = end_offset
WHERE position = (SELECT max(position) FROM {_COMMITS})
AND current_setting('synchronous_commit') = 'off' RETURNING set_config('synchronous_commit', 'on', true)"""
_ADVANCE_SEQUENCE_SQL = """SELECT setval(seqrelid, $2) FROM pg_sequence WHERE seqrelid = $1::regclass
AND coalesce(sign($2::bigint - pg_sequence_last_value(seqrelid)::numeric) = sign(seqincrement), true)"""


def _digest_key(idempotency_key: str) -> bytes:
    """A key may be too long for an index entry, or hold a NUL character."""
    return blake2b(idempotency_key.encode(), digest_size=20).digest()


def _group_operations(commits: Sequence[Commit]) -> Iterable[Operations]:
    if any(commit.chunks for commit in commits):
        return (operations for commit in commits for operations in iterate_operations(commit))
    return [[operation for commit in commits for operation in commit.operations]]


class PostgresqlStore:
    """Implements `CommitStore` on a connection with triggers and foreign keys off."""

    def __init__(
        self, connection: Connection, tables: Mapping[str, StoredTable], result_retention_seconds: float
    ) -> None:
        connection.change_settings(_SETTINGS)
        self.replayer = Replayer(tables)
        self.is_recovering = True
        """No trial has run, so commits come from the log and may be ahead of the sequences."""
        self.session_key = secrets.randbits(63)
        """An advisory lock that is held for as long as the connection lasts."""
        self.running_position: int | None = None
        """The position of `send_commits`, until `apply_commits` returns."""
        self._running_calls: list[Call] = []
        self._connection = connection
        self._tables = tables
        self._result_retention_seconds = result_retention_seconds
        self._fetch_rows("SELECT pg_advisory_lock($1)", self.session_key)
        self._end_offset: int = self._read_last_batch("end_offset", (0,))[0]
        self._last_expiry_time = 0.0
        self._new_result_count = 0
        self.key_filter = KeyFilter(
            lambda *values: [row[0] for row in self._fetch_rows(_DIGESTS_SQL, *values)]
        )
        self.key_filter.sweep_range()

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        if self.running_position is None:
            self.send_commits(commits, position, now)
        self.collect_commits(blocks=True)
        self.running_position = None

    def send_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        """Begin `apply_commits`. All statements and the commit take one round trip."""
        get_command = self._connection.get_command
        calls: list[Call] = []
        for operations in _group_operations(commits):
            if self.is_recovering:
                self.reserve_keys(operations)
            calls += [(get_command(sql), [rows]) for sql, rows in self.replayer.list_statements(operations)]
        if results := {_digest_key(key): result for commit in commits for key, result in commit.results}:
            calls.append((get_command(_INSERT_RESULTS_SQL), [b"%r" % now, json.encode(results)]))
            self._new_result_count += len(results)
            for digest in results:
                self.key_filter.add_digest(digest)
        feed, byte_count = encode_batch(commits)
        self._end_offset += byte_count
        batch_sql = _INSERT_BATCH_SQL if commits else _INSERT_POSITION_SQL
        calls.append(self._build_call(batch_sql, position, now, self._end_offset, feed))
        if abs(now - self._last_expiry_time) >= _EXPIRY_INTERVAL_SECONDS:
            calls += self._list_expiry_calls(now)
        self._send_calls(calls, position)

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        feed, byte_count = encode_batch([commit])
        calls = [
            self._build_call(build_script_command(commit.migration)),
            self._build_call(f"DELETE FROM {_COMMITS}"),
            self._build_call(_INSERT_BATCH_SQL, position, now, self._end_offset + byte_count, feed),
        ]
        self._send_calls(calls, position)
        self.apply_commits([commit], position, now)

    def _send_calls(self, calls: list[Call], position: int | None) -> None:
        self._running_calls, self.running_position = calls, position
        self._connection.queue += calls
        self._connection.send_queue()

    def collect_commits(self, *, blocks: bool) -> bool:
        """Return whether the server has committed all that was sent.

        Repeat after a deadlock or a cancellation: a decided commit cannot be refused.
        """
        position = self.running_position
        while self._running_calls:
            try:
                if not self._connection.collect_results(blocks=blocks):
                    return False
                self._running_calls = []
            except ServerError as error:
                if error.sqlstate not in (DEADLOCK_DETECTED, QUERY_CANCELED):
                    cause = "one names a missing row" if error.sqlstate == ROW_COUNT_MISMATCH else error
                    self._running_calls, self.running_position = [], None
                    raise StorageError(f"applying commits up to {position=} failed: {cause}") from None
                self._send_calls(self._running_calls, position)
        return True

    def sync_commits(self) -> None:
        """A synchronous commit that writes a row also flushes the log records of all earlier commits."""
        self._fetch_rows(_SYNC_SQL)

    def _list_expiry_calls(self, now: float) -> list[Call]:
        """Delete up to twice as many results as were added, so that expiry keeps up in bounded steps."""
        row_count = _MIN_EXPIRY_ROW_COUNT + 2 * self._new_result_count
        self._last_expiry_time, self._new_result_count = now, 0
        return [
            self._build_call(_EXPIRE_RESULTS_SQL, now - self._result_retention_seconds, row_count),
            self._build_call(_EXPIRE_FEED_SQL, self._end_offset - FEED_RETENTION_BYTES),
        ]

    def _build_call(self, sql: str, *values: object) -> Call:
        return self._connection.get_command(sql), encode_parameters(range(len(values)), values)[1]

    def _fetch_rows(self, sql: str, *values: object) -> list[Row]:
        self.collect_commits(blocks=True)
        return self._connection.execute_command(*self._build_call(sql, *values))[0]

    def _read_last_batch(self, columns: str, default: Row) -> Row:
        rows = self._fetch_rows(f"SELECT {columns} FROM {_COMMITS} ORDER BY position DESC LIMIT 1")
        return rows[0] if rows else default

    def get_applied_position(self) -> int:
        return int(self._read_last_batch("position", (0,))[0])

    def get_applied_time(self) -> float:
        return float(self._read_last_batch("applied_at", (0,))[0])

    def get_result(self, idempotency_key: str) -> bytes | None:
        digest = _digest_key(idempotency_key)
        if not self.key_filter.may_contain(digest):
            return None
        rows = self._fetch_rows(f"SELECT result FROM {_RESULTS} WHERE key_digest = $1", digest)
        return rows[0][0] if rows else None

    def get_metadata(self, name: str) -> bytes:
        rows = self._fetch_rows(f"SELECT value FROM {OWN_SCHEMA}.metadata WHERE name = $1", name)
        return rows[0][0] if rows else b""

    def set_metadata(self, name: str, value: bytes) -> None:
        self._fetch_rows(_SET_METADATA_SQL, name, value)

    def list_tables(self) -> list[Table]:
        return [table.definition for table in self._tables.values()]

    def reserve_keys(self, operations: Operations) -> None:
        """A crash or a failover loses the progress that only rolled-back trials made in a sequence."""
        last_values: dict[str, list[int]] = {}
        for name, _, new in operations:
            table = self._tables[name]
            for sequence, value in zip(table.sequences, (new or ())[len(table.columns) :], strict=False):
                if value is not None:
                    last_values.setdefault(sequence, []).append(value)
        for sequence, values in last_values.items():
            for value in {min(values), max(values)}:
                self._fetch_rows(_ADVANCE_SEQUENCE_SQL, sequence, value)

    def close(self) -> None:
        self._connection.close()
