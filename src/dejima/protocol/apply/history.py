"""The validation rule of asynchronous reads (model/validation.pml)."""

from collections import deque
from collections.abc import Iterable
from itertools import islice

from dejima.changes import READ, WRITE, LockKey, LockSet
from dejima.spans import HAS_SPANS, SpanIndex

_MAX_KEY_COUNT = 50_000


class CommitHistory:
    """The lock sets of the latest applied commits. A commit that is still being applied holds its locks."""

    def __init__(self, position: int) -> None:
        self.position = position
        """That of the last applied commit."""
        self.reader_count = 0
        """While it is 0, no lock set is kept, and so every older snapshot counts as stale."""
        self._lock_sets: deque[LockSet] = deque()
        self._key_count = 0

    def add_commit(self, locks: LockSet) -> None:
        self.position += 1
        if not self.reader_count:
            self._lock_sets.clear()
            self._key_count = 0
            return
        self._lock_sets.appendleft(locks)
        self._key_count += len(locks) + 1
        while self._key_count > _MAX_KEY_COUNT:
            self._key_count -= len(self._lock_sets.pop()) + 1

    def is_stale(self, locks: LockSet, snapshot_position: int, protected: LockSet) -> bool:
        """Return whether a commit after `snapshot_position` may have changed what `locks` read.

        The reader has held `protected` since that position.
        """
        commit_count = self.position - snapshot_position
        if commit_count <= 0:
            return False
        if commit_count > len(self._lock_sets):
            return bool(_collect_read_keys(locks, protected))
        return is_overwritten(locks, islice(self._lock_sets, commit_count), protected)


def _collect_read_keys(locks: LockSet, protected: LockSet) -> set[LockKey]:
    return {key for key, mode in locks.items() if mode & READ & ~protected.get(key, 0)}


def is_overwritten(locks: LockSet, writers: Iterable[LockSet], protected: LockSet) -> bool:
    """Return whether one of `writers` writes what `locks` read and `protected` does not."""
    read_keys = _collect_read_keys(locks, protected)
    spans = SpanIndex(dict.fromkeys(read_keys, READ)) if HAS_SPANS in locks else None
    for writer in writers:
        for key in writer.keys() & read_keys:
            if writer[key] & WRITE:
                return True
        if spans and spans.has_conflict(writer.items()):
            return True
        if HAS_SPANS in writer and SpanIndex(writer).has_conflict((key, READ) for key in read_keys):
            return True
    return False
