"""Reads and copies what other connections change in a file: its schema and its exempt tables."""

import hashlib
from collections.abc import Collection, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import apsw
from msgspec import Struct

from dejima.database.metadata import FEED_SCHEMAS
from dejima.database.sqlite.connection import open_connection
from dejima.database.sqlite.schema import DEFINITIONS_SQL, ROWID_NAMES, list_table_names
from dejima.errors import StorageError
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import fold_name


class SchemaVersion(Struct, frozen=True):
    migration_digest: bytes
    """Changes with each migration. Files that agree on it differ in `digest` only by direct changes."""
    digest: bytes


@contextmanager
def _open_file(path: Path, attached_path: Path | None = None) -> Iterator[apsw.Connection]:
    """Yield a connection in a transaction. `attached_path` becomes its schema `copy`."""
    try:
        with closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
            if attached_path is not None:
                connection.execute("ATTACH ? AS copy", (str(attached_path),))
                connection.execute("PRAGMA copy.synchronous = OFF; PRAGMA copy.journal_mode = OFF").fetchall()
            with connection:
                yield connection
    except apsw.Error as error:
        raise StorageError(f"cannot use {path}: {error}") from error


def read_schema_version(path: Path) -> SchemaVersion:
    with _open_file(path) as connection:
        schemas = connection.execute("SELECT value FROM dejima_metadata WHERE name = ?", (FEED_SCHEMAS,)).get
        definitions = sorted(connection.execute(DEFINITIONS_SQL))
    return SchemaVersion(*(hashlib.sha256(repr(each).encode()).digest() for each in (schemas, definitions)))


def export_tables(path: Path, exempt_tables: Collection[str], destination: Path) -> bytes:
    """Write one committed state of `exempt_tables` to the file `destination`, and return its digest."""
    destination.write_bytes(b"")
    with _open_file(path, destination) as connection:
        for copy, table, columns, condition in _list_copies(connection, exempt_tables):
            connection.execute(f"CREATE TABLE {copy} ({columns})")
            connection.execute(f"INSERT INTO {copy} SELECT {columns} FROM {table} WHERE {condition}")
    with destination.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def import_tables(path: Path, exempt_tables: Collection[str], source: Path) -> None:
    """Atomically replace the rows of `exempt_tables` with those that `export_tables` wrote to `source`."""
    with _open_file(path, source) as connection:
        for copy, table, columns, condition in _list_copies(connection, exempt_tables):
            connection.execute(f"DELETE FROM {table} WHERE {condition}")
            connection.execute(f"INSERT INTO {table} ({columns}) SELECT * FROM {copy}")


def _list_copies(connection: apsw.Connection, exempt_tables: Collection[str]) -> Iterator[tuple[str, ...]]:
    """Yield the SQL for the name of each copy, and for the table, the columns and the rows that it holds.

    A virtual table that is exempt, or that an exempt table's trigger names, is copied as its shadow tables.
    """
    exempt = set(map(fold_name, exempt_tables))
    triggers = connection.execute(
        "SELECT lower(tbl_name), lower(sql) FROM main.sqlite_schema WHERE type = 'trigger'"
    ).fetchall()
    for name in map(fold_name, list_table_names(connection, "virtual")):
        if (writers := {table for table, sql in triggers if name in str(sql)}) and writers <= exempt:
            exempt.add(name)
    names = [name for name in list_table_names(connection, "table") if fold_name(name) in exempt]
    shadows = list_table_names(connection, "shadow")
    names += [name for name in shadows if fold_name(name).rpartition("_")[0] in exempt]
    for name in names:
        rows = connection.execute("SELECT lower(name), hidden FROM pragma_table_xinfo(?)", (name,))
        hidden_kinds = {str(column): kind for column, kind in rows}
        columns = [column for column, kind in hidden_kinds.items() if not kind]
        if not connection.execute("SELECT wr FROM pragma_table_list(?)", (name,)).get:
            columns += [alias for alias in ROWID_NAMES if alias not in hidden_kinds][:1]
        yield f"copy.{quote_name(f'dejima_{name}')}", f"main.{quote_name(name)}", quote_names(columns), "true"
    if connection.table_exists("main", "sqlite_sequence"):
        condition = f"name IN ({', '.join(map(quote_text, names))})"
        yield "copy.sequences", "main.sqlite_sequence", "name, seq", condition
