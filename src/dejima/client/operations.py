"""Requests, response decoding and retry decisions, without I/O. Both clients drive these classes."""

import base64
import json
import os
import random
import ssl
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import UTC, date, datetime
from decimal import Decimal
from math import isfinite
from typing import Any, Generic, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from dejima.client import errors
from dejima.client.results import Commit, QueryResult, TransactionResult
from dejima.frontends.limits import MAX_TIMEOUT_MS
from dejima.model.transactions import Statement

T = TypeVar("T")
HttpClient = httpx.Client | httpx.AsyncClient
HttpClientT = TypeVar("HttpClientT", httpx.Client, httpx.AsyncClient)

POOL_SIZE = 100
DEFAULT_TIMEOUT_SECONDS = 10.0
RESPONSE_MARGIN_SECONDS = 2.0
"""How long after its own timeout the peer's answer may arrive."""
MAX_REPLICA_ATTEMPT_SECONDS = 1.0
"""With several URLs, the timeout of a call's first request. It doubles after each timeout."""
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0
FEED_READ_TIMEOUT_SECONDS = 45.0
"""Three heartbeat intervals."""

RETRYABLE_ERRORS = (
    httpx.TransportError,
    errors.PendingError,
    errors.UnavailableError,
    errors.OverloadedError,
)
UNSENT_REQUEST_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)
UNPROCESSED_CODES = frozenset(
    (
        *("buffers_full", "connection_failed", "draining", "not_primary", "not_ready"),
        *(
            "key_history_unknown",
            "read_only_token",
            "too_many_connections",
            "too_many_queries",
            "unauthorized",
        ),
    )
)
"""The refusals that precede the lookup of an idempotency key."""
PARAMETER_TYPES = {Decimal: "decimal", datetime: "timestamp", date: "date", uuid.UUID: "uuid"}
LIST_TYPES = (list, tuple, set, frozenset)
ERROR_TYPES_BY_STATUS: dict[str, type[errors.RefusedError]] = {
    "rejected": errors.RejectedError,
    "unavailable": errors.UnavailableError,
    "overloaded": errors.OverloadedError,
    "invalid": errors.InvalidError,
}
ERROR_TYPES_BY_CODE: dict[str, type[errors.RefusedError]] = {
    "unauthorized": errors.AuthenticationError,
    "read_only_token": errors.AuthenticationError,
    "cursor_expired": errors.CursorExpiredError,
}


class ConnectionPools(Generic[HttpClientT]):
    """One HTTP client per URL and process, because a fork must not use an inherited socket."""

    def __init__(
        self,
        create_client: Callable[..., HttpClientT],
        urls: str | Sequence[str],
        token: str,
        authority_file: str | None,
    ) -> None:
        self._urls = [urls] if isinstance(urls, str) else list(urls)
        if not self._urls:
            raise errors.InvalidError("invalid_url", "the list of URLs is empty")
        self._url_index = 0
        options = create_http_options("", token, authority_file)
        self.create_client: Callable[[object], HttpClientT] = lambda url: create_client(
            **options | {"base_url": url}
        )
        self._current: tuple[int, list[HttpClientT]] = os.getpid(), list(map(self.create_client, self._urls))
        self._inherited_clients: list[HttpClientT] = []
        """Kept open: closing a TLS or asyncio connection would also end it for the parent."""

    def list_clients(self) -> list[HttpClientT]:
        pid, clients = self._current
        if pid != os.getpid():
            self._inherited_clients += clients
            clients = list(map(self.create_client, self._urls))
            self._current = os.getpid(), clients
        return clients

    def get_client(self) -> HttpClientT:
        return self.list_clients()[self._url_index]

    def report_failure(self, client: HttpClientT, error: Exception) -> None:
        """Continue at the next replica unless `error` is the answer of a primary."""
        if not isinstance(error, errors.ClientError) or error.code in (
            "not_primary",
            "not_ready",
            "draining",
        ):
            self._url_index = (self.list_clients().index(client) + 1) % len(self._urls)

    @property
    def max_attempt_seconds(self) -> float:
        """A paused replica must not use up the time in which another could answer."""
        return MAX_REPLICA_ATTEMPT_SECONDS if len(self._urls) > 1 else MAX_TIMEOUT_MS / 1000


class RetryPolicy:
    """Exponential backoff with jitter, until a deadline."""

    def __init__(self, timeout_seconds: float) -> None:
        self._deadline = time.monotonic() + timeout_seconds
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self.max_attempt_seconds = timeout_seconds

    def get_remaining_seconds(self) -> float:
        return max(0.001, self._deadline - time.monotonic())

    def get_retry_delay(self, error: Exception) -> float:
        """Return the seconds to wait before the next attempt, or raise the final error."""
        delay = self._backoff_seconds * random.uniform(0.5, 1.0)
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
        if isinstance(error, httpx.UnsupportedProtocol):
            raise errors.InvalidError("invalid_url", str(error)) from None
        is_timeout = isinstance(error, errors.ClientError) and error.code in ("timeout", "query_timeout")
        if is_timeout and self.max_attempt_seconds < self.get_remaining_seconds():
            self.max_attempt_seconds *= 2
            return 0.0
        if isinstance(error, RETRYABLE_ERRORS) and 2 * delay < self.get_remaining_seconds():
            return delay
        if isinstance(error, httpx.TransportError):
            raise errors.UnavailableError(
                "connection_failed", f"no answer from the peer: {error!r}"
            ) from error
        raise error


class Operation(RetryPolicy, Generic[T]):
    def build_request(self, http: HttpClient) -> httpx.Request:
        raise NotImplementedError

    def parse_response(self, response: httpx.Response) -> T:
        raise NotImplementedError

    def _build_post(
        self, http: HttpClient, path: str, body: dict[str, Any], *headers: tuple[bytes, bytes]
    ) -> httpx.Request:
        seconds = min(self.get_remaining_seconds(), self.max_attempt_seconds, MAX_TIMEOUT_MS / 1000)
        return http.build_request(
            "POST",
            path,
            content=msgspec.json.encode(body | {"timeout_ms": round(seconds * 1000)}),
            headers=[(b"Content-Type", b"application/json"), *headers],
            timeout=seconds + RESPONSE_MARGIN_SECONDS,
        )


class QueryOperation(Operation[QueryResult]):
    def __init__(self, sql: str, parameters: Mapping[str, Any] | None, timeout_seconds: float) -> None:
        super().__init__(timeout_seconds)
        self._body = _encode_statement(Statement(sql, dict(parameters or {})))

    def build_request(self, http: HttpClient) -> httpx.Request:
        return self._build_post(http, "/v1/query", self._body)

    def parse_response(self, response: httpx.Response) -> QueryResult:
        check_response(response)
        result = msgspec.json.decode(response.content, type=QueryResult)
        _decode_rows(result)
        return result


class TransactionOperation(Operation[TransactionResult]):
    def __init__(
        self, statements: Sequence[Statement], idempotency_key: str | None, timeout_seconds: float
    ) -> None:
        super().__init__(timeout_seconds)
        self._key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        if not self._key.isprintable() or self._key != self._key.strip():
            message = f"idempotency_key={self._key!r} has a control character, or a leading or trailing space"
            raise errors.InvalidError("invalid_idempotency_key", message)
        self._statements = list(map(_encode_statement, statements))
        self._may_have_committed = False
        self._may_be_repeated = idempotency_key is not None

    def build_request(self, http: HttpClient) -> httpx.Request:
        key = json.dumps(self._key, ensure_ascii=False) if self._key.startswith('"') else self._key
        header = (b"Idempotency-Key", key.encode())
        return self._build_post(http, "/v1/transactions", {"statements": self._statements}, header)

    def parse_response(self, response: httpx.Response) -> TransactionResult:
        return _parse_outcome(response, self._key)

    def get_retry_delay(self, error: Exception) -> float:
        if not isinstance(error, (errors.RefusedError, httpx.UnsupportedProtocol, *UNSENT_REQUEST_ERRORS)):
            self._may_have_committed = True
        try:
            return super().get_retry_delay(error)
        except (errors.UnavailableError, errors.OverloadedError, errors.AuthenticationError) as refusal:
            # These can precede the lookup of the key, so they say nothing about an earlier attempt.
            if self._may_have_committed:
                raise errors.PendingError(self._key) from refusal
            if self._may_be_repeated and refusal.code in UNPROCESSED_CODES:
                cause = f"the outcome of an earlier call with this key is unknown: {refusal}"
                raise errors.PendingError(self._key, cause) from refusal
            raise


class OutcomeOperation(Operation[TransactionResult | None]):
    def __init__(self, idempotency_key: str, timeout_seconds: float) -> None:
        super().__init__(timeout_seconds)
        self._key = idempotency_key

    def build_request(self, http: HttpClient) -> httpx.Request:
        segment = quote(self._key, safe="").replace(".", "%2E")  # A dot segment would be normalized away.
        return http.build_request("GET", f"/v1/transactions/{segment}", timeout=self.get_remaining_seconds())

    def parse_response(self, response: httpx.Response) -> TransactionResult | None:
        try:
            return _parse_outcome(response, self._key)
        except errors.InvalidError as error:
            if error.code == "unknown_idempotency_key":
                return None
            raise

    def get_retry_delay(self, error: Exception) -> float:
        if isinstance(error, errors.RefusedError) and error.code not in UNPROCESSED_CODES:
            raise error
        try:
            return super().get_retry_delay(error)
        except (errors.UnavailableError, errors.OverloadedError) as refusal:
            raise errors.PendingError(self._key) from refusal


class Subscription:
    """The cursor of a change feed across reconnections. Each outage may last `timeout_seconds`."""

    def __init__(self, cursor: int | str | None, tables: Sequence[str], timeout_seconds: float) -> None:
        self._tables = tables
        self._cursor = cursor
        self._timeout_seconds = timeout_seconds
        self._retry_policy: RetryPolicy | None = None
        self._buffer = bytearray()

    def build_request(self, http: HttpClient) -> httpx.Request:
        self._buffer.clear()
        query = httpx.QueryParams(table=self._tables)
        if self._cursor is not None:
            query = query.set("cursor", self._cursor)
        timeout = httpx.Timeout(self._timeout_seconds, read=FEED_READ_TIMEOUT_SECONDS)
        return http.build_request("GET", "/v1/changes", params=query, timeout=timeout)

    def parse_chunk(self, chunk: bytes) -> Iterator[Commit]:
        """Yield the commits that `chunk` completes. It is split as bytes: a value may contain U+2028."""
        search_offset = max(0, len(self._buffer) - 1)
        self._buffer += chunk
        while (end := self._buffer.find(b"\n\n", search_offset)) >= 0:
            fields = dict(line.partition(b": ")[::2] for line in bytes(self._buffer[:end]).split(b"\n"))
            del self._buffer[: end + 2]
            search_offset = 0
            if fields.get(b"event") == b"error":
                raise _decode_error(fields[b"data"])
            self._retry_policy = None
            self._cursor = fields[b"id"].decode()
            if b"data" in fields:
                yield _decode_commit(fields[b"data"])

    def get_retry_delay(self, error: Exception) -> float:
        self._retry_policy = self._retry_policy or RetryPolicy(self._timeout_seconds)
        return self._retry_policy.get_retry_delay(error)


def create_http_options(url: str, token: str, authority_file: str | None) -> dict[str, Any]:
    token = token.strip()
    if not (token and token.isprintable()):
        raise errors.AuthenticationError("unauthorized", "the token is empty or has a control character")
    try:
        tls_context = ssl.create_default_context(cafile=authority_file)
    except OSError as error:
        message = f"cannot load authority_file={authority_file!r}: {error.strerror}"
        raise errors.InvalidError("invalid_authority_file", message) from error
    return {
        "base_url": url,
        "headers": {"Authorization": f"Bearer {token}".encode()},
        "verify": tls_context,
        # With a lower keep-alive limit, the pool can close a connection that another thread has just taken.
        "limits": httpx.Limits(max_connections=POOL_SIZE, max_keepalive_connections=POOL_SIZE),
        "trust_env": False,  # An HTTP proxy from the environment would see the token.
    }


def check_response(response: httpx.Response) -> None:
    if response.status_code != 200:
        raise _decode_error(response.content)


def _decode_error(content: bytes) -> Exception:
    try:
        body = msgspec.json.decode(content)
        error = body["error"]
        error_type = ERROR_TYPES_BY_CODE.get(error["code"]) or ERROR_TYPES_BY_STATUS[body["status"]]
        return error_type(error["code"], error["message"], error["peer"], error.get("statement_index"))
    except (ValueError, msgspec.DecodeError, KeyError, TypeError):
        # A gateway's error page, for example. It does not tell whether the peer got the request.
        return httpx.RemoteProtocolError(f"the response is not from a peer: {content[:200]!r}")


def _parse_outcome(response: httpx.Response, idempotency_key: str) -> TransactionResult:
    if response.status_code == 202:
        if error := response.json().get("error"):
            if error["code"] == "key_history_unknown":  # Only an earlier request can have committed.
                raise errors.UnavailableError(error["code"], error["message"], error["peer"])
            raise errors.PendingError(idempotency_key, error["message"])
        raise errors.PendingError(idempotency_key)
    check_response(response)
    transaction = msgspec.json.decode(response.content, type=TransactionResult)
    transaction.idempotency_key = idempotency_key
    for result in transaction.results:
        _decode_rows(result)
    for amendment in transaction.amendments:
        _decode_named_rows(amendment.key, amendment.row)
    return transaction


def _encode_statement(statement: Statement) -> dict[str, Any]:
    parameters = statement.parameters
    types = {
        name: type_name
        for name, value in parameters.items()
        for element in (value if isinstance(value, LIST_TYPES) else [value])
        if (
            type_name := next(
                (each for kind, each in PARAMETER_TYPES.items() if isinstance(element, kind)), ""
            )
        )
    }
    fields = {
        "sql": statement.sql,
        "parameters": {name: _encode_parameter(value) for name, value in parameters.items()},
        "parameter_types": types or None,
        "expected_row_count": statement.expected_row_count,
    }
    return {name: value for name, value in fields.items() if value is not None}


def _encode_parameter(value: Any, is_element: bool = False) -> Any:
    if isinstance(value, LIST_TYPES):
        return [_encode_parameter(element, is_element=True) for element in value]
    if isinstance(value, datetime) and value.utcoffset() is not None:
        return value.astimezone(UTC)  # A PostgreSQL `timestamp` would ignore the offset.
    if isinstance(value, bytes | bytearray | memoryview):
        return {"$bytes": value}
    if isinstance(value, float) and not isfinite(value):
        return {"$float": json.dumps(value)}
    if (
        isinstance(value, dict) and not is_element
    ):  # As text, so that it cannot be mistaken for a tagged value.
        return msgspec.json.encode(value).decode()
    return value


def _decode_value(value: Any) -> Any:
    if not isinstance(value, dict):
        return value
    return base64.b64decode(value["$bytes"]) if "$bytes" in value else float(value["$float"])


def _decode_rows(result: QueryResult) -> None:
    result.rows = [tuple(map(_decode_value, row)) for row in result.rows]


def _decode_named_rows(*rows: dict[str, Any] | None) -> None:
    for row in filter(None, rows):
        row.update({column: _decode_value(value) for column, value in row.items()})


def _decode_commit(data: bytes) -> Commit:
    commit = msgspec.json.decode(data, type=Commit)
    for change in commit.changes:
        _decode_named_rows(change.old, change.new)
    return commit
