"""Finds the nodes that answer pings much more slowly than others do. A single stall does not count."""

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median

from dejima.protocol.clock import Clock
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Ping
from dejima.protocol.outbox import Outbox

_MIN_SLOW_SECONDS = 0.03
_SLOW_FACTOR = 3
_MIN_DURATION_SECONDS = 0.3
"""Every pong must have been slow for this long. The pongs of one stall arrive together."""
_RETRANSMISSION_SECONDS = 0.18
_LOSS_COUNT = 3
_LOSS_WINDOW_SECONDS = 5.0
"""A link that needed `_LOSS_COUNT` separate retransmissions within this time counts as slow too."""
_PING_INTERVAL_SECONDS = 0.1
_WATCH_SECONDS = 3.0
"""Slow nodes are pinged for this long after a transaction last waited for any node."""


@dataclass(slots=True)
class _Link:
    slow_since: float = math.inf
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=3))
    loss_times: deque[float] = field(default_factory=lambda: deque([-math.inf], _LOSS_COUNT))
    round_trip_seconds: float = 0.0
    """0.0 unless the link is persistently slow."""


class LinkMonitor:
    def __init__(self, roster: Roster, clock: Clock, outbox: Outbox) -> None:
        self._clock = clock
        self._outbox = outbox
        self._witnesses = roster.alliance.witness_sets[roster.alliance.peers[roster.name]]
        self._witness_seconds = dict.fromkeys(self._witnesses, 0.0)
        """The latest round-trip time to each. The shortest is what this peer's own link allows."""
        self._watched: dict[str, _Link] = {}
        self._ping_time = self._last_demand_time = 0.0
        self.slow_nodes: dict[str, float] = {}
        """The round-trip time in seconds of each node that exceeds `threshold_seconds`."""
        self.threshold_seconds = _MIN_SLOW_SECONDS
        self.own_round_trip_ms = 0
        """To a majority of this peer's witnesses, if that is persistently slow."""
        clock.add_timer(self._ping_watched, lambda: self._watched)

    def record_demand(self) -> None:
        """A transaction waits for some node."""
        self._last_demand_time = self._clock.now

    def record_round_trip(self, node: str, seconds: float) -> None:
        now, link = self._clock.now, self._watched.get(node)
        if node in self._witness_seconds:
            self._witness_seconds[node] = seconds
        if link is None:
            if seconds < _MIN_SLOW_SECONDS or now > self._last_demand_time + _WATCH_SECONDS:
                return
            link = self._watched[node] = _Link()
        link.samples.append(seconds)
        link.slow_since = min(link.slow_since, now) if seconds >= _MIN_SLOW_SECONDS else math.inf
        if now - link.slow_since >= _MIN_DURATION_SECONDS:
            link.round_trip_seconds = min(link.samples)
        else:
            if seconds >= _RETRANSMISSION_SECONDS and now - link.loss_times[-1] >= _MIN_DURATION_SECONDS:
                link.loss_times.append(now)
            is_lossy = now - link.loss_times[0] < _LOSS_WINDOW_SECONDS
            link.round_trip_seconds = 0.75 * _RETRANSMISSION_SECONDS if is_lossy else 0.0

    def _ping_watched(self) -> None:
        now = self._clock.now
        if not self._watched or now < self._ping_time:
            return
        self._ping_time = now + _PING_INTERVAL_SECONDS
        self._watched = {node: link for node, link in self._watched.items() if self._is_watched(link)}
        for node in self._watched | self._witness_seconds if self._watched else ():
            self._outbox.send(node, Ping(now))
        round_trips = {node: link.round_trip_seconds for node, link in self._watched.items()}
        self.threshold_seconds = max(_MIN_SLOW_SECONDS, _SLOW_FACTOR * min(self._witness_seconds.values()))
        self.slow_nodes = {
            node: seconds for node, seconds in round_trips.items() if seconds > self.threshold_seconds
        }
        self.own_round_trip_ms = round(1000 * median(round_trips.get(node, 0.0) for node in self._witnesses))

    def _is_watched(self, link: _Link) -> bool:
        now = self._clock.now
        is_suspected = link.slow_since < math.inf or now - link.loss_times[-1] < _LOSS_WINDOW_SECONDS
        return is_suspected and now < self._last_demand_time + _WATCH_SECONDS
