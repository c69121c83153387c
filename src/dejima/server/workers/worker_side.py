"""Serves the client ports in a worker process."""

import asyncio
import logging
import pickle
import re
import socket
import sys
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import TYPE_CHECKING, Any

from msgspec import msgpack

from dejima.engine.interface import Reader
from dejima.errors import ConfigurationError
from dejima.frontends.context import DataContext, RelayContext
from dejima.frontends.http.connection import HttpConnection
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.router import Route, Router
from dejima.frontends.limits import MAX_CONNECTION_COUNT
from dejima.frontends.listener import Listener
from dejima.model.transactions import Refusal, RefusalError, StatementResult, Status, TransactionRequest
from dejima.protocol.interface import ReplyCallback
from dejima.server.logs import configure_logging
from dejima.server.partial_copies import find_partial_read_refusal
from dejima.server.workers import messages
from dejima.server.workers.acceptor import BalancingAcceptor
from dejima.server.workers.channel import Channel
from dejima.server.workers.messages import MessageToWorker, Write, WriteOutcome
from dejima.server.workers.shared_memory import SharedCounters

if TYPE_CHECKING:
    from dejima.server.workers.session_service import WorkerSessionService

STATISTICS_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def run_worker(counters_descriptor: int, channel_descriptor: int, *port_descriptors: int) -> None:
    """Serve until the peer asks for a drain or closes the channel."""
    loop, worker = asyncio.get_running_loop(), Worker(SharedCounters(counters_descriptor))
    await loop.create_unix_connection(lambda: worker, sock=socket.socket(fileno=channel_descriptor))
    serving = asyncio.create_task(
        worker.serve_ports([socket.socket(fileno=each) for each in port_descriptors])
    )
    closing = asyncio.create_task(worker.closed.wait())
    await next(iter(asyncio.as_completed([serving, closing])))


class Worker(Channel):
    """Implements `DataService`. Its `rules_version` counts the `PeerState` messages."""

    name: str
    deferred_reads: list[Callable[[], None]] | None = None
    _context: DataContext

    def __init__(self, counters: SharedCounters) -> None:
        super().__init__(msgpack.Decoder(list[MessageToWorker]).decode)
        self.counters = counters
        self.rules_version = 0
        self.peer_state = messages.PeerState()
        self.create_reader: Callable[[], Reader] | None = None
        self._partial_copy_pattern: re.Pattern[str] | None = None
        self._sessions: WorkerSessionService | None = None
        self._urgent_count = 0
        self._request_ids = count()
        self._replies: dict[int, Callable[[Any], None]] = {}
        self._relayed: dict[int, Responder] = {}
        self._configured, self._draining, self._has_urgent_message = (asyncio.Event() for _ in range(3))

    async def serve_ports(self, sockets: list[socket.socket]) -> None:
        await self._configured.wait()
        context, http_count = self._context, self._http_socket_count
        self._report_statistics()
        create_connection = partial(HttpConnection, _WorkerRouter(context, None).handle_request)
        listeners = [
            await Listener(context, self.counters.http_connection_counts, self._index).start(
                create_connection, sockets[:http_count], context.certificate.tls_context
            )
        ]
        tasks: list[asyncio.Task[Any]] = [asyncio.create_task(self._draining.wait())]
        acceptors = []
        if self._sessions is not None:
            from dejima.frontends.pgwire.server import SqlServer

            counts = self.counters.sql_connection_counts
            server = SqlServer(context, RelayContext(self._sessions, context.queries, lambda *_: None))
            listener = await Listener(context, counts, self._index).start(server.create_connection, [])
            create_protocol = partial(server.create_connection, listener)
            acceptors = [
                BalancingAcceptor(each, create_protocol, lambda: counts[self._index] > min(counts))
                for each in sockets[http_count:]
            ]
            listeners.append(listener)
            tasks.append(asyncio.create_task(self._sessions.maintain_adapter()))
        try:
            await next(iter(asyncio.as_completed(tasks)))
            for acceptor in acceptors:
                acceptor.close()
            await asyncio.gather(*(each.close() for each in listeners))
        finally:
            context.queries.close()

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        self.send_message(Write(self.register_reply(reply), request))

    def open_reader(self) -> Reader:
        if (create_reader := self.create_reader) is None:
            raise RefusalError(self._context.queries.not_ready)
        return create_reader()

    def find_read_refusal(self, sql: str) -> Refusal | None:
        return self._context.queries.not_ready if self.create_reader is None else None

    def is_ready(self) -> bool:
        return self.peer_state.is_ready and self.is_current()

    def is_current(self) -> bool:
        """Return whether this process has handled every urgent message of the peer."""
        return self._sent_urgent_count[0] == self._urgent_count

    async def wait_until_current(self) -> None:
        """Wait for the urgent messages that the peer has sent so far."""
        expected_count = self._sent_urgent_count[0]
        while self._urgent_count < expected_count:
            self._has_urgent_message.clear()
            await self._has_urgent_message.wait()

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        return self._partial_copy_pattern

    def find_partial_read_refusal(self, sql: str) -> Refusal | None:
        pattern = self._partial_copy_pattern
        return None if pattern is None else find_partial_read_refusal(pattern, sql, self.name)

    def register_reply(self, reply: Callable[[Any], None]) -> int:
        """Return the `request_id` whose `WriteOutcome` or `Answer` goes to `reply`."""
        request_id = next(self._request_ids)
        self._replies[request_id] = reply
        return request_id

    def ask_peer(self, question: messages.Question) -> asyncio.Future[Any]:
        """Assign the `request_id` of `question`, and return the value of its `Answer`."""
        answer = self._loop.create_future()
        question.request_id = self.register_reply(answer.set_result)
        self.send_message(question)
        return asyncio.shield(answer)

    def count_open_requests(self) -> int:
        """Include those whose client has disconnected: they stay in memory until the peer answers."""
        return len(self._replies) + len(self._relayed)

    def relay_request(self, connection: Responder, request: Request) -> None:
        request_id = next(self._request_ids)
        self._relayed[request_id] = connection
        self.send_message(messages.RelayedRequest(request_id, request))

    def abandon_stream(self, request_id: int) -> None:
        del self._relayed[request_id]
        self.send_message(messages.Close(request_id))

    def handle_messages(self, batch: list[MessageToWorker]) -> None:
        for message in batch:
            if type(message) is WriteOutcome:
                self._replies.pop(message.request_id)(message.outcome)
            elif isinstance(message, messages.SessionMessage):
                assert self._sessions is not None
                self._sessions.handle_message(message)
            else:
                self._handle_message(message)

    def _handle_message(self, message: MessageToWorker) -> None:
        match message:
            case messages.Response(request_id, head, body) if request_id in self._relayed:
                self._end_relay(request_id).send_response(head, body)
            case messages.Close(request_id) if request_id in self._relayed:
                self._end_relay(request_id).close()
            case messages.StreamStart(request_id):
                self._relayed[request_id].start_stream(_RelayedStream(self, request_id))
            case messages.StreamData(request_id, data, needs_resume) if request_id in self._relayed:
                connection = self._relayed[request_id]
                connection.write_stream(data)
                if needs_resume and connection.is_writable:
                    self.send_message(messages.StreamResume(request_id))
            case messages.Answer(request_id, value):
                self._replies.pop(request_id)(value)
            case messages.Cancellation(_, cancel_key) if cancel_key in self._context.cancel_functions:
                self._context.cancel_functions[cancel_key]()
            case messages.Credentials():
                self._load_credentials(message)
            case messages.PeerState(_, factory, pattern):
                # A query thread reads the version first.
                self.create_reader = None if factory is None else pickle.loads(factory)
                self._partial_copy_pattern = None if pattern is None else pickle.loads(pattern)
                self.peer_state = message
                self.rules_version += 1
            case messages.UrgentMessageEnd():
                self._urgent_count += 1
                self._has_urgent_message.set()
            case messages.Drain():
                self._draining.set()

    def _load_credentials(self, credentials: messages.Credentials) -> None:
        launch = credentials.launch
        try:
            if self._configured.is_set():
                return self._context.prepare_reload(launch)()
            configure_logging(launch.name)
            self.name = launch.name
            self._context = DataContext(self, launch)
            self._context.queries.is_in_takeover = lambda: self.peer_state.is_in_takeover
        except ConfigurationError as error:
            logger.error("http_worker_failed", extra={"cause": str(error)})
            sys.exit(1)
        self._index, self._http_socket_count = credentials.worker_index, credentials.http_socket_count
        self._sent_urgent_count = self.counters.urgent_message_counts[self._index :]
        self._context.forward_cancellation = lambda key: self.ask_peer(messages.Cancellation(0, key))
        if launch.replica_count > 1:
            self._context.queries.confirm_epoch = self._confirm_epoch
        if launch.has_sql_workers:
            from dejima.server.workers.session_service import WorkerSessionService

            self._sessions = WorkerSessionService(self)
        self._configured.set()

    def _confirm_epoch(self, reply: Callable[[bool], None]) -> None:
        self.send_message(messages.EpochQuery(self.register_reply(reply)))

    def _end_relay(self, request_id: int) -> Responder:
        connection = self._relayed.pop(request_id)
        connection.stream = None
        return connection

    def _report_statistics(self) -> None:
        self.send_message(messages.Statistics(self._context.queries.counts))
        self._loop.call_later(STATISTICS_INTERVAL_SECONDS, self._report_statistics)


class _WorkerRouter(Router):
    """Relays what it cannot answer, so that only the peer decides that it is not ready."""

    _service: Worker

    def handle_request(self, connection: Responder, request: Request) -> None:
        if self._service.count_open_requests() >= MAX_CONNECTION_COUNT:
            message = f"too many requests wait for the peer: max_connection_count={MAX_CONNECTION_COUNT}"
            refusal = Refusal(Status.OVERLOADED, "too_many_connections", message, self._service.name)
            return connection.send_refusal(refusal)
        if not self._service.is_ready():
            return self._service.relay_request(connection, request)
        super().handle_request(connection, request)

    def _handle_unmatched_request(self, connection: Responder, request: Request, route: Route | None) -> None:
        self._service.relay_request(connection, request)

    def _execute_query(self, connection: Responder, request: Request) -> None:
        if self._service.create_reader is None:
            return self._service.relay_request(connection, request)
        super()._execute_query(connection, request)

    def _send_rows(self, connection: Responder, request: Request, result: StatementResult | Refusal) -> None:
        # The query may have used outdated views on a migrated database, or seen a partial copy.
        is_outdated = not self._service.is_ready() or result is self._queries.not_ready
        if is_outdated or self._service.create_reader is None:
            return self._service.relay_request(connection, request)
        super()._send_rows(connection, request, result)


class _RelayedStream:
    def __init__(self, worker: Worker, request_id: int) -> None:
        self._worker = worker
        self._request_id = request_id

    def resume(self) -> None:
        self._worker.send_message(messages.StreamResume(self._request_id))

    def close(self) -> None:
        self._worker.abandon_stream(self._request_id)
