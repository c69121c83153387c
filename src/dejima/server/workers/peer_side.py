"""Executes the requests of one client worker in the peer process."""

import asyncio
import pickle
import select
import socket
from collections.abc import Callable
from functools import partial
from itertools import count
from time import monotonic
from typing import Any

from msgspec import msgpack

from dejima.frontends.http.exchange import Responder, ResponseStream
from dejima.frontends.server import ClientApis
from dejima.model.transactions import Outcome
from dejima.server.service import RunningPeer
from dejima.server.workers import messages
from dejima.server.workers.channel import Channel
from dejima.server.workers.messages import (
    Close,
    LockReply,
    LockRequest,
    MessageToPeer,
    MessageToWorker,
    Response,
    StreamData,
    StreamStart,
    Write,
    WriteOutcome,
)
from dejima.server.workers.shared_memory import SharedCounters

STREAM_WINDOW_BYTES = 64 << 10
WATCHDOG_INTERVAL_SECONDS = 1.0
MAX_SILENT_INTERVAL_COUNT = 4
"""A worker that is silent for longer while the peer's adapter waits for it is replaced."""

_decoder = msgpack.Decoder(list[MessageToPeer])


class ChannelToWorker(Channel):
    def __init__(
        self,
        service: RunningPeer,
        apis: ClientApis,
        channel_socket: socket.socket,
        counters: SharedCounters,
        worker_index: int,
    ) -> None:
        super().__init__(_decoder.decode)
        self.worker_index = worker_index
        self.started = asyncio.Event()
        self.streaming: dict[int, Responder] = {}
        self._service = service
        self._context = apis.context
        self._router = apis.router
        self._counters = counters
        counters.urgent_message_counts[worker_index] = counters.sql_connection_counts[worker_index] = 0
        counters.http_connection_counts[worker_index] = 0
        self._session_ids: dict[int, int] = {}
        """The peer's identifier of each open session, by that of the worker."""
        self._call_ids = count()
        self._call_replies: dict[int, Callable[[Any], None]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._silent_interval_count = 0
        self._hangup = select.poll()
        self._hangup.register(channel_socket, select.POLLRDHUP)
        self._check_heartbeat()

    def send_urgent_message(self, message: MessageToWorker) -> None:
        """From now until it has handled `message`, the worker starts no statement and answers no query."""
        self._counters.urgent_message_counts[self.worker_index] += not self.closed.is_set()
        self.send_message(message)
        self.send_message(messages.UrgentMessageEnd())

    def call_session_host(
        self, method_name: str, pickled_arguments: bytes, reply: Callable[[Any], None]
    ) -> None:
        """Reply with the method's result, or with None if the worker exits first."""
        self._call_replies[call_id := next(self._call_ids)] = reply
        self.send_message(messages.SessionHostCall(call_id, method_name, pickled_arguments))

    def handle_messages(self, batch: list[MessageToPeer]) -> None:
        if self._hangup.poll(0):
            # The clients of a dead worker retry. If a retry has been refused, the first copy must not run.
            return
        self._silent_interval_count = 0
        submit, now = self._service.submit, monotonic()
        for message in batch:
            if type(message) is Write:
                submit(message.request, partial(self._send_outcome, message.request_id, now))
            elif type(message) is LockRequest:
                self._acquire_locks(message)
            elif isinstance(message, messages.SessionRequest):
                self._handle_session_request(message, now)
            else:
                self._handle_message(message)
        self.flush_messages()  # Grants must not wait for the poll.

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        for request_id in list(self.streaming):
            self._handle_message(Close(request_id))
        for session_id in self._session_ids.values():
            self._service.close_session(session_id)
        for reply in self._call_replies.values():
            reply(None)
        if self.started.is_set():
            self._context.query_counts[self].queued_count = 0

    def _check_heartbeat(self) -> None:
        self._silent_interval_count = self._silent_interval_count + 1 if self._call_replies else 0
        if self._silent_interval_count > MAX_SILENT_INTERVAL_COUNT:
            self._transport.abort()
        elif not self.closed.is_set():
            self._loop.call_later(WATCHDOG_INTERVAL_SECONDS, self._check_heartbeat)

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

    def _commit_session(self, commit: messages.SessionCommit, now: float) -> None:
        service, session_id = self._service, self._session_ids.pop(commit.session_id)
        if commit.sequence_names:
            service.get_postgresql_adapter().store.sequences.logged_names.update(commit.sequence_names)

        def reply(outcome: Outcome | None) -> None:
            if outcome is None:
                self._session_ids[commit.session_id] = session_id
                self._send_answer(commit.request_id, None)
            else:
                self._send_outcome(commit.request_id, now, outcome)

        captured, key = pickle.loads(commit.pickled_captured), commit.idempotency_key
        if commit.pickled_locks is None:
            service.commit_session(session_id, captured, key, reply)
        else:
            lock_reply = partial(self._send_lock_reply, commit.session_id)
            service.try_commit_session(
                session_id, pickle.loads(commit.pickled_locks), lock_reply, captured, key, reply
            )

    def _handle_session_request(self, message: messages.SessionRequest, now: float) -> None:
        service = self._service
        match message:
            case messages.SessionBegin(session_id, age_seconds):
                on_abort = partial(self._send_abort, session_id)
                self._session_ids[session_id] = service.begin_session(on_abort, age_seconds)
            case messages.SessionCommit():
                self._commit_session(message, now)
            case messages.LockCancellation(session_id):
                service.cancel_session_request(self._session_ids[session_id])
            case messages.SessionClose(session_id) if session_id in self._session_ids:
                service.close_session(self._session_ids.pop(session_id))
            case messages.Migration(request_id, arguments):
                script, read_locks, position = pickle.loads(arguments)
                reply = partial(self._send_outcome, request_id, now)
                service.run_migration(script, reply, read_locks, position)
            case messages.OutcomeQuery():
                self._tasks.add(task := asyncio.create_task(self._answer_outcome_query(message)))
                task.add_done_callback(self._tasks.discard)

    def _handle_message(self, message: MessageToPeer) -> None:
        match message:
            case messages.RelayedRequest(request_id, request):
                request.access = min(request.access, self._context.tokens.get_access(request.token))
                self._router.handle_request(_RelayedResponder(self, request_id), request)
            case messages.EpochQuery(request_id):
                assert self._context.queries.confirm_epoch is not None
                self._context.queries.confirm_epoch(partial(self._send_answer, request_id))
            case messages.SessionHostResult(request_id, result):
                self._call_replies.pop(request_id)(pickle.loads(result))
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
            case messages.Statistics(query_counts):
                self.started.set()
                self._context.query_counts[self] = query_counts


class _RelayedResponder(Responder):
    def __init__(self, channel: ChannelToWorker, request_id: int) -> None:
        self.is_writable = False
        self.stream = None
        self._channel = channel
        self._request_id = request_id
        self._window_bytes = STREAM_WINDOW_BYTES

    def send_response(self, head: bytes, body: bytes) -> None:
        self._end_request(Response(self._request_id, head, body))

    def start_stream(self, stream: ResponseStream) -> None:
        self.stream = stream
        self._channel.streaming[self._request_id] = self
        self._channel.send_message(StreamStart(self._request_id))

    def write_stream(self, data: bytes) -> None:
        self._window_bytes -= len(data)
        if needs_resume := self._window_bytes <= 0:
            self.is_writable, self._window_bytes = False, STREAM_WINDOW_BYTES
        self._channel.send_message(StreamData(self._request_id, data, needs_resume))

    def close(self) -> None:
        self._end_request(Close(self._request_id))

    def _end_request(self, message: Response | Close) -> None:
        self._channel.streaming.pop(self._request_id, None)
        self._channel.send_message(message)
