"""Reads query results of any size from one snapshot."""

import re
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import count

import psycopg

from dejima.backends.postgresql.catalog.queries import CREATE_VIEW_ANCHOR, OWN_SCHEMA, VIEW_ANCHOR
from dejima.backends.postgresql.connection import Connection, Session, build_call
from dejima.backends.postgresql.schema.installation import LOCK_HOLDER_SETTINGS
from dejima.backends.postgresql.schema.migration_locks import lock_altered_tables
from dejima.backends.postgresql.schema.triggers import REPLAY_SETTINGS
from dejima.model.changes import Row
from dejima.sql.text import quote_text

FIRST_APPLY_FLAG = "dejima.is_first_apply"
"""If it is on, a migration skips no statement that fails."""

_CHUNK_ROW_COUNT = 10_000
_VIEW_CONFLICT_PATTERN = re.compile(r"\b(alter|drop)\b", re.IGNORECASE)
_COMPUTED_SETVAL_PATTERN = re.compile(r"setval(?!\s*\(\s*')", re.IGNORECASE)
_SETVAL_CALLERS_SQL = f"""SELECT FROM pg_catalog.pg_proc WHERE oid >= 16384 AND proname <> '{OWN_SCHEMA}'
AND coalesce(pg_get_function_sqlbody(oid), prosrc) ~* 'setval' LIMIT 1"""
_OWNED_SEQUENCES_SQL = """
SELECT relname, format('ALTER SEQUENCE %s INCREMENT %s', oid::regclass, seqincrement)
FROM pg_sequence JOIN pg_class ON oid = seqrelid
WHERE relpersistence <> 't' AND pg_has_role(relowner, 'USAGE')"""


def quote_executable_text(script: str) -> str:
    """Return `script` as a literal for EXECUTE, which refuses SELECT INTO as the last statement."""
    return quote_text(f"{script}\n;SELECT")


def build_execution(script: str) -> str:
    """Return one command that runs `script`, and fails if that ends the transaction."""
    return f"DO {quote_text(f'BEGIN EXECUTE {quote_executable_text(script)}; END')}"


def _build_prelude(script: str, *, is_first_apply: bool) -> str:
    settings = REPLAY_SETTINGS | {FIRST_APPLY_FLAG: "on" if is_first_apply else "off"}
    prelude = "".join(f"SET LOCAL {name} = {value}; " for name, value in settings.items())
    if _VIEW_CONFLICT_PATTERN.search(script):  # A view would block a change of its columns.
        prelude += f"DROP TYPE IF EXISTS {VIEW_ANCHOR} CASCADE; {CREATE_VIEW_ANCHOR}; "
    return prelude


def build_script_command(script: str, *, is_first_apply: bool) -> str:
    """Like `build_execution`, but without triggers."""
    return build_execution(_build_prelude(script, is_first_apply=is_first_apply) + script)


def may_set_sequences(session: Session, script: str) -> bool:
    return "setval" in script.lower() or bool(session.execute(_SETVAL_CALLERS_SQL).rowcount)


def prepare_trial_run(session: Session, script: str) -> None:
    """Prepare the open transaction to run `script` without triggers, and to roll it back.

    A rollback undoes `setval` only for a sequence that the transaction has altered.
    """
    session.execute(_build_prelude(script, is_first_apply=True))
    if may_set_sequences(session, script):
        is_any = bool(_COMPUTED_SETVAL_PATTERN.search(script)) or may_set_sequences(session, "")
        text = script.lower()
        for name, sql in session.execute(_OWNED_SEQUENCES_SQL):
            if is_any or name.lower() in text:
                session.execute(sql)


def execute_trial_run(session: Session, script: str) -> None:
    """Run `script` after `prepare_trial_run`, and once more after a deadlock."""
    prepare_trial_run(session, script)
    try:
        session.execute(f"SAVEPOINT script; {build_execution(script)}; RELEASE script")
    except psycopg.errors.DeadlockDetected:
        session.execute("ROLLBACK TO script; RELEASE script")
        lock_altered_tables(session, script)
        session.execute(build_execution(script))


@contextmanager
def open_scan_connection(url: str, script: str = "") -> Iterator[Connection]:
    """Yield a new connection with an open transaction, whose first query fixes the snapshot.

    Queries see the effect of `script`, which is never committed.
    """
    with closing(Connection(url, LOCK_HOLDER_SETTINGS if script else None)) as connection:
        with connection.open_session() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET cursor_tuple_fraction = 1")
            if script:
                execute_trial_run(session, script)
            else:
                session.execute("SET TRANSACTION READ ONLY")
        yield connection


def build_row_streamer(connection: Connection) -> Callable[[str], Iterator[Row]]:
    """Return a function that yields the rows of a query in the open transaction, in bounded memory."""
    cursor_numbers = count()

    def stream_rows(sql: str) -> Iterator[Row]:
        cursor = f"scan_{next(cursor_numbers)}"
        connection.execute_command(*build_call(f"DECLARE {cursor} NO SCROLL CURSOR FOR {sql}"))
        fetch_command = connection.get_command(f"FETCH {_CHUNK_ROW_COUNT} FROM {cursor}")
        while rows := connection.execute_command(fetch_command)[0]:
            yield from rows

    return stream_rows


@contextmanager
def open_scan_transaction(url: str, script: str = "") -> Iterator[Callable[[str], Iterator[Row]]]:
    """Yield `build_row_streamer` of `open_scan_connection`."""
    with open_scan_connection(url, script) as connection:
        yield build_row_streamer(connection)
