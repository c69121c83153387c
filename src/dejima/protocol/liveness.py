"""Failure detection on demand: a peer pings only the nodes that it is waiting for."""

from collections.abc import Iterable
from dataclasses import dataclass

from dejima.config.model import FAILOVER_TIMEOUT_SECONDS
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.links import LinkMonitor
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Ping, Pong
from dejima.protocol.outbox import Outbox

_PING_INTERVAL_TICKS = 5
_DISTANT_INTERVAL_TICKS = 100
"""Between the pings of a distant node for which nothing waits. See `MembershipView.is_distant`."""
_FAILOVER_TICKS = round(FAILOVER_TIMEOUT_SECONDS / TICK_SECONDS)
_PROBE_GAP_TICKS = 3
"""Between a pong and the next probe. Otherwise a busy node gets a ping per tick from everyone who waits."""
_PROBE_LIFETIME_TICKS = 1500
_WIDE_PROBE_COUNT = 2
_SILENT_TICKS = 50
"""After this long without a pong, a status names the node, even if its timeout is longer."""
_EVICTED_PROBE_LIFETIME_TICKS = 50
"""An evicted peer never answers, so its probe only has to outlast the interval between two demands."""


@dataclass(slots=True)
class _Probe:
    first_ping_tick: int
    last_demand_tick: int


@dataclass(eq=False)
class FailureDetector:
    """Only a pong proves a node healthy, because other messages do not show that it can receive."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _links: LinkMonitor

    def __post_init__(self) -> None:
        settings = self._membership_view.alliance.settings
        self.timeout_ticks = round(settings.unreachable_timeout_ms / 1000 / TICK_SECONDS)
        self.seal_ticks = round(settings.seal_timeout_ms / 1000 / TICK_SECONDS)
        self.probes: dict[str, _Probe] = {}
        self.unreachable: dict[str, bool] = {}
        """For each unreachable node, whether a connection failed, as opposed to a ping timing out."""
        self._next_probe_ticks: dict[str, int] = {}
        self.unprobed: set[str] = set()
        """Nodes that were unreachable when their probe ended. The next demand gives them a new timeout."""
        self._round_trip_ticks: dict[str, float] = {}
        self._distant_ping_time = 0.0
        self._clock.add_timer(self._handle_tick, lambda: self.probes)

    def probe_node(self, node: str) -> int:
        """Keep pinging `node` until it answers, and return the ticks since the first unanswered ping."""
        tick = self._clock.tick
        probe = self.probes.get(node)
        if probe is None:
            if tick < self._next_probe_ticks.get(node, 0):
                return 0
            probe = self.probes[node] = _Probe(tick, tick)
            self._links.record_demand()
            self._outbox.send(node, Ping(self._clock.now))
        probe.last_demand_tick = tick
        return tick - probe.first_ping_tick

    def end_probe_gaps(self) -> None:
        """Let the next probes ping at once. An idle peer counts no ticks, so its gaps would never end."""
        self._next_probe_ticks.clear()

    def ping_unprobed(self) -> None:
        """Ping each unreachable node that no transaction waits for, so that its return is noticed."""
        if includes_distant := self._clock.now >= self._distant_ping_time:
            self._distant_ping_time = self._clock.now + _DISTANT_INTERVAL_TICKS * TICK_SECONDS
        for node in self.list_unreachable() if self.unprobed else ():
            if node not in self.probes and (includes_distant or not self._membership_view.is_distant(node)):
                self._outbox.send(node, Ping(self._clock.now))

    def probe_members(self, group_names: Iterable[str]) -> None:
        """Probe ahead of a write, so that the peers of a queue do not detect a failure one after another.

        Of a wide group, take only the next members in a ring, so that not all connect to each other.
        """
        name, groups = self._membership_view.name, self._membership_view.alliance.groups
        for group in filter(None, map(groups.get, group_names)):
            members = group.members
            if group.is_wide:
                index = members.index(name) + 1 if name in members else 0
                members = (members[index:] + members[:index])[:_WIDE_PROBE_COUNT]
            for member in members:
                self.probe_node(member)

    def is_unreachable(self, node: str, allowance_ticks: int = 0) -> bool:
        if node not in self.unreachable:
            return False
        return self.probe_node(node) >= self.timeout_ticks + allowance_ticks or self.unreachable[node]

    def list_unreachable(self) -> list[str]:
        """Return the nodes of the alliance that have not answered since they were found unreachable."""
        return sorted((self.unreachable.keys() | self.unprobed) & self._list_nodes())

    def list_silent(self) -> list[str]:
        """Return the nodes that have long owed a pong, but are not unreachable yet."""
        return sorted(node for node, ticks in self._measure_open_probes().items() if ticks >= _SILENT_TICKS)

    def has_undecided_probe(self, tick: int) -> bool:
        """Return whether a node that was pinged by `tick` is neither healthy, silent nor unreachable."""
        min_ticks = self._clock.tick - tick
        return any(min_ticks <= ticks < _SILENT_TICKS for ticks in self._measure_open_probes().values())

    def _measure_open_probes(self) -> dict[str, int]:
        tick, nodes = self._clock.tick, self._list_nodes() - set(self.list_unreachable())
        return {node: tick - probe.first_ping_tick for node, probe in self.probes.items() if node in nodes}

    def _list_nodes(self) -> set[str]:
        return self._membership_view.listed_peers | self._membership_view.alliance.witness_locations.keys()

    def is_suspected(self, node: str, allowance_ticks: int = 0) -> bool:
        """Probe `node` with the short, adaptive timeout that suits actions which cost only a retry."""
        timeout_ticks = self.seal_ticks + self._clock.slack_ticks + 2 * self._round_trip_ticks.get(node, 0.0)
        return self.probe_node(node) >= timeout_ticks + allowance_ticks or self.unreachable.get(node, False)

    def handle_pong(self, node: str, pong: Pong) -> None:
        self._links.handle_pong(node, pong)
        probe = self.probes.pop(node, None)
        self._next_probe_ticks[node] = self._clock.tick + _PROBE_GAP_TICKS + self._clock.slack_ticks
        if self.unreachable.pop(node, None) is None and probe is not None:
            sample = min((self._clock.now - pong.send_time) / TICK_SECONDS, self.timeout_ticks)
            self._round_trip_ticks[node] = (self._round_trip_ticks.get(node, sample) + sample) / 2

    def handle_connection_failure(self, node: str) -> None:
        if node in self.unprobed and node not in self.probes:
            return
        self.unreachable[node] = True
        tick = self._clock.tick
        self.probes.setdefault(node, _Probe(tick, tick))

    def handle_contact(self, node: str) -> None:
        """A message from `node` outdates a connection failure, and a silence that nobody still probes."""
        self.unprobed.discard(node)
        if self.unreachable.get(node):
            del self.unreachable[node], self.probes[node]

    def _get_probe_lifetime(self, node: str) -> int:
        is_evicted = (
            node in self._membership_view.alliance.peers and node not in self._membership_view.listed_peers
        )
        return _EVICTED_PROBE_LIFETIME_TICKS if is_evicted else _PROBE_LIFETIME_TICKS

    def _handle_tick(self) -> None:
        tick = self._clock.tick
        for node, probe in list(self.probes.items()):
            if tick - probe.last_demand_tick > self._get_probe_lifetime(node):
                del self.probes[node]
                if self.unreachable.pop(node, None) is not None:
                    self.unprobed.add(node)
                continue
            silence_ticks = tick - probe.first_ping_tick
            failover_ticks = (
                _FAILOVER_TICKS if node in self._membership_view.alliance.standby_addresses else 0
            )
            if silence_ticks >= self.timeout_ticks + self._clock.slack_ticks + failover_ticks:
                self.unreachable.setdefault(node, False)
            is_silent = silence_ticks >= self.timeout_ticks // 3 + self._clock.slack_ticks
            if failover_ticks and is_silent and node not in self.unreachable:
                self._clock.standby_wait_time = self._clock.now
            is_rare = (
                tick - probe.last_demand_tick > _PING_INTERVAL_TICKS
                and self._membership_view.is_distant(node)
            )
            interval_ticks = _DISTANT_INTERVAL_TICKS if is_rare else _PING_INTERVAL_TICKS
            if silence_ticks % (interval_ticks + self._clock.slack_ticks // 4) == 0:
                self._outbox.send(node, Ping(self._clock.now))
