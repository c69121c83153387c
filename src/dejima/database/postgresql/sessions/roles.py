"""Lets the server verify the password of a client that logs in with its own database role.

The client's backend still belongs to the peer's role, which its putbacks and commits need, and assumes the
client's role for everything else.
"""

import asyncio

from dejima.database.postgresql.sessions.connection import SessionConnection
from dejima.errors import DejimaError
from dejima.sql import wire
from dejima.sql.text import quote_name

_ROLE_SQL = b"SELECT current_user, pg_catalog.pg_has_role($1::name, current_user, 'USAGE')"
_SETTINGS_CALL = wire.build_call(b"""SELECT item.name, current_setting(item.name)
FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS text, lower(split_part(text, '=', 1)) AS item (name)
WHERE setrole = (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user)
    AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
    AND coalesce((SELECT context = 'user' FROM pg_catalog.pg_settings WHERE lower(name) = item.name),
        item.name LIKE '%.%')""")


class RoleLoginError(DejimaError):
    def __init__(self, sqlstate: str, message: str) -> None:
        super().__init__(message)
        self.sqlstate = sqlstate


async def verify_role(connection: SessionConnection, peer_role: str) -> tuple[str, dict[str, str]]:
    """Log in on the new `connection`, and return its role and that role's default settings.

    Raise `RoleLoginError` if the server refuses it or `peer_role` cannot assume it, and `OSError` if the
    server is unreachable.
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

    await connection.start_login({"client_encoding": "UTF8"})
    await wait_until_ready()
    connection.send_calls([wire.build_call(_ROLE_SQL, [peer_role.encode()]), _SETTINGS_CALL])
    await wait_until_ready()
    (role, is_granted), *settings = ([(value or b"").decode() for value in row] for row in connection.rows)
    if is_granted != "t":
        grant = f"GRANT {quote_name(role)} TO {quote_name(peer_role)}"
        raise RoleLoginError("28000", f"the peer cannot act as role {quote_name(role)}; run {grant}")
    return role, {name: value for name, value in settings if name not in ("role", "client_encoding")}
