"""The validation rule of asynchronous reads (model/validation.pml)."""

from collections import deque
from itertools import islice

from dejima.changes import LockSet
from dejima.database.interface import Operations
from dejima.protocol.locks import select_missing
from dejima.spans import ComparedLocks

_MAX_KEY_COUNT = 50_000


class CommitHistory:
    """The lock sets of the latest applied commits. A commit that is still being applied holds its locks."""

    def __init__(self, position: int) -> None:
        self.position = position
        """That of the last applied commit."""
        self.reader_count = 0
        """While it is 0, no lock set is kept, and so every older snapshot counts as stale."""
        self._lock_sets: deque[tuple[ComparedLocks, Operations | None]] = deque()
        self._key_count = 0

    def add_commit(self, locks: LockSet, operations: Operations | None = None) -> None:
        """`operations` are None unless they are all that the commit did."""
        self.position += 1
        if not self.reader_count:
            self._lock_sets.clear()
            self._key_count = 0
            return
        self._lock_sets.appendleft((ComparedLocks(locks), operations))
        self._key_count += len(locks) + 1
        while self._key_count > _MAX_KEY_COUNT:
            self._key_count -= len(self._lock_sets.pop()[0].locks) + 1

    def is_stale(self, locks: LockSet, snapshot_position: int, protected: LockSet) -> bool:
        """Return whether a commit after `snapshot_position` conflicts with `locks`.

        A commit's read lock counts too: it is all that a new child row shares with its parent's deletion.
        The reader has held `protected` since that position.
        """
        commit_count = self.position - snapshot_position
        if commit_count <= 0:
            return False
        if protected:
            locks = select_missing(locks, protected)
        if commit_count > len(self._lock_sets):
            return any(locks.values())
        compared = ComparedLocks(locks)
        return any(compared.has_conflict(other) for other, _ in islice(self._lock_sets, commit_count))

    def list_conflicting_operations(self, locks: LockSet, snapshot_position: int) -> Operations | None:
        """Return the operations of the commits that make `locks` stale, or None if some are unknown."""
        commit_count, compared, result = self.position - snapshot_position, ComparedLocks(locks), []
        for other, operations in islice(self._lock_sets, max(commit_count, 0)):
            if compared.has_conflict(other):
                if operations is None:
                    return None
                result += operations
        return result if commit_count <= len(self._lock_sets) else None
