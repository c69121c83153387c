"""The event loop of one proxy process, which forwards TCP data after each link's delay.

It uses epoll directly. The timers of asyncio have a resolution of 1 ms, which is 40% of a typical delay, and
its transports do not return the kernel's receive timestamp (journal/link-delay.md).
"""

import heapq
import itertools
import math
import select
import socket
import struct
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from functools import partial

from dejima.tools.ports import LOOPBACK

CHUNK_BYTES = 1 << 16
MAX_QUEUED_CHUNK_COUNT = 4096
LATENESS_BUCKET_SECONDS = 1e-5

_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)

Link = tuple[str, str]
"""(sender, receiver)."""


@dataclass
class RelayStatistics:
    cpu_seconds: float
    lateness_counts: Counter[int]
    """Delivered chunks by the time from their due time to their delivery, in `LATENESS_BUCKET_SECONDS`."""


@dataclass(slots=True)
class _LinkState:
    is_blocked: bool = False
    delay_seconds: float = 0.0


@dataclass(slots=True, eq=False)
class _Endpoint:
    """One of the two sockets of a relayed connection, with the data that is queued for it."""

    socket: socket.socket
    link: _LinkState
    """The link whose receiver is connected to `socket`."""
    opposite: "_Endpoint" = field(init=False)
    chunks: deque[tuple[float, bytes]] = field(default_factory=deque)
    """Each has its due time. An empty chunk closes `socket`."""
    is_reading: bool = True
    """False after the end of the stream from `socket`."""
    is_full: bool = False
    """Whether the send buffer of `socket` refused data."""
    is_closed: bool = False
    event_mask: int = 0


class Relay:
    """Times are Unix times, because the kernel's receive timestamps are."""

    def __init__(self, target_ports: Mapping[Link, int]) -> None:
        self._epoll = select.epoll()  # `select` requires a low descriptor, so this precedes the listeners.
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._links = {link: _LinkState() for pair in target_ports for link in (pair, pair[::-1])}
        self._endpoints: set[_Endpoint] = set()
        self._blocked_clients: list[tuple[Link, int, socket.socket]] = []
        self._timers: list[tuple[float, int, _Endpoint]] = []
        self._timer_ids = itertools.count()
        self._measured_interval = (math.inf, math.inf)
        self._cpu_times: list[float] = []
        """The process's CPU time at each bound of `_measured_interval` that has passed."""
        self._lateness_counts: Counter[int] = Counter()
        self.addresses: dict[Link, str] = {}
        for link, port in target_ports.items():
            listener = socket.create_server((LOOPBACK, 0))
            self.add_reader(listener.fileno(), partial(self._accept_client, listener, link, port))
            self.addresses[link] = f"{LOOPBACK}:{listener.getsockname()[1]}"

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        self._handlers[descriptor] = lambda _: callback()
        self._epoll.register(descriptor, select.EPOLLIN)

    def configure_links(
        self, blocked_links: Collection[Link], delay_microseconds: Mapping[Link, int]
    ) -> None:
        for link, state in self._links.items():
            state.is_blocked = link in blocked_links
            state.delay_seconds = delay_microseconds.get(link, 0) / 1e6
        clients, self._blocked_clients = self._blocked_clients, []
        for arguments in clients:
            self._connect_client(*arguments)
        for endpoint in list(self._endpoints):
            self._deliver_chunks(endpoint)

    def measure_interval(self, start_time: float, end_time: float) -> None:
        """Choose the interval that `get_statistics` covers."""
        self._measured_interval, self._cpu_times = (start_time, end_time), []
        self._lateness_counts.clear()

    def get_statistics(self) -> RelayStatistics:
        start_seconds, end_seconds, *_ = *self._cpu_times, *[time.process_time()] * 2
        return RelayStatistics(end_seconds - start_seconds, self._lateness_counts)

    def run_forever(self) -> None:
        timers, epoll, handlers = self._timers, self._epoll, self._handlers
        while True:
            if not timers:
                events = epoll.poll()
            else:
                # The timeout of `select` has microseconds, and that of epoll only milliseconds.
                timeout_seconds = max(0.0, timers[0][0] - time.time())
                events = epoll.poll(0) if select.select((epoll,), (), (), timeout_seconds)[0] else []
            for descriptor, event_mask in events:
                if handler := handlers.get(descriptor):
                    handler(event_mask)
            now = time.time()
            while timers and timers[0][0] <= now:
                self._deliver_chunks(heapq.heappop(timers)[2])
            if len(self._cpu_times) < 2 and now >= self._measured_interval[len(self._cpu_times)]:
                self._cpu_times.append(time.process_time())

    def _accept_client(self, listener: socket.socket, link: Link, port: int) -> None:
        self._connect_client(link, port, listener.accept()[0])

    def _connect_client(self, link: Link, port: int, client: socket.socket) -> None:
        forward, backward = self._links[link], self._links[link[::-1]]
        if forward.is_blocked or backward.is_blocked:
            self._blocked_clients.append((link, port, client))
            return
        target = socket.socket()
        target.setblocking(False)
        target.connect_ex((LOOPBACK, port))  # A failure ends the stream from `target`.
        pair = (_Endpoint(client, backward), _Endpoint(target, forward))
        for endpoint, opposite in (pair, pair[::-1]):
            endpoint.opposite = opposite
        for endpoint in pair:
            endpoint.socket.setblocking(False)
            endpoint.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            endpoint.socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            self._endpoints.add(endpoint)
            self._handlers[endpoint.socket.fileno()] = partial(self._handle_events, endpoint)
            self._update_events(endpoint)

    def _update_events(self, endpoint: _Endpoint) -> None:
        """An endpoint that awaits no event is unregistered, since epoll always reports a hangup."""
        can_read = endpoint.is_reading and len(endpoint.opposite.chunks) < MAX_QUEUED_CHUNK_COUNT
        event_mask = select.EPOLLIN * can_read | select.EPOLLOUT * endpoint.is_full
        if event_mask != endpoint.event_mask:
            if endpoint.event_mask:
                self._epoll.unregister(endpoint.socket)
            if event_mask:
                self._epoll.register(endpoint.socket, event_mask)
            endpoint.event_mask = event_mask

    def _handle_events(self, endpoint: _Endpoint, event_mask: int) -> None:
        if event_mask != select.EPOLLOUT and endpoint.is_reading:
            self._receive_chunk(endpoint)
        if event_mask != select.EPOLLIN and endpoint.is_full:
            endpoint.is_full = False
            self._update_events(endpoint)
            self._deliver_chunks(endpoint)

    def _receive_chunk(self, source: _Endpoint) -> None:
        try:
            data, ancillary_data, _, _ = source.socket.recvmsg(CHUNK_BYTES, _ANCILLARY_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data, ancillary_data = b"", []
        if ancillary_data:
            seconds, nanoseconds = _TIMESPEC.unpack(ancillary_data[0][2])
            self._queue_chunk(source, data, seconds + nanoseconds / 1e9)
        else:
            self._queue_chunk(source, data, time.time())

    def _queue_chunk(self, source: _Endpoint, data: bytes, receive_time: float) -> None:
        target = source.opposite
        if not target.is_closed:
            due_time = receive_time + target.link.delay_seconds
            target.chunks.append((due_time, data))
            heapq.heappush(self._timers, (due_time, next(self._timer_ids), target))
        if not data or len(target.chunks) >= MAX_QUEUED_CHUNK_COUNT:
            source.is_reading = bool(data)
            self._update_events(source)

    def _deliver_chunks(self, target: _Endpoint) -> None:
        """Send the chunks that are due, in order. The timer of a later chunk calls this again."""
        chunks, now = target.chunks, time.time()
        start_time, end_time = self._measured_interval
        while chunks and chunks[0][0] <= now and not (target.link.is_blocked or target.is_full):
            due_time, data = chunks[0]
            try:
                sent_count = target.socket.send(data) if data else None
            except BlockingIOError:
                sent_count = 0
            except OSError:
                sent_count = None
            if sent_count is None:
                self._close_endpoint(target)
            elif sent_count < len(data):
                chunks[0], target.is_full = (due_time, data[sent_count:]), True
                self._update_events(target)
            else:
                chunks.popleft()
                if start_time <= now < end_time:
                    self._lateness_counts[int((now - due_time) / LATENESS_BUCKET_SECONDS)] += 1
        if not target.opposite.event_mask & select.EPOLLIN:
            self._update_events(target.opposite)

    def _close_endpoint(self, endpoint: _Endpoint) -> None:
        """Close the socket of `endpoint`, and that of its opposite after the data queued for it."""
        if endpoint.is_reading:
            self._queue_chunk(endpoint, b"", time.time())
        endpoint.is_closed, endpoint.is_full = True, False
        endpoint.chunks.clear()
        self._update_events(endpoint)
        self._endpoints.remove(endpoint)
        del self._handlers[endpoint.socket.fileno()]
        endpoint.socket.close()
