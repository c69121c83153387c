"""Read transactions on a member's database, for a process that does not compile its rules."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing

from msgspec import msgpack

from dejima.backends.connect import get_dialect, get_sqlite_path
from dejima.config.model import SharedTable
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.sql.text import quote_names

ViewQueries = dict[tuple[str, str], tuple[str, SharedTable]]
"""The result of `Database.describe_shared_table` for each (group, table)."""
ConstraintQueries = dict[tuple[str, str], list[tuple[int, str]]]
"""The result of `DatalogShare.render_constraints` for each (group, table) with Datalog constraints."""


def scan_sqlite_results(stream_rows: Callable[[str], Iterable[Row]], prefix: bytes) -> Iterator[bytes]:
    """The latest results are only in the rows of their batches."""
    sql = f"SELECT result FROM dejima_results WHERE substr(result, 1, {len(prefix)}) = x'{prefix.hex()}'"
    yield from (result for (result,) in stream_rows(sql))
    sql = """SELECT results FROM dejima_commits WHERE results NOTNULL
        AND position > (SELECT indexed_position FROM dejima_commits ORDER BY position DESC LIMIT 1)"""
    for (encoded,) in stream_rows(sql):
        yield from (result for _, result in msgpack.decode(encoded) if result.startswith(prefix))


class ReadSnapshot:
    """The first query fixes the state that all later ones see."""

    def __init__(
        self,
        database_url: str,
        views: ViewQueries,
        script: str = "",
        constraints: ConstraintQueries | None = None,
    ) -> None:
        """Queries also see the effect of the migration `script`, which is never committed."""
        self._views, self._dialect = views, get_dialect(database_url)
        self._constraints = constraints or {}
        self._value_errors: dict[str, str] = {}
        """By query, the cause of a row without a canonical form."""
        self.stream_rows: Callable[[str], Iterable[Row]]
        with ExitStack() as resources:
            if (path := get_sqlite_path(database_url)) is None:
                from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
                from dejima.backends.postgresql.scans import open_scan_transaction

                self.stream_rows = resources.enter_context(open_scan_transaction(database_url, script))
                self._table_prefix = f"{OWN_SCHEMA}."
            else:
                import apsw

                from dejima.backends.sqlite.connection import open_connection, run_script

                flags = apsw.SQLITE_OPEN_READWRITE if script else apsw.SQLITE_OPEN_READONLY
                connection = resources.enter_context(closing(open_connection(str(path), flags)))
                connection.execute("BEGIN")
                run_script(connection, script)
                self.stream_rows, self._table_prefix = connection.execute, "dejima_"
            self.close = resources.pop_all().close

    def get_applied_position(self) -> int:
        [(position,)] = self.stream_rows(f"SELECT max(position) FROM {self._table_prefix}commits")
        return int(position or 0)

    def get_metadata(self, name: str) -> bytes:
        rows = self.stream_rows(f"SELECT value FROM {self._table_prefix}metadata WHERE name = '{name}'")
        return b"".join(value for (value,) in rows)

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        """Yield the stored results that begin with `prefix`."""
        if self._dialect == "sqlite":
            return scan_sqlite_results(self.stream_rows, prefix)
        condition = f"substr(result, 1, {len(prefix)}) = decode('{prefix.hex()}', 'hex')"
        rows = self.stream_rows(f"SELECT result FROM {self._table_prefix}results WHERE {condition}")
        return (result for (result,) in rows)

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        return self.read_rows(*self._views[group, table])

    def read_rows(self, sql: str, table: SharedTable) -> Iterator[Row]:
        """A row without a canonical form stays as it is, so that it is reported as a difference."""
        canonicalize_row = RowCanonicalizer(table.columns, self._dialect).canonicalize_row
        for row in self.stream_rows(sql):
            try:
                yield canonicalize_row(row)
            except InvalidValueError as error:
                self._value_errors[sql] = str(error)
                yield row

    def describe_invalid_row(self, group: str, table: str) -> str:
        sql, definition = self._views[group, table]
        if cause := self._value_errors.get(sql):
            return f"{group}.{table}: {cause}"
        key = quote_names(definition.key)
        conditions = ["count(*) > 1", *(f"{quote_names([name])} IS NULL" for name in definition.key)]
        query = f"SELECT {key} FROM ({sql}) AS s GROUP BY {key} HAVING {' OR '.join(conditions)} LIMIT 1"
        for row in list(self.stream_rows(query)):
            if None in row:
                return f"{group}.{table}: key column {definition.key[row.index(None)]} is NULL"
            return f"{group}.{table}: more than one row has the key {list(row)}"
        for line, query in self._constraints.get((group, table), ()):
            if list(self.stream_rows(query)):
                return f"{group}.{table}: existing rows violate the constraint on line {line}"
        return ""
