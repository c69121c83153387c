"""Executes what the client ports of one worker ask of the peer."""

import asyncio
import pickle
from collections.abc import Callable
from functools import partial
from itertools import count
from time import monotonic
from typing import Any

from dejima.frontends.http.exchange import Responder, ResponseStream
from dejima.frontends.queries import QueryCounts
from dejima.frontends.server import ClientApis
from dejima.model.transactions import Outcome
from dejima.server.service import RunningPeer
from dejima.server.workers import messages
from dejima.server.workers.endpoints import PeerEndpoint
from dejima.server.workers.messages import (
    Close,
    LockReply,
    LockRequest,
    Response,
    StreamData,
    StreamStart,
    Write,
    WriteOutcome,
)

STREAM_WINDOW_BYTES = 64 << 10


class PortRequests:
    def __init__(self, channel: PeerEndpoint, service: RunningPeer, apis: ClientApis) -> None:
        self.send_message = channel.send_message
        self.send_urgent_message = channel.send_urgent_message
        self.streaming: dict[int, Responder] = {}
        self.call_replies: dict[int, Callable[[Any], None]] = {}
        self._service = service
        self._context = apis.context
        self._router = apis.router
        self._session_ids: dict[int, int] = {}
        """The peer's identifier of each open session, by that of the worker."""
        self._call_ids = count()
        self._tasks: set[asyncio.Task[None]] = set()

    def call_session_host(
        self, method_name: str, pickled_arguments: bytes, reply: Callable[[Any], None]
    ) -> None:
        """Reply with the method's result, or with None if the worker exits first."""
        self.call_replies[call_id := next(self._call_ids)] = reply
        self.send_message(messages.SessionHostCall(call_id, method_name, pickled_arguments))

    def handle_request(self, message: messages.PortRequest) -> None:
        if type(message) is Write:
            self._service.submit(
                message.request, partial(self._send_outcome, message.request_id, monotonic())
            )
        elif type(message) is LockRequest:
            self._acquire_locks(message)
        elif isinstance(message, messages.SessionRequest):
            self._handle_session_request(message, monotonic())
        else:
            self._handle_message(message)

    def record_query_counts(self, query_counts: QueryCounts) -> None:
        self._context.query_counts[self] = query_counts

    def close(self) -> None:
        """The worker has exited."""
        for request_id in list(self.streaming):
            self._handle_message(Close(request_id))
        for session_id in self._session_ids.values():
            self._service.close_session(session_id)
        for reply in self.call_replies.values():
            reply(None)
        if self in self._context.query_counts:
            self._context.query_counts[self].queued_count = 0

    def _send_outcome(self, request_id: int, start_time: float, outcome: Outcome) -> None:
        self.send_message(WriteOutcome(request_id, outcome))
        self._context.monitor.record_outcome(outcome, start_time)

    def _send_answer(self, request_id: int, value: Outcome | bool | None) -> None:
        self.send_message(messages.Answer(request_id, value))

    def _acquire_locks(self, request: LockRequest) -> None:
        if self._service.acquire_statement_locks(
            self._session_ids[request.session_id],
            pickle.loads(request.pickled_locks),
            request.snapshot_position,
            partial(self._send_lock_reply, request.session_id),
            request.timeout_seconds,
        ):
            self.send_message(LockReply(request.session_id, None))

    def _send_lock_reply(self, session_id: int, outcome: Outcome) -> None:
        send = self.send_message if outcome.error is None else self.send_urgent_message
        send(LockReply(session_id, outcome))

    def _send_abort(self, session_id: int, outcome: Outcome) -> None:
        self.send_urgent_message(messages.SessionAbort(session_id, outcome))

    async def _answer_outcome_query(self, query: messages.OutcomeQuery) -> None:
        self._send_answer(query.request_id, await self._service.get_outcome(query.idempotency_key))

    def _handle_session_request(self, message: messages.SessionRequest, now: float) -> None:
        service = self._service
        match message:
            case messages.SessionBegin(session_id, age_seconds):
                on_abort = partial(self._send_abort, session_id)
                self._session_ids[session_id] = service.begin_session(on_abort, age_seconds)
            case messages.SessionCommit(request_id, session_id, captured, key):
                reply = partial(self._send_outcome, request_id, now)
                service.commit_session(self._session_ids.pop(session_id), pickle.loads(captured), key, reply)
            case messages.LockCancellation(session_id):
                service.cancel_session_request(self._session_ids[session_id])
            case messages.SessionClose(session_id):
                service.close_session(self._session_ids.pop(session_id))
            case messages.Migration(request_id, arguments):
                script, read_locks, position = pickle.loads(arguments)
                reply = partial(self._send_outcome, request_id, now)
                service.run_migration(script, reply, read_locks, position)
            case messages.OutcomeQuery():
                self._tasks.add(task := asyncio.create_task(self._answer_outcome_query(message)))
                task.add_done_callback(self._tasks.discard)

    def _handle_message(self, message: messages.PortRequest) -> None:
        match message:
            case messages.RelayedRequest(request_id, request):
                request.access = min(request.access, self._context.tokens.get_access(request.token))
                self._router.handle_request(_RelayedResponder(self, request_id), request)
            case messages.EpochQuery(request_id):
                assert self._context.queries.confirm_epoch is not None
                self._context.queries.confirm_epoch(partial(self._send_answer, request_id))
            case messages.SessionHostResult(request_id, result):
                self.call_replies.pop(request_id)(pickle.loads(result))
            case messages.Cancellation(request_id, cancel_key):
                self._context.cancel_statement(cancel_key)
                self._send_answer(request_id, None)
            case messages.StreamResume(request_id):
                if (responder := self.streaming.get(request_id)) and responder.stream:
                    responder.is_writable = True
                    responder.stream.resume()
            case Close(request_id):
                if (responder := self.streaming.pop(request_id, None)) and responder.stream:
                    responder.stream.close()


class _RelayedResponder(Responder):
    def __init__(self, requests: PortRequests, request_id: int) -> None:
        self.is_writable = False
        self.stream = None
        self._requests = requests
        self._request_id = request_id
        self._window_bytes = STREAM_WINDOW_BYTES

    def send_response(self, head: bytes, body: bytes) -> None:
        self._end_request(Response(self._request_id, head, body))

    def start_stream(self, stream: ResponseStream) -> None:
        self.stream = stream
        self._requests.streaming[self._request_id] = self
        self._requests.send_message(StreamStart(self._request_id))

    def write_stream(self, data: bytes) -> None:
        self._window_bytes -= len(data)
        if needs_resume := self._window_bytes <= 0:
            self.is_writable, self._window_bytes = False, STREAM_WINDOW_BYTES
        self._requests.send_message(StreamData(self._request_id, data, needs_resume))

    def close(self) -> None:
        self._end_request(Close(self._request_id))

    def _end_request(self, message: Response | Close) -> None:
        self._requests.streaming.pop(self._request_id, None)
        self._requests.send_message(message)
