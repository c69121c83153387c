"""A worker process: its channel to the peer, and the parts that it starts."""

import asyncio
import socket
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from dejima.runtime.memory import compact_heap_when_idle
from dejima.server.logs import configure_logging
from dejima.server.workers import messages
from dejima.server.workers.endpoints import WorkerEndpoint
from dejima.server.workers.messages import MessageToWorker, Notices, StartJob, WriteOutcome
from dejima.server.workers.scaling import UtilizationMeter
from dejima.server.workers.shared_memory import SharedCounters

if TYPE_CHECKING:
    from dejima.server.workers.attached_adapter import AttachedAdapter
    from dejima.server.workers.attempt_host import AttemptHost
    from dejima.server.workers.link_to_peer import LinkToPeer
    from dejima.server.workers.ports import WorkerPorts
    from dejima.server.workers.transport import WorkerTransport

HEARTBEAT_INTERVAL_SECONDS = 1.0


async def run_worker(index: int, counters_descriptor: int, *socket_descriptors: int) -> None:
    """Run until a drain has ended, the channel closes or a part fails."""
    channel_socket, descriptor_socket, *port_sockets = (
        socket.socket(fileno=each) for each in socket_descriptors
    )
    worker = Worker(index, SharedCounters(counters_descriptor), descriptor_socket, port_sockets)
    await asyncio.get_running_loop().create_unix_connection(lambda: worker, sock=channel_socket)
    tasks = [asyncio.create_task(worker.run_parts()), asyncio.create_task(worker.closed.wait())]
    await next(iter(asyncio.as_completed(tasks)))


class Worker(WorkerEndpoint):
    _attempts: "AttemptHost"

    def __init__(
        self,
        index: int,
        counters: SharedCounters,
        descriptor_socket: socket.socket,
        port_sockets: list[socket.socket],
    ) -> None:
        super().__init__(index, counters, serves_ports=bool(port_sockets))
        self._port_sockets = port_sockets
        self._descriptor_socket = descriptor_socket
        self._network: WorkerTransport | None = None
        self._ports: WorkerPorts | None = None
        self._adapter: AttachedAdapter | None = None
        self._configured = asyncio.Event()

    async def run_parts(self) -> None:
        await self._configured.wait()
        tasks = [asyncio.create_task(compact_heap_when_idle()), asyncio.create_task(self._start_serving())]
        if self._adapter is not None:
            tasks.append(asyncio.create_task(self._adapter.maintain_link()))
        await next(iter(asyncio.as_completed(tasks)))

    def handle_messages(self, batch: list[MessageToWorker]) -> None:
        for message in batch:
            if type(message) is WriteOutcome:
                self.replies.pop(message.request_id)(message.outcome)
            elif type(message) is Notices:
                self._call_guarded(self._attempts.handle_notices, message)
            elif type(message) is StartJob:
                assert self._adapter is not None and self._adapter.link is not None
                self._adapter.link.update_adapter(message.adapter_update)
                self._loop.call_soon(self._call_guarded, self._adapter.link.start_job, message)
            elif isinstance(message, messages.PortMessage):
                assert self._ports is not None
                self._ports.handle_message(message)
            elif not self._transport.is_closing():
                self._call_guarded(self._handle_message, message)

    def _call_guarded(self, handler: Callable[[Any], None], message: MessageToWorker) -> None:
        try:
            handler(message)
        except Exception as error:
            self.report_failure(error)

    def _handle_message(self, message: MessageToWorker) -> None:
        match message:
            case messages.UrgentMessageEnd():
                self._count_urgent_message()
                if self._network is not None:
                    self._network.deliver_held_frames()
            case messages.NetworkState():
                assert self._network is not None
                self._network.handle_state(message)
            case messages.Answer(request_id, value):
                self.replies.pop(request_id)(value)
            case messages.ObservedNames():
                assert self._adapter is not None and self._adapter.link is not None
                self._adapter.link.add_names(message)
            case messages.AdapterChange():
                assert self._adapter is not None
                self._adapter.handle_change(message)
            case messages.Configuration():
                self._configure_parts(message)

    def _configure_parts(self, configuration: messages.Configuration) -> None:
        self.launch = launch = configuration.launch
        if self._configured.is_set():
            return self._ports.reload_credentials() if self._ports else None
        configure_logging(launch.name)
        if configuration.has_adapter:
            from dejima.server.workers.attached_adapter import AttachedAdapter  # It needs psycopg.

            self._adapter = AttachedAdapter(self, self.report_failure, runs_trials=not self._port_sockets)
            if configuration.evaluates_attempts:
                from dejima.server.workers.transport import WorkerTransport

                self._network = WorkerTransport(self, self._descriptor_socket)
                self._adapter.on_attached = self._host_attempts
        if self._port_sockets:
            from dejima.server.workers.ports import WorkerPorts

            self._ports = WorkerPorts(
                self, self._port_sockets, configuration.http_socket_count, self._adapter
            )
        self._configured.set()

    def _host_attempts(self, link: "LinkToPeer") -> None:
        from dejima.server.workers.attempt_host import AttemptHost

        assert self._network is not None
        self._attempts = AttemptHost(link, self._network, self.report_failure)

    async def _start_serving(self) -> None:
        await self.wait_until_current()
        if self._adapter is not None:
            await self._adapter.wait_until_compiled()
        self._send_heartbeat(UtilizationMeter())
        await (self.closed.wait() if self._ports is None else self._ports.serve_until_drained())

    def _send_heartbeat(self, meter: UtilizationMeter) -> None:
        query_counts = None if self._ports is None else self._ports.context.queries.counts
        self.send_message(messages.Heartbeat(meter.measure_utilization(), query_counts))
        self._loop.call_later(HEARTBEAT_INTERVAL_SECONDS, self._send_heartbeat, UtilizationMeter())
