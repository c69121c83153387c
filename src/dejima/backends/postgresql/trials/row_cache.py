"""Recently used rows by primary key. The peer is the only writer, so its commits keep them current."""

from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

from msgspec import json

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.engine.interface import Commit, Operations
from dejima.model.changes import Row
from dejima.rules.rows import build_index_getter
from dejima.sql.text import quote_name, quote_names

Images = dict[tuple[str, Row], Row | None]
"""By table and primary key. None stands for a deleted row."""

_MAX_ROW_COUNT = 4096


class _CachedTable:
    def __init__(self, table: StoredTable) -> None:
        key = table.definition.primary_key
        self.get_key = build_index_getter([table.layout.columns.index(name) for name in key])
        self.width = len(table.columns)
        self.padding = (None,) * len(table.sequences)
        condition = " AND ".join(
            f"target.{quote_name(name)} = (requested.key->>{index})::{table.columns[name].cast_type}"
            for index, name in enumerate(key)
        )
        self.lookup_sql = (
            "SELECT found.* FROM jsonb_array_elements($1) AS requested (key), LATERAL "
            f"(SELECT {quote_names(table.columns)} FROM {table.sql_name} AS target "
            f"WHERE {condition} LIMIT 1) AS found"
        )


class RowCache:
    def __init__(self, tables: Iterable[StoredTable], fetch_rows: Callable[[str, Any], list[Row]]) -> None:
        self.images: Images = {}
        self._tables = {table.name: _CachedTable(table) for table in tables}
        self._fetch_rows = fetch_rows

    def load_rows(self, name: str, keys: Collection[Row]) -> None:
        """Read the committed rows of table `name` in one round trip. No trial may be open.

        An apply during the round trip stores newer images, or replaces `images`.
        """
        table, images = self._tables[name], self.images
        for row in self._fetch_rows(table.lookup_sql, [json.encode(list(keys)).decode()]):
            images.setdefault((name, table.get_key(row)), row + table.padding)

    def get_image(self, image_key: tuple[str, Row], trial_images: Images) -> Row | None:
        """Return None if the row is deleted or not cached."""
        return (trial_images if image_key in trial_images else self.images).get(image_key)

    def add_operations(self, operations: Iterable[Any], images: Images) -> None:
        for name, old, new in operations:
            if table := self._tables.get(name):
                if old:
                    images[name, tuple(table.get_key(old))] = None
                if new:
                    images[name, tuple(table.get_key(new))] = tuple(new[: table.width]) + table.padding

    def select_operations(self, commits: Sequence[Commit]) -> Operations | None:
        """Return the operations of `commits` on cached tables, or None if some are compressed."""
        operations = []
        for commit in commits:
            if commit.chunks:
                return None
            for operation in commit.operations:
                if operation[0] in self._tables:
                    operations.append(operation)
        return operations

    def add_committed_operations(self, operations: Operations | None) -> None:
        """`operations` is a result of `select_operations`."""
        if operations:
            self.add_operations(operations, self.images)
        if operations is None or len(self.images) > _MAX_ROW_COUNT:
            self.images = {}
