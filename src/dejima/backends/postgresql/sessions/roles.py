"""Lets the server verify the password of a client that logs in with its own database role.

The client's backend still belongs to the peer's role, which its putbacks and commits need, and assumes the
client's role for everything else.
"""

import asyncio
from collections.abc import Mapping

from dejima.backends.postgresql.sessions.calls import AVOID_JIT, USE_CATALOG_PATH
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.guard import is_protected_setting
from dejima.backends.postgresql.sessions.role_code import ROLE_QUERIES, describe_refusal
from dejima.errors import DejimaError
from dejima.sql import wire
from dejima.sql.text import quote_name

_ROLE_CALL = wire.build_call(b"SELECT current_user, pg_catalog.current_setting('search_path')")
_MEMBERSHIP_SQL = b"SELECT pg_has_role($1::name, current_user, 'USAGE')"
_SETTINGS_SQL = b"""SELECT DISTINCT ON (item.name) item.name, is_own, CASE
        WHEN (context IS NULL OR item.name = 'client_encoding') AND is_own
            THEN substr(text, length(item.name) + 2)
        WHEN context IS NOT NULL OR is_custom THEN current_setting(item.name, true) END,
    coalesce(context = 'user', is_custom) OR has_parameter_privilege($1::name, item.name, 'SET')
FROM pg_db_role_setting JOIN pg_roles ON pg_roles.oid = setrole, unnest(setconfig) AS text,
    lower(split_part(text, '=', 1)) AS item (name)
    LEFT JOIN pg_settings ON lower(pg_settings.name) = item.name,
    LATERAL (SELECT rolname = session_user AS is_own, item.name LIKE '%.%' AS is_custom) AS flags
WHERE rolname IN (session_user, $1::name) AND (is_own OR context IS NOT NULL OR is_custom)
    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND item.name <> 'role' AND (is_own OR item.name <> 'client_encoding')
ORDER BY item.name, is_own DESC, setdatabase DESC"""
"""Lists the defaults of this role and of the peer's role $1, which a backend would otherwise keep.

A row has the name, whether the default is this role's, this session's value, and whether $1 may set it.
"""


class RoleLoginError(DejimaError):
    def __init__(self, sqlstate: str, message: str) -> None:
        super().__init__(message)
        self.sqlstate = sqlstate


async def verify_role(
    connection: SessionConnection, peer_role: str, client_settings: Mapping[str, str]
) -> tuple[str, dict[str, str]]:
    """Log in on the new `connection`, and return its role and that role's default settings.

    Raise `RoleLoginError` if the server refuses it or its `client_settings`, or if `peer_role` cannot assume
    it with exactly its rights. Raise `OSError` if the server is unreachable.
    """
    event = asyncio.Event()
    connection.on_event = event.set

    async def wait_until_ready() -> None:
        while connection.is_running:
            event.clear()
            await event.wait()
        if (error := connection.error) is not None:
            raise RoleLoginError(error[b"C"].decode(), error[b"M"].decode(errors="replace"))
        if connection.is_closed:
            raise ConnectionResetError("the server closed the connection")

    async def fetch_rows(*calls: bytes) -> list[list[str]]:
        connection.send_calls(calls)
        await wait_until_ready()
        return [[(value or b"").decode() for value in row] for row in connection.rows]

    await connection.start_login({**client_settings, "client_encoding": "UTF8"})
    await wait_until_ready()
    (role, search_path), (is_granted,), *defaults = await fetch_rows(
        _ROLE_CALL,
        USE_CATALOG_PATH,
        *(wire.build_call(sql, [peer_role.encode()]) for sql in (_MEMBERSHIP_SQL, _SETTINGS_SQL)),
    )
    if is_granted != "t":
        grant = f"GRANT {quote_name(role)} TO {quote_name(peer_role)}"
        raise RoleLoginError("28000", f"the peer cannot act as role {quote_name(role)}; run {grant}")
    calls = [wire.build_call(sql.encode(), [role.encode(), peer_role.encode()]) for sql in ROLE_QUERIES]
    if refusal := describe_refusal(*[await fetch_rows(USE_CATALOG_PATH, AVOID_JIT, call) for call in calls]):
        raise RoleLoginError("28000", refusal)
    settings = {}
    for name, is_own, value, is_settable in defaults:
        if is_own != "t" and is_protected_setting(name):
            continue
        if is_settable != "t":
            grant = f"GRANT SET ON PARAMETER {name} TO {quote_name(peer_role)}"
            raise RoleLoginError("28000", f"the peer cannot apply the role's default of {name}; run {grant}")
        settings[name] = search_path if name == "search_path" else value
    return role, settings
