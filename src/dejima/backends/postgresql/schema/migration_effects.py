"""Observes what the statements of a migration do to their session: its settings and its notifications."""

import re
from collections.abc import Mapping

from psycopg import pq

from dejima.backends.postgresql.connection import Session
from dejima.errors import DejimaError
from dejima.sql.text import quote_text

_TRACE_SETTINGS = {"client_min_messages": "debug1", "trace_notify": "on"}
"""With them, the server sends a message for each notification that it queues."""
_SETTINGS_SQL = """SELECT name, setting FROM pg_settings WHERE source = 'session' AND name <> ALL (%s)
UNION ALL SELECT name, current_setting(name, true) FROM unnest(%s::text[]) AS name"""
_SOURCES_SQL = "SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid >= 16384"
_CUSTOM_SETTING_PATTERN = re.compile(
    r"(?:set_config\s*\(\s*'+|\bset\s+(?:local\s+|session\s+)?)([a-z_]\w*(?:\.[a-z_]\w*)+)", re.IGNORECASE
)
"""pg_settings omits these names."""


class SessionEffects:
    def __init__(self, session: Session, script: str) -> None:
        self._session = session
        sources = [script, *(source for (source,) in session.execute(_SOURCES_SQL))]
        self._custom_names = sorted(set(_CUSTOM_SETTING_PATTERN.findall("\n".join(sources))))
        self._first_values: dict[str, str | None] = {}
        self._values: dict[str, str | None] = {}

    def execute_statement(self, sql: str) -> bool:
        """Return whether `sql` has notified."""
        messages: list[bytes] = []
        self._session.pgconn.notice_handler = lambda result: messages.append(
            result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b""
        )
        self._session.execute(";".join(_build_changes({}, _TRACE_SETTINGS)))
        self._session.execute(sql)
        self._session.pgconn.notice_handler = None
        self._session.execute("SET LOCAL client_min_messages = error; SET LOCAL trace_notify = off")
        return any(message.startswith(b"Async_Notify(") for message in messages)

    def take_setting_changes(self, suspended_values: Mapping[str, str]) -> list[str]:
        """Return statements that repeat the changes since the last call.

        `suspended_values` are the script's values of the settings that the caller has replaced.
        """
        rows = self._session.execute(_SETTINGS_SQL, (list(_TRACE_SETTINGS), self._custom_names))
        old_values, self._values = self._values, {**dict(rows.fetchall()), **suspended_values}
        self._first_values = self._first_values or self._values
        if self._session.info.parameter_status("standard_conforming_strings") != "on":
            raise DejimaError("it cannot change standard_conforming_strings; use E'...' strings")
        return _build_changes(old_values, self._values)

    def list_restoring_statements(self) -> list[str]:
        return _build_changes(self._values, self._first_values)


def _build_changes(old: Mapping[str, str | None], new: Mapping[str, str | None]) -> list[str]:
    """A setting without a value gets its default."""
    return [
        f"SELECT pg_catalog.set_config({quote_text(name)}, "
        f"{'NULL' if (value := new.get(name)) is None else quote_text(value)}, true)"
        for name in sorted(old.keys() | new.keys())
        if old.get(name) != new.get(name)
    ]
