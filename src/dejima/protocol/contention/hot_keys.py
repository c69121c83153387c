"""Detects contended locks, and picks the peer that hosts the queue for each."""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from dejima.config.group_graph import GroupGraph
from dejima.config.model import Group
from dejima.model.changes import EXCLUSIVE, LockKey, LockSet
from dejima.protocol.clock import Clock
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.recent import RecentMap

_CONFLICTS_PER_SECOND = 4
_HOT_SECONDS = 10.0
_MAX_INSPECTED_LOCKS = 256


def _find_center(groups: Iterable[Group]) -> str:
    graph = GroupGraph(dict.fromkeys(group.members for group in groups))

    def rank_peer(peer: str) -> tuple[int, int, str]:
        distances = graph.compute_distances(peer).values()
        return max(distances), sum(distances), peer

    # Peers with the same groups have the same distances, so the first by name represents them.
    memberships = sorted(graph.group_indexes.items(), reverse=True)
    return min({tuple(indexes): peer for peer, indexes in memberships}.values(), key=rank_peer)


class HotKeys:
    """Soft state. Every participant of a contended batch learns its keys and host, so origins agree."""

    def __init__(self, membership_view: MembershipView, clock: Clock) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self.hosts: dict[LockKey, str] = {}
        """The host of each hot key, or "" until an attempt has shown which peers share it."""
        self.queued_templates: RecentMap[int, bool] = RecentMap(512)
        """The statement templates whose trial has changed shared rows under a hot key."""
        self._expiry_times: dict[LockKey, float] = {}
        self._conflict_counts: Counter[LockKey] = Counter()
        self._refusing_hosts: set[str] = set()
        self._window_end = 0.0
        self._clock.add_timer(self._handle_tick)

    def record_conflict(self, locks: LockSet, host: str = "") -> None:
        if not self._membership_view.alliance.settings.contention_queues:
            return
        for key, mode in islice(locks.items(), _MAX_INSPECTED_LOCKS):
            if mode == EXCLUSIVE:
                self._conflict_counts[key] += 1
                if host or key in self.hosts or self._conflict_counts[key] >= _CONFLICTS_PER_SECOND:
                    self.hosts[key] = host or self.hosts.get(key, "")
                    self._expiry_times[key] = self._clock.now + _HOT_SECONDS

    def find_host(self, locks: LockSet) -> str:
        hosts = self.hosts
        if hosts.keys().isdisjoint(locks.keys()):
            return ""
        return next((hosts[key] for key, mode in locks.items() if mode == EXCLUSIVE and hosts.get(key)), "")

    def record_refusal(self, host: str) -> None:
        """Keep the keys of `host` hot. Its writes take no locks now, and all return when the outage ends."""
        self._refusing_hosts.add(host)

    def list_unhosted_keys(self, locks: LockSet) -> list[LockKey]:
        return [key for key, host in self.hosts.items() if not host and locks.get(key) == EXCLUSIVE]

    def select_host(self, locks: LockSet, groups: Iterable[Group]) -> str:
        """Host any new hot keys among `locks` at the center of `groups`, and return it."""
        keys = self.list_unhosted_keys(locks)
        if not keys:
            return ""
        host = _find_center(groups)
        self.hosts.update(dict.fromkeys(keys, host))
        return host

    def _handle_tick(self) -> None:
        now = self._clock.now
        if now < self._window_end:
            return
        self._window_end = now + 1.0
        self._conflict_counts.clear()
        for key in [key for key, expiry_time in self._expiry_times.items() if expiry_time < now]:
            del self.hosts[key], self._expiry_times[key]
        for key in [key for key, host in self.hosts.items() if host in self._refusing_hosts]:
            self._expiry_times[key] = now + _HOT_SECONDS
        self._refusing_hosts.clear()
