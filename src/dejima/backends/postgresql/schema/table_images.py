"""Copies whole tables out of one database and into another, in the text format of COPY."""

from collections.abc import Iterable, Iterator
from contextlib import closing

import psycopg

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.connection import Connection, Session
from dejima.backends.postgresql.schema.triggers import REPLAY_SETTINGS
from dejima.engine.copies.table_images import CHUNK_BYTES, ImagePart
from dejima.errors import LogGapError, StorageError
from dejima.sql.text import quote_name, quote_names, quote_text

_SEQUENCE_SQL = """SELECT setval(name, {1}) FROM to_regclass({0}) AS name JOIN pg_sequence ON seqrelid = name
WHERE sign(seqincrement::numeric) * ({1}::numeric - coalesce(pg_sequence_last_value(name), seqstart)) >= 0"""


def read_tables(url: str, tables: Iterable[StoredTable]) -> Iterator[ImagePart]:
    """The caller must consume the rows of each table before it takes the next."""
    try:
        with closing(Connection(url)) as connection, connection.open_session() as session:
            for table in tables:
                yield read_table(session, table, CHUNK_BYTES)
    except psycopg.Error as error:
        raise StorageError(f"reading them failed with SQLSTATE {error.sqlstate}") from None


def read_table(session: Session, table: StoredTable, chunk_bytes: int, condition: str = "true") -> ImagePart:
    """The description has the table's qualified name, its column list and statements for its sequences."""
    sql_name = f"{quote_name(table.schema_name)}.{quote_name(table.relation_name)}"
    columns = quote_names(name for name, each in table.columns.items() if not each.is_generated)
    statements = [
        _SEQUENCE_SQL.format(quote_text(name), f"({value})")
        for name in table.sequences
        for (value,) in session.execute("SELECT pg_sequence_last_value(%s)", (name,))
        if value is not None
    ]
    query = f"SELECT {columns} FROM {sql_name} WHERE {condition}"
    return [sql_name, columns, *statements], _read_chunks(session, query, chunk_bytes)


def _read_chunks(session: Session, query: str, chunk_bytes: int) -> Iterator[bytes]:
    chunk = bytearray()
    try:
        with session.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            for row in copy:
                chunk += row
                if len(chunk) >= chunk_bytes:
                    yield bytes(chunk)
                    chunk.clear()
    except psycopg.Error as error:
        raise StorageError(f"reading them failed with SQLSTATE {error.sqlstate}") from None
    yield bytes(chunk)


def write_tables(url: str, parts: Iterable[ImagePart]) -> None:
    """Raise `LogGapError` if a table is missing or cannot take its rows."""
    sql_name = columns = ""
    try:
        with closing(Connection(url)) as connection:
            connection.change_settings(REPLAY_SETTINGS)
            with connection.open_session() as session, session.transaction():
                for description, chunks in parts:
                    sql_name, columns, *_ = description
                    session.execute(f"DELETE FROM {sql_name}")
                    insert_rows(session, description, chunks)
    except psycopg.Error as error:
        raise LogGapError(
            f"the log continues with all rows of table {sql_name} ({columns}), and storing them failed with "
            f"SQLSTATE {error.sqlstate}; create or alter that table as it was when it became managed"
        ) from None


def insert_rows(session: Session, description: list[str], chunks: Iterable[bytes]) -> None:
    sql_name, columns, *statements = description
    target = f"{sql_name} ({columns})" if columns else sql_name
    with session.cursor().copy(f"COPY {target} FROM STDIN") as copy:
        for chunk in chunks:
            copy.write(chunk)
    for sql in statements:
        session.execute(sql)
