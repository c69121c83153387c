"""Serves the client ports in a worker process."""

import asyncio
import pickle
import re
import socket
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import TYPE_CHECKING

from dejima.engine.interface import Reader
from dejima.frontends.context import DataContext, RelayContext
from dejima.frontends.http.connection import HttpConnection
from dejima.frontends.http.exchange import Request, Responder
from dejima.frontends.http.router import Route, Router
from dejima.frontends.limits import MAX_CONNECTION_COUNT
from dejima.frontends.listener import Listener
from dejima.model.transactions import Refusal, RefusalError, StatementResult, Status, TransactionRequest
from dejima.protocol.interface import ReplyCallback
from dejima.server.partial_copies import find_partial_read_refusal
from dejima.server.workers import messages
from dejima.server.workers.endpoints import WorkerEndpoint
from dejima.server.workers.messages import Write

if TYPE_CHECKING:
    from dejima.server.workers.attached_adapter import AttachedAdapter
    from dejima.server.workers.session_service import WorkerSessionService


class WorkerPorts:
    """Implements `DataService`. Its `rules_version` counts the `PeerState` messages."""

    deferred_reads: list[Callable[[], None]] | None = None

    def __init__(
        self,
        worker: WorkerEndpoint,
        sockets: list[socket.socket],
        http_socket_count: int,
        adapter: "AttachedAdapter | None",
    ) -> None:
        """The `sockets` after the first `http_socket_count` are those of the SQL port."""
        self.name = worker.launch.name
        self.is_current = worker.is_current
        self.wait_until_current = worker.wait_until_current
        self.send_message = worker.send_message
        self.rules_version = 0
        self.peer_state = messages.PeerState()
        self.create_reader: Callable[[], Reader] | None = None
        self._worker = worker
        self._http_sockets, self._sql_sockets = sockets[:http_socket_count], sockets[http_socket_count:]
        self._partial_copy_pattern: re.Pattern[str] | None = None
        self._request_ids = count()
        self._relayed: dict[int, Responder] = {}
        self._draining = asyncio.Event()
        self.context = DataContext(self, worker.launch)
        self.context.queries.is_in_takeover = lambda: self.peer_state.is_in_takeover
        self.context.forward_cancellation = lambda key: worker.ask_peer(messages.Cancellation(0, key))
        if worker.launch.replica_count > 1:
            self.context.queries.confirm_epoch = self._confirm_epoch
        self._sessions: WorkerSessionService | None = None
        if self._sql_sockets:
            from dejima.server.workers import session_service

            assert adapter is not None
            self._sessions = session_service.WorkerSessionService(worker, self, adapter)

    async def serve_until_drained(self) -> None:
        context, worker = self.context, self._worker
        index, counters, worker_count = worker.index, worker.counters, worker.launch.http_workers
        create_connection = partial(HttpConnection, _WorkerRouter(context, None).handle_request)
        listeners = [
            await Listener(context, counters.http_connection_counts[:worker_count], index).start(
                create_connection, self._http_sockets, context.certificate.tls_context
            )
        ]
        if self._sessions is not None:
            from dejima.frontends.pgwire.server import SqlServer

            counts = counters.sql_connection_counts[:worker_count]
            server = SqlServer(context, RelayContext(self._sessions, context.queries, lambda *_: None))
            listener = Listener(context, counts, index)
            listeners.append(
                await listener.start(server.create_connection, self._sql_sockets, is_balanced=True)
            )
        try:
            await self._draining.wait()
            await asyncio.gather(*(each.close() for each in listeners))
        finally:
            context.queries.close()

    def reload_credentials(self) -> None:
        self.context.prepare_reload(self._worker.launch)()

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None:
        self.send_message(Write(self._worker.register_reply(reply), request))

    def open_reader(self) -> Reader:
        if (create_reader := self.create_reader) is None:
            raise RefusalError(self.context.queries.not_ready)
        return create_reader()

    def find_read_refusal(self, sql: str) -> Refusal | None:
        return self.context.queries.not_ready if self.create_reader is None else None

    def is_ready(self) -> bool:
        return self.peer_state.is_ready and self.is_current()

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        return self._partial_copy_pattern

    def find_partial_read_refusal(self, sql: str) -> Refusal | None:
        pattern = self._partial_copy_pattern
        return None if pattern is None else find_partial_read_refusal(pattern, sql, self.name)

    def count_open_requests(self) -> int:
        """Include those whose client has disconnected: they stay in memory until the peer answers."""
        return len(self._worker.replies) + len(self._relayed)

    def relay_request(self, connection: Responder, request: Request) -> None:
        request_id = next(self._request_ids)
        self._relayed[request_id] = connection
        self.send_message(messages.RelayedRequest(request_id, request))

    def abandon_stream(self, request_id: int) -> None:
        del self._relayed[request_id]
        self.send_message(messages.Close(request_id))

    def handle_message(self, message: messages.PortMessage) -> None:
        if isinstance(message, messages.SessionMessage):
            assert self._sessions is not None
            return self._sessions.handle_message(message)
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
            case messages.Cancellation(_, cancel_key) if cancel_key in self.context.cancel_functions:
                self.context.cancel_functions[cancel_key]()
            case messages.PeerState(_, factory, pattern):
                # A query thread reads the version first.
                self.create_reader = None if factory is None else pickle.loads(factory)
                self._partial_copy_pattern = None if pattern is None else pickle.loads(pattern)
                self.peer_state = message
                self.rules_version += 1
            case messages.Drain():
                self._draining.set()

    def _confirm_epoch(self, reply: Callable[[bool], None]) -> None:
        self.send_message(messages.EpochQuery(self._worker.register_reply(reply)))

    def _end_relay(self, request_id: int) -> Responder:
        connection = self._relayed.pop(request_id)
        connection.stream = None
        return connection


class _WorkerRouter(Router):
    """Relays what it cannot answer, so that only the peer decides that it is not ready."""

    _service: WorkerPorts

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
    def __init__(self, ports: WorkerPorts, request_id: int) -> None:
        self._ports = ports
        self._request_id = request_id

    def resume(self) -> None:
        self._ports.send_message(messages.StreamResume(self._request_id))

    def close(self) -> None:
        self._ports.abandon_stream(self._request_id)
