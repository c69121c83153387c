"""The peer's end of the channel to one worker."""

import logging
import os
import pickle
import select
import socket
from typing import TYPE_CHECKING

from dejima.server.workers import messages
from dejima.server.workers.adapter_link import LinkToWorker
from dejima.server.workers.endpoints import PeerEndpoint
from dejima.server.workers.messages import MessageToPeer
from dejima.server.workers.shared_memory import SharedCounters

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase
    from dejima.server.workers.attempt_router import AttemptRouter
    from dejima.server.workers.job_runner import WorkerJobRunner
    from dejima.server.workers.port_requests import PortRequests

WATCHDOG_INTERVAL_SECONDS = 0.5
"""Checks are counted instead of seconds, so that a pause of both processes does not end the worker."""
MAX_SILENT_TRIAL_CHECK_COUNT = 5
MAX_SILENT_PORT_CHECK_COUNT = 9

logger = logging.getLogger(__name__)


class ChannelToWorker(PeerEndpoint):
    """Closes itself if the worker stalls."""

    def __init__(self, index: int, pid: int, channel_socket: socket.socket, counters: SharedCounters) -> None:
        super().__init__(index, counters)
        self._pid = pid
        self.is_started = self.has_stalled = False
        self.utilization = 0.0
        self.ports: PortRequests | None = None
        """Set if the worker serves the client ports."""
        self.job_runner: WorkerJobRunner | None = None
        """Set if the worker runs trials."""
        self.attempts: AttemptRouter | None = None
        """Set if the worker also evaluates attempts."""
        self.link: LinkToWorker | None = None
        """Set while the worker is attached to the peer's current adapter."""
        self._adapter: PostgresqlDatabase | None = None
        self._adapter_version = 0
        self._is_working = False
        """Whether `job_runner` and `attempts` have `link`."""
        counters.sql_connection_counts[index] = counters.http_connection_counts[index] = 0
        self._silent_check_count = 0
        self._hangup = select.poll()
        self._hangup.register(channel_socket, select.POLLRDHUP)
        self._loop.call_later(WATCHDOG_INTERVAL_SECONDS, self._check_heartbeat)

    def change_adapter(self, adapter: "PostgresqlDatabase | None") -> None:
        self._end_link()
        self._adapter, self._adapter_version = adapter, self._adapter_version + 1
        attachment = None if adapter is None else pickle.dumps(adapter.create_attachment())
        self.send_urgent_message(messages.AdapterChange(self._adapter_version, attachment))

    @property
    def takes_jobs(self) -> bool:
        return self.job_runner is not None and self.link in self.job_runner.links

    def drain_work(self) -> bool:
        """Give the worker no more work, and return whether it has finished what it had."""
        if self.link is None or self.job_runner is None or not self._is_working:
            return True
        self.job_runner.drain_link(self.link)
        return (self.attempts is None or self.attempts.drain_link(self.index)) and not self.link.running_jobs

    def handle_messages(self, batch: list[MessageToPeer]) -> None:
        self._silent_check_count, ports = 0, self.ports
        if ports is not None and self._hangup.poll(0):
            # The clients of a dead worker retry. If a retry has been refused, the first copy must not run.
            return
        for message in batch:
            if ports is not None and isinstance(message, messages.PortRequest):
                ports.handle_request(message)
            elif self.attempts is not None and isinstance(message, messages.AttemptMessage):
                self.attempts.handle_message(self.index, message)
            elif isinstance(message, messages.AdapterReport):
                if self.link is not None:
                    self.link.handle_message(message)
            else:
                self._handle_message(message)
        self.flush_messages()  # Grants must not wait for the poll.

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self._end_link()
        if self.ports is not None:
            self.ports.close()

    def _handle_message(self, message: MessageToPeer) -> None:
        match message:
            case messages.Heartbeat(utilization, query_counts):
                self.is_started, self.utilization = True, utilization
                if self.ports is not None and query_counts is not None:
                    self.ports.record_query_counts(query_counts)
            case messages.BackendPids(pids) if self.link is not None:
                self.link.adapter.attached_backend_pids[self.index] = pids
            case messages.AdapterAttached(self._adapter_version) if self._adapter is not None:
                self.link = LinkToWorker(self, self._adapter)
                if self.job_runner is not None and self._adapter.can_attach_trials():
                    self._is_working = True
                    self.job_runner.add_link(self.link)
                    if self.attempts is not None:
                        self.attempts.add_link(self.index, self.link)
                    logger.info("trial_worker_ready", extra={"pid": self._pid})

    def _end_link(self) -> None:
        link, self.link = self.link, None
        if link is not None and self.job_runner is not None and self._is_working:
            self._is_working = False
            self.job_runner.remove_link(link)
            self._loop.call_soon(self.job_runner.resubmit_jobs, link)
            if self.attempts is not None:
                self.attempts.remove_link(self.index)

    def _check_heartbeat(self) -> None:
        """A worker that compiles rules is silent too, but the peer does not wait for it."""
        if self.closed.is_set():
            return
        is_awaited = self._is_working or (self.ports is not None and bool(self.ports.call_replies))
        is_stopped = os.waitid(os.P_PID, self._pid, os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT)
        self._silent_check_count = self._silent_check_count + 1 if is_awaited or is_stopped else 0
        max_count = MAX_SILENT_TRIAL_CHECK_COUNT if self._is_working else MAX_SILENT_PORT_CHECK_COUNT
        if self._silent_check_count > max_count:
            self.has_stalled = True
            self._transport.abort()
        self._loop.call_later(WATCHDOG_INTERVAL_SECONDS, self._check_heartbeat)
