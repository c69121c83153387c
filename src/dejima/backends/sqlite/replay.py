"""Repeats captured row operations in their order."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import islice
from operator import ne
from typing import Any

import apsw

from dejima.backends.sqlite.affinity import get_affinity
from dejima.backends.sqlite.index_statements import (
    EXECUTE_FUNCTION,
    has_index_statement,
)
from dejima.backends.sqlite.rowids import RowidAllocator
from dejima.backends.sqlite.schema import StoredTable, list_virtual_tables
from dejima.backends.sqlite.triggers import NEEDS_REPLAY_COPIES_FUNCTION
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.commits.replay_plans import merge_adjacent_updates
from dejima.engine.interface import Commit
from dejima.errors import StorageError
from dejima.rules.rows import RowGetter, build_getter
from dejima.sql.catalog import INDEX_STATEMENT_TABLE
from dejima.sql.text import quote_name, quote_names

_MIN_BULK_COUNT = 16
_MAX_BULK_COUNT = 500
_PASSIVE_ACTIONS = ("NO ACTION", "RESTRICT")
_ReplayStatement = tuple[str, RowGetter, bool]
"""(SQL, its parameters from the images, whether it can fire a foreign-key action)."""


class ReplayError(StorageError):
    """The database is not in the state in which the operations were captured."""


def _build_missing_row_error(table: str) -> ReplayError:
    return ReplayError(f"a logged operation names a row that table {table} does not have")


class _TableStatements:
    def __init__(self, table: StoredTable, tables: dict[str, StoredTable]) -> None:
        definition, layout = table.definition, table.layout
        self.rowid_index = layout.columns.index(table.rowid_column) if table.rowid_column else None
        self._name = f"main.{quote_name(definition.name)}"
        self._columns = layout.columns
        self._writable = table.list_insertable_columns()
        self._identity = list(layout.identity)
        conditions = [f"{quote_name(name)} = ?" for name in self._identity]
        # Without affinity a column can change from 1 to 1.0, which are equal in Python.
        self._untyped = [c.name for c in definition.columns if get_affinity(c.declared_type) == "blob"]
        self.has_hidden_rowid = table.has_hidden_rowid
        if table.has_hidden_rowid:
            # A dump and restore renumbers hidden rowids, so a rowid alone could name another row.
            rowid = quote_name(layout.identity[0])
            equality, compared_names = self._build_row_equality()
            self.rowid_query = f"SELECT 1 FROM {self._name} WHERE {rowid} = ?"
            self.row_query = (
                f"SELECT {rowid} FROM {self._name} WHERE {equality} ORDER BY {rowid} <> ? LIMIT 1"
            )
            self.get_row_parameters = build_getter(self._columns, [*compared_names, *layout.identity])
            conditions += [f"{quote_name(name)} IS ?" for name in definition.primary_key] or [equality]
            self.key_indexes = [self._columns.index(name) for name in definition.primary_key]
            self._identity += definition.primary_key or compared_names
            self._writable += layout.identity
        self._condition = " AND ".join(conditions)
        keys = [key for child in tables.values() for key in child.definition.foreign_keys]
        keys = [key for key in keys if key.parent_table == definition.name]
        self._cascading = [
            c for key in keys if key.on_update not in _PASSIVE_ACTIONS for c in key.parent_columns
        ]
        placeholders = ", ".join("?" * len(self._writable))
        self.insert: _ReplayStatement = (
            f"INSERT OR ABORT INTO {self._name} ({quote_names(self._writable)}) VALUES ({placeholders})",
            build_getter(self._columns, self._writable),
            False,
        )
        self.delete: _ReplayStatement = (
            f"DELETE FROM {self._name} WHERE {self._condition}",
            build_getter(self._columns, self._identity),
            any(key.on_delete not in _PASSIVE_ACTIONS for key in keys),
        )
        self.get_update: Callable[[tuple[bool, ...]], _ReplayStatement] = lru_cache(256)(self._build_update)

    def _build_row_equality(self) -> tuple[str, list[str]]:
        """Return a condition that only identical rows meet, and the column of each of its parameters."""
        columns = list(map(quote_name, self._writable))
        types = [f"typeof({quote_name(name)})" for name in self._untyped]
        exact_values = ["? COLLATE BINARY"] * len(columns) + ["typeof(?)"] * len(types)
        return (
            f"({', '.join(columns)}) IS ({', '.join('?' * len(columns))}) "  # This one can use an index.
            f"AND ({', '.join(columns + types)}) IS ({', '.join(exact_values)})",
            self._writable * 2 + self._untyped,
        )

    def _build_update(self, is_changed: tuple[bool, ...]) -> _ReplayStatement:
        """Assign only the changed columns, so that SQLite skips the indexes and constraints of the others."""
        changed = [name for name, flag in zip(self._columns, is_changed, strict=True) if flag]
        assigned = [name for name in self._writable if name in changed + self._untyped] or self._writable[-1:]
        assignments = ", ".join(f"{quote_name(name)} = ?" for name in assigned)
        images = [(image, name) for image in ("old", "new") for name in self._columns]
        parameters = [("new", name) for name in assigned] + [("old", name) for name in self._identity]
        return (
            f"UPDATE OR ABORT {self._name} SET {assignments} WHERE {self._condition}",
            build_getter(images, parameters),
            any(name in self._cascading for name in changed),
        )


class Replayer:
    """Foreign keys stay on unless they interfere, because switching them expires all prepared statements."""

    def __init__(
        self, connection: apsw.Connection, tables: dict[str, StoredTable], rowids: RowidAllocator
    ) -> None:
        self.has_bypassed_foreign_keys = False
        """SQLite's count of deferred violations is unreliable in this transaction. The caller resets it."""
        self._connection = connection
        self._execute = connection.cursor().execute
        self._has_virtual_tables = bool(list_virtual_tables(connection))
        self._needs_replay_copies = False
        self._rowids = rowids
        self._largest_rowids = rowids.largest_rowids
        self._statements = {name: _TableStatements(table, tables) for name, table in tables.items()}
        connection.create_scalar_function(
            NEEDS_REPLAY_COPIES_FUNCTION, lambda *_: self._needs_replay_copies, 0
        )
        connection.create_scalar_function(EXECUTE_FUNCTION, self._execute_index_statement)

    def replay_commits(self, commits: Sequence[Commit]) -> None:
        if not (self._has_virtual_tables or any(commit.chunks for commit in commits)):
            return self.replay_operations([each for commit in commits for each in commit.operations])
        try:
            for commit in commits:
                self._needs_replay_copies = self._has_virtual_tables and not any(
                    map(has_index_statement, iterate_operations(commit))
                )
                for operations in iterate_operations(commit):
                    self.replay_operations(operations)
        finally:
            self._needs_replay_copies = False

    def _execute_index_statement(self, *image: Any) -> None:
        try:
            self._connection.execute(image[0], image[1:])
        except apsw.SQLError as error:
            if not str(error).startswith("no such table"):  # A restored backup may predate the index.
                raise

    def replay_operations(self, operations: Sequence[Any]) -> None:
        if len(operations) < 3:
            self._replay_each(operations)
            return
        merged = merge_adjacent_updates(operations)
        while chunk := list(islice(merged, _MAX_BULK_COUNT)):
            replayed_count = self._replay_in_bulk(chunk) if len(chunk) >= _MIN_BULK_COUNT else 0
            self._replay_each(chunk[replayed_count:])

    def _replay_in_bulk(self, operations: list[Any]) -> int:
        """Run operations of one kind on one table, up to any constraint violation. Return their count."""
        tables, olds, news = zip(*operations, strict=True)
        if len(set(tables)) > 1 or tables[0] == INDEX_STATEMENT_TABLE:
            return 0
        if any(olds) != all(olds) or any(news) != all(news):
            return 0
        statements = self._statements[tables[0]]
        old, new = (tuple(zip(*images, strict=True)) if images[0] else () for images in (olds, news))
        if old and new:
            sql, get_parameters, can_cascade = statements.get_update(tuple(map(ne, old, new)))
        else:
            sql, get_parameters, can_cascade = statements.insert if new else statements.delete
        if can_cascade or (old and statements.has_hidden_rowid) or self._needs_replay_copies:
            return 0
        if new and statements.rowid_index is not None:
            self._rowids.reserve_rowid(tables[0], max(new[statements.rowid_index]))
        rows = zip(*get_parameters(old + new), strict=True)
        initial_change_count, replayed_count = self._connection.total_changes(), len(operations)
        try:
            self._connection.executemany(sql, rows)
        except apsw.ConstraintError:
            replayed_count -= len(list(rows)) + 1
        if self._connection.total_changes() - initial_change_count != replayed_count:
            raise _build_missing_row_error(tables[0])
        return replayed_count

    def _replay_each(self, operations: Sequence[Any], may_renumber: bool = True) -> None:
        execute, count_changes = self._execute, self._connection.changes
        for table, old, new in operations:
            if table == INDEX_STATEMENT_TABLE:
                self._execute_index_statement(*new)
                continue
            statements = self._statements[table]
            has_unstable_rowid = may_renumber and statements.has_hidden_rowid
            if has_unstable_rowid and old and any(old[index] is None for index in statements.key_indexes):
                self._replay_by_value(table, old, new)
                continue
            if old is None:
                (sql, get_parameters, can_cascade), images = statements.insert, new
            elif new is None:
                (sql, get_parameters, can_cascade), images = statements.delete, old
            else:
                sql, get_parameters, can_cascade = statements.get_update(tuple(map(ne, old, new)))
                images = old + new
            if (
                new
                and (index := statements.rowid_index) is not None
                and new[index] > self._largest_rowids[table]
            ):
                self._largest_rowids[table] = new[index]
            if can_cascade:
                self._execute_without_foreign_keys(sql, get_parameters(images))
            else:
                try:
                    execute(sql, get_parameters(images))
                except apsw.ConstraintError:
                    if has_unstable_rowid:
                        self._replay_by_value(table, old, new)
                        continue
                    # The original statement may have repaired this violation with a later row.
                    self._execute_without_foreign_keys(sql, get_parameters(images))
            if count_changes() != 1:
                if not has_unstable_rowid:
                    raise _build_missing_row_error(table)
                self._replay_by_value(table, old, new)

    def _replay_by_value(self, table: str, old: Any, new: Any) -> None:
        """Repeat an operation whose hidden rowids may differ from those of this copy of the database."""
        statements, rowid = self._statements[table], None
        is_same_rowid = old and new and old[-1] == new[-1]
        if old:
            if (rowid := self._execute(statements.row_query, statements.get_row_parameters(old)).get) is None:
                raise _build_missing_row_error(table)
            old = (*old[:-1], rowid)
        if new and not is_same_rowid:
            is_taken = self._execute(statements.rowid_query, new[-1:]).get
            rowid = self._largest_rowids[table] + 1 if is_taken else new[-1]
        self._replay_each([(table, old, new and (*new[:-1], rowid))], may_renumber=False)

    def reserve_keys(self, operations: Sequence[Any]) -> None:
        for table, _, new in operations:
            statements = self._statements[table] if table != INDEX_STATEMENT_TABLE else None
            if new is not None and statements and (rowid_index := statements.rowid_index) is not None:
                self._rowids.reserve_rowid(table, new[rowid_index])

    def _execute_without_foreign_keys(self, sql: str, parameters: Any) -> None:
        self.has_bypassed_foreign_keys = True
        was_enabled = self._connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, -1)
        self._connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 0)
        try:
            self._execute(sql, parameters)
        finally:
            self._connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, was_enabled)
