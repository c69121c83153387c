"""One HTTP/1.1 connection. A request runs on callbacks alone: it creates no task, future or timer."""

from collections import deque

from httptools import HttpParserError, HttpParserUpgrade, HttpRequestParser

from dejima.api import limits
from dejima.api.context import DataContext, InvalidRequestError
from dejima.api.http.exchange import Request, RequestHandler, Responder, ResponseStream
from dejima.api.listener import ClientConnection, Listener
from dejima.transactions import Refusal, Status

LINGER_SECONDS = 5
"""Closing with unread input resets the connection, which can discard the error response."""


class HttpConnection(ClientConnection, Responder):
    """Runs pipelined requests one at a time, and stops reading while any are queued."""

    def __init__(self, context: DataContext, handle_request: RequestHandler, listener: Listener) -> None:
        super().__init__(listener)
        self.is_writable = True
        self.stream = None
        self._context = context
        self._handle_request = handle_request
        self._parser = HttpRequestParser(self)
        self._requests: deque[Request | Refusal] = deque()
        self._is_reading_paused = False
        self._is_keep_alive = True
        self._has_failed = False
        # The request being parsed.
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._token = b""
        self._access = 0
        self._body = bytearray()
        self._is_head_complete = False
        self._head_byte_count = 0

    def send_response(self, head: bytes, body: bytes) -> None:
        self.is_busy = False
        transport = self.transport
        if transport.is_closing():
            return
        if self._is_keep_alive:
            transport.write(b"%bContent-Length: %d\r\n\r\n%b" % (head, len(body), body))
            if self._requests:
                self.listener.loop.call_soon(self._dispatch_request)
            return
        transport.write(b"%bConnection: close\r\nContent-Length: %d\r\n\r\n%b" % (head, len(body), body))
        self._requests.clear()
        if not self._has_failed:
            return transport.close()
        if transport.can_write_eof():
            transport.write_eof()
        self.listener.loop.call_later(LINGER_SECONDS, transport.abort)

    def start_stream(self, stream: ResponseStream) -> None:
        if self.transport.is_closing():
            return stream.close()
        self.stream = stream
        self._is_keep_alive = False
        self._requests.clear()
        stream.resume()

    def write_stream(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def close(self) -> None:
        self.is_busy = False
        self._requests.clear()
        self.transport.close()

    def refuse_connection(self, message: str) -> None:
        self._fail_connection(Status.OVERLOADED, "too_many_connections", message)
        self._dispatch_request()

    def close_if_idle(self) -> None:
        if self.stream is not None:
            self.transport.abort()
        super().close_if_idle()

    # Transport callbacks.

    def data_received(self, data: bytes) -> None:
        if self._has_failed or self.stream is not None:
            return
        if not self._is_head_complete:
            self._head_byte_count += len(data)
        try:
            self._parser.feed_data(data)
            if self._head_byte_count:  # The parser buffers an incomplete header without a callback.
                _check_head_size(self._head_byte_count)
        except HttpParserUpgrade as upgrade:
            return self._decline_upgrade(data[upgrade.args[0] :])
        except (HttpParserError, InvalidRequestError) as error:
            cause = error.__context__ or error
            code = cause.code if isinstance(cause, InvalidRequestError) else "malformed_request"
            self._fail_connection(Status.INVALID, code, f"invalid HTTP request: {cause}")
        self._dispatch_request()

    def eof_received(self) -> bool:
        """Answer the last request of a client that has shut down only its sending side."""
        self._is_keep_alive = False
        return self.is_busy and self.stream is None and self.transport.can_write_eof()

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._requests.clear()
        del self._parser  # Breaks the reference cycle.
        if self.stream is not None:
            self.stream.close()
            self.stream = None

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        self.listener.loop.call_soon(self._dispatch_request if self.stream is None else self.stream.resume)

    # Parser callbacks.

    def on_url(self, fragment: bytes) -> None:
        self._target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        headers = self._headers
        if self._head_byte_count > limits.MAX_HEADER_BYTES:  # The count may include body bytes.
            _check_head_size(len(self._target) + sum(map(len, [*headers, *headers.values()])))
        self._is_head_complete = True
        self._head_byte_count = 0
        scheme, _, token = headers.get(b"authorization", b"").partition(b" ")
        self._token = token.strip() if scheme.lower() == b"bearer" else b""
        self._access = self._context.tokens.get_access(self._token)
        if self._access:
            self.remaining_idle_seconds = limits.IDLE_TIMEOUT_SECONDS
        if int(headers.get(b"content-length", 0)) > limits.MAX_REQUEST_BYTES:
            raise _create_body_size_error()
        if b"expect" in headers and not self.is_busy and not self._requests:
            self.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, fragment: bytes) -> None:
        if self._access:
            self._body += fragment
            if len(self._body) > limits.MAX_REQUEST_BYTES:
                raise _create_body_size_error()

    def on_message_complete(self) -> None:
        parser, headers = self._parser, self._headers
        if b"upgrade" in headers and parser.should_upgrade():
            return
        is_keep_alive = parser.should_keep_alive() and (
            b"connection" not in headers or parser.get_http_version() == "1.1"
        )
        method, body = parser.get_method(), bytes(self._body)
        self._requests.append(
            Request(method, self._target, headers, body, self._token, self._access, is_keep_alive)
        )
        self._target = b""
        self._headers = {}
        self._body.clear()
        self._is_head_complete = False

    def _decline_upgrade(self, remaining_data: bytes) -> None:
        """Continue in HTTP/1.1 after an `Upgrade` offer, at which the parser stops before the body.

        A new parser gets a head with only the framing headers. The other headers stay in `_headers`.
        """
        if self._headers.pop(b"upgrade", None) is None:  # CONNECT
            return self.transport.close()
        lines = [b"%b %b HTTP/1.1" % (self._parser.get_method(), self._target)]
        for name in self._headers.keys() & {b"content-length", b"transfer-encoding", b"connection"}:
            lines.append(b"%b: %b" % (name, self._headers[name]))
        self._headers.pop(b"expect", None)
        self._target = b""
        self._parser = HttpRequestParser(self)
        self.data_received(b"\r\n".join([*lines, b"", remaining_data]))

    def _fail_connection(self, status: Status, code: str, message: str) -> None:
        """Ignore further input, and queue an error as the last response."""
        self._has_failed = True
        self._body.clear()
        self._requests.append(Refusal(status, code, message, self._context.service.name))

    def _dispatch_request(self) -> None:
        """Start at most one request, so that a long pipeline does not monopolize the event loop."""
        requests = self._requests
        if requests and not self.is_busy and self.is_writable:
            request = requests.popleft()
            if isinstance(request, Request):
                self.is_busy = True
                # The refusal of HEAD has a body.
                self._is_keep_alive = request.is_keep_alive and request.method != b"HEAD"
                self._handle_request(self, request)
            else:
                self._is_keep_alive = False
                self.send_refusal(request)
        if (requests or self._is_reading_paused) and not self.transport.is_closing():
            self._is_reading_paused = bool(requests)
            if requests:
                self.transport.pause_reading()
            else:
                self.transport.resume_reading()


def _check_head_size(byte_count: int) -> None:
    if byte_count > limits.MAX_HEADER_BYTES:
        message = f"the headers exceed max_header_bytes={limits.MAX_HEADER_BYTES}"
        raise InvalidRequestError("request_too_large", message)


def _create_body_size_error() -> InvalidRequestError:
    message = f"the body exceeds max_request_bytes={limits.MAX_REQUEST_BYTES}"
    return InvalidRequestError("request_too_large", message)
