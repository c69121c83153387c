"""Finds the lock owners that conflict through spans (see `dejima.model.spans`)."""

from collections.abc import Hashable, Iterable
from itertools import compress
from operator import itemgetter
from typing import Generic, TypeVar

from dejima.model.changes import EXCLUSIVE, LockKey, LockSet
from dejima.model.spans import SPAN, Interval, SpanIndex, split_spans

Owner = TypeVar("Owner", bound=Hashable)

_SWEEP_INTERVAL = 1024
"""After this many removed owners, the keys of a name without a span are no longer indexed."""

_get_name = itemgetter(0)


class _IntervalIndex(Generic[Owner]):
    def __init__(self) -> None:
        self._owners: dict[LockKey, dict[Owner, list[Interval]]] = {}
        self._prefixes: dict[Owner, set[LockKey]] = {}

    def add_intervals(self, owner: Owner, intervals: list[Interval]) -> None:
        for interval in intervals:
            self._owners.setdefault(interval[0], {}).setdefault(owner, []).append(interval)
            self._prefixes.setdefault(owner, set()).add(interval[0])

    def remove_owner(self, owner: Owner) -> None:
        for prefix in self._prefixes.pop(owner, ()):
            del self._owners[prefix][owner]
            if not self._owners[prefix]:
                del self._owners[prefix]

    def find_conflicts(self, intervals: list[Interval]) -> list[Owner]:
        owners = self._owners
        return [
            owner
            for prefix, low, high, mode in intervals
            if prefix in owners
            for owner, others in owners[prefix].items()
            for _, other_low, other_high, other_mode in others
            if mode | other_mode == EXCLUSIVE and low <= other_high and other_low <= high
        ]


class SpanLocks(Generic[Owner]):
    """Ordered claims are compared only within their range. Spans with codes are compared with all."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        """`SPAN` and those of all recent spans. Whoever adds a name must add its existing keys."""
        self._points = _IntervalIndex[Owner]()
        self._ranges = _IntervalIndex[Owner]()
        self._locks: dict[Owner, list[tuple[LockKey, int]]] = {}
        self._coded_spans: dict[Owner, SpanIndex] = {}
        self._removal_count = 0

    def add_locks(self, owner: Owner, locks: LockSet) -> None:
        if spanned := self._select_spanned(locks):
            points, ranges, has_codes = split_spans(spanned)
            self._points.add_intervals(owner, points)
            self._ranges.add_intervals(owner, ranges)
            self._locks.setdefault(owner, []).extend(spanned.items())
            if has_codes:
                self._coded_spans.setdefault(owner, SpanIndex({})).add_spans(spanned)

    def remove_owner(self, owner: Owner) -> None:
        if self._locks.pop(owner, None):
            self._points.remove_owner(owner)
            self._ranges.remove_owner(owner)
            self._coded_spans.pop(owner, None)
        self._removal_count += 1
        if not self._removal_count % _SWEEP_INTERVAL:
            self._forget_unused_names()

    def _forget_unused_names(self) -> None:
        spans = (key for locks in self._locks.values() for key, _ in locks if key[0] == SPAN)
        self.names = {name for span in spans for name in span[:2]}
        if not self.names:  # No further owner is removed until there is a name.
            self._points, self._locks = _IntervalIndex[Owner](), {}

    def find_conflicts(self, locks: LockSet, requester: Owner | None) -> Iterable[Owner]:
        """The result may repeat an owner, and may include `requester`."""
        if not (self._locks and (spanned := self._select_spanned(locks))):
            return ()
        points, ranges, has_codes = split_spans(spanned)
        conflicts = self._ranges.find_conflicts(points + ranges) + self._points.find_conflicts(ranges)
        for owner, spans in self._coded_spans.items():
            if owner is not requester and spans.has_conflict(spanned.items()):
                conflicts.append(owner)
        if has_codes:
            spans = SpanIndex(spanned)
            for owner, others in self._locks.items():
                if owner is not requester and spans.has_conflict(others):
                    conflicts.append(owner)
        return conflicts

    def _select_spanned(self, locks: LockSet) -> LockSet:
        return dict(compress(locks.items(), map(self.names.__contains__, map(_get_name, locks))))
