"""The socket of one client's backend: it separates the client's responses from those meant for the peer."""

import asyncio
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import suppress

from greenlet import getcurrent

from dejima.backends.postgresql.schema.triggers import NOTICE_CODES
from dejima.backends.postgresql.sessions.calls import BEGIN, CATALOG_PATH, COMMIT, SET_PATH_SQL
from dejima.backends.postgresql.sessions.encodings import find_codec
from dejima.backends.postgresql.sessions.login import Endpoint
from dejima.backends.postgresql.trials.capture import Capture
from dejima.sql import wire
from dejima.sql.wire import HEADER, SYNC

CONNECT_TIMEOUT_SECONDS = 10.0
CANCEL_INTERVAL_SECONDS = 0.1
"""The server ignores a cancel request that precedes the statement, so it is repeated."""
MAX_OUTPUT_BYTES = 256 * 1024
"""With more output than this, the connection stops reading until `take_output`."""
MAX_BUFFERED_REQUEST_BYTES = 32 * 1024
"""The server's kernel acknowledges a request of this size even while its backend waits for a lock."""

_READY, _ERROR, _NOTICE, _COMPLETION, _PARSE_COMPLETE, _CLOSE_COMPLETE = b"ZENC13"
_DATA_ROW, _PARAMETER_STATUS, _COPY_IN, _AUTHENTICATION, _BACKEND_KEY = b"DSGRK"
_CONTROL_TYPES = frozenset(b"ZENSAGRK")
_STREAMED_TYPES = frozenset(b"Dd")
_MAX_SHORT_RESPONSE_BYTES = 8192
_ALL_HIDDEN = -1
_COPY_FAIL = wire.build_message(b"f", b"canceled\0")
_USE_PEER_ROLE, _USE_CLIENT_ROLE = map(wire.build_call, (b"SET LOCAL ROLE NONE", b"SET LOCAL role = DEFAULT"))
_SAVE_PATH, _RESTORE_PATH = (
    wire.build_call(
        b"SELECT WHERE pg_catalog.set_config(%b, pg_catalog.current_setting(%b), true) IS NULL" % names
    )
    for names in ((b"'dejima.client_path'", b"'search_path'"), (b"'search_path'", b"'dejima.client_path'"))
)
_USE_UTF8 = wire.build_call(
    b"SELECT WHERE pg_catalog.set_config("
    b"'dejima.client_encoding', pg_catalog.current_setting('client_encoding'), true) IS NULL"
) + wire.build_call(b"SELECT WHERE pg_catalog.set_config('client_encoding', 'UTF8', true) IS NULL")
_RESTORE_ENCODING_SQL = (
    b"SELECT WHERE pg_catalog.set_config("
    b"'client_encoding', pg_catalog.current_setting('dejima.client_encoding'), true) IS NULL"
)


class SessionConnection(asyncio.Protocol):
    """Runs one request at a time. Each ends with ReadyForQuery, or with the loss of the connection."""

    _transport: asyncio.Transport

    def __init__(self, endpoint: Endpoint, capture: Capture) -> None:
        self.capture = capture
        self.on_event: Callable[[], object] = lambda: None
        """Called when a request ends, `output` is full or unsolicited, or COPY can send data."""
        self.abort_transaction: Callable[[str], bool] = lambda message: False
        """Makes the open transaction fail as a conflict. Returns whether there is one."""
        self.expire_rules: Callable[[], None] = lambda: None
        """Called before the peer's rules or schema change."""
        self.output = bytearray()
        """Messages for the client, without `error` and ReadyForQuery."""
        self.error: dict[bytes, bytes] | None = None
        """The fields of the last request's ErrorResponse."""
        self.rows: list[wire.RawRow] = []
        """The rows of the last request's calls."""
        self.descriptions: list[bytes] = []
        """The RowDescription messages of the last request's calls."""
        self.completion = b""
        """The last CommandComplete in `output`."""
        self.copy_response = b""
        """The last CopyInResponse."""
        self.request_count = 0
        self.has_parsed = False
        """The last request's Parse message succeeded."""
        self.status = wire.IDLE
        self.parameters: dict[bytes, bytes] = {}
        self.codec = "utf-8"
        """Python's name for `client_encoding`, or "ascii" if it has none."""
        self.process_id = 0
        self.is_pooled = endpoint.is_pooler
        self.role = ""
        """The client's own role, which the backend assumes, or "" if the client acts as the peer's."""
        self.is_running = self.is_copying = False
        self.is_closed = True
        self.is_writable = True
        self.cancellation: asyncio.Task[None] | None = None
        """A cancel request in flight. No request may start meanwhile, because it could be canceled."""
        self.ignored_notice_code = b""
        self.abort_if_blocked: Callable[[], None] | None = None
        """Set while its session has requested the peer's locks on rows that the backend has locked."""
        self.has_prepared = False
        """Set by PREPARE TRANSACTION, which keeps the transaction's settings whatever its outcome."""
        self._endpoint = endpoint
        self.has_deferred_begin = False
        self.deferred_calls: dict[str, bytes] = {}
        """By subject, the calls that commit before the next request. Add one only outside a transaction.

        They return no rows. If one fails, the connection closes.
        """
        self._remaining_close_count: int | None = None
        """While `deferred_calls` run, the value that `_hidden_close_count` has after them."""
        self._backend_key = b""
        self._authentication: Generator[None, bytes, None] | None = None
        self._partial_message = bytearray()
        self._missing_byte_count = self._streamed_byte_count = 0
        self._hidden_close_count = self._request_byte_count = 0
        self._needs_sync = self._is_simple_query = self._is_reading_paused = False
        self._cancel_timer: asyncio.TimerHandle | None = None

    async def start_login(self, settings: Mapping[str, str]) -> None:
        """Connect, and start the login as the first request. Raise `OSError` if that fails."""
        opening = asyncio.wait_for(self._endpoint.open_transport(self), CONNECT_TIMEOUT_SECONDS)
        self._transport = await asyncio.create_task(opening)  # The caller is not an `asyncio.Task`.
        self._endpoint.set_tcp_timeouts(self._transport, may_fill_window=False)
        self._authentication = self._endpoint.answer_authentication(self._transport)
        next(self._authentication)
        self.is_closed = self._transport.is_closing()
        self.send_request(self._endpoint.build_startup(settings))

    def send_request(self, messages: bytes, calls: Sequence[bytes] = (), *, needs_sync: bool = False) -> None:
        """Send the peer's `calls`, whose failure skips the rest, and then the client's `messages`.

        These are a Query or end with Sync. With `needs_sync`, Sync follows an error or the data of COPY.
        """
        self.error, self.has_parsed, self.is_running = None, False, not self.is_closed
        self._needs_sync = needs_sync
        self.request_count += 1
        if self.has_deferred_begin:
            self.has_deferred_begin, calls = False, [BEGIN, *calls]
        if calls:
            self.rows, call_messages = [], b"".join(calls)
            self._hidden_close_count = wire.count_close_messages(call_messages)
            self._is_simple_query = messages.startswith(b"Q")
            messages = call_messages + messages
        if self.deferred_calls:
            messages = self._take_deferred_calls() + messages
        self._write(messages)

    def _take_deferred_calls(self) -> bytes:
        """Return `deferred_calls` in a block of their own, which no rollback of the client can undo."""
        call_messages = b"".join([BEGIN, *self.deferred_calls.values(), COMMIT])
        self.deferred_calls.clear()
        if self._hidden_close_count == _ALL_HIDDEN:
            self._remaining_close_count = _ALL_HIDDEN - wire.count_close_messages(call_messages)
        else:
            self._remaining_close_count = self._hidden_close_count
            self._hidden_close_count += wire.count_close_messages(call_messages)
        return call_messages

    def send_calls(self, calls: Sequence[bytes]) -> None:
        """Send messages of the peer, whose responses the client does not see."""
        self.rows, self.descriptions, self._hidden_close_count = [], [], _ALL_HIDDEN
        self._is_simple_query = False
        self._resume_reading()
        begin, self.has_deferred_begin = BEGIN if self.has_deferred_begin else b"", False
        self.send_request(b"".join([begin, *calls, SYNC]))

    def prepare_capture(self) -> None:
        """Call this before a transaction's first statement."""
        if self.capture.count_rows():  # Of a relayed write, whose commit the guard has refused.
            self.capture.reset()
        self.capture.packs_operations = True

    def defer_begin(self) -> None:
        """Open a transaction block with the next request."""
        self.has_deferred_begin, self.status = True, wire.IN_TRANSACTION

    def defer_setting(self, name: str, value: str) -> None:
        """Add a SET to `deferred_calls`."""
        self.deferred_calls[name] = self.build_setting_call(name, value)

    def build_setting_call(self, name: str, value: str) -> bytes:
        escaped = value.replace("\\", "\\\\").replace("'", "''")
        sql = f"SET {name} = E'{escaped}'"
        return wire.build_plain_call(sql.encode()) if sql.isascii() else self.build_call(sql)

    def build_call(self, sql: str, *arguments: str) -> bytes:
        """Like `wire.build_call`. Only its rows, notices and errors use the client's encoding.

        That may lack or merge characters, so the server reads `sql` and `arguments` as UTF-8.
        """
        call = _build_utf8_call(sql, arguments)
        if self.codec == "utf-8" or all(map(str.isascii, (sql, *arguments))):
            return call
        return _USE_UTF8 + wire.nest_statement(call, _RESTORE_ENCODING_SQL)

    def build_query_call(self, sql: str, *arguments: str) -> bytes:
        """Like `build_call`, but its rows are UTF-8 too."""
        return self.wrap_in_utf8(_build_utf8_call(sql, arguments))

    def wrap_in_utf8(self, call: bytes) -> bytes:
        """Return messages that run a `call` of `wire.build_call` with client_encoding=UTF8."""
        return call if self.codec == "utf-8" else _USE_UTF8 + call + wire.build_call(_RESTORE_ENCODING_SQL)

    def wrap_in_peer_role(self, *calls: bytes, search_path: str = CATALOG_PATH) -> list[bytes]:
        """Return calls that run `calls` with the peer's privileges, inside a transaction block.

        They use `search_path`, because that of the client's role could make them run its code.
        """
        if not self.role:
            return list(calls)
        path_call = self.build_call(SET_PATH_SQL, search_path)
        return [_SAVE_PATH, path_call, _USE_PEER_ROLE, *calls, _USE_CLIENT_ROLE, _RESTORE_PATH]

    def build_confirmation(self) -> bytes:
        sql, arguments = self.capture.build_confirmation()
        return self.build_call(sql, *map(bytes.decode, arguments))

    def is_read_only_by_default(self) -> bool:
        return self.parameters[b"default_transaction_read_only"] == b"on"

    def send_copy_message(self, message: bytes) -> None:
        """Send CopyData, CopyDone or CopyFail, unless the COPY has already ended."""
        if self.is_copying:
            self._write(message)
            if not message.startswith(b"d"):
                self._end_copy()

    def take_output(self) -> bytes:
        output = bytes(self.output)
        self.output.clear()
        if self._is_reading_paused:
            self._resume_reading()
        return output

    def discard_output(self, start: int) -> None:
        """Remove the responses from offset `start` of `output`. Notifications and parameter values stay."""
        messages = wire.split_messages(bytes(self.output[start:]))
        self.output[start:] = b"".join(message for message in messages if message[0] in b"AS")

    def cancel_request(self) -> None:
        """Make the running request, if any, fail soon."""
        if self.is_copying:
            self.send_copy_message(_COPY_FAIL)
        if self.is_running and self.cancellation is None and self._backend_key:
            self.cancellation = asyncio.create_task(self._send_cancel_request())

    def close(self) -> None:
        """End the backend. A running statement is canceled, because it would not notice the closed socket."""
        if not self.is_closed:
            self.cancel_request()
            self._transport.abort()

    async def _send_cancel_request(self) -> None:
        with suppress(OSError):
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await self._endpoint.send_cancel_request(self._backend_key)
        self.cancellation = None
        self._stop_cancel_timer()
        if self.is_running:
            self._cancel_timer = asyncio.get_running_loop().call_later(
                CANCEL_INTERVAL_SECONDS, self.cancel_request
            )
        self.on_event()

    def _stop_cancel_timer(self) -> None:
        if self._cancel_timer is not None:
            self._cancel_timer.cancel()
            self._cancel_timer = None

    def _write(self, data: bytes) -> None:
        if (
            getcurrent().parent is not None
        ):  # A failed write closes the socket, which libuv forbids in a lane.
            asyncio.get_running_loop().call_soon(self._write, data)
        elif not self._transport.is_closing():
            self._request_byte_count = byte_count = self._request_byte_count + len(data)
            if byte_count > MAX_BUFFERED_REQUEST_BYTES >= byte_count - len(data):
                self._endpoint.set_tcp_timeouts(self._transport, may_fill_window=True)
            self._transport.write(data)

    def _resume_reading(self) -> None:
        if self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = False
            self._transport.resume_reading()

    def _end_copy(self) -> None:
        if self._needs_sync:
            self._write(SYNC)
        self.is_copying = self._needs_sync = False

    def data_received(self, data: bytes) -> None:
        is_plain = not (self._hidden_close_count or self._missing_byte_count or self._streamed_byte_count)
        if (
            is_plain
            and len(data) <= _MAX_SHORT_RESPONSE_BYTES
            and (match := wire.RESPONSE_PATTERN.match(data))
        ):
            self.output += match[0]
            self.completion = match[1] or self.completion
            self._end_request(data[-1])
            self.on_event()
            return
        if self._missing_byte_count:
            self._partial_message += data
            self._missing_byte_count -= len(data)
            if self._missing_byte_count > 0:
                return
            data, self._partial_message, self._missing_byte_count = (
                bytes(self._partial_message),
                bytearray(),
                0,
            )
        self._dispatch_messages(data)
        is_full = len(self.output) > MAX_OUTPUT_BYTES and not self._hidden_close_count
        if is_full and not self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = True
            self._transport.pause_reading()
        if is_full or self.is_copying or not self.is_running:
            self.on_event()

    def _dispatch_messages(self, data: bytes) -> None:
        """Copy runs of the client's messages to `output`. A row is passed on without waiting for its end."""
        size, start, run_start = len(data), self._streamed_byte_count, 0
        while (end := start + 5) <= size:
            if not self._hidden_close_count:
                match = wire.RESULT_PATTERN.match(data, start)
                assert match is not None
                start, self.completion = match.end(), match[1] or self.completion
            elif match := wire.CALL_RESPONSE_PATTERN.match(data, start):
                run_start = start = match.end()
                self._hidden_close_count -= match[0].count(wire.CLOSE_COMPLETE)
                continue
            if (end := start + 5) > size:
                break
            message_type, length = HEADER.unpack_from(data, start)
            end = start + 1 + length
            if message_type in _STREAMED_TYPES and not self._hidden_close_count:
                pass
            elif end > size:
                break
            elif message_type in _CONTROL_TYPES:
                self.output += data[run_start:start]
                run_start = end
                self._handle_control_message(message_type, data[start:end])
            elif self._hidden_close_count:
                run_start = end
                if message_type == _CLOSE_COMPLETE:
                    self._hidden_close_count -= 1
                elif message_type == _DATA_ROW:
                    self.rows.append(wire.unpack_values(data, start + HEADER.size)[0])
                elif message_type in b"Tt":
                    self.descriptions.append(data[start:end])
            elif message_type == _COMPLETION:
                self.completion = data[start:end]
            elif message_type == _PARSE_COMPLETE:
                self.has_parsed = True
            start = end
        if run_start < start:
            self.output += data[run_start:start]
        self._streamed_byte_count = start - size if start > size else 0
        if start < size:
            self._partial_message += data[start:]
            self._missing_byte_count = end - size

    def _handle_control_message(self, message_type: int, message: bytes) -> None:
        if message_type == _READY:
            self._end_request(message[5])
        elif message_type == _NOTICE:
            self._handle_notice(message)
        elif message_type == _ERROR:
            self.error = wire.parse_fields(message)
            if (
                self._remaining_close_count is not None
                and self._hidden_close_count > self._remaining_close_count
            ):
                self.is_closed = True  # The client must not continue with an outdated key.
                return self._transport.abort()
            self._needs_sync |= self._is_simple_query and self._hidden_close_count > 0
            self._end_copy()
        elif message_type == _AUTHENTICATION:
            self._handle_authentication(message[HEADER.size :])
        elif message_type == _BACKEND_KEY:
            self._backend_key = message[HEADER.size :]
            [self.process_id] = wire.LENGTH.unpack_from(self._backend_key)
        else:
            self.output += message
            if message_type == _COPY_IN:
                self.is_copying, self.copy_response = True, message
            elif message_type == _PARAMETER_STATUS:
                name, value, _ = message[HEADER.size :].split(b"\0")
                self.parameters[name] = value
                if name == b"client_encoding":
                    self.codec = find_codec(value.decode())

    def _end_request(self, status: int) -> None:
        self.status, self.is_running, self._hidden_close_count = status, False, 0
        self._remaining_close_count = None
        if self._request_byte_count > MAX_BUFFERED_REQUEST_BYTES:
            self._endpoint.set_tcp_timeouts(self._transport, may_fill_window=False)
        self._request_byte_count = 0
        if self._cancel_timer is not None:
            self._stop_cancel_timer()

    def _handle_notice(self, message: bytes) -> None:
        """The capture triggers send their notices in UTF-8, whatever the client's encoding."""
        fields = wire.parse_fields(message)
        if fields[b"C"] in NOTICE_CODES:
            self.capture.add_notice(fields[b"C"], fields.get(b"t", b""), fields.get(b"D", b""), fields[b"M"])
            if self.capture.is_over_limit:
                self.cancel_request()
        elif fields.get(b"V") == b"DEBUG" and self.capture.get_handler_functions:
            self.capture.add_trace(fields[b"M"], fields.get(b"W", b""))
        elif fields[b"C"] == self.ignored_notice_code:
            pass
        elif not self._hidden_close_count or b"W" in fields:  # A deferred trigger's notice has a context.
            self.output += message

    def _handle_authentication(self, payload: bytes) -> None:
        assert self._authentication is not None
        try:
            self._authentication.send(payload)
        except StopIteration:
            self._authentication = None
        except ConnectionError as error:
            self.error = {b"S": b"FATAL", b"V": b"FATAL", b"C": b"08001", b"M": str(error).encode()}
            self._transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        self.is_closed, self.is_running, self.is_copying = True, False, False
        self.on_event()

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        self.on_event()


def _build_utf8_call(sql: str, arguments: Sequence[str]) -> bytes:
    """A surrogate stands for an invalid byte of the client's own statement, which the server refuses."""
    return wire.build_call(
        sql.encode(errors="replace"), [argument.encode(errors="replace") for argument in arguments]
    )
