"""Combines the trials of a step's chunks into the trial of the whole step.

Each chunk runs on committed state, without the others. Trials whose lock sets do not conflict commute, so
their combination is what running the chunks one after another gives.
"""

from array import array

from dejima.changes import EXCLUSIVE, READ, WRITE, LockSet, RowChange
from dejima.database.chunks import ChunkList, PackedEffects
from dejima.database.interface import Accepted, Trial
from dejima.protocol.large.cascade import create_packed_change, expand_changes
from dejima.transactions import StatementResult

BUCKET_COUNT = 64


class ConflictDetector:
    """Finds conflicts among many lock sets with 8 bytes per key. Equal hashes count as equal keys."""

    def __init__(self) -> None:
        self.key_count = 0
        self._previous: LockSet = {}
        self._hashes = {mode: [array("q") for _ in range(BUCKET_COUNT)] for mode in (READ, WRITE, EXCLUSIVE)}

    def add_locks(self, locks: LockSet) -> bool:
        """Return False if `locks` conflict with the previous set, which is how most conflicts show."""
        previous, self._previous, hashes = self._previous, locks, self._hashes
        self.key_count += len(locks)
        for key_hash, mode in zip(map(hash, locks), locks.values(), strict=True):
            hashes[mode][key_hash % BUCKET_COUNT].append(key_hash)
        return all(locks[key] | previous[key] != EXCLUSIVE for key in locks.keys() & previous.keys())

    def has_conflict(self, bucket: int) -> bool:
        read, written, exclusive = (self._hashes[mode][bucket] for mode in (READ, WRITE, EXCLUSIVE))
        distinct_uses = [*set(read), *set(written), *exclusive]
        return len(set(distinct_uses)) < len(distinct_uses)


class TrialMerger(PackedEffects):
    def build_trial(self, results: list[StatementResult], locks: LockSet) -> Trial:
        """Return a trial whose changes leave out the incoming ones."""
        changes = {group: self._build_changes(chunks) for group, chunks in self.changes.items()}
        return Trial([Accepted([], changes, results, chunks=tuple(self.operations.chunks))], locks)

    def _build_changes(self, chunks: ChunkList) -> list[RowChange]:
        changes = [create_packed_change(chunks.chunks, chunks.row_count)]
        return (
            changes if chunks.row_count > self._settings.large_transaction_rows else expand_changes(changes)
        )
