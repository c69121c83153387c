"""Captures row operations with SQLite's preupdate hook.

Unlike triggers and the session extension, the hook sees rows that REPLACE deletes, tables without a primary
key and rows with a NULL key, all in execution order.
"""

from typing import Any

import apsw

from dejima.backends.sqlite.column_formats import ColumnFormats
from dejima.backends.sqlite.index_statements import RECORD_FUNCTION
from dejima.backends.sqlite.rowids import RowidAllocator
from dejima.backends.sqlite.schema import StoredTable
from dejima.engine.backend import Operation
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.refusals import StepError, estimate_row_bytes
from dejima.model.changes import Row
from dejima.sql.catalog import INDEX_STATEMENT_TABLE
from dejima.sql.text import quote_name, quote_names

_COMPACTION_THRESHOLD = 10_000
"""After this many operations, consecutive images share the objects of their equal values."""


def _share_values(image: Row | None, other: Row | None) -> Row | None:
    if not (image and other):
        return image
    return tuple([b if a == b and a and type(a) is type(b) else a for a, b in zip(image, other, strict=True)])


class Capture:
    def __init__(
        self,
        connection: apsw.Connection,
        tables: dict[str, StoredTable],
        rowids: RowidAllocator,
        budget: MemoryBudget,
        formats: ColumnFormats,
    ) -> None:
        self.operations: list[Operation] = []
        self.is_enabled = False
        self.unread_row: tuple[StoredTable, int] | None = None
        """The table and rowid of the last operation, if its new image is still to be read."""
        self.limit_error: StepError | None = None
        """Why the running statement must fail. Its later operations are missing."""
        self._budget = budget
        self._formats = formats
        self._connection = connection
        self._largest_rowids = rowids.largest_rowids
        self._tables = {
            table.declared_name: (
                name,
                table.rowid_column is not None,
                table if table.has_hidden_rowid or table.has_virtual_columns else None,
            )
            for name, table in tables.items()
        }
        connection.create_scalar_function(RECORD_FUNCTION, self._record_index_statement)

    def set_enabled(self, is_enabled: bool) -> None:
        """Switch capture, and with it the member's triggers. Prepared statements stay valid."""
        self.is_enabled = is_enabled
        self._connection.preupdate_hook(self._record_operation if is_enabled else None)

    def _record_operation(self, update: Any) -> None:
        if self.limit_error is not None:
            return
        if self.unread_row is not None:
            self.complete_operation()
        if (table := self._tables.get(update.table_name)) is None:
            return  # The storage of a virtual table.
        name, has_rowid, irregular_table = table
        if has_rowid and update.rowid_new > self._largest_rowids[name]:
            self._largest_rowids[name] = update.rowid_new
        old, new = (
            (update.old, update.new)
            if irregular_table is None
            else self._read_images(update, irregular_table)
        )
        if len(self.operations) > _COMPACTION_THRESHOLD:
            previous_name, *previous_images = self.operations[-1]
            if previous_name == name:
                old = _share_values(old, previous_images[0])
                new = _share_values(new, old or previous_images[1])
        self._append_operation((name, old, new))
        if new and name in self._formats.columns_by_table:
            self._check_formats(name, old, new)

    def _check_formats(self, table: str, old: Row | None, new: Row) -> None:
        try:
            self._formats.check_operation(table, old, new)
        except StepError as error:
            self.limit_error = error

    def _record_index_statement(self, *image: Any) -> None:
        if self.limit_error is None:
            if self.unread_row is not None:
                self.complete_operation()
            self._append_operation((INDEX_STATEMENT_TABLE, None, image))

    def _append_operation(self, operation: Operation) -> None:
        try:
            self._budget.add_operation(operation)
        except StepError as error:
            self.limit_error, self.unread_row = error, None
            self._connection.interrupt()
        else:
            self.operations.append(operation)

    def _read_images(self, update: Any, table: StoredTable) -> tuple[Row | None, Row | None]:
        if not table.has_virtual_columns:
            old, new = update.old, update.new
            return old and (*old, update.rowid), new and (*new, update.rowid_new)
        # The hook cannot return such a row, so it is read from the table before and after the write.
        old = None if update.op == "INSERT" else self._read_row(table, update.rowid)
        self.unread_row = None if update.op == "DELETE" else (table, update.rowid_new)
        return old, None

    def complete_operation(self) -> None:
        """Read the new image of the last operation, or drop the operation if a failure has undone it."""
        assert self.unread_row is not None
        (table, rowid), self.unread_row = self.unread_row, None
        name, old, _ = self.operations.pop()
        new = self._read_row(table, rowid)
        self._budget.byte_count += estimate_row_bytes(new or ())
        if old or new:
            self.operations.append((name, old, new))
        if new and name in self._formats.columns_by_table:
            self._check_formats(name, old, new)

    def _read_row(self, table: StoredTable, rowid: int) -> Row | None:
        sql = (
            f"SELECT {quote_names(table.layout.columns)} FROM main.{quote_name(table.declared_name)} "
            f"WHERE {quote_names(table.layout.identity)} = ?"
        )
        rows = self._connection.execute(sql, (rowid,)).fetchall()
        return rows[0] if rows else None
