"""Serves the HTTP port in a worker process."""

import asyncio
import logging
import pickle
import socket
import sys
from collections.abc import Callable
from copy import copy
from functools import partial
from itertools import count

from msgspec import msgpack

from dejima.api.context import DataContext
from dejima.api.http.connection import HttpConnection
from dejima.api.http.exchange import Request, Responder
from dejima.api.http.router import Route, Router
from dejima.api.limits import MAX_CONNECTION_COUNT
from dejima.api.listener import Listener
from dejima.api.queries import QueryCounts
from dejima.config.launch import PeerLaunch
from dejima.database.interface import Reader
from dejima.errors import ConfigurationError
from dejima.protocol.interface import ReplyCallback
from dejima.server.logs import configure_logging
from dejima.server.workers import messages
from dejima.server.workers.channel import Channel, map_shared_version
from dejima.server.workers.messages import MessageToWorker, Write, WriteOutcome
from dejima.transactions import Refusal, RefusalError, StatementResult, Status, TransactionRequest

STATISTICS_INTERVAL_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def run_worker(version_descriptor: int, channel_descriptor: int, *port_descriptors: int) -> None:
    """Serve until the peer asks for a drain or closes the channel."""
    loop, worker = asyncio.get_running_loop(), Worker(map_shared_version(version_descriptor))
    await loop.create_unix_connection(lambda: worker, sock=socket.socket(fileno=channel_descriptor))
    serving = asyncio.create_task(
        worker.serve_port([socket.socket(fileno=each) for each in port_descriptors])
    )
    closing = asyncio.create_task(worker.closed.wait())
    await next(iter(asyncio.as_completed([serving, closing])))


class Worker(Channel):
    """Implements `DataService`. Its `rules_version` is that of the last `PeerReady`."""

    name: str
    deferred_reads: list[Callable[[], None]] | None = None
    _context: DataContext

    def __init__(self, shared_version: memoryview) -> None:
        super().__init__(msgpack.Decoder(list[MessageToWorker]).decode)
        self.rules_version = -1
        self.create_reader: Callable[[], Reader] | None = None
        self._shared_version = shared_version
        self._request_ids = count()
        self._replies: dict[int, ReplyCallback] = {}
        self._relayed: dict[int, Responder] = {}
        self._configured, self._draining = asyncio.Event(), asyncio.Event()

    async def serve_port(self, sockets: list[socket.socket]) -> None:
        await self._configured.wait()
        context = self._context
        self._report_statistics(None)
        create_connection = partial(HttpConnection, _WorkerRouter(context, None).handle_request)
        listener = await Listener(context).start(create_connection, sockets, context.certificate.tls_context)
        try:
            await self._draining.wait()
            await listener.close()
        finally:
            context.queries.close()

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        request_id = next(self._request_ids)
        self._replies[request_id] = reply
        self.send_message(Write(request_id, request))

    def open_reader(self) -> Reader:
        if (create_reader := self.create_reader) is None:
            raise RefusalError(self._context.queries.not_ready)
        return create_reader()

    def find_read_refusal(self, sql: str) -> Refusal | None:
        return self._context.queries.not_ready if self.create_reader is None else None

    def is_ready(self) -> bool:
        return self._shared_version[0] == self.rules_version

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
            case messages.Credentials(launch):
                self._load_credentials(launch)
            case messages.PeerReady(version, factory):
                # A query thread reads the version first.
                self.create_reader = None if factory is None else pickle.loads(factory)
                self.rules_version = version
            case messages.Drain():
                self._draining.set()

    def _load_credentials(self, launch: PeerLaunch) -> None:
        try:
            if self._configured.is_set():
                return self._context.prepare_reload(launch)()
            configure_logging(launch.name)
            self.name = launch.name
            self._context = DataContext(self, launch)
            self._configured.set()
        except ConfigurationError as error:
            logger.error("http_worker_failed", extra={"cause": str(error)})
            sys.exit(1)

    def _end_relay(self, request_id: int) -> Responder:
        connection = self._relayed.pop(request_id)
        connection.stream = None
        return connection

    def _report_statistics(self, reported_counts: QueryCounts | None) -> None:
        if (counts := copy(self._context.queries.counts)) != reported_counts:
            self.send_message(messages.Statistics(counts))
        self._loop.call_later(STATISTICS_INTERVAL_SECONDS, self._report_statistics, counts)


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
        if not self._service.is_ready() or self._service.create_reader is None:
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
