"""What a route works with: a parsed request, and the destination of its response."""

from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

from dejima.frontends.http.responses import STATUS_HEADS, encode_refusal
from dejima.model.transactions import Refusal


class Request(Struct, gc=False):
    method: bytes
    target: bytes
    headers: dict[bytes, bytes]
    """By lower-case name."""
    body: bytes
    token: bytes
    access: int
    is_keep_alive: bool
    is_http_1_1: bool = True


class ResponseStream(Protocol):
    """The producer of a response that ends with the connection."""

    def resume(self) -> None:
        """The connection has become writable."""

    def close(self) -> None: ...


class Responder:
    """The connection of a running request, in this process or in an HTTP worker."""

    is_writable: bool
    stream: ResponseStream | None

    def send_response(self, head: bytes, body: bytes) -> None:
        """Complete the request. `head` comes from `format_head`."""
        raise NotImplementedError

    def send_refusal(self, refusal: Refusal) -> None:
        self.send_response(STATUS_HEADS[refusal.status], encode_refusal(refusal))

    def reserve_response(self, byte_count: int) -> bool:
        """Return whether there is memory for a response of `byte_count` bytes, which could be refused."""
        return True

    def start_stream(self, stream: ResponseStream) -> None:
        """Let `stream` answer the request, which is then the connection's last."""
        raise NotImplementedError

    def write_stream(self, data: bytes) -> None:
        """Send a head from `format_head` in the first call, and a part of the body in each later one."""
        raise NotImplementedError

    def close(self) -> None:
        """End the request by closing the connection, after what has been written."""
        raise NotImplementedError


RequestHandler = Callable[[Responder, Request], None]
"""Ends the request exactly once, now or later."""
