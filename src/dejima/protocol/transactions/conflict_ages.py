"""Passes the age of a session that got 40001 on to its repetition, which the peer knows only by its locks."""

from dataclasses import dataclass
from itertools import islice

from dejima.model.changes import LockKey, LockSet
from dejima.protocol.clock import Clock
from dejima.protocol.recent import RecentMap
from dejima.protocol.transactions.reservations import MAX_INSPECTED_LOCK_COUNT, list_exclusive_keys

_MEMORY_SECONDS = 2.0
_MAX_KEY_COUNT = 4096
_MAX_AGES_PER_KEY = 32


@dataclass(slots=True)
class LostAge:
    priority: int
    expiry_time: float
    is_taken: bool = False
    """Two sessions with one priority would abort each other's attempts."""


class ConflictAges:
    """The older transaction wins a conflict, so a client that keeps losing a row becomes the oldest."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._ages: RecentMap[LockKey, list[LostAge]] = RecentMap(_MAX_KEY_COUNT)

    def record_conflict(self, priority: int, locks: LockSet) -> None:
        now = self._clock.now
        age = LostAge(priority, now + _MEMORY_SECONDS)
        for key in list_exclusive_keys(locks):
            ages = [each for each in self._ages.get(key) or () if each.expiry_time > now]
            self._ages.put(key, sorted([*ages, age], key=lambda each: each.priority)[:_MAX_AGES_PER_KEY])

    def take_age(self, priority: int, locks: LockSet) -> LostAge | None:
        """Take the oldest free age below `priority` that has recently lost one of `locks`."""
        for key in islice(locks, MAX_INSPECTED_LOCK_COUNT) if self._ages else ():
            for age in self._ages.get(key) or ():
                if not age.is_taken and age.expiry_time > self._clock.now and age.priority < priority:
                    age.is_taken = True
                    return age
        return None
