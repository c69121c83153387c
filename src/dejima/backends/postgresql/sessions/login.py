"""Connects and authenticates to the server that the peer's own libpq connection reached.

libpq cannot hand over an encrypted socket, so a session logs in itself, with the options that libpq resolved.
"""

import asyncio
import copy
import hashlib
import hmac
import os
import pwd
import secrets
import socket
import ssl
import stringprep
import struct
import unicodedata
from base64 import b64decode, b64encode
from collections.abc import Callable, Generator, Mapping
from pathlib import Path

from psycopg import pq
from psycopg.conninfo import make_conninfo

from dejima.sql.scram import compute_scram_proof, derive_scram_keys
from dejima.sql.wire import LENGTH, build_message

_PROTOCOL_VERSION = LENGTH.pack(3 << 16)
_TLS_REQUEST = build_message(b"", LENGTH.pack(80877103))
_CANCEL_REQUEST_CODE = LENGTH.pack(80877102)
_OK, _CLEARTEXT, _MD5, _SASL, _SASL_FINAL = (LENGTH.pack(code) for code in (0, 3, 5, 10, 12))
_SCRAM, _SCRAM_PLUS = b"SCRAM-SHA-256", b"SCRAM-SHA-256-PLUS"
_METHOD_NAMES = {_OK: "none", _CLEARTEXT: "password", _MD5: "md5", _SASL: "scram-sha-256"}
"""As in libpq's `require_auth`."""
_PEER_CREDENTIALS = struct.Struct("iII")
_TLS_FILE_NAMES = {
    "sslrootcert": "root.crt",
    "sslcrl": "root.crl",
    "sslcert": "postgresql.crt",
    "sslkey": "postgresql.key",
}
"""The default of each option."""
_USER_TIMEOUT_OPTION = socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT
_TCP_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT),
    _USER_TIMEOUT_OPTION,
)


class _FirstReply(asyncio.Protocol):
    """Resolves `data` with the first bytes received, or with none if the server closes the connection."""

    def __init__(self) -> None:
        self.data: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()

    def data_received(self, data: bytes) -> None:
        if not self.data.done():
            self.data.set_result(data)

    def connection_lost(self, error: Exception | None) -> None:
        self.data_received(b"")


class Endpoint:
    """Its methods raise `OSError` if the server cannot be reached or trusted."""

    def __init__(self, libpq: pq.abc.PGconn, url: str) -> None:
        """`libpq` is a connection to `url`."""
        self._url = url
        self._options = {option.keyword.decode(): (option.val or b"").decode() for option in libpq.info}
        self._host, self._address = libpq.host.decode(), libpq.hostaddr.decode()
        self._port = int(libpq.port or 5432)
        self._user = libpq.user
        self._role_password: bytes | None = None
        """Set for the login of a client's role."""
        self._identity = {b"user": libpq.user, b"database": libpq.db}
        if libpq.options:
            self._identity[b"options"] = libpq.options
        self.is_pooler = False
        self.on_refusal: Callable[[], None] = lambda: None
        """Called if nothing listens at the address."""
        self._uses_tls = libpq.ssl_in_use
        self._tls_context: ssl.SSLContext | None = None
        self._tls_file_times: list[int] = []
        self._scram_keys: dict[tuple[bytes, bytes, int], tuple[bytes, bytes]] = {}
        self._tcp_options: dict[tuple[int, int], int] = {}
        if self._address:
            with socket.socket(fileno=os.dup(libpq.socket)) as duplicate:
                self._tcp_options = {option: duplicate.getsockopt(*option) for option in _TCP_OPTIONS}

    def set_tcp_timeouts(self, transport: asyncio.Transport, *, may_fill_window: bool) -> None:
        """Detect a silent server as libpq does. Its user timeout would also end one that does not read."""
        if self._tcp_options and not transport.is_closing():
            tcp_socket = transport.get_extra_info("socket")
            for option, value in self._tcp_options.items():
                tcp_socket.setsockopt(
                    *option, 0 if may_fill_window and option == _USER_TIMEOUT_OPTION else value
                )

    def get_user(self) -> str:
        return self._user.decode()

    def copy_for_user(self, user: str, password: bytes) -> "Endpoint":
        """Return an endpoint whose login succeeds only if the server has verified `password`."""
        endpoint = copy.copy(self)
        endpoint._user, endpoint._role_password, endpoint._scram_keys = user.encode(), password, {}
        endpoint._identity = self._identity | {b"user": user.encode()}
        return endpoint

    async def open_transport(self, protocol: asyncio.Protocol) -> asyncio.Transport:
        try:
            return await self._connect_transport(protocol)
        except (ConnectionRefusedError, FileNotFoundError):
            self.on_refusal()
            raise

    async def _connect_transport(self, protocol: asyncio.Protocol) -> asyncio.Transport:
        loop = asyncio.get_running_loop()
        if self._options.get("gssencmode") == "require":
            raise ConnectionError("the SQL port does not support gssencmode=require in the database URL")
        if not self._address:
            directory = "\0" + self._host[1:] if self._host.startswith("@") else self._host
            with socket.socket(socket.AF_UNIX) as unix_socket:  # uvloop cannot connect to an abstract name.
                unix_socket.setblocking(False)
                unix_socket.connect(f"{directory}/.s.PGSQL.{self._port}")
                self._check_server_user(unix_socket)
                return (await loop.create_unix_connection(lambda: protocol, sock=unix_socket.dup()))[0]
        if not self._uses_tls:
            return (await loop.create_connection(lambda: protocol, self._address, self._port))[0]
        file_times = [file.stat().st_mtime_ns for file in map(self._find_file, _TLS_FILE_NAMES) if file]
        if self._tls_context is None or file_times != self._tls_file_times:
            self._tls_context, self._tls_file_times = self._create_tls_context(), file_times
        transport, reply = await loop.create_connection(_FirstReply, self._address, self._port)
        try:
            transport.write(_TLS_REQUEST)
            if await reply.data != b"S":
                raise ConnectionError("the server no longer accepts TLS")
            tls_transport = await loop.start_tls(
                transport, protocol, self._tls_context, server_hostname=self._host
            )
            if tls_transport is None:
                raise ConnectionResetError("the server closed the connection")
        except BaseException:
            transport.abort()
            raise
        return tls_transport

    def _check_server_user(self, unix_socket: socket.socket) -> None:
        if expected := self._options["requirepeer"]:
            credentials = unix_socket.getsockopt(
                socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size
            )
            user_id = _PEER_CREDENTIALS.unpack(credentials)[1]
            if user_id != pwd.getpwnam(expected).pw_uid:
                raise ConnectionError(f"requirepeer={expected}, but the server has {user_id=}")

    def _create_tls_context(self) -> ssl.SSLContext:
        """Verify what libpq does: the chain if a root certificate exists, and the name with verify-full."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = self._options["sslmode"] == "verify-full"
        if version := self._options["ssl_min_protocol_version"]:
            context.minimum_version = max(context.minimum_version, _parse_tls_version(version))
        if version := self._options["ssl_max_protocol_version"]:
            context.maximum_version = _parse_tls_version(version)
        if self._options["sslrootcert"] == "system":
            context.load_default_certs()
        elif root_file := self._find_file("sslrootcert"):
            context.load_verify_locations(root_file)
            revocation_file, revocation_directory = self._find_file("sslcrl"), self._options["sslcrldir"]
            if revocation_file or revocation_directory:
                context.load_verify_locations(revocation_file, revocation_directory or None)
                context.verify_flags |= ssl.VERIFY_CRL_CHECK_CHAIN
        elif not self._options["sslmode"].startswith("verify"):
            context.verify_mode = ssl.CERT_NONE
        if self._options.get("sslcertmode") != "disable" and (certificate_file := self._find_file("sslcert")):
            key_file = self._find_file("sslkey")
            context.load_cert_chain(certificate_file, key_file, self._options["sslpassword"])
        return context

    def _find_file(self, option: str) -> Path | None:
        path = Path(self._options[option] or Path.home() / ".postgresql" / _TLS_FILE_NAMES[option])
        return path if path.exists() else None

    def _read_password(self) -> bytes:
        """Have libpq read the password or service file again. It refuses the sslmode before it connects."""
        if self._role_password is not None:
            return self._role_password
        options = make_conninfo(self._url, host=self._host, hostaddr="", port=self._port, sslmode="invalid")
        return pq.PGconn.connect_start(options.encode()).password

    def _check_method(self, method: bytes) -> None:
        """Enforce `require_auth`. If the peer's own role has no password, a client's role still needs one."""
        setting, name = self._options.get("require_auth", ""), _METHOD_NAMES.get(method)
        if setting and not (setting == "none" and self._role_password is not None):
            is_listed = name in setting.replace("!", "").split(",")
            if is_listed == setting.startswith("!"):
                raise ConnectionError(f"require_auth={setting}, but the server's method is {name}")

    def build_startup(self, settings: Mapping[str, str]) -> bytes:
        parameters = {name.encode(): value.encode() for name, value in settings.items()} | self._identity
        pairs = b"".join(b"%b\0%b\0" % pair for pair in parameters.items())
        return build_message(b"", _PROTOCOL_VERSION + pairs + b"\0")

    def answer_authentication(self, transport: asyncio.Transport) -> Generator[None, bytes, None]:
        """Receive the payload of each Authentication message, and end at AuthenticationOk."""
        request = yield
        method, data = request[: LENGTH.size], request[LENGTH.size :]
        self._check_method(method)
        is_bound = self._uses_tls and method == _SASL and _SCRAM_PLUS in data.split(b"\0")
        if self._options["channel_binding"] == "require" and not is_bound:
            raise ConnectionError("channel_binding=require, but the server does not offer channel binding")
        if method == _OK and self._role_password is not None:
            raise ConnectionError("pg_hba.conf must require a password of this role from the peer's host")
        if method == _OK:
            return
        password = self._read_password()
        if method == _SASL:
            yield from self._answer_scram(
                transport, password, is_bound and self._options["channel_binding"] != "disable"
            )
        elif method == _MD5:
            secret = hashlib.md5(password + self._user).hexdigest().encode()
            transport.write(build_message(b"p", b"md5%b\0" % hashlib.md5(secret + data).hexdigest().encode()))
        elif method == _CLEARTEXT:
            transport.write(build_message(b"p", password + b"\0"))
        else:
            raise ConnectionError(
                "the SQL port does not support GSSAPI, SSPI or OAuth logins to the database"
            )
        if (yield) != _OK:
            raise ConnectionError("the server requested a second authentication")

    def _answer_scram(
        self, transport: asyncio.Transport, password: bytes, is_bound: bool
    ) -> Generator[None, bytes, None]:
        mechanism, header = (_SCRAM_PLUS, b"p=tls-server-end-point,,") if is_bound else (_SCRAM, b"n,,")
        nonce = b64encode(secrets.token_bytes(18))
        first = b"n=,r=" + nonce
        transport.write(
            build_message(b"p", mechanism + b"\0" + LENGTH.pack(len(header + first)) + header + first)
        )
        server_first = (yield)[LENGTH.size :]
        attributes = {item[:1]: item[2:] for item in server_first.split(b",")}
        derivation = _prepare_password(password), b64decode(attributes[b"s"]), int(attributes[b"i"])
        if derivation not in self._scram_keys:
            self._scram_keys[derivation] = derive_scram_keys(*derivation)
        client_key, server_key = self._scram_keys[derivation]
        binding = b64encode(header + (_hash_certificate(transport) if is_bound else b""))
        final = b"c=%b,r=%b" % (binding, attributes[b"r"])
        transcript = b",".join([first, server_first, final])
        transport.write(
            build_message(b"p", final + b",p=" + b64encode(compute_scram_proof(client_key, transcript)))
        )
        expected = _SASL_FINAL + b"v=" + b64encode(hmac.digest(server_key, transcript, "sha256"))
        if not hmac.compare_digest((yield), expected) or not attributes[b"r"].startswith(nonce):
            raise ConnectionError("the server's SCRAM signature is wrong")

    async def send_cancel_request(self, backend_key: bytes) -> None:
        """Return once the server has signalled the backend."""
        reply = _FirstReply()
        transport = await self.open_transport(reply)
        try:
            transport.write(build_message(b"", _CANCEL_REQUEST_CODE + backend_key))
            await reply.data
        finally:
            transport.abort()


def _parse_tls_version(name: str) -> ssl.TLSVersion:
    return ssl.TLSVersion["TLSv" + name[len("TLSv") :].replace(".", "_")]


def _prepare_password(password: bytes) -> bytes:
    """Apply the mapping and the normalization of SASLprep (RFC 4013), as the server did when it stored it."""
    text = password.decode(errors="surrogateescape")
    mapped = "".join(
        " " if stringprep.in_table_c12(each) else each for each in text if not stringprep.in_table_b1(each)
    )
    is_allowed = mapped.isprintable() and not any(map(stringprep.in_table_a1, mapped))
    return unicodedata.normalize("NFKC", mapped).encode() if is_allowed else password


def _hash_certificate(transport: asyncio.Transport) -> bytes:
    """Return the tls-server-end-point binding of RFC 5929."""
    from cryptography import x509  # Few peers need this large module.

    certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
    algorithm = x509.load_der_x509_certificate(certificate).signature_hash_algorithm
    name = algorithm.name if algorithm and algorithm.name not in ("md5", "sha1") else "sha256"
    return hashlib.new(name, certificate).digest()
