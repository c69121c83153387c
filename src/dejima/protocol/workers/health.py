"""A worker's view of other nodes. The sequencer pings them for all processes, and sends its findings."""

import math
from collections.abc import Collection
from dataclasses import dataclass

from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absence_avoidance import AbsenceAvoider, AbsenceReport
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.workers import channel_messages as channel


class WorkerLinks(LinkMonitor):
    def __init__(
        self, membership_view: MembershipView, clock: Clock, outbox: Outbox, requests: list[channel.Request]
    ) -> None:
        super().__init__(membership_view, clock, outbox)
        self._requests = requests

    def set_health(self, health: channel.Health) -> None:
        self.slow_nodes, self.slow_links = health.slow_nodes, health.slow_links
        self.threshold_seconds, self.own_round_trip_ms = health.threshold_seconds, health.own_round_trip_ms

    def _send_sample_ping(self, node: str) -> None:
        self._requests.append(channel.LateMessage(node, None))

    def _record_old_delta(self, node: str, seconds: float) -> None:
        self._requests.append(channel.LateMessage(node, seconds))


@dataclass(eq=False)
class WorkerDetector(FailureDetector):
    """It has no probe of its own, so it suspects only the nodes that are unreachable."""

    _requests: list[channel.Request]

    def __post_init__(self) -> None:
        super().__post_init__()
        self._first_ping_ticks: dict[str, int] = {}
        self._request_times: dict[str, float] = {}

    def set_health(self, health: channel.Health) -> None:
        self.unreachable = health.unreachable
        self._first_ping_ticks = {
            node: self._clock.tick - ticks for node, ticks in health.silent_ticks.items()
        }

    def probe_node(self, node: str) -> int:
        now, tick = self._clock.now, self._clock.tick
        if now >= self._request_times.get(node, -math.inf) + TICK_SECONDS:
            self._request_times[node] = now
            self._requests.append(channel.Probe(node))
        return tick - self._first_ping_ticks.get(node, tick)


@dataclass(eq=False)
class WorkerAbsences(AbsenceAvoider):
    _requests: list[channel.Request]
    _stored_members: Collection[str] = ()

    def set_health(self, health: channel.Health) -> None:
        self.skipped_rows, self.absent_members = health.skipped_rows, health.absent_members
        self._stored_members = health.stored_members

    def get_stored_members(self) -> Collection[str]:
        return self._stored_members

    def record_absence(self, report: AbsenceReport) -> None:
        self._requests.append(channel.MemberNeeded(report))
