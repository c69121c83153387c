"""A network that loses, duplicates, delays and reorders encoded messages."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple

from msgspec import msgpack

from dejima.verification.simulation.scheduler import Scheduler

_PACKET_GAP_SECONDS = 1e-7


class Packet(NamedTuple):
    sender: str
    receiver: str
    message: Any
    """The sender's object, for filters. The receiver decodes `payload`."""
    payload: bytes


@dataclass(frozen=True)
class Conditions:
    min_delay: float = 0.0005
    max_delay: float = 0.001
    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    long_delay_probability: float = 0.0
    max_long_delay: float = 0.5
    is_ordered: bool = False
    """Whether each link delivers in sending order, as one TCP connection does."""


@dataclass(eq=False)
class Filter:
    """Holds the packets that match `predicate` until the filter is removed."""

    predicate: Callable[[Packet], bool]
    packets: list[Packet] = field(default_factory=list)


class Network:
    def __init__(self, scheduler: Scheduler, random: Random, deliver: Callable[[Packet], None]) -> None:
        self.conditions = Conditions()
        self.node_delays: dict[str, float] = {}
        """Added to every packet that a node sends or receives."""
        self.observers: list[Callable[[Packet], None]] = []
        """Each is called once with every packet, when it is sent."""
        self.message_counts: Counter[str] = Counter()
        self._scheduler = scheduler
        self._random = random
        self._deliver = deliver
        self._filters: list[Filter] = []
        self._last_arrival_times: dict[tuple[str, str], float] = {}

    def add_filter(self, predicate: Callable[[Packet], bool]) -> Filter:
        self._filters.append(Filter(predicate))
        return self._filters[-1]

    def remove_filter(self, packet_filter: Filter, *, drop: bool = False) -> None:
        """Stop filtering, and deliver the held packets unless `drop` is set."""
        self._filters.remove(packet_filter)
        if not drop:
            for packet in packet_filter.packets:
                self._route_packet(packet)

    def send_message(self, sender: str, receiver: str, message: Any) -> None:
        packet = Packet(sender, receiver, message, msgpack.encode(message))
        self.message_counts[type(message).__name__] += 1
        for observe in self.observers:
            observe(packet)
        self._route_packet(packet)

    def _route_packet(self, packet: Packet) -> None:
        for packet_filter in self._filters:
            if packet_filter.predicate(packet):
                packet_filter.packets.append(packet)
                self._scheduler.trace_event(packet.sender, "blocked to", packet.receiver, packet.message)
                return
        if self._random.random() < self.conditions.loss_probability:
            self._scheduler.trace_event(packet.sender, "lost to", packet.receiver, packet.message)
            return
        self._scheduler.trace_event(packet.sender, "sends to", packet.receiver, type(packet.message).__name__)
        self._scheduler.schedule(self._draw_delay(packet), self._deliver, packet)
        if self._random.random() < self.conditions.duplication_probability:
            delay = self._random.random() ** 3 * self.conditions.max_long_delay
            self._scheduler.schedule(delay, self._deliver, packet)

    def _draw_delay(self, packet: Packet) -> float:
        conditions = self.conditions
        is_long = self._random.random() < conditions.long_delay_probability
        max_delay = conditions.max_long_delay if is_long else conditions.max_delay
        delay = self._random.uniform(conditions.min_delay, max_delay)
        delay += self.node_delays.get(packet.sender, 0.0) + self.node_delays.get(packet.receiver, 0.0)
        if conditions.is_ordered:
            link, now = (packet.sender, packet.receiver), self._scheduler.now
            delay = max(delay, self._last_arrival_times.get(link, 0.0) + _PACKET_GAP_SECONDS - now)
            self._last_arrival_times[link] = now + delay
        return delay
