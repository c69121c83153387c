"""The start-up of a connection: TLS, authentication and cancel requests."""

import re
import secrets
import ssl

from pygwire import messages
from pygwire.constants import TransactionStatus

from dejima.api.context import ApiContext
from dejima.api.postgres import errors, scram
from dejima.api.postgres.backend import Backend
from dejima.api.postgres.commands import USER_NAME
from dejima.api.postgres.connection import SqlConnection
from dejima.api.postgres.errors import FatalError
from dejima.api.postgres.messages import STARTUP_DECODERS
from dejima.api.postgres.settings import REPORTED_NAMES, Settings
from dejima.api.postgres.statements import StatementCache
from dejima.api.postgres.transaction import TransactionManager
from dejima.api.tokens import WRITE_ACCESS

PROTOCOL_VERSION = 3 << 16
EXTENSION_PREFIX = "_pq_."
OPTION_PATTERN = re.compile(r"(?:-c\s*+|--)([\w.-]++)=((?:\\.|\S)*+)")
"""One assignment in the `options` start-up parameter."""


class SqlServer:
    def __init__(self, context: ApiContext, tls_context: ssl.SSLContext | None) -> None:
        """With `tls_context`, every client must use TLS."""
        self._context = context
        self._tls_context = tls_context
        self._cache = StatementCache(context.dialect)
        self._managers_by_cancel_key: dict[tuple[int, bytes], TransactionManager] = {}

    async def serve_connection(self, connection: SqlConnection) -> None:
        startup = await self._read_startup(connection)
        if isinstance(startup, messages.CancelRequest):
            if target := self._managers_by_cancel_key.get((startup.process_id, startup.secret_key)):
                target.cancel_statement()
            return
        await self._authenticate_client(connection, startup)
        settings = Settings(_get_startup_settings(startup.params))
        transactions = TransactionManager(
            self._context, connection.task, settings, has_write_access=connection.access == WRITE_ACCESS
        )
        cancel_key = (secrets.randbits(31), secrets.token_bytes(4))
        self._managers_by_cancel_key[cancel_key] = transactions
        try:
            await connection.send_data(_encode_greeting(settings, cancel_key))
            await Backend(connection, transactions, self._cache).serve_queries()
        finally:
            del self._managers_by_cancel_key[cancel_key]
            transactions.roll_back()

    async def _read_startup(
        self, connection: SqlConnection
    ) -> messages.StartupMessage | messages.CancelRequest:
        required_tls_context = self._tls_context
        while True:
            message = await connection.read_message(STARTUP_DECODERS)
            if isinstance(message, messages.StartupMessage) and required_tls_context is not None:
                raise FatalError(errors.INVALID_AUTHORIZATION, "this port requires TLS; set sslmode")
            if isinstance(message, messages.StartupMessage | messages.CancelRequest):
                return message
            if isinstance(message, messages.SSLRequest) and required_tls_context is not None:
                await connection.start_tls(required_tls_context)
                required_tls_context = None
            else:
                await connection.send_data(b"N")

    async def _authenticate_client(self, connection: SqlConnection, startup: messages.StartupMessage) -> None:
        extensions = [name for name in startup.params if name.startswith(EXTENSION_PREFIX)]
        if extensions or startup.protocol_version != PROTOCOL_VERSION:
            await connection.send_data(
                messages.NegotiateProtocolVersion(PROTOCOL_VERSION, extensions).to_wire()
            )
        await connection.send_data(messages.AuthenticationSASL([scram.MECHANISM]).to_wire())
        first = await connection.read_message({b"p": messages.SASLInitialResponse.decode})
        assert isinstance(first, messages.SASLInitialResponse)
        exchange = scram.ScramExchange(first.data)
        await connection.send_data(messages.AuthenticationSASLContinue(exchange.server_first).to_wire())
        final = await connection.read_message({b"p": messages.SASLResponse.decode})
        assert isinstance(final, messages.SASLResponse)
        token, server_final = exchange.verify_proof(
            final.data, (token for token, _ in self._context.tokens.grants)
        )
        await connection.send_data(messages.AuthenticationSASLFinal(server_final).to_wire())

        user, database, peer = (
            startup.params.get("user"),
            startup.params.get("database"),
            self._context.service.name,
        )
        if user != USER_NAME:
            raise FatalError(errors.INVALID_AUTHORIZATION, f"unknown user {user!r}; expected {USER_NAME!r}")
        if (database or user) != peer:
            raise FatalError(errors.INVALID_CATALOG_NAME, f"unknown database {database!r}; expected {peer!r}")
        connection.authenticate(token)


def _get_startup_settings(parameters: dict[str, str]) -> dict[str, str]:
    """Omits the time zone: some drivers always send the client's, and the greeting reports UTC to them."""
    options = parameters.get("options", "")
    if OPTION_PATTERN.sub("", options).strip():
        raise FatalError(errors.SYNTAX_ERROR, f"options={options!r} is not a list of -c name=value")
    settings = {
        name.replace("-", "_"): re.sub(r"\\(.)", r"\1", value)
        for name, value in OPTION_PATTERN.findall(options)
    }
    return settings | {
        name: value
        for name, value in parameters.items()
        if name.lower() not in ("user", "database", "options", "timezone")
        and not name.startswith(EXTENSION_PREFIX)
    }


def _encode_greeting(settings: Settings, cancel_key: tuple[int, bytes]) -> bytes:
    greeting = [
        messages.AuthenticationOk(),
        *(messages.ParameterStatus(name, settings.get_value(name)) for name in REPORTED_NAMES),
        messages.BackendKeyData(*cancel_key),
        messages.ReadyForQuery(TransactionStatus.IDLE),
    ]
    return b"".join(message.to_wire() for message in greeting)
