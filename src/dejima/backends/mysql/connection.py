"""A PyMySQL connection that waits through `dejima.engine.waiting`, and limits each request."""

import math
import socket
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from functools import cache, partial
from typing import Any, NamedTuple, cast

import pymysql
from pymysql.connections import MAX_PACKET_LEN, MySQLResult
from pymysql.constants import CLIENT, COMMAND, FIELD_TYPE

from dejima.backends.mysql.errors import QUERY_INTERRUPTED, ServerError
from dejima.backends.mysql.syntax import SQL_MODE
from dejima.backends.mysql.values import decode_integer
from dejima.config.mysql_url import parse_mysql_url
from dejima.engine import waiting
from dejima.errors import DatabaseUnavailableError, DejimaError, StorageError
from dejima.model.changes import Row

STRICT_SQL_MODE = f"{SQL_MODE},STRICT_ALL_TABLES,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"
CONNECT_TIMEOUT_SECONDS = 5
_CANCELLATION_POLL_SECONDS = 0.05
_RECEIVE_BYTES = 1 << 16
_READ_OVERHEAD_BYTES = 16
_BINARY_CHARACTER_SET = 63
_EOF_MARKER = 0xFE
_DISCONNECTION_ERRORS = (1053, 1152, 1153, 1927, 4031)
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 5, socket.TCP_KEEPINTVL: 2, socket.TCP_KEEPCNT: 3}
_INTEGER_TYPES = (FIELD_TYPE.TINY, FIELD_TYPE.SHORT, FIELD_TYPE.INT24, FIELD_TYPE.LONG, FIELD_TYPE.YEAR)
_DECODERS: dict[Any, Callable[[Any], Any]] = {
    **dict.fromkeys(_INTEGER_TYPES, int),
    **dict.fromkeys((FIELD_TYPE.FLOAT, FIELD_TYPE.DOUBLE), float),
    FIELD_TYPE.LONGLONG: decode_integer,
    FIELD_TYPE.BIT: lambda value: decode_integer(int.from_bytes(value)),
}
"""Decimals, dates and times stay text."""
_TYPE_NAMES = {
    **dict.fromkeys((*_INTEGER_TYPES, FIELD_TYPE.LONGLONG, FIELD_TYPE.BIT), "integer"),
    **dict.fromkeys((FIELD_TYPE.FLOAT, FIELD_TYPE.DOUBLE), "float"),
    **dict.fromkeys((FIELD_TYPE.DATETIME, FIELD_TYPE.TIMESTAMP), "timestamp"),
    FIELD_TYPE.NEWDECIMAL: "decimal",
    FIELD_TYPE.DATE: "date",
    FIELD_TYPE.TIME: "time",
    FIELD_TYPE.JSON: "json",
    FIELD_TYPE.NULL: None,
}


class RequestTimeoutError(DejimaError):
    """The request has passed its timeout or was canceled, and the server has stopped it."""


class ReplyTooLargeError(DejimaError):
    """The connection is closed, because the rest of the reply was not read."""


class Result(NamedTuple):
    rows: Sequence[Row]
    row_count: int
    """For an UPDATE, it includes the rows that already had the new values."""
    insert_id: int
    fields: Sequence[Any]
    """PyMySQL's `FieldDescriptorPacket` of each column."""

    def list_names(self) -> list[str]:
        return [field.name for field in self.fields]

    def list_type_names(self) -> list[str | None]:
        return [
            _TYPE_NAMES.get(field.type_code, "bytes" if field.charsetnr == _BINARY_CHARACTER_SET else "text")
            for field in self.fields
        ]


class _NativeResult(MySQLResult):
    """Each row is one value: the payload of its packet."""

    def _read_rowdata_packet(self) -> None:
        driver, rows = cast("_Driver", self.connection), list[Row]()
        while True:
            driver.take_buffered_rows(rows)
            if self._check_packet_is_eof(packet := driver._read_packet()):  # type: ignore[attr-defined]
                break
            rows.append((packet.get_all_data(),))
        self.affected_rows, self.rows = len(rows), tuple(rows)


class _Driver(pymysql.Connection):
    """Replaces PyMySQL's blocking I/O after the login."""

    _sock: Any
    _result: Any
    _execute_command: Callable[[int, str | bytes], None]
    _read_query_result: Callable[..., int]
    _read_packet: Callable[..., Any]
    _next_seq_id: int
    wait: Callable[[int, bool], None] | None = None
    """Takes the socket's descriptor, and whether a write is blocked."""
    remaining_bytes = math.inf
    buffer, offset = b"", 0

    def read_native_result(self) -> int:
        """Like `_read_query_result`, with a `_NativeResult`."""
        self._result = _NativeResult(self)
        self._result.read()
        return int(self._result.affected_rows)

    def take_buffered_rows(self, rows: list[Row]) -> None:
        """Append the complete packets in the buffer to `rows`, up to one that may end the result."""
        buffer, offset, old_count = self.buffer, self.offset, len(rows)
        while (start := offset + 4) < len(buffer) and buffer[start] < _EOF_MARKER:
            end = start + int.from_bytes(buffer[offset : offset + 3], "little")
            if end > len(buffer) or end - start == MAX_PACKET_LEN:
                break
            rows.append((buffer[start:end],))
            offset = end
        self.remaining_bytes -= offset - self.offset + 2 * _READ_OVERHEAD_BYTES * (len(rows) - old_count)
        self.offset, self._next_seq_id = offset, (self._next_seq_id + len(rows) - old_count) % 256

    def _read_bytes(self, byte_count: int) -> bytes:
        if self.wait is None:
            return bytes(super()._read_bytes(byte_count))  # type: ignore[misc]
        self.remaining_bytes -= byte_count + _READ_OVERHEAD_BYTES
        if self.remaining_bytes < 0:
            raise ReplyTooLargeError
        if self.offset + byte_count > len(self.buffer):
            parts = [self.buffer[self.offset :]]
            missing_count = byte_count - len(parts[0])
            while missing_count > 0:
                parts.append(self._transfer(self._sock.recv, max(_RECEIVE_BYTES, missing_count), False))
                missing_count -= len(parts[-1])
            self.buffer, self.offset = b"".join(parts), 0
        self.offset += byte_count
        return self.buffer[self.offset - byte_count : self.offset]

    def _write_bytes(self, data: bytes) -> None:
        if self.wait is None:
            return super()._write_bytes(data)  # type: ignore[misc,no-any-return]
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._transfer(self._sock.send, remaining, True) :]

    def _transfer(self, call: Callable[[Any], Any], argument: object, is_write: bool) -> Any:
        assert self.wait
        while True:
            try:
                if result := call(argument):
                    return result
                raise ConnectionResetError("the server closed the connection")
            except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                self.wait(self._sock.fileno(), is_write)


@cache
def _create_tls_context(authority_file: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=authority_file)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # A server's generated certificates lack extensions.
    return context


def _log_in(url: str) -> _Driver:
    parts = parse_mysql_url(url)
    driver = _Driver(
        host=parts.host,
        port=parts.port,
        unix_socket=parts.socket,
        user=parts.user,
        password=parts.password.encode(),
        database=parts.database or None,
        ssl=_create_tls_context(parts.authority_file) if parts.uses_tls else None,
        ssl_disabled=not parts.uses_tls,
        conv=_DECODERS,
        autocommit=None,
        client_flag=CLIENT.MULTI_STATEMENTS | CLIENT.FOUND_ROWS,
        connect_timeout=CONNECT_TIMEOUT_SECONDS,
        read_timeout=CONNECT_TIMEOUT_SECONDS,
    )
    for option, value in () if parts.socket else _KEEPALIVE_OPTIONS.items():
        driver._sock.setsockopt(socket.IPPROTO_TCP, option, value)
    return driver


class Connection:
    """A failed statement raises `ServerError`, and a lost connection `DatabaseUnavailableError`."""

    def __init__(self, url: str) -> None:
        """It starts in autocommit mode."""
        try:
            self._driver = waiting.run_in_thread(partial(_log_in, url))
        except (pymysql.MySQLError, OSError) as error:
            raise DatabaseUnavailableError(f"connecting to the database failed: {error.args[-1]}") from None
        self._driver._sock.setblocking(False)
        self._driver.wait = self._wait_for_socket
        self.url = url
        self.greeting_version: str = self._driver.get_server_info()
        self.is_mariadb = "MariaDB" in self.greeting_version
        self.is_canceled = False
        """Another thread may set it, to stop a request that has a timeout."""
        self.send_time = 0.0
        self._deadline = math.inf
        self._has_timed_out = self._has_unread_reply = self._is_busy = False
        # Text that no column gives a collation compares exactly, as it does in the engine.
        collation = "utf8mb4_nopad_bin" if self.is_mariadb else "utf8mb4_0900_bin"
        # At its default limit, MariaDB returns a part of a recursive query's rows with only a warning.
        recursion_limit = "max_recursive_iterations" if self.is_mariadb else "cte_max_recursion_depth"
        self.execute(
            f"SET NAMES utf8mb4 COLLATE {collation}, sql_mode = '{STRICT_SQL_MODE}', time_zone = '+00:00', "
            "autocommit = 1, sql_select_limit = 18446744073709551615, sql_safe_updates = 0, "
            "sql_auto_is_null = 0, sql_quote_show_create = 1, completion_type = 0, foreign_key_checks = 1, "
            f"unique_checks = 1, {recursion_limit} = {2**32 - 1};"
            "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"
        )

    @property
    def is_closed(self) -> bool:
        return not self._driver.open

    def close(self) -> None:
        self._driver._force_close()  # type: ignore[attr-defined]

    def execute(
        self,
        sql: str | bytes,
        timeout_seconds: float = math.inf,
        max_bytes: float = math.inf,
        native_index: int | None = None,
    ) -> list[Result]:
        """Run the statements of `sql` in one round trip, up to the first failure.

        Each row of the statement at `native_index` is one value: the payload of its packet.
        """
        driver, results = self._driver, list[Result]()
        try:
            self._send_request(sql, timeout_seconds)
            driver.remaining_bytes = max_bytes
            while True:
                read_result = (
                    driver.read_native_result if len(results) == native_index else driver._read_query_result
                )
                row_count, result = read_result(), driver._result
                fields = result.fields if result.field_count else ()
                results.append(Result(result.rows or (), row_count, result.insert_id or 0, fields))
                if not result.has_next:
                    break
        except BaseException as error:
            raise self._convert_error(error) from None
        self._is_busy = False
        if self._has_timed_out:  # Some functions, such as sleep(), report an interruption as their result.
            raise RequestTimeoutError
        return results

    def fetch_rows(self, sql: str) -> Sequence[Row]:
        """Return the rows of the last statement of `sql`."""
        return self.execute(sql)[-1].rows

    def fetch_value(self, sql: str) -> Any:
        return self.fetch_rows(sql)[0][0]

    def stream_rows(self, sql: str) -> Iterator[Row]:
        """Yield the rows of one query in bounded memory. An abandoned iterator closes the connection."""
        try:
            self._send_request(sql, math.inf)
            self._driver._read_query_result(unbuffered=True)
            while (row := self._driver._result._read_rowdata_packet_unbuffered()) is not None:
                yield row
        except BaseException as error:
            if self._driver._result is not None:
                self._driver._result.unbuffered_active = False
            raise self._convert_error(error) from None
        self._is_busy = False

    def send_rollback(self) -> None:
        """Release the transaction's locks without waiting. The next request reads the reply."""
        try:
            self._send_request("ROLLBACK", math.inf)
            self._has_unread_reply, self._is_busy = True, False
        except (pymysql.MySQLError, OSError):
            self.close()

    def _send_request(self, sql: str | bytes, timeout_seconds: float) -> None:
        if self.is_closed:
            raise ConnectionResetError("the connection is closed")
        assert not self._is_busy, "two requests overlap on one connection"
        self.send_time = time.monotonic()
        self._deadline, self._has_timed_out, self._is_busy = self.send_time + timeout_seconds, False, True
        self._driver.remaining_bytes = math.inf
        if self._has_unread_reply:
            self._driver._read_query_result()
            self._has_unread_reply = False
        self._driver._result = None
        self._driver._execute_command(COMMAND.COM_QUERY, sql)

    def _convert_error(self, error: BaseException) -> BaseException:
        """Close the connection, unless `error` is the last packet of a reply."""
        self._is_busy = False
        number = error.args[0] if isinstance(error, pymysql.DatabaseError) else None
        is_client_error = not isinstance(number, int) or 2000 <= number < 3000
        if not (is_client_error or number in _DISCONNECTION_ERRORS or self._has_unread_reply):
            if self._has_timed_out and number == QUERY_INTERRUPTED:
                return RequestTimeoutError()
            return ServerError(error.args[0], error.args[1], getattr(error, "sqlstate", None) or "")
        self.close()
        if isinstance(error, pymysql.MySQLError | OSError | UnicodeError):
            return DatabaseUnavailableError(f"the connection to the database was lost: {error}")
        return error

    def _wait_for_socket(self, descriptor: int, needs_write: bool) -> None:
        if self._deadline == math.inf:
            waiting.wait_for_socket(descriptor, needs_write=needs_write)
        elif (seconds := self._deadline - time.monotonic()) > 0 and not self.is_canceled:
            timeout_seconds = min(seconds, _CANCELLATION_POLL_SECONDS)
            waiting.wait_for_socket(descriptor, timeout_seconds, needs_write=needs_write)
        else:
            self._interrupt_request()

    def _interrupt_request(self) -> None:
        """The interruption is repeated, because the server forgets one that falls between two statements."""
        self._has_timed_out, self.is_canceled = True, False
        self._deadline = time.monotonic() + 1.0
        with closing(Connection(self.url)) as connection, suppress(ServerError):
            connection.execute(f"KILL QUERY {self._driver.thread_id()}")  # type: ignore[no-untyped-call]


def probe_server(url: str) -> None:
    """See `DatabaseSystem.probe_server`."""
    with closing(Connection(url)) as connection:
        if connection.fetch_value("SELECT @@read_only") not in (0, "OFF"):
            raise StorageError("the database server is read-only")
