"""The start-up of a connection: TLS, authentication and cancel requests."""

import re
import secrets
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager

from pygwire import messages
from pygwire.constants import TransactionStatus

from dejima.frontends.context import ApiContext, DataContext, RelayContext
from dejima.frontends.listener import Listener
from dejima.frontends.pgwire import errors, scram
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import FatalError
from dejima.frontends.pgwire.messages import STARTUP_DECODERS
from dejima.frontends.sessions.settings import Settings
from dejima.frontends.sessions.transaction import TransactionManager
from dejima.frontends.sqlite_sessions.backend import Backend
from dejima.frontends.sqlite_sessions.statements import StatementCache
from dejima.frontends.tokens import USER_NAME, WRITE_ACCESS
from dejima.sql.scram import Credentials

PROTOCOL_VERSION = 3 << 16
EXTENSION_PREFIX = "_pq_."
OPTION_PATTERN = re.compile(r"(?:-c\s*+|--)([\w.-]++)=((?:\\.|\S)*+)")
"""One assignment in the `options` start-up parameter."""


class SqlServer:
    def __init__(self, context: DataContext, relay_context: RelayContext) -> None:
        """If `context` has a certificate, every client must use TLS."""
        self._context = context
        self._relay_context = relay_context
        self._tls_context = context.certificate.tls_context
        self._cache = StatementCache()

    def create_connection(self, listener: Listener) -> SqlConnection:
        return SqlConnection(self._serve_connection, listener)

    async def _serve_connection(self, connection: SqlConnection) -> None:
        startup = await self._read_startup(connection)
        if isinstance(startup, messages.CancelRequest):
            if forwarding := self._context.cancel_statement((startup.process_id, startup.secret_key)):
                await forwarding
            return
        await self._relay_context.service.wait_until_current()
        credentials = await self._authenticate_client(connection, startup)
        if not self._context.system.has_session_relay:
            await self._emulate_session(connection, _get_startup_settings(startup.params))
        else:
            await self._relay_session(connection, _get_startup_settings(startup.params), credentials)

    async def _relay_session(
        self, connection: SqlConnection, settings: dict[str, str], credentials: Credentials | None
    ) -> None:
        from dejima.frontends.postgresql_relay.session import RelaySession  # It needs the optional psycopg.

        with closing(await RelaySession.create_session(self._relay_context, connection)) as session:
            statuses, process_id = await session.start(settings, credentials)
            with self._greet_client(connection, statuses, process_id, session.cancel_statement):
                await session.serve_queries()

    async def _emulate_session(self, connection: SqlConnection, startup_values: dict[str, str]) -> None:
        startup_values.pop("timezone", None)  # Some drivers always send theirs. The greeting reports UTC.
        settings = Settings(startup_values)
        assert isinstance(self._context, ApiContext)
        transactions = TransactionManager(
            self._context, connection.task, settings, has_write_access=connection.access == WRITE_ACCESS
        )
        statuses = settings.encode_new_statuses()
        try:
            with self._greet_client(
                connection, statuses, secrets.randbits(31), transactions.cancel_statement
            ):
                await Backend(connection, transactions, self._cache).serve_queries()
        finally:
            transactions.roll_back()

    @contextmanager
    def _greet_client(
        self,
        connection: SqlConnection,
        statuses: bytes,
        process_id: int,
        cancel_statement: Callable[[], None],
    ) -> Iterator[None]:
        """End the start-up, and accept cancel requests. `statuses` has ParameterStatus messages."""
        cancel_key = (process_id, secrets.token_bytes(4))
        ending = messages.BackendKeyData(*cancel_key), messages.ReadyForQuery(TransactionStatus.IDLE)
        greeting = [
            messages.AuthenticationOk().to_wire(),
            statuses,
            *(message.to_wire() for message in ending),
        ]
        connection.write_data(b"".join(greeting))
        self._context.cancel_functions[cancel_key] = cancel_statement
        try:
            yield
        finally:
            del self._context.cancel_functions[cancel_key]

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

    async def _authenticate_client(
        self, connection: SqlConnection, startup: messages.StartupMessage
    ) -> Credentials | None:
        """Verify the client's token, or return the credentials of a role, which the database must verify."""
        extensions = [name for name in startup.params if name.startswith(EXTENSION_PREFIX)]
        if extensions or startup.protocol_version != PROTOCOL_VERSION:
            await connection.send_data(
                messages.NegotiateProtocolVersion(PROTOCOL_VERSION, extensions).to_wire()
            )
        user, peer = startup.params.get("user", ""), self._context.service.name
        is_role = user != USER_NAME and self._context.system.has_session_relay
        secret = await (_read_password(connection) if is_role else self._verify_token(connection))
        if user != USER_NAME and not is_role:
            raise FatalError(errors.INVALID_AUTHORIZATION, f"unknown user {user!r}; expected {USER_NAME!r}")
        if ((database := startup.params.get("database")) or user) != peer:
            raise FatalError(errors.INVALID_CATALOG_NAME, f"unknown database {database!r}; expected {peer!r}")
        if is_role:
            return Credentials(user, secret)
        connection.authenticate(secret)
        return None

    async def _verify_token(self, connection: SqlConnection) -> bytes:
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
        return token


async def _read_password(connection: SqlConnection) -> bytes:
    """A SCRAM exchange could not be relayed between two TLS connections."""
    await connection.send_data(messages.AuthenticationCleartextPassword().to_wire())
    message = await connection.read_message({b"p": messages.PasswordMessage.decode})
    assert isinstance(message, messages.PasswordMessage)
    return message.password.encode() if isinstance(message.password, str) else message.password


def _get_startup_settings(parameters: dict[str, str]) -> dict[str, str]:
    """Return the settings by their lower-case names."""
    options = parameters.get("options", "")
    if OPTION_PATTERN.sub("", options).strip():
        raise FatalError(errors.SYNTAX_ERROR, f"options={options!r} is not a list of -c name=value")
    settings = {
        name.replace("-", "_").lower(): re.sub(r"\\(.)", r"\1", value)
        for name, value in OPTION_PATTERN.findall(options)
    }
    return settings | {
        name.lower(): value
        for name, value in parameters.items()
        if name.lower() not in ("user", "database", "options") and not name.startswith(EXTENSION_PREFIX)
    }
