"""The HTTP routes that need the state of the peer process."""

import asyncio
from collections.abc import Coroutine
from functools import partial
from urllib.parse import parse_qs, unquote, unquote_to_bytes

from dejima.frontends.console import page as console
from dejima.frontends.context import ApiContext, decode_idempotency_key
from dejima.frontends.http import bodies
from dejima.frontends.http.changes import ChangeFeed
from dejima.frontends.http.exchange import Request, RequestHandler, Responder
from dejima.frontends.http.openapi import encode_description
from dejima.frontends.http.receipts import send_receipt
from dejima.frontends.http.responses import (
    NOT_FOUND_HEAD,
    OK_HEAD,
    STATUS_HEADS,
    format_head,
)
from dejima.frontends.http.router import OUTCOME_PREFIX, TIMELINE_PREFIX, Router
from dejima.frontends.http.verify import VerifyEndpoint
from dejima.frontends.tokens import NO_ACCESS, READ_ACCESS, WRITE_ACCESS
from dejima.model.transactions import Refusal, Status
from dejima.runtime.service import PeerService, create_not_primary_refusal

SERVING_STATES = ("ready", "suspended")
"""A suspended member answers reads and takes local writes."""
METRICS_HEAD = format_head(200, content_type="text/plain; version=0.0.4; charset=utf-8")


class PeerRouter(Router):
    _service: PeerService

    def __init__(self, context: ApiContext) -> None:
        super().__init__(context, context.monitor)
        self._context = context
        self._tasks: set[asyncio.Task[None]] = set()
        self._routes |= {
            b"/health": (b"GET", NO_ACCESS, self._send_health),
            OUTCOME_PREFIX: (b"GET", READ_ACCESS, self._send_stored_outcome),
            b"/v1/status": (b"GET", READ_ACCESS, self._handle_status_request),
            b"/v1/timings": (b"GET", READ_ACCESS, self._send_timings),
            TIMELINE_PREFIX: (b"GET", READ_ACCESS, self._send_timeline),
            b"/v1/changes": (b"GET", READ_ACCESS, ChangeFeed(context).open_stream),
            b"/v1/verify": (b"GET", READ_ACCESS, VerifyEndpoint(context).start_verification),
            b"/v1/receipts": (b"GET", READ_ACCESS, partial(send_receipt, context)),
            b"/v1/release": (b"POST", WRITE_ACCESS, self._release_group),
            b"/v1/maintenance": (b"POST", WRITE_ACCESS, self._set_maintenance),
            b"/metrics": (b"GET", READ_ACCESS, partial(self._probe_first, self._send_metrics)),
            b"/openapi.json": (b"GET", READ_ACCESS, self._send_description),
            **{path: (b"GET", NO_ACCESS, handler) for path, handler in console.PAGE_HANDLERS.items()},
            b"/console/overview": (b"GET", READ_ACCESS, partial(self._probe_first, self._send_overview)),
        }

    def _send_stored_outcome(self, connection: Responder, request: Request) -> None:
        quoted_key = request.target.partition(b"?")[0].removeprefix(OUTCOME_PREFIX)
        idempotency_key = decode_idempotency_key(unquote_to_bytes(quoted_key))
        if not self._service.is_ready():
            return connection.send_refusal(self._context.queries.not_ready)
        self._start_task(self._look_up_outcome(connection, idempotency_key))

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    def _probe_first(self, handler: RequestHandler, connection: Responder, request: Request) -> None:
        """An idle peer pings nobody, so it would report a silent node as healthy."""

        async def probe_and_respond() -> None:
            await self._service.probe_nodes()
            self._run_handler(handler, connection, request)

        self._start_task(probe_and_respond())

    def _release_group(self, connection: Responder, request: Request) -> None:
        body = bodies.decode_release(request.body)
        if not self._service.is_ready():
            return connection.send_refusal(self._context.queries.not_ready)
        self._service.release_group(
            body.group, partial(self._send_result, connection, body, "release_refused")
        )

    def _set_maintenance(self, connection: Responder, request: Request) -> None:
        body = bodies.decode_maintenance(request.body)
        if not self._service.is_ready():
            return connection.send_refusal(self._context.queries.not_ready)
        send_result = partial(self._send_result, connection, body, "not_suspendable")
        self._service.set_maintenance(send_result, is_enabled=body.is_enabled)

    def _send_result(self, connection: Responder, body: object, code: str, cause: str) -> None:
        """Repeat the request's `body`, unless there is a `cause` for a refusal with `code`."""
        if cause:
            return self._send_error(connection, STATUS_HEADS[Status.INVALID], code, cause)
        connection.send_response(OK_HEAD, bodies.encode_json(body))

    async def _look_up_outcome(self, connection: Responder, idempotency_key: str) -> None:
        outcome = await self._service.get_outcome(idempotency_key)
        if outcome is None:
            message = "no outcome is stored for this idempotency key"
            return self._send_error(connection, NOT_FOUND_HEAD, "unknown_idempotency_key", message)
        connection.send_response(STATUS_HEADS[outcome.status], bodies.encode_outcome(outcome))

    def _send_health(self, connection: Responder, request: Request) -> None:
        if not self._service.is_ready():
            connection.send_refusal(self._context.queries.not_ready)
        elif (status := self._service.get_status()).state not in SERVING_STATES or status.database_problem:
            code = "database_unavailable" if status.state in SERVING_STATES else status.state
            connection.send_refusal(
                Refusal(Status.UNAVAILABLE, code, "the peer takes no writes", self._service.name)
            )
        elif (confirm_epoch := self._context.queries.confirm_epoch) is not None:
            confirm_epoch(partial(self._send_role, connection))
        else:
            self._send_role(connection, is_primary=True)

    def _send_role(self, connection: Responder, is_primary: bool) -> None:
        if is_primary:
            connection.send_response(OK_HEAD, b'{"status":"ready"}')
        else:
            connection.send_refusal(create_not_primary_refusal(self._service.name))

    def _handle_status_request(self, connection: Responder, request: Request) -> None:
        query = parse_qs(request.target.partition(b"?")[2].decode("latin-1"))
        if query.get("probe") == ["false"]:
            return self._send_status(connection, request)
        self._probe_first(self._send_status, connection, request)

    def _send_status(self, connection: Responder, request: Request) -> None:
        connection.send_response(OK_HEAD, bodies.encode_json(self._service.get_status()))

    def _send_timings(self, connection: Responder, request: Request) -> None:
        monitor = self._context.monitor
        monitor.count_records()
        body = bodies.TimingsBody({**self._service.get_timings(), "origin": dict(monitor.phase_counts)})
        connection.send_response(OK_HEAD, bodies.encode_json(body))

    def _send_timeline(self, connection: Responder, request: Request) -> None:
        quoted_id = request.target.partition(b"?")[0].removeprefix(TIMELINE_PREFIX)
        monitor, transaction_id = self._context.monitor, unquote(quoted_id)
        if not transaction_id or (record := monitor.find_transaction(transaction_id)) is None:
            message = "no recent transaction of this peer's clients has this id"
            return self._send_error(connection, NOT_FOUND_HEAD, "unknown_transaction", message)
        connection.send_response(OK_HEAD, bodies.encode_json(monitor.describe_record(record)))

    def _send_metrics(self, connection: Responder, request: Request) -> None:
        from dejima.frontends.http.metrics import (
            encode_metrics,  # Its library is large, and few peers need it.
        )

        connection.send_response(METRICS_HEAD, encode_metrics(self._context))

    def _send_description(self, connection: Responder, request: Request) -> None:
        connection.send_response(OK_HEAD, encode_description())

    def _send_overview(self, connection: Responder, request: Request) -> None:
        connection.send_response(OK_HEAD, console.encode_overview(self._context, request))
