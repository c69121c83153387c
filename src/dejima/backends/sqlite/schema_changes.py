"""Notices the schema changes that other connections make while the peer runs."""

from collections.abc import Collection

import apsw

from dejima.backends.sqlite.schema import GUARD_PREFIX, read_index
from dejima.sql.tokens import fold_name


class SchemaWatcher:
    """Compares the objects of the tables and views `names` with those that the rules were compiled for."""

    def __init__(self, connection: apsw.Connection, names: Collection[str]) -> None:
        self.problem = ""
        """Why no trial may run, or ""."""
        self.has_new_index_expression = False
        """A write may now fail although the catalog shows no constraint on it."""
        self._connection = connection
        self._names = names
        self.version = connection.pragma("schema_version")
        self._definitions = self._read_definitions()

    def check_schema(self) -> None:
        """Update the attributes. A change that was undone leaves no trace, and neither does a plain index."""
        if (version := self._connection.pragma("schema_version")) == self.version:
            return
        definitions = self._read_definitions()
        changed_names, self.has_new_index_expression = set(), False
        for name, sql in definitions ^ self._definitions:
            if name.startswith(GUARD_PREFIX) or not sql.startswith("CREATE INDEX"):
                changed_names.add(name)
            elif (name, sql) in definitions:
                index = read_index(self._connection, name, is_unique=False)
                self.has_new_index_expression |= bool(index.where_sql) or None in index.columns
        names = ", ".join(sorted(changed_names))
        self.problem = names and f"another connection changed the definition of {names}: restart the peer"
        self.version = version

    def _read_definitions(self) -> set[tuple[str, str]]:
        rows = self._connection.execute(
            "SELECT tbl_name, name, sql FROM main.sqlite_schema WHERE sql NOT NULL"
        )
        return {(str(name), str(sql)) for table, name, sql in rows if fold_name(str(table)) in self._names}
