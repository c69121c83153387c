"""HTTP response heads and error bodies."""

from http import HTTPStatus

import msgspec

from dejima.model.transactions import Refusal, Status, format_refusal

HTTP_STATUS_CODES = {
    Status.COMMITTED: 200,
    Status.PENDING: 202,
    Status.REJECTED: 409,
    Status.UNAVAILABLE: 503,
    Status.OVERLOADED: 429,
    Status.INVALID: 400,
}


def format_head(status_code: int, *header_lines: str, content_type: str = "application/json") -> bytes:
    """Return a status line and headers, without the framing headers and the empty line."""
    status_line = f"HTTP/1.1 {status_code} {HTTPStatus(status_code).phrase}"
    return "\r\n".join((status_line, f"Content-Type: {content_type}", *header_lines, "")).encode()


OK_HEAD = format_head(200)
NOT_FOUND_HEAD = format_head(404)
AUTHENTICATE_HEADER = "WWW-Authenticate: Bearer"
STATUS_HEADS = {status: format_head(status_code) for status, status_code in HTTP_STATUS_CODES.items()}


class ErrorBody(msgspec.Struct, omit_defaults=True, gc=False):
    code: str
    message: str
    peer: str
    statement_index: int | None = None


class RefusalBody(msgspec.Struct, gc=False):
    status: Status
    error: ErrorBody


def describe_refusal(refusal: Refusal) -> ErrorBody:
    return ErrorBody(refusal.code, format_refusal(refusal), refusal.peer, refusal.statement_index)


def encode_refusal(refusal: Refusal) -> bytes:
    return msgspec.json.encode(RefusalBody(refusal.status, describe_refusal(refusal)))
