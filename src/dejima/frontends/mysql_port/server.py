"""The start-up of a connection: the greeting, TLS and authentication."""

import hmac
import secrets
import struct
import time
from functools import partial
from typing import Any, NamedTuple, cast

from pymysql import _auth
from pymysql.charset import charset_by_id
from pymysql.constants import CLIENT, COMMAND, SERVER_STATUS

from dejima.backends.mysql.native_results import ServerProfile
from dejima.backends.mysql.reader import MysqlReader
from dejima.frontends.context import ApiContext
from dejima.frontends.listener import Listener
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import MysqlError
from dejima.frontends.mysql_port.packets import MysqlConnection, PayloadReader, encode_ok
from dejima.frontends.mysql_port.protocol import CommandHandler
from dejima.frontends.mysql_port.results import UTF8MB4, CharacterSet
from dejima.frontends.mysql_port.session import Client, Session
from dejima.frontends.mysql_port.variables import find_character_set
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sessions.settings import Settings
from dejima.frontends.sessions.transaction import TransactionManager
from dejima.frontends.tokens import USER_NAME, WRITE_ACCESS

PROFILE_LIFETIME_SECONDS = 60
_PROTOCOL_VERSION = 10
_NONCE_BYTES = 20
_NATIVE_PLUGIN, _SHA2_PLUGIN = b"mysql_native_password", b"caching_sha2_password"
_SCRAMBLE_FUNCTIONS: dict[bytes, Any] = {
    _NATIVE_PLUGIN: _auth.scramble_native_password,
    _SHA2_PLUGIN: _auth.scramble_caching_sha2,
}
_FAST_AUTHENTICATION_SUCCESS = b"\1\3"
_REQUIRED_CAPABILITIES = CLIENT.PROTOCOL_41 | CLIENT.SECURE_CONNECTION | CLIENT.PLUGIN_AUTH
_CAPABILITIES = (
    _REQUIRED_CAPABILITIES
    | CLIENT.LONG_PASSWORD
    | CLIENT.FOUND_ROWS
    | CLIENT.LONG_FLAG
    | CLIENT.CONNECT_WITH_DB
    | CLIENT.TRANSACTIONS
    | CLIENT.MULTI_STATEMENTS
    | CLIENT.MULTI_RESULTS
    | CLIENT.PS_MULTI_RESULTS
)


class Login(NamedTuple):
    user: bytes
    scramble: bytes
    database: bytes
    collation_id: int
    plugin: bytes


class MysqlServer:
    def __init__(self, context: ApiContext) -> None:
        """If `context` has a certificate, every client must use TLS."""
        self._context = context
        self._tls_context = context.certificate.tls_context
        self._profile: ServerProfile | None = None
        self._profile_expiry_time = 0.0
        self._sessions: dict[int, tuple[MysqlConnection, TransactionManager]] = {}
        """By connection id."""

    def create_connection(self, listener: Listener) -> MysqlConnection:
        return MysqlConnection(self._serve_connection, listener)

    def _create_transactions(self, connection: MysqlConnection) -> TransactionManager:
        has_write_access = connection.access == WRITE_ACCESS
        return TransactionManager(
            self._context, connection.task, Settings({}), has_write_access=has_write_access
        )

    async def _get_profile(self, connection: MysqlConnection) -> ServerProfile:
        """While the database is unavailable, clients log in with the last profile."""
        if self._profile is None or time.monotonic() > self._profile_expiry_time:
            self._profile_expiry_time = time.monotonic() + PROFILE_LIFETIME_SECONDS
            try:
                self._profile = await self._create_transactions(connection).call_reader(
                    lambda reader: cast(MysqlReader, reader).read_server_profile()
                )
            except SqlError:
                if self._profile is None:
                    raise
        return self._profile

    async def _serve_connection(self, connection: MysqlConnection) -> None:
        server = await self._get_profile(connection)
        # The id is random, so that one from before a restart cancels no other client's query.
        connection_id, nonce = secrets.randbelow(2**31 - 1) + 1, _create_nonce()
        plugin = _NATIVE_PLUGIN if server.is_mariadb else _SHA2_PLUGIN
        await connection.send_packets(self._encode_greeting(server, connection_id, nonce, plugin))
        capabilities, login = await self._read_login(connection)
        character_set = await self._authenticate_client(
            connection, server, login, nonce if login.plugin == plugin else None
        )
        allows_scripts = bool(capabilities & CLIENT.MULTI_STATEMENTS)
        while True:
            client = Client(
                connection_id,
                server,
                character_set,
                bool(capabilities & CLIENT.FOUND_ROWS),
                partial(self._check_database, server),
                partial(self._cancel_query, connection),
            )
            session = Session(self._create_transactions(connection), client)
            handler = CommandHandler(connection, session, allows_scripts)
            self._sessions[connection_id] = connection, session.transactions
            try:
                await connection.send_packets(encode_ok(session.get_status_flags()))
                payload = await handler.serve_commands()
            finally:
                self._sessions.pop(connection_id, None)
                session.transactions.roll_back()
                connection.is_in_transaction, connection.held_byte_count = False, 0
            if payload[0] == COMMAND.COM_QUIT:
                return
            allows_scripts = handler.allows_scripts
            if payload[0] == COMMAND.COM_CHANGE_USER:
                character_set = await self._authenticate_client(
                    connection, server, _parse_user_change(payload), None
                )

    def _encode_greeting(
        self, server: ServerProfile, connection_id: int, nonce: bytes, plugin: bytes
    ) -> bytes:
        capabilities = _CAPABILITIES | (CLIENT.SSL if self._tls_context else 0)
        return b"".join(
            [
                bytes((_PROTOCOL_VERSION,)),
                server.greeting_version.encode() + b"\0",
                struct.pack("<I8sx", connection_id, nonce[:8]),
                struct.pack(
                    "<HBH",
                    capabilities & 0xFFFF,
                    UTF8MB4.collation_id,
                    SERVER_STATUS.SERVER_STATUS_AUTOCOMMIT,
                ),
                struct.pack("<HB10x", capabilities >> 16, len(nonce) + 1),
                nonce[8:] + b"\0" + plugin + b"\0",
            ]
        )

    async def _read_login(self, connection: MysqlConnection) -> tuple[int, Login]:
        """Also return the client's capabilities."""
        reader = PayloadReader(await connection.read_packet())
        capabilities = reader.read_integer(4)
        if capabilities & _REQUIRED_CAPABILITIES != _REQUIRED_CAPABILITIES:
            raise MysqlError(
                errors.HANDSHAKE_ERROR, "the client lacks protocol 4.1 or authentication plugins"
            )
        if self._tls_context is not None:
            if not capabilities & CLIENT.SSL:
                raise MysqlError(errors.TLS_REQUIRED, "this port requires TLS; enable it in the client")
            await connection.start_tls(self._tls_context)
            reader = PayloadReader(await connection.read_packet())
            capabilities = reader.read_integer(4)
        elif capabilities & CLIENT.SSL:
            raise MysqlError(
                errors.HANDSHAKE_ERROR, "this port has no certificate; disable TLS in the client"
            )
        collation_id = reader.read_bytes(28)[4]
        user, scramble = reader.read_terminated_string(), reader.read_string()
        database = reader.read_terminated_string() if capabilities & CLIENT.CONNECT_WITH_DB else b""
        return capabilities, Login(
            user, scramble, database, collation_id, reader.read_rest().partition(b"\0")[0]
        )

    async def _authenticate_client(
        self, connection: MysqlConnection, server: ServerProfile, login: Login, nonce: bytes | None
    ) -> CharacterSet:
        """Raise `SqlError` unless the client knows a token. Without `nonce`, it must answer a new one."""
        plugin, scramble = (
            login.plugin if login.plugin in _SCRAMBLE_FUNCTIONS else _NATIVE_PLUGIN,
            login.scramble,
        )
        if nonce is None:
            nonce = _create_nonce()
            await connection.send_packets(b"\xfe%b\0%b\0" % (plugin, nonce))
            scramble = await connection.read_packet()
        await self._context.service.wait_until_current()
        compute_scramble = _SCRAMBLE_FUNCTIONS[plugin]
        tokens = [
            token
            for token, _ in self._context.tokens.grants
            if hmac.compare_digest(compute_scramble(token, nonce), scramble)
        ]
        if not tokens or login.user != USER_NAME.encode():
            message = f"Access denied: expected the user {USER_NAME!r}, with a client token as its password"
            raise MysqlError(errors.ACCESS_DENIED, message)
        if login.database:
            self._check_database(server, login.database.decode(errors="replace"))
        try:
            character_set = find_character_set(cast(Any, charset_by_id(login.collation_id)).name)
        except KeyError:
            character_set = find_character_set(f"of collation {login.collation_id}")
        connection.authenticate(tokens[0])
        if plugin == _SHA2_PLUGIN:
            await connection.send_packets(_FAST_AUTHENTICATION_SUCCESS)
        return character_set

    def _check_database(self, server: ServerProfile, name: str) -> None:
        if name not in (peer := self._context.service.name, server.database):
            message = f"Unknown database {name!r:.100}; expected {peer!r} or {server.database!r}"
            raise MysqlError(errors.UNKNOWN_DATABASE, message)

    def _cancel_query(self, requester: MysqlConnection, connection_id: int) -> None:
        connection, transactions = self._sessions.get(connection_id, (None, None))
        if connection is None or transactions is None or connection.token != requester.token:
            raise MysqlError(errors.UNKNOWN_THREAD, f"no connection with this token has {connection_id=}")
        transactions.cancel_statement()


def _create_nonce() -> bytes:
    """Some clients stop at a zero byte, or decode it as ASCII."""
    return secrets.token_urlsafe(_NONCE_BYTES)[:_NONCE_BYTES].encode()


def _parse_user_change(payload: bytes) -> Login:
    reader = PayloadReader(payload, 1)
    user, scramble, database = (
        reader.read_terminated_string(),
        reader.read_string(),
        reader.read_terminated_string(),
    )
    return Login(user, scramble, database, reader.read_integer(2), reader.read_rest().partition(b"\0")[0])
