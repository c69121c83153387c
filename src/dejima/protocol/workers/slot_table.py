"""Assigns the slots to the workers, and moves them from the busiest one (journal/slots-by-load.md)."""

from collections.abc import Sequence
from typing import Generic, TypeVar

from dejima.protocol.workers.slots import NUMBER_SLOT_COUNT, RANGE_SLOT_COUNT, SLOT_COUNT

Owner = TypeVar("Owner")

BALANCE_INTERVAL_SECONDS = 0.25
MIN_BUSY_LOAD = 1000
"""Of one worker in one interval. That is about 50 trials, and fewer vary too much."""
_MAX_LOAD_RATIO = 1.3
"""Of the busiest worker to the least busy one."""
_PEAK_DECAY_FACTOR = 0.9
"""Per interval. A range locks nothing while it awaits a slow member, so its recent load underrates it."""


class SlotTable(Generic[Owner]):
    def __init__(self) -> None:
        self.owners: list[Owner] = []
        """By slot, or empty while no worker takes new attempts."""
        self.loads = [0] * (SLOT_COUNT + RANGE_SLOT_COUNT)
        """By slot, the number of keys that its trials have locked. `balance_slots` halves it."""
        self._peak_loads = [0.0] * len(self.loads)

    def set_workers(self, workers: Sequence[Owner]) -> None:
        """Assign the slots in turn. A range that is in use stays, because its claims would conflict."""
        previous = self.owners
        self.owners = [workers[slot % len(workers)] for slot in range(len(self.loads)) if workers]
        for slot in range(SLOT_COUNT, len(previous)):
            if self.loads[slot] and previous[slot] in workers:
                self.owners[slot] = previous[slot]

    def get_slot_mask(self, worker: Owner) -> int:
        return sum((owner is worker) << slot for slot, owner in enumerate(self.owners))

    def balance_slots(self) -> bool:
        """Call this once per `BALANCE_INTERVAL_SECONDS`. Return whether a slot has moved."""
        previous = self.owners.copy()
        self._peak_loads = [
            max(load, peak * _PEAK_DECAY_FACTOR)
            for load, peak in zip(self.loads, self._peak_loads, strict=True)
        ]
        while self.owners and self._move_slot():
            pass
        self.loads = [load // 2 for load in self.loads]
        return self.owners != previous

    def _move_slot(self) -> bool:
        totals = dict.fromkeys(self.owners, 0)
        for owner, load in zip(self.owners, self.loads, strict=True):
            totals[owner] += load
        source, target = max(totals, key=totals.__getitem__), min(totals, key=totals.__getitem__)
        if totals[source] < max(2 * MIN_BUSY_LOAD, _MAX_LOAD_RATIO * totals[target]):
            return False
        slots = [slot for slot, owner in enumerate(self.owners) if owner is source]
        if sum(slot < SLOT_COUNT for slot in slots) == 1 and not self._add_vote_slot(source):
            del slots[0]
        if range_slots := [slot for slot in slots if slot >= SLOT_COUNT]:
            # The busiest range stays. The batches of two workers would block each other in the database.
            slots.remove(max(range_slots, key=self._peak_loads.__getitem__))
        max_load = (totals[source] - totals[target]) * 2 / 3
        if not (slots := [slot for slot in slots if 0 < self.loads[slot] <= max_load]):
            return False
        self.owners[max(slots, key=lambda slot: (slot < SLOT_COUNT, self.loads[slot]))] = target
        return True

    def _add_vote_slot(self, worker: Owner) -> bool:
        """Each worker keeps one slot that other nodes address, so that it gets the votes on its batches."""
        addressed_owners = self.owners[:SLOT_COUNT]
        for slot in range(NUMBER_SLOT_COUNT, SLOT_COUNT) if worker in self.owners[:NUMBER_SLOT_COUNT] else ():
            if addressed_owners.count(self.owners[slot]) > 1:
                self.owners[slot] = worker
                return True
        return False
