"""Reads and copies what other connections change in a file: its schema and its unmanaged tables."""

import hashlib
from collections.abc import Collection, Iterator, Mapping
from contextlib import closing, contextmanager
from enum import Enum, auto
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import apsw
from msgspec import Struct, msgpack

from dejima.backends.sqlite.connection import open_connection
from dejima.backends.sqlite.guards import list_guarded_tables
from dejima.backends.sqlite.schema import (
    DEFINITIONS_SQL,
    GUARD_PREFIX,
    list_table_names,
    read_view_definitions,
)
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.commits.metadata import FEED_SCHEMAS
from dejima.errors import LogGapError, StorageError
from dejima.sql.definitions import ROWID_NAMES
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import fold_name, split_words

_OBJECTS_SQL = f"""SELECT type, name, sql FROM main.sqlite_schema
WHERE tbl_name = ? COLLATE NOCASE AND sql NOTNULL AND name NOT GLOB '{GUARD_PREFIX}*' ORDER BY rowid"""
_CONTENTS_SQL = """CREATE TABLE copy.definitions (table_name, type, name, sql);
CREATE TABLE copy.copies (copy, source, columns, condition)"""
_POSITION_SQL = "SELECT coalesce(max(position), 0) FROM dejima_commits"


class SchemaVersion(Struct, frozen=True):
    migration_digest: bytes
    """Changes with each migration. Files that agree on it differ in `digest` only by direct changes."""
    digest: bytes


class IndexDifference(Enum):
    EXTRA_ROWS = auto()
    MISSING_ROWS = auto()
    UNKNOWN = auto()


class Export(NamedTuple):
    position: int
    digest: bytes
    """Empty if there is no table."""


@contextmanager
def connect_files(path: Path, attached_path: Path | None) -> Iterator[apsw.Connection]:
    """Yield a connection to `path`. `attached_path` becomes its schema `copy`."""
    try:
        with closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
            connection.pragma("secure_delete", True, schema="main")
            if attached_path is not None:
                connection.execute("ATTACH ? AS copy", (str(attached_path),))
                connection.execute("PRAGMA copy.synchronous = OFF; PRAGMA copy.journal_mode = OFF").fetchall()
            yield connection
    except apsw.Error as error:
        raise StorageError(f"cannot use {path}: {error}") from error


@contextmanager
def _open_file(path: Path, attached_path: Path | None = None) -> Iterator[apsw.Connection]:
    """Like `connect_files`, in a transaction."""
    with connect_files(path, attached_path) as connection, connection:
        yield connection


def read_schema_version(path: Path) -> SchemaVersion:
    with _open_file(path) as connection:
        schemas = connection.execute("SELECT value FROM dejima_metadata WHERE name = ?", (FEED_SCHEMAS,)).get
        definitions: list[Any] = sorted(connection.execute(DEFINITIONS_SQL))
        definitions += map(connection.pragma, ("application_id", "user_version"))
    return SchemaVersion(*(hashlib.sha256(repr(each).encode()).digest() for each in (schemas, definitions)))


def get_digest_path(path: Path) -> Path:
    """Return the file in which a primary notes the `Export.digest` that its standbys have."""
    return Path(f"{path}.copied")


def read_position(path: Path) -> int:
    with _open_file(path) as connection:
        return int(connection.execute(_POSITION_SQL).get)


def list_unmanaged_tables(connection: apsw.Connection, managed_tables: Collection[str]) -> list[str]:
    """Return the tables that no replay updates, as it does those that managed tables' triggers write."""
    managed = {*managed_tables, *_list_written_virtual_tables(connection, managed_tables)}
    names = list_table_names(connection, "table", "virtual")
    return [name for name in names if fold_name(name) not in managed]


def export_unmanaged_tables(path: Path, destination: Path) -> Export:
    """Like `export_tables`, for the tables that have no guards in the exported state."""
    destination.write_bytes(b"")
    with _open_file(path, destination) as connection:
        position = connection.execute(_POSITION_SQL).get
        if not (names := list_unmanaged_tables(connection, list_guarded_tables(connection))):
            return Export(position, b"")
        _copy_tables(connection, names)
    return Export(position, _compute_digest(destination))


def has_logged_indexes(path: Path) -> bool:
    """Return whether both a replay and other connections may write one of the virtual tables."""
    with _open_file(path) as connection:
        return bool(_list_written_virtual_tables(connection, list_guarded_tables(connection)))


def compare_index_rows(path: Path, source: Path, *, is_export: bool) -> set[IndexDifference]:
    """Compare the logged indexes with those in `source`, which is an export or else a whole database."""
    differences = set()
    with _open_file(path) as connection:
        connection.execute("ATTACH ? AS copy", (str(source),))  # It must keep its journal mode.
        shadows = list_table_names(connection, "shadow")
        for index in _list_written_virtual_tables(connection, list_guarded_tables(connection)):
            # Unlike these shadow tables of FTS and R*Tree, segments depend on how commits were batched.
            comparable_names = [f"{index}_{suffix}" for suffix in ("content", "docsize", "node")]
            names = [name for name in shadows if fold_name(name) in comparable_names]
            if not names:
                differences.add(IndexDifference.UNKNOWN)
            for name in names:
                columns, copy = _list_columns(connection, name), f"dejima_{name}" if is_export else name
                if not connection.table_exists("copy", copy):
                    differences.add(IndexDifference.UNKNOWN)
                    continue
                own = f"SELECT {quote_names(columns)} FROM main.{quote_name(name)}"
                other = f"SELECT {quote_names(columns)} FROM copy.{quote_name(copy)}"
                if connection.execute(f"SELECT EXISTS ({own} EXCEPT {other})").get:
                    differences.add(IndexDifference.EXTRA_ROWS)
                if connection.execute(f"SELECT EXISTS ({other} EXCEPT {own})").get:
                    differences.add(IndexDifference.MISSING_ROWS)
    return differences


def compute_row_digest(connection: apsw.Connection, table: str) -> bytes:
    """Text is read as bytes, because it need not be valid UTF-8."""
    digest = hashlib.sha256()
    for name in _list_stored_tables(connection, {fold_name(table)}):
        columns = map(quote_name, _list_columns(connection, name))
        values = ", ".join(f"iif(typeof({each}) = 'text', CAST({each} AS BLOB), {each})" for each in columns)
        for row in connection.execute(f"SELECT {values} FROM main.{quote_name(name)} NOT INDEXED"):
            digest.update(msgpack.encode(row))
    return digest.digest()


def export_unguarded_tables(path: Path, destination: Path) -> int:
    """Export the unmanaged tables and the logged indexes. Return the only position that the export fits."""
    destination.write_bytes(b"")
    with _open_file(path, destination) as connection:
        position, guarded = connection.execute(_POSITION_SQL).get, set(list_guarded_tables(connection))
        names = list_table_names(connection, "table", "virtual")
        _copy_tables(connection, [name for name in names if fold_name(name) not in guarded])
    return int(position)


def export_tables(path: Path, tables: Collection[str], destination: Path) -> bytes:
    """Write one committed state of `tables` to the file `destination`, and return its digest.

    That includes their definitions, and the virtual tables that their triggers name.
    """
    destination.write_bytes(b"")
    with _open_file(path, destination) as connection:
        _copy_tables(connection, [*tables, *sorted(_list_written_virtual_tables(connection, tables))])
    return _compute_digest(destination)


def import_tables(path: Path, source: Path, *, replaces_definitions: bool = False) -> None:
    """Atomically replace the rows of the tables that were exported to `source`.

    A table with other definitions is created again with `replaces_definitions`, and else is an error.
    """
    with _open_file(path, source) as connection:
        import_attached_tables(connection, replaces_definitions=replaces_definitions)


def import_attached_tables(connection: apsw.Connection, *, replaces_definitions: bool = False) -> None:
    """Like `import_tables`, in the open transaction of a `connection` from `connect_files`."""
    definitions: dict[str, list[Any]] = {}
    for table, *definition in connection.execute("SELECT * FROM copy.definitions ORDER BY rowid"):
        definitions.setdefault(str(table), []).append(tuple(definition))
    for table, objects in definitions.items():
        if set(objects) != set(connection.execute(_OBJECTS_SQL, (table,))):
            if not replaces_definitions:
                raise StorageError(f"table {table} has other definitions in {connection.filename}")
            _recreate_table(connection, table, objects)
    copies: list[Any] = connection.execute("SELECT * FROM copy.copies ORDER BY rowid").fetchall()
    for copy, table, columns, condition in copies:
        if copy == "copy.sequences" and not connection.table_exists("main", "sqlite_sequence"):
            continue
        connection.execute(f"DELETE FROM {table} WHERE {condition}")
        connection.execute(f"INSERT INTO {table} ({columns}) SELECT * FROM {copy}")


def replace_views(path: Path, views: Mapping[str, list[str]]) -> None:
    """Atomically drop each of `views` and run its statements. Raise `LogGapError` if one is refused.

    The log lacks the changes of unmanaged tables, so a view that depends on one is omitted.
    """
    with _open_file(path) as connection:
        rows = connection.execute("SELECT name FROM main.sqlite_schema WHERE type = 'table'")
        unmanaged_tables = {fold_name(name) for (name,) in rows}.difference(list_guarded_tables(connection))
        views = {name: statements for name, statements in views.items() if name not in unmanaged_tables}
        existing_names = read_view_definitions(connection)
        statements = [f"DROP VIEW main.{quote_name(name)}" for name in views if name in existing_names]
        for sql in chain(statements, *views.values()):
            try:
                connection.execute(sql)
            except apsw.SQLError as error:
                raise LogGapError(
                    f"the log continues with a direct change of a view, and `{sql}` failed: {error}; "
                    "remove that cause from the database"
                ) from None
        for name in views:
            if views[name] and _lacks_source(connection, name):  # It would make each ALTER TABLE fail.
                connection.execute(f"DROP VIEW main.{quote_name(name)}")


def _lacks_source(connection: apsw.Connection, view: str) -> bool:
    try:
        connection.execute(f"SELECT * FROM main.{quote_name(view)} LIMIT 0")
    except apsw.SQLError as error:
        return str(error).startswith(("no such table", "no such column"))
    return False


def _recreate_table(connection: apsw.Connection, table: str, objects: list[Any]) -> None:
    """An index or a trigger of another table may have a name that one of `objects` has taken over."""
    connection.execute(f"DROP TABLE IF EXISTS main.{quote_name(table)}")
    for object_type, name, sql in sorted(objects, key=lambda each: each[0] != "table"):
        connection.execute(f"DROP {object_type} IF EXISTS main.{quote_name(name)}")
        connection.execute(sql)


def _compute_digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def _list_written_virtual_tables(connection: apsw.Connection, tables: Collection[str]) -> set[str]:
    words = {
        fold_name(word.strip("'"))
        for table in tables
        for object_type, _, sql in connection.execute(_OBJECTS_SQL, (table,)).fetchall()
        if object_type == "trigger"
        for word in split_words(str(sql), SQLITE_SYNTAX)
    }
    return words.intersection(map(fold_name, list_table_names(connection, "virtual")))


def _copy_tables(connection: apsw.Connection, tables: Collection[str]) -> None:
    connection.execute(_CONTENTS_SQL)
    for table in tables:
        objects = [(table, *each) for each in connection.execute(_OBJECTS_SQL, (table,))]
        connection.executemany("INSERT INTO copy.definitions VALUES (?, ?, ?, ?)", objects)
    for copy, table, columns, condition in _list_copies(connection, set(map(fold_name, tables))):
        connection.execute("INSERT INTO copy.copies VALUES (?, ?, ?, ?)", (copy, table, columns, condition))
        connection.execute(f"CREATE TABLE {copy} ({columns})")
        connection.execute(f"INSERT INTO {copy} SELECT {columns} FROM {table} WHERE {condition}")


def _list_stored_tables(connection: apsw.Connection, tables: set[str]) -> list[str]:
    """Return `tables`, with the shadow tables in place of each virtual table."""
    names = [name for name in list_table_names(connection, "table") if fold_name(name) in tables]
    virtual_tables = tables.difference(map(fold_name, names))
    shadows = list_table_names(connection, "shadow")
    return names + [name for name in shadows if fold_name(name).rpartition("_")[0] in virtual_tables]


def _list_columns(connection: apsw.Connection, table: str) -> list[str]:
    rows = connection.execute("SELECT lower(name), hidden FROM pragma_table_xinfo(?)", (table,))
    hidden_kinds = {str(column): kind for column, kind in rows}
    columns = [column for column, kind in hidden_kinds.items() if not kind]
    if not connection.execute("SELECT wr FROM pragma_table_list(?) WHERE schema = 'main'", (table,)).get:
        columns += [alias for alias in ROWID_NAMES if alias not in hidden_kinds][:1]
    return columns


def _list_copies(connection: apsw.Connection, tables: set[str]) -> Iterator[tuple[str, ...]]:
    """Yield the SQL for the name of each copy, and for the table, the columns and the rows that it holds."""
    names = _list_stored_tables(connection, tables)
    for name in names:
        columns = _list_columns(connection, name)
        yield f"copy.{quote_name(f'dejima_{name}')}", f"main.{quote_name(name)}", quote_names(columns), "true"
    if connection.table_exists("main", "sqlite_sequence"):
        condition = f"name IN ({', '.join(map(quote_text, names))})"
        yield "copy.sequences", "main.sqlite_sequence", "name, seq", condition
