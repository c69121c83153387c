"""Authorizes HTTP requests and serves the two routes that carry the load: transactions and queries."""

import logging
import re
from collections.abc import Callable, Sequence
from functools import partial
from time import monotonic

from msgspec import structs

from dejima.frontends import limits
from dejima.frontends.buffers import create_memory_refusal
from dejima.frontends.context import DataContext, InvalidRequestError, decode_idempotency_key
from dejima.frontends.http import bodies
from dejima.frontends.http.exchange import Request, RequestHandler, Responder
from dejima.frontends.http.responses import (
    AUTHENTICATE_HEADER,
    NOT_FOUND_HEAD,
    OK_HEAD,
    STATUS_HEADS,
    encode_refusal,
    format_head,
)
from dejima.frontends.monitor import TransactionMonitor
from dejima.frontends.sqlite_sessions.binding import bind_statements
from dejima.frontends.tokens import READ_ACCESS, WRITE_ACCESS
from dejima.model.transactions import Outcome, Refusal, Statement, StatementResult, Status

OUTCOME_PREFIX = b"/v1/transactions/"
TIMELINE_PREFIX = b"/v1/timelines/"
_QUOTED_KEY_PATTERN = re.compile(rb'"((?:[^"\\]|\\["\\])*)"')

Route = tuple[bytes, int, RequestHandler]
"""(method, required access, handler). The handler may raise `InvalidRequestError` before it has an effect."""

logger = logging.getLogger(__name__)


class Router:
    def __init__(self, context: DataContext, monitor: TransactionMonitor | None) -> None:
        self._service = context.service
        self._queries = context.queries
        self._dialect = context.dialect
        self._monitor = monitor
        self._routes: dict[bytes, Route] = {
            b"/v1/transactions": (b"POST", WRITE_ACCESS, self._submit_transaction),
            b"/v1/query": (b"POST", READ_ACCESS, self._execute_query),
        }

    def handle_request(self, connection: Responder, request: Request) -> None:
        route = self._routes.get(request.target) or self._find_route(request.target)
        if request.method == b"HEAD":  # The connection omits the body.
            request.method = b"GET"
        if route is None or request.method != route[0] or request.access < route[1]:
            return self._handle_unmatched_request(connection, request, route)
        self._run_handler(route[2], connection, request)

    def _run_handler(self, handler: RequestHandler, connection: Responder, request: Request) -> None:
        try:
            handler(connection, request)
        except InvalidRequestError as error:
            self._send_error(connection, STATUS_HEADS[Status.INVALID], error.code, str(error))
        except Exception:
            # A refusal would promise that nothing was applied. A lost connection promises nothing.
            logger.exception("an HTTP request handler failed")
            connection.close()

    def _handle_unmatched_request(self, connection: Responder, request: Request, route: Route | None) -> None:
        if not request.access:
            message = "the Authorization header has no valid bearer token"
            self._send_error(connection, format_head(401, AUTHENTICATE_HEADER), "unauthorized", message)
        elif route is None:
            self._send_error(connection, NOT_FOUND_HEAD, "not_found", "unknown path; see GET /openapi.json")
        elif request.method != (method := route[0]):
            head = format_head(405, "Allow: GET, HEAD" if method == b"GET" else "Allow: POST")
            self._send_error(connection, head, "method_not_allowed", f"this path requires {method.decode()}")
        else:
            self._send_error(connection, format_head(403), "read_only_token", "the token is read-only")

    def _find_route(self, target: bytes) -> Route | None:
        path = target.partition(b"?")[0]
        return self._routes.get(next(filter(path.startswith, (OUTCOME_PREFIX, TIMELINE_PREFIX)), path))

    def _send_error(self, connection: Responder, head: bytes, code: str, message: str) -> None:
        refusal = Refusal(Status.INVALID, code, message, self._service.name)
        connection.send_response(head, encode_refusal(refusal))

    def _submit_transaction(self, connection: Responder, request: Request) -> None:
        header = request.headers.get(b"idempotency-key")
        idempotency_key = None if header is None else _parse_key_header(header.strip())
        transaction, types = bodies.decode_transaction(request.body, idempotency_key, self._dialect)
        reply = partial(self._send_outcome, connection, monotonic())
        self._bind_statements(
            connection,
            transaction.statements,
            types,
            lambda statements: self._service.submit(
                structs.replace(transaction, statements=statements), reply
            ),
        )

    def _bind_statements(
        self,
        connection: Responder,
        statements: Sequence[Statement],
        types: Sequence[bodies.ParameterTypes],
        proceed: Callable[[Sequence[Statement]], object],
    ) -> None:
        """Call `proceed` with the typed parameters in the form that their SQLite columns have."""

        def handle_result(result: Sequence[Statement] | Refusal) -> None:
            if isinstance(result, Refusal):
                connection.send_refusal(result)
            else:
                proceed(result)

        if any(types):
            self._queries.submit_read(
                partial(bind_statements, statements=statements, types=types), handle_result
            )
        else:
            proceed(statements)

    def _send_outcome(self, connection: Responder, start_time: float, outcome: Outcome) -> None:
        connection.send_response(STATUS_HEADS[outcome.status], bodies.encode_outcome(outcome))
        if self._monitor is not None:
            self._monitor.record_outcome(outcome, start_time)

    def _execute_query(self, connection: Responder, request: Request) -> None:
        statement, types, timeout_seconds = bodies.decode_query(request.body, self._dialect)
        reply = partial(self._send_rows, connection, request)
        self._bind_statements(
            connection,
            [statement],
            [types],
            lambda statements: self._queries.execute_query(statements[0], timeout_seconds, reply),
        )

    def _send_rows(self, connection: Responder, request: Request, result: StatementResult | Refusal) -> None:
        if isinstance(result, Refusal):
            return connection.send_refusal(result)
        body = bodies.encode_query_result(result)
        if len(body) > limits.MAX_RESULT_BYTES:
            message = f"result_bytes={len(body)} exceeds max_result_bytes={limits.MAX_RESULT_BYTES}"
            return self._send_error(connection, STATUS_HEADS[Status.INVALID], "result_too_large", message)
        if not connection.reserve_response(len(body)):
            return connection.send_refusal(create_memory_refusal(self._service.name))
        connection.send_response(OK_HEAD, body)


def _parse_key_header(value: bytes) -> str:
    """Accept a bare key, or a quoted string as in RFC 8941."""
    if value.startswith(b'"'):
        if (match := _QUOTED_KEY_PATTERN.fullmatch(value)) is None:
            message = "the Idempotency-Key header starts with a quotation mark, but is not a quoted string"
            raise InvalidRequestError("invalid_idempotency_key", message)
        value = re.sub(rb"\\(.)", rb"\1", match[1])
    return decode_idempotency_key(value)
