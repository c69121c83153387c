"""Keeps sequences ahead of the values that logged operations use.

A crash, a failover or a restore loses the progress that only rolled-back trials made in a sequence. So the
image of an inserted row ends with the last values of its table's sequences, and a step that may have advanced
another sequence gets an operation on `SEQUENCE_TABLE`, whose new image is that sequence and its last value.
"""

from collections.abc import Iterable, Mapping
from typing import Any

from dejima.database.backend import Operation
from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.tables import StoredTable
from dejima.sql.text import quote_text
from dejima.sql.tokens import split_words

SEQUENCE_TABLE = "pg_catalog.pg_sequence"

_SEQUENCES_SQL = """SELECT format('%s.%I', relnamespace::regnamespace, relname), lower(relname),
    EXISTS (SELECT FROM pg_proc
    WHERE oid >= 16384 AND coalesce(pg_get_function_sqlbody(oid), prosrc) ~* 'nextval')
FROM pg_sequence JOIN pg_class ON oid = seqrelid
WHERE relpersistence <> 't' AND has_sequence_privilege(seqrelid, 'UPDATE')
    AND has_sequence_privilege(seqrelid, 'USAGE, SELECT')
    AND has_schema_privilege(relnamespace, 'USAGE')"""
_ADVANCE_SQL = """SELECT setval(seqrelid, $2) FROM pg_sequence WHERE seqrelid = to_regclass($1)
AND coalesce(sign($2::bigint - pg_sequence_last_value(seqrelid)::numeric) = sign(seqincrement), true)"""


class SequenceTracker:
    def __init__(self, connection: Connection, tables: Mapping[str, StoredTable]) -> None:
        self._tables = {name: table for name, table in tables.items() if table.sequences}
        rows = connection.fetch_rows(_SEQUENCES_SQL)
        self._unqualified_names = {name: unqualified_name for name, unqualified_name, _ in rows}
        column_sequences = {name for table in tables.values() for name in table.sequences}
        self.logged_names = {
            name for name, _, has_caller in rows if has_caller or name not in column_sequences
        }
        """The sequences that something other than an INSERT into their own table may advance."""
        self._value_ranges: dict[str, tuple[int, int]] = {}

    def observe_sql(self, sql: str) -> None:
        """Add the sequences that `sql` may advance to `logged_names`."""
        words = set(split_words(sql))
        if "nextval" in words:
            named = [name for name, text in self._unqualified_names.items() if text in sql.lower()]
            self.logged_names.update(named or self._unqualified_names)
        if {"update", "default"} <= words:
            for table in (table for table in self._tables.values() if table.relation_name in words):
                self.logged_names.update(self._unqualified_names.keys() & table.sequences)

    def read_operations(self, connection: Connection) -> list[Operation]:
        """Return an operation for each used sequence of `logged_names`."""
        names = ", ".join(map(quote_text, sorted(self.logged_names)))
        sql = f"SELECT name, pg_sequence_last_value(to_regclass(name)) FROM unnest(ARRAY[{names}]) AS name"
        return [(SEQUENCE_TABLE, None, row) for row in connection.fetch_rows(sql) if row[1] is not None]

    def record_values(self, operations: Iterable[Any]) -> bool:
        """Remember the sequence values of `operations` for `advance_sequences`. Return whether it has any."""
        has_values, ranges = False, self._value_ranges
        for table_name, old, new in operations:
            if table_name == SEQUENCE_TABLE:
                pairs: Iterable[Any] = [new]
            elif old is None and (table := self._tables.get(table_name)):
                pairs = zip(table.sequences, new[len(table.columns) :], strict=False)
            else:
                continue
            for name, value in pairs:
                if value is not None:
                    minimum, maximum = ranges.get(name, (value, value))
                    ranges[name], has_values = (min(minimum, value), max(maximum, value)), True
        return has_values

    def advance_sequences(self, connection: Connection) -> None:
        for name, values in list(self._value_ranges.items()):
            for value in set(values):
                connection.queue.append(connection.bind_values(_ADVANCE_SQL, name, value))
        connection.execute_queue()
