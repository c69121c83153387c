"""One HTTP/1.1 connection. A request runs on callbacks alone: it creates no task, future or timer."""

import asyncio
import re
from collections import deque
from hmac import compare_digest

from httptools import HttpParserError, HttpParserUpgrade, HttpRequestParser

from dejima.frontends import limits
from dejima.frontends.buffers import UNCOUNTED_BYTES, create_memory_refusal
from dejima.frontends.context import InvalidRequestError
from dejima.frontends.http.exchange import Request, RequestHandler, Responder, ResponseStream
from dejima.frontends.listener import ClientConnection, Listener, TooManyConnectionsError
from dejima.model.transactions import Refusal, Status
from dejima.runtime.tls import MAX_RECORD_BYTES
from dejima.runtime.tls_stream import split_into_records

LINGER_SECONDS = 5
"""Closing with unread input resets the connection, which can discard the error response."""
SINGLE_HEADERS = (b"authorization", b"host", b"idempotency-key", b"last-event-id")
_ORIGIN_PATTERN = re.compile(rb"\Ahttps?://[^/?]*", re.IGNORECASE)
"""What an absolute-form target has before its path."""


class HttpConnection(ClientConnection, Responder):
    """Runs pipelined requests one at a time, and stops reading while any are queued."""

    def __init__(self, handle_request: RequestHandler, listener: Listener) -> None:
        super().__init__(listener)
        self.is_writable = True
        self.stream = None
        self._context = listener.context
        self._handle_request = handle_request
        self._parser = HttpRequestParser(self)
        self._requests: deque[Request | Refusal] = deque()
        self._is_reading_paused = False
        self._deferred_data = b""
        self._deferred_parsing: asyncio.Task[None] | None = None
        self._is_keep_alive = True
        self._has_failed = False
        self._request_bytes = 0
        """Of the requests that are running, queued or incomplete."""
        # The running request.
        self._omits_body = False
        self._is_chunked = True
        self._has_stream_head = False
        self._running_token = b""
        # The request being parsed.
        self._authorization = b""
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._body = bytearray()
        self._is_head_complete = False
        self._field_bytes = 0
        """Received since the last head or body fragment: a lower bound on incomplete headers or trailers."""

    def send_response(self, head: bytes, body: bytes) -> None:
        self.is_busy = False
        if not (self._requests or self._body):
            self._request_bytes = self.reserved_request_bytes = 0
        transport = self.transport
        if transport.is_closing():
            return
        if not self._is_keep_alive:
            head += b"Connection: close\r\n"
        self.write_data(
            b"%bContent-Length: %d\r\n\r\n%b" % (head, len(body), b"" if self._omits_body else body)
        )
        if self._is_keep_alive:
            if self._requests:
                self.listener.loop.call_soon(self._dispatch_request)
            return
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
        if self._has_stream_head:
            return self.write_data(b"%x\r\n%b\r\n" % (len(data), data) if self._is_chunked else data)
        self._has_stream_head = True
        framing = b"Transfer-Encoding: chunked\r\n" if self._is_chunked else b""
        self.write_data(b"%bConnection: close\r\n%b\r\n" % (data, framing))
        if self._omits_body:
            self.transport.close()

    def close(self) -> None:
        if self._has_stream_head:
            self.write_stream(b"")
        self.is_busy = False
        self._requests.clear()
        self.transport.close()

    def check_token(self) -> None:
        """Each request has its own token. A queued one gets 401, and a stream reports an error."""
        get_access = self._context.tokens.get_access
        self.access = self.access and get_access(self.token)
        for request in self._requests:
            if isinstance(request, Request):
                request.access = min(request.access, get_access(request.token))
        if not self.access:
            self.remaining_idle_seconds = limits.AUTHENTICATION_TIMEOUT_SECONDS
        if self._running_token and not get_access(self._running_token):
            if self.transport.get_write_buffer_size() or (self.is_busy and self.stream is None):
                self.transport.abort()
            elif self.stream is not None:
                self.stream.resume()

    def close_if_idle(self) -> None:
        if self.stream is not None:
            self.transport.abort()
        super().close_if_idle()

    # Transport callbacks.

    def data_received(self, data: bytes) -> None:
        if self._deferred_parsing is not None:
            self._deferred_data += data
        elif self._context.service.is_current():
            self._parse_data(data)
        else:
            self._deferred_data, self._is_reading_paused = data, True
            self.transport.pause_reading()
            self._deferred_parsing = asyncio.create_task(self._parse_deferred_data())

    async def _parse_deferred_data(self) -> None:
        """Wait until this worker has the tokens of each reload that its peer has reported."""
        await self._context.service.wait_until_current()
        data, self._deferred_data, self._deferred_parsing = self._deferred_data, b"", None
        if not self.transport.is_closing():
            self._parse_data(data)

    def _parse_data(self, data: bytes) -> None:
        if self._has_failed or self.stream is not None:
            return
        if len(data) > MAX_RECORD_BYTES:  # The limits are checked between slices.
            for fragment in split_into_records(data):
                self._parse_data(fragment)
            return
        self._field_bytes += len(data)
        self._request_bytes += len(data)
        try:
            self._parser.feed_data(data)
            if self._field_bytes:  # The parser buffers an incomplete field without a callback.
                _check_head_size(self._field_bytes)
            if self._request_bytes > UNCOUNTED_BYTES:
                self._check_request_bytes()
        except HttpParserUpgrade as upgrade:
            return self._decline_upgrade(data[upgrade.args[0] :])
        except (HttpParserError, InvalidRequestError) as error:
            self._fail_connection(self._describe_error(error.__context__ or error))
        self._dispatch_request()

    def eof_received(self) -> bool:
        """Answer the last request of a client that has shut down only its sending side."""
        self._is_keep_alive = False
        return self.is_busy and self.stream is None and self.transport.can_write_eof()

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._requests.clear()
        self._body.clear()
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
        if self._is_head_complete:  # A trailer.
            return
        headers, name = self._headers, name.lower()
        if name in headers and name in SINGLE_HEADERS:
            raise InvalidRequestError("malformed_request", f"the header {name.decode()} is repeated")
        headers[name] = value
        if len(headers) > limits.MAX_HEADER_COUNT:
            message = f"the headers exceed max_header_count={limits.MAX_HEADER_COUNT}"
            raise InvalidRequestError("request_too_large", message)

    def on_headers_complete(self) -> None:
        headers = self._headers
        if self._field_bytes > MAX_RECORD_BYTES:
            _check_head_size(len(self._target) + sum(map(len, [*headers, *headers.values()])))
        self._is_head_complete = True
        self._field_bytes = 0
        authorization = headers.get(b"authorization", b"")
        if not (self.access and compare_digest(authorization, self._authorization)):
            self._authenticate_header(authorization)
        if self.access:
            self.remaining_idle_seconds = limits.IDLE_TIMEOUT_SECONDS
        if int(headers.get(b"content-length", 0)) > limits.MAX_REQUEST_BYTES:
            raise _create_body_size_error()
        if b"expect" in headers and not (self.is_busy or self._requests) and self._is_http_1_1():
            self.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, fragment: bytes) -> None:
        self._field_bytes = 0
        if not self.access:
            self._request_bytes -= len(fragment)
            return
        self._body += fragment
        if len(self._body) > limits.MAX_REQUEST_BYTES:
            raise _create_body_size_error()

    def on_message_complete(self) -> None:
        parser, headers, target = self._parser, self._headers, self._target
        if b"upgrade" in headers and parser.should_upgrade():
            return
        if not target.startswith(b"/"):
            target = _ORIGIN_PATTERN.sub(b"", target)
        request = Request(
            parser.get_method(), target, headers, bytes(self._body), self.token, self.access, True
        )
        if b"connection" in headers or not parser.should_keep_alive():
            request.is_http_1_1 = self._is_http_1_1()
            request.is_keep_alive = request.is_http_1_1 and parser.should_keep_alive()
        if not self.access and len(self._requests) >= limits.MAX_UNAUTHENTICATED_REQUEST_COUNT:
            raise InvalidRequestError("unauthorized", "too many pipelined requests have no valid token")
        self._requests.append(request)
        self._field_bytes = 0
        self._target = b""
        self._headers = {}
        self._body.clear()
        self._is_head_complete = False

    def _is_http_1_1(self) -> bool:
        return self._parser.get_http_version() == "1.1"

    def _authenticate_header(self, authorization: bytes) -> None:
        scheme, _, token = authorization.partition(b" ")
        self.authenticate(token.strip() if scheme.lower() == b"bearer" else b"")
        self._authorization = authorization

    def _check_request_bytes(self) -> None:
        if self not in self.listener.authenticated_connections:
            _check_head_size(self._request_bytes)
        elif not self.reserve_request(self._request_bytes):
            self._requests.clear()
            self._fail_connection(create_memory_refusal(self._context.service.name))

    def _describe_error(self, error: BaseException) -> Refusal:
        peer = self._context.service.name
        if isinstance(error, TooManyConnectionsError):
            return Refusal(Status.OVERLOADED, "too_many_connections", str(error), peer)
        code = error.code if isinstance(error, InvalidRequestError) else "malformed_request"
        return Refusal(Status.INVALID, code, f"invalid HTTP request: {error}", peer)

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
        self._parse_data(b"\r\n".join([*lines, b"", remaining_data]))

    def _fail_connection(self, refusal: Refusal) -> None:
        """Ignore further input, and queue an error as the last response."""
        self._has_failed = True
        self._body.clear()
        self._requests.append(refusal)

    def _dispatch_request(self) -> None:
        """Start at most one request, so that a long pipeline does not monopolize the event loop."""
        requests = self._requests
        if requests and not self.is_busy and self.is_writable:
            request = requests.popleft()
            if isinstance(request, Request):
                self.is_busy = True
                self._is_keep_alive = request.is_keep_alive and self.listener.is_accepting
                self._is_chunked = request.is_http_1_1
                self._omits_body, self._running_token = request.method == b"HEAD", request.token
                if not requests:
                    self._request_bytes = len(request.body) + len(self._body)
                self._handle_request(self, request)
            else:
                self._is_keep_alive = self._omits_body = False
                self.send_refusal(request)
        if (requests or self._is_reading_paused) and not self.transport.is_closing():
            self._is_reading_paused = bool(requests or self._deferred_data)
            if self._is_reading_paused:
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
