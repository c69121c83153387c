"""Has the server parse and print a definition. As in a dump, that may change its casts and parentheses."""

import re

import psycopg

from dejima.backends.postgresql.catalog.definitions import read_definitions
from dejima.backends.postgresql.connection import Session

_MAX_PARSE_COUNT = 4
_TEMPORARY_NAME = "pg_temp.dejima_definition"
_TEMPORARY_NAME_PATTERN = re.compile(r"(pg_temp\w*\.)?dejima_definition")
_IDENTIFIER = r'(?:\w+|(?:"[^"]*")+)'
_CREATE_PATTERN = re.compile(
    rf"(CREATE (?:OR REPLACE VIEW|UNIQUE INDEX ON|(?:CONSTRAINT )?TRIGGER .*? ON) )"
    rf"({_IDENTIFIER}\.{_IDENTIFIER})(.*)",
    re.DOTALL,
)
_DEFAULT_PATTERN = re.compile(rf"({_IDENTIFIER} DEFAULT )(.*)", re.DOTALL)
_CALL_PATTERN = re.compile(r" EXECUTE FUNCTION .*", re.DOTALL)
_BUILT_IN_CALL = " EXECUTE FUNCTION suppress_redundant_updates_trigger()"
"""Replaces the function of a trigger, which the peer's role may have no privilege to use."""


def list_variants(session: Session, table_sql: str | None, sql: str) -> list[str]:
    """Return `sql` and its text after each successive dump. `table_sql` names its table, if any."""
    variants = [sql]
    for _ in range(_MAX_PARSE_COUNT):
        try:
            sql = _reprint_definition(session, table_sql, sql)
        except (psycopg.ProgrammingError, psycopg.DataError, psycopg.NotSupportedError):
            break  # It does not fit this schema, as after a column was renamed.
        if sql in variants:
            break
        variants.append(sql)
    return variants


def _reprint_definition(session: Session, table_sql: str | None, sql: str) -> str:
    name, call = "", _CALL_PATTERN.search(sql) if table_sql else None
    if match := _CREATE_PATTERN.match(sql):
        name, body = match[2], match[3].replace(call[0], _BUILT_IN_CALL) if call else match[3]
        statement = match[1] + _TEMPORARY_NAME + body
    elif match := _DEFAULT_PATTERN.match(sql):
        # A CHECK also accepts the expression of a generated column, which names other columns.
        check = _reprint_definition(session, table_sql, f"CHECK ((({match[2]}) IS NULL))")
        return match[1] + check.removeprefix("CHECK ((").removesuffix(" IS NULL))")
    elif sql.startswith(("CHECK ", "EXCLUDE ")):
        statement = f"ALTER TABLE {_TEMPORARY_NAME} ADD {sql}"
    else:
        return sql
    with session.transaction(force_rollback=True):
        session.execute("SET LOCAL search_path = ''")
        if table_sql:
            session.execute(f"CREATE TABLE {_TEMPORARY_NAME} AS TABLE {table_sql} WITH NO DATA")
        session.execute(statement)
        [(oid,)] = session.execute("SELECT %s::regclass::oid", (_TEMPORARY_NAME,))
        printed = "".join(text for texts in read_definitions(session, {oid: ""}).values() for text in texts)
    printed = _TEMPORARY_NAME_PATTERN.sub(lambda _: name, printed, count=1)
    return printed.replace(_BUILT_IN_CALL, call[0]) if call else printed
