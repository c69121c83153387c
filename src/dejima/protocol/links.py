"""Finds the nodes whose link, disk or database is slow. A stall does not count."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median

from dejima.protocol.clock import STALL_SECONDS, Clock
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Ping, Pong
from dejima.protocol.outbox import Outbox

_MIN_SLOW_SECONDS = 0.03
_SLOW_FACTOR = 3
_MIN_DURATION_SECONDS = 0.3
"""Every pong must have been slow for this long. The pongs of one stall arrive together."""
_LONG_ROUND_TRIP_SECONDS = 0.12
"""From here on, that duration is halved, and the age of a delta counts as a sample too."""
_RETRANSMISSION_SECONDS = 0.18
_LOSS_COUNT = 3
_LOSS_WINDOW_SECONDS = 5.0
"""A link that needed `_LOSS_COUNT` separate retransmissions within this time counts as slow too."""
_MIN_SLOW_VOTE_SECONDS = 0.06
_MAX_VOTE_DELAY_SECONDS = 0.25
"""Slower votes mostly wait in a queue. A longer lead would hold more locks, and lengthen that queue."""
_VOTE_MEMORY_SECONDS = 2.0
_PING_INTERVAL_SECONDS = 0.1
_REFRESH_INTERVAL_SECONDS = 0.4
"""Between the pings of nodes that have been slow for `_WATCH_SECONDS`, and of healthy witnesses."""
_MAX_PING_COUNT = 8
"""Of peers, per interval. If all are slow because cores are busy, pings to each would keep them so."""
_WATCH_SECONDS = 3.0
"""Slow nodes are pinged for this long after a transaction last waited for any node."""
_PROBLEM_MEMORY_SECONDS = 5.0
"""An idle peer sends no pings, so it would not learn that a node's database has recovered."""


@dataclass(slots=True)
class _Link:
    slow_since: float = math.inf
    samples: deque[float] = field(default_factory=lambda: deque(maxlen=3))
    loss_times: deque[float] = field(default_factory=lambda: deque([-math.inf], _LOSS_COUNT))
    round_trip_seconds: float = 0.0
    """0.0 unless the link is persistently slow."""
    vote_seconds: float = 0.0
    """What the node reports of its own votes."""


class LinkMonitor:
    def __init__(self, membership_view: MembershipView, clock: Clock, outbox: Outbox) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._outbox = outbox
        self._witnesses = membership_view.alliance.witness_sets[
            membership_view.alliance.peers[membership_view.name]
        ]
        self._unreachable_seconds = membership_view.alliance.settings.unreachable_timeout_ms / 1000
        self._witness_seconds = dict.fromkeys(self._witnesses, 0.0)
        """The latest round-trip time to each. The shortest is what this peer's own link allows."""
        self._watched: dict[str, _Link] = {}
        self._ping_queue: list[str] = []
        """The watched peers whose ping is due, oldest first."""
        self._ping_time = self._refresh_time = self._last_demand_time = 0.0
        self.slow_nodes: dict[str, float] = {}
        """The seconds that each slow node adds to an attempt, by its link and its own work."""
        self.slow_links: dict[str, float] = {}
        """The round-trip time in seconds of each node that exceeds `threshold_seconds`."""
        self._slow_votes: deque[float] = deque(maxlen=3)
        self._first_slow_vote_time = self._last_vote_time = 0.0
        self.threshold_seconds = _MIN_SLOW_SECONDS
        self.own_round_trip_ms = 0
        """To a majority of this peer's witnesses, if that is persistently slow."""
        self._own_lead_time = -math.inf
        self.has_database_problem: Callable[[], bool] = lambda: False
        self.problem_times: dict[str, float] = {}
        """When each node last reported a database problem, unless it has reported none since."""
        clock.add_timer(self._ping_watched, lambda: self._watched)

    def get_delay(self, node: str) -> float:
        """Return the seconds by which an attempt that needs `node` should lead, or 0.0."""
        link_seconds = self.slow_links.get(node, 0.0)
        return min(self.slow_nodes.get(node, 0.0), link_seconds + _MAX_VOTE_DELAY_SECONDS)

    def list_database_problems(self) -> list[str]:
        """Return the nodes whose latest, recent pong says that their database takes no writes."""
        min_time = self._clock.now - _PROBLEM_MEMORY_SECONDS
        return sorted(node for node, pong_time in self.problem_times.items() if pong_time > min_time)

    def record_lead(self, seconds: float) -> None:
        """A vote for an attempt of this peer leads by `seconds`."""
        if 0 < 1.5 * self.own_round_trip_ms / 1000 < seconds:
            self._own_lead_time = self._clock.now

    def get_own_delay(self) -> float:
        """Return this peer's round-trip time if others treat it as slow. On a slow network, they do not."""
        return (
            self.own_round_trip_ms / 1000 if self._clock.now < self._own_lead_time + _WATCH_SECONDS else 0.0
        )

    def record_demand(self) -> None:
        """A transaction waits for some node."""
        self._last_demand_time = self._clock.now

    def sample_node(self, node: str) -> None:
        """Ping a node whose vote was late, unless another ping has just been sent."""
        if self._clock.now > self._last_demand_time + _PING_INTERVAL_SECONDS:
            self.record_demand()
            self._send_sample_ping(node)

    def _send_sample_ping(self, node: str) -> None:
        self._outbox.send(node, Ping(self._clock.now))

    def record_own_vote(self, seconds: float) -> None:
        """This peer took `seconds` from a delta to its durable vote, without waiting for another attempt."""
        now = self._clock.now
        if seconds < _MIN_SLOW_VOTE_SECONDS or now > self._last_vote_time + _VOTE_MEMORY_SECONDS:
            self._slow_votes.clear()
        if seconds >= _MIN_SLOW_VOTE_SECONDS:
            self._first_slow_vote_time = self._first_slow_vote_time if self._slow_votes else now
            self._slow_votes.append(seconds)
        self._last_vote_time = now

    def handle_ping(self, sender: str, ping: Ping) -> None:
        is_persistent = self._last_vote_time - self._first_slow_vote_time >= _MIN_DURATION_SECONDS
        is_recent = self._clock.now < self._last_vote_time + _VOTE_MEMORY_SECONDS
        vote_seconds = min(self._slow_votes, default=0.0) if is_persistent and is_recent else 0.0
        has_stalled = self._clock.now < self._clock.stall_end_time + STALL_SECONDS
        pong = Pong(ping.send_time, round(vote_seconds, 2), self.has_database_problem(), has_stalled)
        self._outbox.send(sender, pong)

    def record_delta_age(self, node: str, seconds: float) -> None:
        """A delta took `seconds` by the clock of `node`. That is a round trip sooner than a pong can tell."""
        if _LONG_ROUND_TRIP_SECONDS / 2 <= seconds < self._unreachable_seconds and self._may_watch(node):
            self._record_old_delta(node, seconds)

    def _may_watch(self, node: str) -> bool:
        """The pings of a whole wide group would keep a slow node slow."""
        return not self._membership_view.is_distant(node)

    def _record_old_delta(self, node: str, seconds: float) -> None:
        self.record_demand()
        if node not in self.slow_links:
            self._add_sample(
                self._watched.setdefault(node, _Link()), min(2 * seconds, self._unreachable_seconds)
            )

    def handle_pong(self, node: str, pong: Pong) -> None:
        now, link = self._clock.now, self._watched.get(node)
        self.problem_times.pop(node, None)
        if pong.has_database_problem:
            self.problem_times[node] = now
        if pong.send_time < self._clock.failover_end_time:
            return
        seconds = now - pong.send_time
        if node in self._witness_seconds:
            self._witness_seconds[node] = seconds
        if link is None:
            if (
                seconds + pong.vote_seconds < _MIN_SLOW_SECONDS
                or now > self._last_demand_time + _WATCH_SECONDS
                or not self._may_watch(node)
            ):
                return
            link = self._watched[node] = _Link()
        link.vote_seconds = pong.vote_seconds
        if not self._add_sample(link, seconds):
            has_stalled = pong.has_stalled or self._clock.stall_end_time > pong.send_time
            is_retransmission = seconds >= _RETRANSMISSION_SECONDS and not has_stalled
            if is_retransmission and now - link.loss_times[-1] >= _MIN_DURATION_SECONDS:
                link.loss_times.append(now)
            is_lossy = now - link.loss_times[0] < _LOSS_WINDOW_SECONDS
            link.round_trip_seconds = 0.75 * _RETRANSMISSION_SECONDS if is_lossy else 0.0

    def _add_sample(self, link: _Link, seconds: float) -> bool:
        """Return whether `link` is persistently slow."""
        now = self._clock.now
        link.samples.append(seconds)
        link.slow_since = min(link.slow_since, now) if seconds >= _MIN_SLOW_SECONDS else math.inf
        is_long = min(link.samples) >= _LONG_ROUND_TRIP_SECONDS
        if now - link.slow_since < _MIN_DURATION_SECONDS / (1 + is_long):
            return False
        was_slow, link.round_trip_seconds = link.round_trip_seconds > 0, min(link.samples)
        if not was_slow:
            self._update_estimates()
        return True

    def _ping_watched(self) -> None:
        now = self._clock.now
        if not self._watched or now < self._ping_time:
            return
        self._ping_time = now + _PING_INTERVAL_SECONDS
        self._watched = {node: link for node, link in self._watched.items() if self._is_watched(link)}
        nodes = [node for node, link in self._watched.items() if now < link.slow_since + _WATCH_SECONDS]
        if self._watched and now >= self._refresh_time:
            self._refresh_time = now + _REFRESH_INTERVAL_SECONDS
            nodes = list(self._watched | self._witness_seconds)
        peers = self._watched.keys() - self._witnesses
        queue = [node for node in dict.fromkeys(self._ping_queue + nodes) if node in peers]
        self._ping_queue = queue[_MAX_PING_COUNT:]
        for node in (*queue[:_MAX_PING_COUNT], *(node for node in nodes if node not in peers)):
            self._outbox.send(node, Ping(now))
        self._update_estimates()

    def _update_estimates(self) -> None:
        round_trips = {node: link.round_trip_seconds for node, link in self._watched.items()}
        self.threshold_seconds = max(_MIN_SLOW_SECONDS, _SLOW_FACTOR * min(self._witness_seconds.values()))
        self.slow_links = {
            node: seconds for node, seconds in round_trips.items() if seconds > self.threshold_seconds
        }
        self.slow_nodes = {
            node: seconds
            for node, link in self._watched.items()
            if (seconds := self.slow_links.get(node, 0.0) + link.vote_seconds)
        }
        self.own_round_trip_ms = round(1000 * median(round_trips.get(node, 0.0) for node in self._witnesses))

    def _is_watched(self, link: _Link) -> bool:
        now = self._clock.now
        is_suspected = link.slow_since < math.inf or now - link.loss_times[-1] < _LOSS_WINDOW_SECONDS
        return (is_suspected or link.vote_seconds > 0) and now < self._last_demand_time + _WATCH_SECONDS
