"""Copies whole tables into the log and back, as batches of row images."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from itertools import islice

from msgspec import msgpack

from dejima.backends.mysql.catalog import MemberSchema, StoredTable
from dejima.backends.mysql.connection import Connection
from dejima.backends.mysql.installation import connect_writer
from dejima.backends.mysql.replay import BEGIN_REPLAY_SQL, Replayer, ReplayError, execute_checked
from dejima.config.model import PeerConfig
from dejima.engine.copies.table_images import ImagePart
from dejima.sql.text import quote_name

_CHUNK_ROW_COUNT = 1000


def read_tables(url: str, tables: Iterable[StoredTable]) -> Iterator[ImagePart]:
    with closing(Connection(url)) as connection:
        for table in tables:
            yield [table.definition.name, *table.layout.columns], _read_chunks(connection, table)


def _read_chunks(connection: Connection, table: StoredTable) -> Iterator[bytes]:
    """A query would return only six digits of a FLOAT."""
    items = (
        f"CAST({quote_name(name)} AS DOUBLE)" if codec.type_name == "float" else quote_name(name)
        for name, codec in zip(table.layout.columns, table.codecs, strict=True)
    )
    rows = connection.stream_rows(f"SELECT {', '.join(items)} FROM {quote_name(table.declared_name)}")
    while chunk := list(islice(rows, _CHUNK_ROW_COUNT)):
        yield msgpack.encode(chunk)


def write_tables(url: str, parts: Iterable[ImagePart]) -> None:
    """Replace the rows of the tables of `parts` in one transaction."""
    with closing(connect_writer(url)) as connection:
        schema = MemberSchema(connection, PeerConfig("", "peer.toml", (), None))
        connection.execute(BEGIN_REPLAY_SQL)
        for (name, *columns), chunks in parts:
            table = _find_table(schema, name, columns)
            connection.execute(f"DELETE FROM {quote_name(table[name].declared_name)}")
            for chunk in chunks:
                insertions = [(name, None, row) for row in msgpack.decode(chunk)]
                execute_checked(connection, Replayer(table).list_statements(insertions))
        connection.execute("COMMIT")


def _find_table(schema: MemberSchema, name: str, columns: list[str]) -> Mapping[str, StoredTable]:
    if name not in schema.tables or list(schema.tables[name].layout.columns) != columns:
        raise ReplayError(f"the log has the rows of table {name} with {columns=}: create it with those")
    if any(trigger.table == schema.declared_names[name] for trigger in schema.list_unwrapped_triggers()):
        raise ReplayError(f"the log has the rows of table {name}: wrap its triggers as `dejima check` shows")
    return {name: schema.tables[name]}
