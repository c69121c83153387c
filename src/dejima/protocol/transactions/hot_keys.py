"""Detects contended locks, and picks the peer that hosts the queue for each."""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from dejima.changes import EXCLUSIVE, LockKey, LockSet
from dejima.config.model import Group
from dejima.protocol.clock import Clock
from dejima.protocol.membership.roster import Roster, compute_distances
from dejima.protocol.recent import RecentMap
from dejima.protocol.transactions.transaction import Transaction

_CONFLICTS_PER_SECOND = 4
_HOT_SECONDS = 10.0
_HOT_TEMPLATE_SECONDS = 1.0
MIN_RIVAL_COUNT = 6
"""Fewer attempts that need one lock only pipeline, because turns would also order unrelated writes."""
_MIN_QUEUED_COUNT = 3
_MAX_INSPECTED_LOCKS = 256


def _find_center(groups: list[Group]) -> str:
    def rank_peer(peer: str) -> tuple[int, int, str]:
        distances = compute_distances(groups, peer).values()
        return max(distances), sum(distances), peer

    return min({member for group in groups for member in group.members}, key=rank_peer)


def _get_template(transaction: Transaction) -> int:
    """The protocol does not see the SQL of interactive transactions, so they all count as one template."""
    return 0 if transaction.session else transaction.get_template()


class HotKeys:
    """Soft state. Every participant of a contended batch learns its keys and host, so origins agree."""

    def __init__(self, roster: Roster, clock: Clock) -> None:
        self._roster = roster
        self._clock = clock
        self.hosts: dict[LockKey, str] = {}
        """The host of each hot key, or "" until an attempt has shown which peers share it."""
        self.queued_templates: RecentMap[int, bool] = RecentMap(512)
        """The statement templates whose trial has changed shared rows under a hot key."""
        self.template_hosts: dict[tuple[int, str], float] = {}
        """The expiry time of each (template, host) whose writes contend only at that other peer."""
        self._common_participants: RecentMap[int, set[str]] = RecentMap(512)
        self._expiry_times: dict[LockKey, float] = {}
        self._conflict_counts: Counter[LockKey] = Counter()
        self._refusing_hosts: set[str] = set()
        self._window_end = 0.0
        self._clock.add_timer(self._handle_tick)

    def record_conflict(self, locks: LockSet, host: str = "") -> None:
        if not self._roster.alliance.settings.contention_queues:
            return
        for key, mode in islice(locks.items(), _MAX_INSPECTED_LOCKS):
            if mode == EXCLUSIVE:
                self._conflict_counts[key] += 1
                if host or key in self.hosts or self._conflict_counts[key] >= _CONFLICTS_PER_SECOND:
                    self.hosts[key] = host or self.hosts.get(key, "")
                    self._expiry_times[key] = self._clock.now + _HOT_SECONDS

    def record_participants(self, transaction: Transaction, participants: Iterable[str]) -> None:
        template = _get_template(transaction)
        common = self._common_participants.get(template)
        if common is None:
            self._common_participants.put(template, set(participants))
        else:
            common.intersection_update(participants)

    def add_contended(self, transactions: list[Transaction], host: str, groups: Iterable[str]) -> bool:
        """Queue the one template of `transactions` at `host` and return True, if its writes can be routed."""
        templates = set(map(_get_template, transactions))
        if len(templates) != 1 or not self._roster.alliance.settings.contention_queues:
            return False
        template = templates.pop()
        if transactions[0].hints or not (transactions[0].may_queue and self._reaches(template, groups, host)):
            return False
        self.template_hosts[template, host] = self._clock.now + _HOT_TEMPLATE_SECONDS
        return True

    def find_template_host(self, transaction: Transaction, groups: Iterable[str] = ()) -> str:
        """Origins that hear from several peers agree on the first by name."""
        template = _get_template(transaction)
        hosts = [host for key, host in self.template_hosts if key == template]
        return min((host for host in hosts if self._reaches(template, groups, host)), default="")

    def _reaches(self, template: int, groups: Iterable[str], host: str) -> bool:
        """Return whether a write that changes `groups` goes to `host`."""
        return host in (self._common_participants.get(template) or (host,)) or any(
            host in self._roster.alliance.groups[group].members for group in groups
        )

    def renew_templates(self, queued: Iterable[Transaction], host: str) -> bool:
        """Return whether `queued` has a hot template. Each stays hot while many of its writes share turns."""
        counts = Counter(map(_get_template, queued) if self.template_hosts else ())
        templates = [template for template in counts if (template, host) in self.template_hosts]
        if sum(counts[template] for template in templates) >= _MIN_QUEUED_COUNT:
            for template in templates:
                self.template_hosts[template, host] = self._clock.now + _HOT_TEMPLATE_SECONDS
        return bool(templates)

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
        host = _find_center(list({group.members: group for group in groups}.values()))
        self.hosts.update(dict.fromkeys(keys, host))
        return host

    def _handle_tick(self) -> None:
        now = self._clock.now
        if now < self._window_end:
            return
        self._window_end = now + 1.0
        self._conflict_counts.clear()
        self.template_hosts = {key: time for key, time in self.template_hosts.items() if time > now}
        for key in [key for key, expiry_time in self._expiry_times.items() if expiry_time < now]:
            del self.hosts[key], self._expiry_times[key]
        for key in [key for key, host in self.hosts.items() if host in self._refusing_hosts]:
            self._expiry_times[key] = now + _HOT_SECONDS
        self._refusing_hosts.clear()
