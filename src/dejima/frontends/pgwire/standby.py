"""The SQL port of a standby. It greets clients as a read-only server, and refuses their first statement."""

import secrets
from typing import Any

from pygwire import messages

from dejima.frontends.context import DataContext
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError, convert_refusal
from dejima.frontends.pgwire.server import SqlServer
from dejima.frontends.sessions.settings import Settings
from dejima.model.transactions import Refusal

_STANDBY_PARAMETERS = ("in_hot_standby", "default_transaction_read_only")
"""With these on, `target_session_attrs=read-write` makes a driver try its next host."""


class StandbySqlServer(SqlServer):
    def __init__(self, context: DataContext, refusal: Refusal) -> None:
        no_relay_context: Any = None
        super().__init__(context, no_relay_context)
        self._refusal = refusal

    async def serve_connection(self, connection: SqlConnection) -> None:
        """The refusal closes the connection, so that a pool looks for the primary again."""
        startup = await self._read_startup(connection)
        if isinstance(startup, messages.CancelRequest):
            return
        await self._authenticate_client(connection, startup)
        statuses = Settings({}).encode_new_statuses()
        statuses += b"".join(messages.ParameterStatus(name, "on").to_wire() for name in _STANDBY_PARAMETERS)
        with self._greet_client(connection, statuses, secrets.randbits(31), lambda: None):
            await connection.read_message()
            error = convert_refusal(self._refusal)
            raise FatalError(error.sqlstate, f"{error} ({self._refusal.code})", error.detail)
