"""Reads query results of any size from one snapshot."""

from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import count

from dejima.changes import Row
from dejima.database.postgresql.connection import Connection, build_call
from dejima.database.postgresql.queries import CREATE_VIEW_ANCHOR, VIEW_ANCHOR
from dejima.database.postgresql.triggers import REPLAY_SETTINGS
from dejima.sql.text import quote_text
from dejima.sql.tokens import split_words

_CHUNK_ROW_COUNT = 10_000


def build_script_command(script: str) -> str:
    """Return one command that runs `script` without triggers, and fails if that ends the transaction."""
    settings = "".join(f"SET LOCAL {name} = {value}; " for name, value in REPLAY_SETTINGS.items())
    if not {"alter", "drop"}.isdisjoint(split_words(script)):  # A view would block a change of its columns.
        settings += f"DROP TYPE IF EXISTS {VIEW_ANCHOR} CASCADE; {CREATE_VIEW_ANCHOR}; "
    body = f"BEGIN {settings}EXECUTE {quote_text(script)}; END"
    return f"DO {quote_text(body)}"


@contextmanager
def open_scan_transaction(url: str, script: str = "") -> Iterator[Callable[[str], Iterator[Row]]]:
    """Yield a function that runs queries on a new connection. The first one fixes the snapshot.

    They see the effect of `script`, which is never committed.
    """
    cursor_numbers = count()

    def stream_rows(sql: str) -> Iterator[Row]:
        cursor = f"scan_{next(cursor_numbers)}"
        connection.execute_command(*build_call(f"DECLARE {cursor} NO SCROLL CURSOR FOR {sql}"))
        fetch_command = connection.get_command(f"FETCH {_CHUNK_ROW_COUNT} FROM {cursor}")
        while rows := connection.execute_command(fetch_command)[0]:
            yield from rows

    with closing(Connection(url)) as connection:
        with connection.open_session() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET cursor_tuple_fraction = 1")
            session.execute(build_script_command(script) if script else "SET TRANSACTION READ ONLY")
        yield stream_rows
