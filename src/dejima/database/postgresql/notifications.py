"""Turns the notifications of a trial, which its rollback discards, into operations that the apply sends.

With `trace_notify`, the server reports the channel and the call stack of every notification, but not its
payload. The text of a NOTIFY statement is in that stack, and a function that precedes `pg_notify` in the
search path reports its own arguments. Any other notification refuses the write.
"""

import re
from collections.abc import Iterable, Set
from typing import Any

from msgspec import json

from dejima.database.postgresql.connection import Session
from dejima.database.postgresql.queries import NOTIFY_REMEDY, NOTIFY_SCHEMA
from dejima.database.postgresql.triggers import DEFERRALS_TABLE, ROW_NOTICE
from dejima.sql.catalog import NOTIFICATION_TABLE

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
_SEND_SQL = "SELECT pg_catalog.pg_notify(value->>0, value->>1) FROM jsonb_array_elements($1)"

_TRACE_PATTERN = re.compile(r"Async_Notify\((.*)\)", re.DOTALL)
_STATEMENT_PATTERN = re.compile(
    r"""[^"\n]*"\s*NOTIFY\s+(?:[\w$]+|(?:"[^"]*")+)\s*
    (?:,\s*(?:'(?P<plain>(?:[^']|'')*+)'|E'(?P<escaped>(?:[^'\\]|''|\\\\)*+)'))?[\s;]*"\n""",
    re.IGNORECASE | re.VERBOSE,
)
"""The innermost entry of a call stack. `format('%L')` produces the escaped form."""


def install_notify_function(session: Session) -> None:
    """Create the function that captures calls of `pg_notify`, unless it exists."""
    if session.execute(f"SELECT WHERE to_regnamespace('{NOTIFY_SCHEMA}') IS NULL").rowcount:
        session.execute(_INSTALLATION_SQL)


def build_notify_settings(search_path: str, *, calls_notify: bool) -> dict[str, str]:
    """Return the settings of a transaction whose notifications are captured."""
    prefix = f"{NOTIFY_SCHEMA}, pg_catalog, " if calls_notify else ""
    return TRACE_SETTINGS | {"search_path": prefix + search_path}


def parse_trace(message: str, call_stack: str, handler_functions: Set[str]) -> bytes | None:
    """Return the change for a debug `message` about a NOTIFY statement, or None if there is none to record.

    Raise `ValueError` if the payload is unknown, or if one of `handler_functions` may undo the statement.
    """
    trace = _TRACE_PATTERN.fullmatch(message)
    if trace is None or _FORWARDING_CALL in call_stack.partition("\n")[0]:
        return None
    statement = _STATEMENT_PATTERN.match(call_stack)
    if statement is None or any(
        re.search(rf'[ ."]{re.escape(name)}"?\(', call_stack) for name in handler_functions
    ):
        raise ValueError(f"a notification on channel {trace[1]} cannot be captured: {NOTIFY_REMEDY}")
    payload = (statement["plain"] or (statement["escaped"] or "").replace("\\\\", "\\")).replace("''", "'")
    fields = (text.replace("\\", "\\\\").replace('"', '""') for text in (trace[1], payload))
    return 'I("{}","{}")'.format(*fields).encode()


def build_send_statement(operations: Iterable[Any]) -> tuple[str, bytes]:
    """Return the SQL and the parameter that send `operations` on `NOTIFICATION_TABLE`, in order."""
    return _SEND_SQL, json.encode([new for _, _, new in operations if new])
