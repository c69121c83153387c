"""Keeps sequences ahead of the values that logged operations use.

A crash, a failover or a restore loses the progress that only rolled-back trials made in a sequence. So the
image of an inserted row ends with the last values of its table's sequences, and a step that may have advanced
another sequence gets an operation on `SEQUENCE_TABLE`, whose new image is that sequence and its last value.
A periodic poll finds the changes that other connections make, and the next write logs them in the same way.

The sequence of a shared table's key also skips the keys that other members have inserted, as it nears them.
"""

import re
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from typing import Any

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.errors import STORED_KEY_MESSAGE, ServerError
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.backend import Operation
from dejima.engine.interface import Accepted, Commit, Step, StepResult
from dejima.errors import StorageError
from dejima.model.transactions import Statement
from dejima.sql.text import quote_name, quote_text
from dejima.sql.tokens import split_words

SEQUENCE_TABLE = "pg_catalog.pg_sequence"

RowFetcher = Callable[..., Sequence[Sequence[Any]]]
"""Has the parameters of `Connection.fetch_rows`."""

_MAX_SKIPPED_VALUE_COUNT = 256
"""A key further ahead of a sequence may be in another member's range, so it is not skipped yet."""
_SEARCH_INTERVAL = 64
"""After this many generated values, a table is searched for the keys that its sequence has come near."""
_MAX_DUPLICATE_COUNT = 16
"""Of one write. The duplicates may be those of another table, whose column has the same name."""
MAX_STORED_KEY_COUNT = 1024
"""Limits the reruns of one write that has drawn a stored key. Each begins past that key."""
_MAX_POLLED_UNUSED_COUNT = 8
"""Each unused sequence needs its own query, so successive polls read them in rotation."""
_LAST_TAKEN_KEY_SQL = """
WITH RECURSIVE taken(key, is_stored) AS (
    SELECT pg_sequence_last_value(to_regclass($1)), false
    UNION ALL SELECT (
        SELECT max(stored.{column})::bigint FROM {table} AS stored
        WHERE stored.{column} > taken.key
            AND stored.{column} <= least(taken.key::numeric + {distance}, {maximum})::bigint
            AND (stored.{column}::numeric - taken.key) % {step} = 0), true
    FROM taken WHERE key IS NOT NULL)
SELECT max(key) FILTER (WHERE is_stored), min(key) FROM taken"""
"""Returns the end of the run of keys that begins just ahead of the sequence, and its last value."""
_NEXT_TAKEN_KEY_SQL = """SELECT min(stored.{column})::bigint FROM {table} AS stored
WHERE stored.{column} > (SELECT {position})
    AND (stored.{column}::numeric - (SELECT {position})) % {step} = 0"""
"""Its snapshot precedes the read of the sequence, so the key is not one that the sequence has generated."""
_POSITION_SQL = "CASE WHEN is_called THEN last_value ELSE last_value - ({step}) END FROM {name}"
"""Unlike `pg_sequence_last_value`, it works for an unused sequence, but needs the SELECT privilege."""
_DUPLICATE_KEY_PATTERN = re.compile(r'\("?([^()"]+)"?\)=\((-?[0-9]{1,19})\)')
_RESTART_POSITION_SQL = """SELECT last_value - seqincrement FROM {} AS state
JOIN pg_sequence ON seqrelid = state.tableoid
WHERE NOT is_called AND last_value <> seqstart
    AND last_value::numeric - seqincrement BETWEEN seqmin AND seqmax"""
_NAMED_INDEXES_SQL = """SELECT relname::text, coalesce(pg_partition_root(indrelid)::oid, indrelid)::bigint
FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indisunique AND strpos($1, relname::text) > 0"""
_SEQUENCES_SQL = """
SELECT format('%s.%I', relnamespace::regnamespace, relname), lower(relname),
    seqstart, seqincrement, seqmax, seqmin, relpersistence = 'u', has_sequence_privilege(seqrelid, 'SELECT'),
    seqrelid::bigint, seqcycle
FROM pg_sequence JOIN pg_class ON oid = seqrelid
WHERE relpersistence <> 't' AND has_schema_privilege(relnamespace, 'USAGE')
    AND has_sequence_privilege(seqrelid, 'UPDATE') AND has_sequence_privilege(seqrelid, 'USAGE, SELECT')"""
_CALLERS_SQL = f"""SELECT 1 FROM pg_proc
WHERE oid >= 16384 AND pronamespace::regnamespace::text <> '{OWN_SCHEMA}'
AND coalesce(pg_get_function_sqlbody(oid), prosrc) ~* 'nextval|setval' LIMIT 1"""
_IS_SEQUENCE_SQL = "seqrelid = coalesce(to_regclass($1)::oid, $3::oid)"
"""The OID finds a sequence that another connection has renamed."""
_MAX_DRAW_COUNT = 100_000
_ADVANCE_SQL = f"""WITH RECURSIVE drawn (oid, step, value) AS (
    SELECT seqrelid, seqincrement, coalesce(pg_sequence_last_value(seqrelid), nextval(seqrelid))
    FROM pg_sequence WHERE {_IS_SEQUENCE_SQL}
    UNION ALL SELECT oid, step, CASE WHEN distance % step = 0 AND distance / step <= {_MAX_DRAW_COUNT}
        THEN nextval(oid) ELSE setval(oid, $2) END
    FROM drawn, LATERAL (SELECT $2::bigint - value::numeric) AS remaining (distance)
    WHERE distance * step > 0)
SELECT count(*) FROM drawn"""
"""After RESTART, a sequence has no last value, and only `nextval` shows its position.

It draws the values up to a near one, because `setval` would undo concurrent draws past that value.
"""
_ADVANCE_IN_CYCLE_SQL = f"""SELECT setval(seqrelid, $2)
FROM pg_sequence WHERE {_IS_SEQUENCE_SQL} AND CASE WHEN {_IS_SEQUENCE_SQL} THEN coalesce(
    (pg_sequence_last_value(seqrelid)::numeric - $2::bigint) * sign(seqincrement::numeric)
    NOT BETWEEN 1 AND (seqmax::numeric - seqmin) / 2, true) END"""
"""A value is older only if it precedes the last one by less than half of the cycle, without a wraparound."""
_LOG_PREFIX, _LOG_SUFFIX = "SELECT ", " AS dejima_logged_sequences"


def build_log_statement(names: Iterable[str]) -> Statement:
    """Return a query whose commit logs the sequences `names`, or all of them if `names` is empty."""
    return Statement(_LOG_PREFIX + quote_text(" ".join(names)) + _LOG_SUFFIX)


class SequenceTracker:
    def __init__(self, connection: Connection, tables: Mapping[str, StoredTable]) -> None:
        self._tables = {name: table for name, table in tables.items() if table.sequences}
        rows = connection.fetch_rows(_SEQUENCES_SQL)
        self._unqualified_names = {row[0]: row[1] for row in rows}
        self._generated_values = {
            name: range(start, end + 1, step) for name, _, start, step, end, *_ in rows if step > 0
        }
        self._oids = {name: oid for name, *_, oid, _ in rows}
        self._readable_names = {name for name, *_, is_readable, _, _ in rows if is_readable}
        self._cycles = {
            name: (1 if step > 0 else -1, maximum - minimum + 1)
            for name, _, _, step, maximum, minimum, *_, is_cyclic in rows
            if is_cyclic
        }
        """The direction and size of each. They are not searched, as the keys ahead of them are their own."""
        self._key_columns = {name: self._list_key_columns(table) for name, table in self._tables.items()}
        self._key_queries: dict[str, tuple[str, str]] = {}
        """By sequence, the name of its key column in a shared table, and its `_LAST_TAKEN_KEY_SQL`."""
        self._next_key_queries: dict[str, str] = {}
        self._searched_values: dict[str, int] = {}
        self.logged_names = set(self._unqualified_names)
        """The sequences that something other than an INSERT into their own table may advance."""
        self._value_ranges: dict[str, tuple[int, int]] = {}
        """The values that were recorded since the start of the last apply, and all of `_unlogged_names`."""
        self._unlogged_names = {row[0] for row in rows if row[6]}
        self._values_by_position: list[tuple[int, list[tuple[str, int]]]] = []
        """The values that were recorded before the apply of each position."""
        self._polled_names = deque(sorted(self._oids.keys() - self._cycles.keys()))
        self._polled_values: dict[str, int] = {}
        self.pending_values: dict[str, int] = {}
        """The polled values that no applied commit has. It is replaced, never modified."""
        if not connection.fetch_rows(_CALLERS_SQL):
            self.logged_names.difference_update(*(table.sequences for table in tables.values()))
        self.logged_names.update(self._cycles)  # A long transaction's old value would look like a wraparound.

    def _list_key_columns(self, table: StoredTable) -> list[tuple[str, int, int]]:
        """Return the sequence of each unique column, and the image indexes of its value and last value."""
        unique_keys = {index.columns for index in table.definition.indexes if index.is_unique}
        return [
            (column.sequence_name, index, len(table.columns) + table.sequences.index(column.sequence_name))
            for index, (name, column) in enumerate(table.columns.items())
            if column.sequence_name in self._generated_values and (name,) in unique_keys
        ]

    def set_shared_tables(self, table_names: Collection[str]) -> None:
        for table in (table for name, table in self._tables.items() if name in table_names):
            for name, index, _ in self._key_columns[table.name]:
                column, values = table.definition.columns[index], self._generated_values[name]
                if column.declared_type in ("smallint", "integer", "bigint") and name not in self._cycles:
                    fields = {
                        "table": table.sql_name,
                        "column": quote_name(column.name),
                        "distance": _MAX_SKIPPED_VALUE_COUNT * values.step,
                        "maximum": values.stop - 1,
                        "step": values.step,
                        "position": _POSITION_SQL.format(name=name, step=values.step)
                        if name in self._readable_names
                        else f"pg_sequence_last_value({self._oids[name]})",
                    }
                    self._key_queries[name] = column.name, _LAST_TAKEN_KEY_SQL.format_map(fields)
                    self._next_key_queries[name] = _NEXT_TAKEN_KEY_SQL.format_map(fields)

    def list_key_sequences(self, sql: str, written_tables: Collection[str]) -> list[str]:
        """Return the sequences of shared keys that `sql` may advance, except those of `written_tables`."""
        names = self._list_drawn_sequences(sql)
        self.logged_names.update(names)  # `sql` has the definitions of views, which `observe_sql` lacks.
        return [
            name
            for table in self._tables.values()
            if table.relation_name not in written_tables
            for name in table.sequences
            if name in self._key_queries and name in names
        ]

    def find_next_stored_key(self, name: str, connection: Connection, fetch_rows: RowFetcher) -> int | None:
        """Move a sequence past the keys just ahead of it, and return the next stored key, if any.

        `fetch_rows` reads its table. `connection` is the peer's own, because `setval` changes `currval`.
        """
        [(last_key, _)] = fetch_rows(self._key_queries[name][1], name)
        if last_key is not None:
            self._advance_to_values(connection, [(name, last_key)])
        next_key: int | None = fetch_rows(self._next_key_queries[name])[0][0]
        return next_key

    def complete_results(
        self,
        pairs: Iterable[tuple[Step, StepResult]],
        use_connection: Callable[[], AbstractContextManager[Connection]],
        max_changed_rows: int,
    ) -> None:
        """Add the operations on `SEQUENCE_TABLE` to each result that changes rows."""
        logged_operations: list[Operation] | None = None if self.logged_names else []
        skipped_keys: list[Any] = []
        pending_values = self.pending_values
        for step, result in pairs:
            if not isinstance(result, Accepted) or step.is_partial or step.is_probe:
                continue
            if not result.operations:
                if step.statements and (sql := step.statements[0].sql).endswith(_LOG_SUFFIX):
                    with use_connection() as connection:
                        result.operations = self._read_requested_operations(sql, connection)
                    self.record_values(result.operations)
                continue
            if logged_operations is None:
                with use_connection() as connection:
                    logged_operations = self._read_operations(connection.fetch_rows, self.logged_names)
            skips = []
            if step.incoming and self._tables:
                putback_operations = result.operations[len(result.client_operations) :]
                skips = self._skip_incoming_keys(putback_operations, use_connection)
            if self._key_queries and (names := self._list_advanced_sequences(result.operations)):
                with suppress(ServerError), use_connection() as connection:  # A session may lock the table.
                    keys = {name: connection.fetch_rows(self._key_queries[name][1], name) for name in names}
                    skips += [(SEQUENCE_TABLE, None, (name, key)) for name, [(key, _)] in keys.items() if key]
            if skips or logged_operations:
                skipped_keys += [new for _, _, new in skips]
                result.operations = result.operations + logged_operations + skips
            self.record_values(result.operations)
            if pending_values and len(result.operations) + len(pending_values) <= max_changed_rows:
                # They are not recorded, or a reconnection would restore them over a later `setval`.
                pending_operations = [(SEQUENCE_TABLE, None, each) for each in pending_values.items()]
                result.operations, pending_values = result.operations + pending_operations, {}
        if skipped_keys:
            with use_connection() as connection:
                self._advance_to_values(connection, skipped_keys)

    def _list_advanced_sequences(self, operations: Iterable[Any]) -> list[str]:
        """Return the sequences for which a search is due after `operations`, and count it as done."""
        values = {
            name: new[value_index]
            for table_name, old, new in operations
            if old is None
            for name, _, value_index in self._key_columns.get(table_name, ())
            if name in self._key_queries
            and new[value_index] is not None
            and (
                name not in self._searched_values
                or abs(new[value_index] - self._searched_values[name])
                >= _SEARCH_INTERVAL * self._generated_values[name].step
            )
        }
        self._searched_values |= values
        return list(values)

    def skip_duplicate_key(
        self,
        detail: str,
        tried_details: set[str],
        use_connection: Callable[[], AbstractContextManager[Connection]],
    ) -> bool:
        """Return whether a sequence may have generated the key in `detail`, that of a unique violation.

        It is then past the following keys too, so the write can run again. A key that the write itself names
        fails again, and is then in `tried_details`.
        """
        match = _DUPLICATE_KEY_PATTERN.search(detail)
        may_be_generated = STORED_KEY_MESSAGE in detail
        max_count = MAX_STORED_KEY_COUNT if may_be_generated else _MAX_DUPLICATE_COUNT
        if match is None or detail in tried_details or len(tried_details) >= max_count:
            return False
        tried_details.add(detail)
        for name, sql in (
            (name, sql) for name, (column, sql) in self._key_queries.items() if column == match[1]
        ):
            with suppress(StorageError), use_connection() as connection:
                if self._is_index_of_other_table(name, detail[: match.start()], connection):
                    continue
                [(key, last_value)] = connection.fetch_rows(sql, name)
                if key is not None:
                    self._advance_to_values(connection, [(name, key)])
                may_be_generated |= last_value is not None and int(match[2]) <= last_value
        return may_be_generated

    def _is_index_of_other_table(self, name: str, message: str, connection: Connection) -> bool:
        """Return whether `message` names a unique index, and none of a table with the sequence `name`."""
        table_oids = {
            oid
            for index_name, oid in connection.fetch_rows(_NAMED_INDEXES_SQL, message)
            if re.search(rf"(?<!\w){re.escape(index_name)}(?!\w)", message)
        }
        own_oids = (table.oid for table in self._tables.values() if name in table.sequences)
        return bool(table_oids) and table_oids.isdisjoint(own_oids)

    def _skip_incoming_keys(
        self, operations: Iterable[Any], use_connection: Callable[[], AbstractContextManager[Connection]]
    ) -> list[Operation]:
        """Return operations that move sequences past keys that putbacks have inserted just ahead of them."""
        candidates = []
        positions: dict[str, int] = {}
        for table_name, old, new in operations:
            for name, key_index, value_index in self._key_columns.get(table_name, ()) if old is None else ():
                if type(key := new[key_index]) is int and key != (value := new[value_index]):
                    if value is None and name not in positions:
                        with use_connection() as connection:
                            positions[name] = self._read_position(name, connection)
                    candidates.append((name, key, positions[name] if value is None else value))
        if not candidates:
            return []
        last_values: dict[str, int] = {}
        for name, key, last_value in sorted(candidates):
            values = self._generated_values[name]
            first_value = max(last_value, last_values.get(name, last_value)) + values.step
            if key in range(first_value, values.stop, values.step)[:_MAX_SKIPPED_VALUE_COUNT]:
                last_values[name] = key
        return [(SEQUENCE_TABLE, None, item) for item in last_values.items()]

    def _read_position(self, name: str, connection: Connection) -> int:
        oid, step = self._oids[name], self._generated_values[name].step
        is_readable = name in self._readable_names
        sql = _POSITION_SQL if is_readable else f"coalesce(pg_sequence_last_value({oid}), nextval({oid}))"
        [(current_name,)] = connection.fetch_rows("SELECT $1::oid::regclass::text", oid)
        return int(connection.fetch_rows(f"SELECT {sql.format(name=current_name, step=step)}")[0][0])

    def _list_drawn_sequences(self, sql: str) -> Collection[str]:
        """Return the sequences that `sql` names, or all of them if it computes the argument of `nextval`."""
        sql = sql.lower()
        return [
            name for name, text in self._unqualified_names.items() if text in sql
        ] or self._unqualified_names

    def observe_sql(self, sql: str) -> None:
        """Add the sequences that `sql` may advance to `logged_names`."""
        words = set(split_words(sql, POSTGRESQL_SYNTAX))
        if "nextval" in words:
            self.logged_names.update(self._list_drawn_sequences(sql))
        if {"update", "default"} <= words:
            for table in (table for table in self._tables.values() if table.relation_name in words):
                self.logged_names.update(self._unqualified_names.keys() & table.sequences)

    def _read_requested_operations(self, sql: str, connection: Connection) -> list[Operation]:
        """Return the operations for `build_log_statement`, also those of `setval` with `is_called` false."""
        names = self._list_drawn_sequences(sql.removeprefix(_LOG_PREFIX).removesuffix(_LOG_SUFFIX))
        operations = self._read_operations(connection.fetch_rows, names)
        used_names = dict(self._list_values(operations))
        for name in sorted(set(names).difference(used_names)):
            operations += self._read_restart_operations(connection.fetch_rows, name)
        return operations

    def _read_restart_operations(self, fetch_rows: RowFetcher, name: str) -> list[Operation]:
        """Return the operation for an unused sequence, unless it is at its start or cannot be read."""
        if name in self._readable_names:
            with suppress(ServerError):  # Another connection has dropped, renamed or locked it.
                rows = fetch_rows(_RESTART_POSITION_SQL.format(name))
                return [(SEQUENCE_TABLE, None, (name, value)) for (value,) in rows]
        return []

    def poll_values(self, connection: Connection) -> Iterator[None]:
        """Add the changed sequences to `pending_values`. Yield whenever an apply may use `connection`."""

        def fetch_rows(sql: str) -> Sequence[Sequence[Any]]:
            return execute_with_lock_timeout(connection, connection.bind_values(sql))[0]

        used_values = dict(self._list_values(self._read_operations(fetch_rows, self._polled_names)))
        values = {name: value for name, value in used_values.items() if name not in self.logged_names}
        unused_names: list[str] = []
        for name in list(self._polled_names):
            if len(unused_names) == _MAX_POLLED_UNUSED_COUNT:
                break
            self._polled_names.rotate(-1)
            if name not in used_values:
                unused_names.append(name)
                yield
                values.update(self._list_values(self._read_restart_operations(fetch_rows, name)))
        pending_values = dict(self.pending_values)
        for name in (*used_values, *unused_names):
            if name not in values:
                pending_values.pop(name, None)
                self._polled_values.pop(name, None)
            elif values[name] != self._polled_values.get(name):
                pending_values[name] = self._polled_values[name] = values[name]
        self.pending_values = pending_values

    def remove_pending_values(self, commits: Iterable[Commit]) -> None:
        """Remove those that `commits` have logged. The values of an aborted trial stay pending."""
        if self.pending_values:
            logged_values = self._list_values(each for commit in commits for each in commit.operations)
            self.pending_values = dict(self.pending_values.items() - set(map(tuple, logged_values)))

    def _read_operations(self, fetch_rows: RowFetcher, names: Collection[str]) -> list[Operation]:
        """Return an operation for each used sequence of `names`, under its old and its new name."""
        if not names:
            return []
        rows = ", ".join(f"({quote_text(name)}, {self._oids.get(name, 0)}::oid)" for name in sorted(names))
        sql = f"""SELECT alias, pg_sequence_last_value(oid) FROM (VALUES {rows}) AS logged (name, first_oid)
            JOIN pg_class ON oid = coalesce(to_regclass(name)::oid, first_oid), LATERAL (
                SELECT name UNION SELECT format('%s.%I', relnamespace::regnamespace, relname)
            ) AS aliases (alias) ORDER BY alias"""
        return [(SEQUENCE_TABLE, None, (name, value)) for name, value in fetch_rows(sql) if value is not None]

    def _list_values(self, operations: Iterable[Any]) -> list[tuple[str, int]]:
        pairs: list[Any] = []
        for table_name, old, new in operations:
            if table_name == SEQUENCE_TABLE:
                pairs.append(new)
            elif old is None and (table := self._tables.get(table_name)):
                pairs += zip(table.sequences, new[len(table.columns) :], strict=False)
        return pairs and [pair for pair in pairs if pair[1] is not None]

    def record_values(self, operations: Iterable[Any]) -> None:
        """Remember the sequence values of `operations` for `advance_sequences`."""
        for name, value in self._list_values(operations):
            minimum, maximum = self._value_ranges.get(name, (value, value))
            if name in self._cycles:
                direction, size = self._cycles[name]
                if not 0 < 2 * (maximum - value) * direction < size:
                    self._value_ranges[name] = value, value
            else:
                self._value_ranges[name] = min(minimum, value), max(maximum, value)

    def replay_values(self, operations: Collection[Any], connection: Connection) -> None:
        """Advance the sequences past logged `operations`, which may span several cycles."""
        if values := self._list_values(operations):
            self.record_values(operations)
            cyclic_values = [each for each in values if each[0] in self._cycles]
            self._advance_to_values(connection, cyclic_values + self._list_recorded_values())

    def _list_recorded_values(self) -> list[tuple[str, int]]:
        return [(name, value) for name, values in list(self._value_ranges.items()) for value in set(values)]

    def take_new_values(self) -> list[Operation]:
        """Return operations that give another tracker the values recorded since the last call."""
        values, self._value_ranges = self._list_recorded_values(), {}
        return [(SEQUENCE_TABLE, None, each) for each in values]

    def begin_apply(self, stored_position: int, position: int) -> None:
        """The server's WAL has the recorded values before the commit of `position`.

        So a server that has `position` has lost none of them, and a lower value is due to `setval`.
        """
        if recorded := self._values_by_position:
            self._values_by_position = [each for each in recorded if each[0] > stored_position]
        if self._value_ranges and position > stored_position:
            self._values_by_position.append((position, self._list_recorded_values()))
            self._value_ranges = {
                name: values for name, values in self._value_ranges.items() if name in self._unlogged_names
            }

    def advance_sequences(self, connection: Connection, stored_position: int) -> None:
        """Restore the values that a server with `stored_position` may have lost in a crash."""
        values = [
            value
            for position, each in self._values_by_position
            if position > stored_position
            for value in each
        ]
        self._advance_to_values(connection, values + self._list_recorded_values())

    def _advance_to_values(self, connection: Connection, last_values: Iterable[tuple[str, int]]) -> None:
        """Set each named sequence to its value in `last_values`, unless it is already past that value."""
        for name, value in last_values:
            sql = _ADVANCE_IN_CYCLE_SQL if name in self._cycles else _ADVANCE_SQL
            connection.queue.append(connection.bind_values(sql, name, value, self._oids.get(name, 0)))
        connection.execute_queue()
