"""Turns the notifications of a trial, which its rollback discards, into operations that the apply sends.

With `trace_notify`, the server reports the channel and the call stack of every notification, but not its
payload. The text of a NOTIFY statement is in that stack, and a function that precedes `pg_notify` in the
search path reports its own arguments. Any other notification refuses the write.
"""

import re
from collections.abc import Iterable, Sequence, Set
from typing import Any

from msgspec import json

from dejima.backends.postgresql.catalog.queries import NOTIFY_REMEDY, NOTIFY_SCHEMA
from dejima.backends.postgresql.connection import Session
from dejima.backends.postgresql.schema.triggers import DEFERRALS_TABLE, ROW_NOTICE
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.engine.commits.feed import split_operations
from dejima.engine.interface import Commit
from dejima.sql.catalog import NOTIFICATION_TABLE
from dejima.sql.errors import StatementError
from dejima.sql.tokens import is_blank

TRACE_SETTINGS = {"trace_notify": "on", "client_min_messages": "debug1"}

_FORWARDING_CALL = "pg_catalog.pg_notify(dejima_channel, dejima_payload)"
_INSTALLATION_SQL = f"""CREATE SCHEMA {NOTIFY_SCHEMA}; GRANT USAGE ON SCHEMA {NOTIFY_SCHEMA} TO PUBLIC;
CREATE FUNCTION {NOTIFY_SCHEMA}.pg_notify(dejima_channel text, dejima_payload text) RETURNS void
SECURITY DEFINER SET search_path = pg_catalog, pg_temp LANGUAGE plpgsql AS $$
DECLARE row_id text := gen_random_uuid();
BEGIN
    PERFORM {_FORWARDING_CALL};
    IF current_setting('trace_notify')::boolean AND current_setting('dejima.is_trial', true) = 'on' THEN
        INSERT INTO {DEFERRALS_TABLE} VALUES (dejima_channel, row_id, statement_timestamp(), 0);
        RAISE INFO USING ERRCODE = '{ROW_NOTICE.decode()}', TABLE = '{NOTIFICATION_TABLE}',
            MESSAGE = concat('I', ROW(dejima_channel, dejima_payload)), DETAIL = row_id;
    END IF;
END $$"""
"""The inserted row has the notice confirmed like that of a changed row, unless a subtransaction undoes it."""
SEND_SQL = "SELECT pg_catalog.pg_notify(value->>0, value->>1) FROM jsonb_array_elements($1)"

_TRACE_PATTERN = re.compile(r"Async_Notify\((.*)\)", re.DOTALL)
_STATEMENT_PATTERN = re.compile(r'[^"\n]*"(.*?)"\nPL/pgSQL ', re.DOTALL)
"""The innermost entry of a call stack."""
_LITERAL_PATTERN = re.compile(r"'(.*)'|[eE]'((?:[^\\]|\\\\)*)'|(\$\w*\$)(.*)\3", re.DOTALL)
"""`format('%L')` produces the second form."""
_PATH_PREFIX = f"{NOTIFY_SCHEMA}, pg_catalog, "
_OWN_PATHS_SQL = """SELECT format('ALTER ROUTINE %s SET search_path = ', oid::regprocedure),
    regexp_replace(substr(setting, 13), '(^|, )""(?=,|$)', '\\1''''', 'g')
FROM pg_proc, unnest(proconfig) AS setting
WHERE setting ~ '^search_path=' AND proname <> 'pg_notify' AND prosrc ~* 'pg_notify'
    AND prosrc !~* '\\m(create|current_schemas?)\\M' AND pg_has_role(proowner, 'USAGE')"""
"""The notifying functions that set a search path, and whose behavior does not depend on its first schema."""


def install_notify_function(session: Session) -> None:
    """Create the function that captures calls of `pg_notify`, and put it in its callers' search paths."""
    if session.execute(f"SELECT WHERE to_regnamespace('{NOTIFY_SCHEMA}') IS NULL").rowcount:
        session.execute(_INSTALLATION_SQL)
    for command, path in session.execute(_OWN_PATHS_SQL):
        if "pg_catalog" not in path.removeprefix("pg_catalog"):  # The prefix would reorder such a path.
            session.execute(command + _PATH_PREFIX + path)


def restore_search_paths(session: Session) -> None:
    """Undo what `install_notify_function` has changed in the member's functions."""
    for command, path in session.execute(_OWN_PATHS_SQL):
        if path.startswith(_PATH_PREFIX):
            session.execute(command + path.removeprefix(_PATH_PREFIX))


def build_notify_settings(search_path: str, *, calls_notify: bool) -> dict[str, str]:
    """Return the settings of a transaction whose notifications are captured."""
    return TRACE_SETTINGS | {"search_path": _PATH_PREFIX * calls_notify + search_path}


def parse_trace(message: str, call_stack: str, handler_functions: Set[str]) -> bytes | None:
    """Return the change for a debug `message` about a NOTIFY statement, or None if there is none to record.

    Raise `ValueError` if the payload is unknown, or if one of `handler_functions` may undo the statement.
    """
    trace = _TRACE_PATTERN.fullmatch(message)
    if trace is None or _FORWARDING_CALL in call_stack.partition("\n")[0]:
        return None
    payload = _parse_payload(call_stack)
    if payload is None or any(
        re.search(rf'[ ."]{re.escape(name)}"?\(', call_stack) for name in handler_functions
    ):
        raise ValueError(f"a notification on channel {trace[1]} cannot be captured: {NOTIFY_REMEDY}")
    fields = (text.replace("\\", "\\\\").replace('"', '""') for text in (trace[1], payload))
    return 'I("{}","{}")'.format(*fields).encode()


def _parse_payload(call_stack: str) -> str | None:
    """Return None unless the innermost entry of `call_stack` is one NOTIFY statement."""
    statement = _STATEMENT_PATTERN.match(call_stack)
    try:
        tokens = POSTGRESQL_SYNTAX.split_tokens(statement[1] if statement else "")
    except StatementError:
        return None
    match [token for token in tokens if not is_blank(token) and token != ";"]:
        case [keyword, _] if keyword.lower() == "notify":
            return ""
        case [keyword, _, ",", text] if keyword.lower() == "notify":
            if literal := _LITERAL_PATTERN.fullmatch(text):
                plain, escaped, _, verbatim = literal.groups("")
                return (plain + escaped.replace("\\\\", "\\")).replace("''", "'") + verbatim
    return None


def list_send_statements(commits: Sequence[Commit]) -> list[tuple[str, bytes]]:
    """Return the statements that send the notifications of `commits` in order, one per server transaction.

    The server merges the equal notifications of one transaction, so a repetition starts another.
    """
    groups: list[dict[tuple[str, ...], None]] = [{}]
    for commit in commits:
        for operations in split_operations(commit, commit.operations).values():
            sent = {tuple(new): None for table, _, new in operations if table == NOTIFICATION_TABLE}
            if not groups[-1].keys().isdisjoint(sent):
                groups.append({})
            groups[-1] |= sent
    return [(SEND_SQL, json.encode(list(group))) for group in groups]


def build_send_statement(operations: Iterable[Any]) -> tuple[str, bytes]:
    """Return the SQL and the parameter that send `operations` on `NOTIFICATION_TABLE`, in order."""
    return SEND_SQL, json.encode([new for _, _, new in operations if new])
