"""A read transaction on a SQLite file."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import apsw
from msgspec import msgpack

from dejima.backends.sqlite.connection import open_connection, run_script
from dejima.engine.copies.read_snapshots import SnapshotConnection
from dejima.model.changes import Row
from dejima.sql.text import quote_text


class SqliteSnapshotConnection(SnapshotConnection):
    table_prefix = "dejima_"

    def __init__(self, path: Path, script: str) -> None:
        flags = apsw.SQLITE_OPEN_READWRITE if script else apsw.SQLITE_OPEN_READONLY
        with ExitStack() as resources:
            connection = resources.enter_context(closing(open_connection(str(path), flags)))
            connection.execute("BEGIN")
            run_script(connection, script)
            self.stream_rows, self.close = connection.execute, resources.pop_all().close

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        return scan_sqlite_results(self.stream_rows, prefix)

    def read_column_names(self, table: str) -> set[str]:
        sql = f"SELECT lower(name) FROM pragma_table_xinfo({quote_text(table)})"
        return {name for (name,) in self.stream_rows(sql)}

    def has_tables(self) -> bool:
        return bool(list(self.stream_rows("SELECT 1 FROM sqlite_schema LIMIT 1")))


def scan_sqlite_results(stream_rows: Callable[[str], Iterable[Row]], prefix: bytes) -> Iterator[bytes]:
    """The latest results are only in the rows of their batches."""
    sql = f"SELECT result FROM dejima_results WHERE substr(result, 1, {len(prefix)}) = x'{prefix.hex()}'"
    yield from (result for (result,) in stream_rows(sql))
    sql = """SELECT results FROM dejima_commits WHERE results NOTNULL
        AND position > (SELECT indexed_position FROM dejima_commits ORDER BY position DESC LIMIT 1)"""
    for (encoded,) in stream_rows(sql):
        yield from (result for _, result in msgpack.decode(encoded) if result.startswith(prefix))
