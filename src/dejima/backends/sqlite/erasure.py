"""Removes the deleted values that full-text indexes and the samples of ANALYZE keep."""

import logging
from collections.abc import Callable
from contextlib import AbstractContextManager

import apsw

from dejima.backends.sqlite.direct_changes import list_unmanaged_tables
from dejima.backends.sqlite.guards import list_guarded_tables
from dejima.backends.sqlite.schema import list_table_names
from dejima.sql.text import quote_name

MERGE_PAGE_COUNT = 256

logger = logging.getLogger(__name__)


class ValueEraser:
    """It merges the segments of each FTS5 index, because SQLite 3.41 cannot read one after secure-delete."""

    def __init__(self, connection: apsw.Connection) -> None:
        self._connection = connection
        self._sweep_number: float | None = None
        self._merge_arguments: dict[str, int] = {}
        """By unfinished index. A negative page count starts a merge of all segments."""

    def erase_values(
        self, sweep_number: float, open_transaction: Callable[[], AbstractContextManager[None]]
    ) -> bool:
        """Take one step, and return whether another is due. Each new `sweep_number` begins a pass."""
        connection, arguments = self._connection, self._merge_arguments
        if not arguments and sweep_number != self._sweep_number:
            if connection.table_exists("main", "sqlite_stat4"):
                with open_transaction():
                    connection.execute("DELETE FROM main.sqlite_stat4 WHERE sample NOTNULL")
            arguments |= dict.fromkeys(self._list_indexes(), -MERGE_PAGE_COUNT)
            self._sweep_number = sweep_number
        for name in list(arguments):
            try:
                with open_transaction():
                    has_merged = self._merge_segments(quote_name(name), arguments[name])
            except (apsw.SQLError, apsw.CorruptError):
                logger.warning("schema_warning", extra={"cause": f"cannot merge the full-text index {name}"})
                has_merged = False
            if has_merged:
                arguments[name] = MERGE_PAGE_COUNT
                return True
            del arguments[name]
        return False

    def _list_indexes(self) -> list[str]:
        """Return the FTS5 tables that the triggers of managed tables write."""
        connection = self._connection
        unmanaged_names = list_unmanaged_tables(connection, list_guarded_tables(connection))
        shadow_names = list_table_names(connection, "shadow")
        names = list_table_names(connection, "virtual")
        return [name for name in names if f"{name}_idx" in shadow_names and name not in unmanaged_names]

    def _merge_segments(self, sql_name: str, page_count: int) -> bool:
        """Return whether there was anything to merge. The command itself counts as one change."""
        change_count = self._connection.total_changes()
        sql = f"INSERT INTO main.{sql_name} ({sql_name}, rank) VALUES ('merge', ?)"
        self._connection.execute(sql, (page_count,))
        return self._connection.total_changes() > change_count + 1
