"""Turns the net changes of `dejima.engine.commits.replay_plans` into a few set-based statements.


A statement can use only the index of its table's identity, and locks only the partitions of its rows.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import repeat
from operator import ne
from typing import Any

from msgspec import json

from dejima.backends.postgresql.apply.sequences import SEQUENCE_TABLE
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.schema.indexes import INDEX_TABLE
from dejima.backends.postgresql.schema.triggers import EXECUTE_FUNCTION
from dejima.backends.postgresql.trials.notifications import build_send_statement
from dejima.backends.postgresql.values import get_column_type
from dejima.config.model import ColumnType
from dejima.engine.commits.replay_plans import NetChangePlanner, net_keyless_operations, sort_parents_first
from dejima.engine.refusals import MAX_RESULT_BYTES
from dejima.rules.rows import build_getter
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.text import quote_name, quote_names, quote_text

ROW_COUNT_MISMATCH = "22012"
"""The SQLSTATE of a statement that does not find all of its rows: it divides by zero to stop the commit."""

_MAX_SINGLE_ROW_COUNT = 2
_MAX_PRUNED_ROW_COUNT = 256
"""Per statement on a partitioned table. Planning takes time for each pair of key and partition."""
_PRUNING_MARKER = "\0"
"""Stands in a WHERE clause for the conditions on the partition keys. No name can contain it."""

ReplayStatement = tuple[str, bytes]
"""SQL, and its parameter: a JSON array with the concatenated images of each row."""
_Image = Sequence[Any]
_CHANGES = "jsonb_array_elements($1) AS change (images)"
_IS_LOCATED = "target.ctid = located.ctid AND target.tableoid = located.tableoid"


def _cast_text(text: str, cast_type: str) -> str:
    """Return the value whose output is the SQL expression `text`."""
    if cast_type == "bytea":
        return f"decode({text}, 'base64')"
    if cast_type == "xml":  # The output of this type omits one leading line feed.
        text = f"regexp_replace({text}, '^\\n', '\\&\\&')"
    return f"({text})::{cast_type}"


def _check_row_count(sql: str, expected_count: str) -> str:
    return f"WITH changed AS ({sql} RETURNING 1) SELECT 1 / (count(*) = {expected_count})::int FROM changed"


class _TableWriter:
    """Builds the statements of one table.

    With `is_single`, the parameter is the images of one row. Such a statement has no join, so the server
    plans and starts it faster.
    """

    def __init__(self, table: StoredTable, *, is_single: bool) -> None:
        self._table = table
        self._is_single = is_single
        self._is_sliced = table.is_partitioned and bool(table.layout.identity)
        self._columns = table.layout.columns
        self._writable = [name for name, column in table.columns.items() if not column.is_generated]
        self._assignable = [name for name in self._writable if table.columns[name].attidentity != "a"]
        types = {name: get_column_type(column.type_oid) for name, column in table.columns.items()}
        self._floats = [name for name in table.columns if types[name] is ColumnType.FLOAT]
        values = ", ".join(map(self._format_value, self._writable))
        self.insert_sql = (
            f"INSERT INTO {table.sql_name} ({quote_names(self._writable)}) OVERRIDING SYSTEM VALUE "
            + (f"VALUES ({values})" if is_single else f"SELECT {values} FROM {_CHANGES}")
        )
        self.delete_sql = self._complete_write(f"DELETE FROM {table.sql_name} AS target", "USING")
        self.get_update_sql = lru_cache(256)(self._build_update_sql)

    def _format_value(self, name: str, offset: int = 0) -> str:
        images = "$1::jsonb" if self._is_single else "change.images"
        return _cast_text(
            f"{images}->>{offset + self._columns.index(name)}", self._table.columns[name].cast_type
        )

    def _build_update_sql(self, is_changed: tuple[bool, ...]) -> str | None:
        """Return None if no UPDATE can make the change. Floats are always assigned, because -0.0 == 0.0."""
        changed = {name for name, flag in zip(self._columns, is_changed, strict=True) if flag}
        if changed.intersection(self._writable).difference(self._assignable) or not self._assignable:
            return None
        assigned = [name for name in self._assignable if name in changed or name in self._floats]
        assignments = ", ".join(
            f"{quote_name(name)} = {self._format_value(name, len(self._columns))}"
            for name in assigned or self._assignable[-1:]
        )
        return self._complete_write(f"UPDATE {self._table.sql_name} AS target SET {assignments}", "FROM")

    def _complete_write(self, head: str, keyword: str) -> str:
        """Locate each of several rows in a subquery, which fixes the join order.

        A vacuum after a rolled-back trial can record zero rows. A plain join then scans the table as its
        outer side, and compares every row with every change.
        """
        table = self._table
        if self._is_single and (len(table.layout.identity) == 1 or table.is_partitioned):
            sql = f"{head} WHERE {self._build_key_condition()}{_PRUNING_MARKER}"
            return self._add_pruning(_check_row_count(sql, "1"))
        # No index can serve a disjunction, but the executor selects the row's partition by it.
        partition_condition = "".join(
            " AND (target.{0} = {1} OR target.{0} IS NULL)".format(quote_name(name), self._format_value(name))
            for name in table.partition_columns
        )
        row_source = f"FROM {table.sql_name} AS target WHERE {self._build_lookup(partition_condition)}"
        if self._is_single:
            return _check_row_count(f"{head} WHERE target.ctid = (SELECT ctid {row_source})", "1")
        sql = (
            f"{head} {keyword} {_CHANGES}, LATERAL (SELECT tableoid, ctid {row_source}) AS located "
            f"WHERE {_IS_LOCATED}{partition_condition}{_PRUNING_MARKER}"
        )
        return self._add_pruning(_check_row_count(sql, "jsonb_array_length($1)"))

    def _build_key_condition(self) -> str:
        return " AND ".join(
            f"target.{quote_name(name)}{order.collate_clause if order else ''} "
            f"{order.equal if order else '='} {self._format_value(name)}"
            for name, order in zip(self._table.layout.identity, self._table.identity_orders, strict=True)
        )

    def _build_lookup(self, partition_condition: str) -> str:
        """Return the clauses after WHERE that select one row in the order of the identity's index.

        Any other index would need a sort. The planner drops an order on columns that it knows to be equal
        to a value, so the condition is a closed range.
        """
        conditions, sort_keys = [], []
        suffix = partition_condition + (_PRUNING_MARKER if self._table.is_partitioned else "")
        for name, order in zip(self._table.layout.identity, self._table.identity_orders, strict=True):
            if order is None:
                return f"{self._build_key_condition()}{suffix} LIMIT 1"
            column, value = f"target.{quote_name(name)}{order.collate_clause}", self._format_value(name)
            conditions += [
                f"{column} {each} {value}" for each in (order.greater_or_equal, order.less_or_equal)
            ]
            sort_keys.append(column + order.sort_clause)
        return f"{' AND '.join(conditions)}{suffix} ORDER BY {', '.join(sort_keys)} LIMIT 1"

    def _add_pruning(self, sql: str) -> str:
        """Return a statement that runs `sql` with its rows' partition keys as constants at each marker.

        A plan without them would lock every partition and index, which can exceed the server's lock table.
        """
        table = self._table
        if not table.is_partitioned:
            return sql.replace(_PRUNING_MARKER, "")
        keys = [
            *(f"target.{quote_name(name)}" for name in table.partition_columns),
            *table.partition_expressions,
        ]
        conditions = ", ".join(
            f"""format(' AND ((%1$s) IN (%2$s)' || CASE WHEN count(DISTINCT ({key})::text) = 1
                AND count({key}) = count(*) THEN ')' ELSE ' OR (%1$s) IS NULL)' END, {quote_text(key)},
                string_agg(DISTINCT format('%L::%s', {key}, format_type(pg_typeof({key}), -1)), ','))"""
            for key in keys
        )
        names = list(table.columns) if table.partition_expressions else table.partition_columns
        values = ", ".join(map(self._format_value, names)) + ("" if self._is_single else f" FROM {_CHANGES}")
        template = quote_text(sql.replace("%", "%%").replace(_PRUNING_MARKER, "%1$s"))
        return (  # The empty root gives the values their names and collations.
            f"SELECT {EXECUTE_FUNCTION}(format({template}, concat({conditions})), $1::jsonb) FROM ("
            f"SELECT {quote_names(names)} FROM ONLY {table.sql_name} UNION ALL SELECT {values}) AS target"
        )

    def build_keyless_delete_sql(self, indexed_columns: Sequence[str], are_null: Sequence[bool]) -> str:
        """Delete rows by their text in one scan. `are_null` says which `indexed_columns` are NULL in all."""
        table = self._table
        conditions = [
            f"target.{quote_name(name)} "
            + ("IS NULL" if is_null else f"= ANY (ARRAY(SELECT {self._format_value(name)} FROM {_CHANGES}))")
            for name, is_null in zip(indexed_columns, are_null, strict=True)
        ]
        stored_text = f"ROW({', '.join(f'target.{quote_name(name)}' for name in table.columns)})::text"
        sql = f"""DELETE FROM {table.sql_name} AS target USING (
            WITH counts AS MATERIALIZED (
                SELECT jsonb_object_agg(row_text, count) FROM (
                    SELECT ROW({", ".join(map(self._format_value, table.columns))})::text AS row_text,
                        count(*)
                    FROM {_CHANGES} GROUP BY 1) AS changes)
            SELECT tableoid, ctid,
                row_number() OVER (PARTITION BY {stored_text})
                    <= ((TABLE counts)->{stored_text})::int AS "dejima is deleted"
            FROM {table.sql_name} AS target
            WHERE {" AND ".join([*conditions, "(TABLE counts) ?"])} {stored_text}{_PRUNING_MARKER}
        ) AS located WHERE {_IS_LOCATED} AND located."dejima is deleted"{_PRUNING_MARKER}"""
        return self._add_pruning(_check_row_count(sql, "jsonb_array_length($1)"))

    def convert_change(self, old: _Image | None, new: _Image | None) -> list[tuple[str, _Image]]:
        """Return the SQL and the row of each statement that makes the change."""
        if old and new and (sql := self.get_update_sql(tuple(map(ne, old, new)))):
            return [(sql, (*old, *new))]
        return [*([(self.delete_sql, old)] if old else ()), *([(self.insert_sql, new)] if new else ())]

    def encode_rows(self, rows: list[_Image]) -> list[bytes]:
        """Return one parameter, or several if `rows` could exceed the size limit of jsonb."""
        if self._floats:  # JSON has no infinity, and jsonb no negative zero.
            rows = [[repr(value) if type(value) is float else value for value in row] for row in rows]
        if self._is_single:
            return list(map(json.encode, rows))
        encoded, middle = json.encode(rows), len(rows) // 2
        if len(encoded) <= MAX_RESULT_BYTES or not middle:
            return [encoded]
        return self.encode_rows(rows[:middle]) + self.encode_rows(rows[middle:])

    def list_statements(self, rows_by_sql: Mapping[str, list[_Image]]) -> list[ReplayStatement]:
        statements: list[ReplayStatement] = []
        for sql, rows in rows_by_sql.items():
            is_sliced = self._is_sliced and sql != self.insert_sql
            step = _MAX_PRUNED_ROW_COUNT if is_sliced else len(rows) or 1
            for start in range(0, len(rows), step):
                statements += zip(repeat(sql), self.encode_rows(rows[start : start + step]))
        return statements


class _KeylessTablePlanner:
    def __init__(self, table: StoredTable) -> None:
        first_columns = {
            name: None
            for index in table.definition.indexes
            if (name := index.columns[0])
            and not index.where_sql
            and " USING btree " in (index.sql or "")
            and not table.columns[name].cast_type.endswith("[]")
        }
        self._width = len(table.columns)
        self._get_indexed_values = build_getter(table.layout.columns, first_columns)
        self._writer = _TableWriter(table, is_single=False)
        self._get_delete_sql = lru_cache(256)(
            partial(self._writer.build_keyless_delete_sql, list(first_columns))
        )

    def add_statements(self, operations: Sequence[Any], statements: list[ReplayStatement]) -> None:
        deleted, inserted = net_keyless_operations(operations, self._width)
        rows_by_sql: dict[str, list[_Image]] = {}
        for old in deleted:
            sql = self._get_delete_sql(tuple(value is None for value in self._get_indexed_values(old)))
            rows_by_sql.setdefault(sql, []).append(old)
        rows_by_sql[self._writer.insert_sql] = inserted
        statements += self._writer.list_statements(rows_by_sql)


class _TablePlanner:
    def __init__(self, table: StoredTable) -> None:
        self._list_rounds = NetChangePlanner(table.definition, table.layout, POSTGRESQL_DIALECT).list_rounds
        # A list of values selects partitions only by the first column of a key.
        self._max_single_row_count = math.inf if table.has_composite_partition_key else _MAX_SINGLE_ROW_COUNT
        self._writers = {is_single: _TableWriter(table, is_single=is_single) for is_single in (False, True)}

    def add_statements(self, operations: Sequence[Any], statements: list[ReplayStatement]) -> None:
        if len(operations) == 1:
            writer = self._writers[True]
            for sql, row in writer.convert_change(*operations[0][1:]):
                statements.append((sql, writer.encode_rows([row])[0]))
            return
        for changes in self._list_rounds(operations):
            self._add_independent_changes(changes, statements)

    def _add_independent_changes(self, changes: Sequence[Any], statements: list[ReplayStatement]) -> None:
        """Deletions run first, because they release the unique values that insertions may claim."""
        writer = self._writers[len(changes) <= self._max_single_row_count]
        rows_by_sql: dict[str, list[_Image]] = {writer.delete_sql: []}
        for old, new in changes:
            for sql, row in writer.convert_change(old, new):
                rows_by_sql.setdefault(sql, []).append(row)
        statements += writer.list_statements(rows_by_sql)


class Replayer:
    def __init__(self, tables: Mapping[str, StoredTable]) -> None:
        self._planners = {
            name: _TablePlanner(table) if table.layout.identity else _KeylessTablePlanner(table)
            for name, table in tables.items()
        }
        self._reactive_tables = {
            name for name, table in tables.items() if table.definition.triggers or table.has_deferrable_index
        }
        order, cyclic_tables = sort_parents_first(table.definition for table in tables.values())
        self._ranks = {name: rank for rank, name in enumerate(order)}
        self._reactive_tables |= cyclic_tables
        referenced: dict[str, set[str]] = {name: set() for name in tables}
        for key in (key for table in tables.values() for key in table.definition.foreign_keys):
            referenced.get(key.parent_table, set()).update(key.parent_columns)
        for name, names in referenced.items():  # Replay changes such a column by a deletion and an insertion.
            names.update(
                [key for key, column in tables[name].columns.items() if names and column.attidentity == "a"]
            )
        self._reactive_tables.update(
            name for name in tables if referenced[name] and not tables[name].layout.identity
        )
        self._referenced_key_getters = {
            name: build_getter(tables[name].layout.columns, names)
            for name, names in referenced.items()
            if names
        }

    def list_statements(self, operations: Iterable[Any]) -> list[ReplayStatement]:
        operations_by_table: dict[str, list[Any]] = {}
        for operation in operations:
            operations_by_table.setdefault(operation[0], []).append(operation)
        operations_by_table.pop(SEQUENCE_TABLE, None)
        operations_by_table.pop(INDEX_TABLE, None)
        notifications = operations_by_table.pop(NOTIFICATION_TABLE, None)
        statements = [build_send_statement(notifications)] if notifications else []
        for table in sorted(operations_by_table, key=self._ranks.__getitem__):
            self._planners[table].add_statements(operations_by_table[table], statements)
        return statements

    def needs_replica_role(self, operations: Iterable[Any]) -> bool:
        """Return whether a trigger or a foreign key could react to the statements of `operations`."""
        for table, old, new in operations:
            if table in self._reactive_tables:
                return True
            get_key = self._referenced_key_getters.get(table)
            if get_key and old and (new is None or get_key(old) != get_key(new)):
                return True
        return False
