"""The validation rule of asynchronous reads (model/validation.pml)."""

from collections import deque
from collections.abc import Iterable
from itertools import chain, islice, repeat
from operator import itemgetter

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.model.spans import HAS_SPANS, SPAN, ComparedLocks
from dejima.protocol.sequencer.locks import select_missing

_MAX_KEY_COUNT = 50_000
_MAX_IDLE_KEY_COUNT = 2_000
"""Without a reader. The snapshot of the first session begins before that session counts as one."""

_get_first = itemgetter(0)


class _Entry:
    """The locks of one commit."""

    __slots__ = ("_compared", "locks", "range_keys")

    def __init__(self, locks: LockSet, range_keys: list[LockKey]) -> None:
        self.locks = locks
        self.range_keys = range_keys
        """What `_ConflictIndex` has for it besides the keys of `locks`."""
        self._compared: ComparedLocks | None = None

    def has_conflict(self, other: ComparedLocks) -> bool:
        if self._compared is None:
            self._compared = ComparedLocks(self.locks)
        return other.has_conflict(self._compared)


class _ConflictIndex:
    """The position of each key's last read and last write, which narrows the search for a conflict.

    A span with leading values counts as one key for its whole range, as does each plain key in that range.
    """

    def __init__(self, position: int) -> None:
        self._start_position = position
        """The index has only the commits after this position."""
        self._read_positions: dict[LockKey, int] = {}
        self._write_positions: dict[LockKey, int] = {}
        self._range_lengths: dict[str, int] = {}
        """By key name, the length of the spans' range keys. Spans that differ in it always overlap."""

    def remove_commits(self, last_position: int) -> None:
        self._start_position = last_position
        self._read_positions.clear()
        self._write_positions.clear()

    def add_commit(self, locks: LockSet, position: int) -> list[LockKey]:
        """Return the range keys of `locks`."""
        reads, writes = self._read_positions, self._write_positions
        range_keys = self._list_range_keys(locks, position)
        if range_keys is None or len(reads) + len(writes) > _MAX_KEY_COUNT:
            self.remove_commits(position)
            return []
        for key, mode in chain(locks.items(), range_keys):
            if mode & READ:
                reads[key] = position
            if mode & WRITE:
                writes[key] = position
        return list(map(_get_first, range_keys))

    def find_changed_keys(
        self, locks: LockSet, snapshot_position: int, last_position: int
    ) -> set[LockKey] | None:
        """Return None, or keys of which each conflicting commit after `snapshot_position` has one."""
        reads, writes = self._read_positions, self._write_positions
        range_keys = self._list_range_keys(locks, last_position)
        if range_keys is None or snapshot_position < self._start_position:
            return None
        return {
            key
            for key, mode in chain(locks.items(), range_keys)
            if (mode & READ and writes.get(key, 0) > snapshot_position)
            or (mode & WRITE and reads.get(key, 0) > snapshot_position)
        }

    def _list_range_keys(self, locks: LockSet, last_position: int) -> list[tuple[LockKey, int]] | None:
        """Return the range keys of `locks` with their modes, or None if a span has no leading values."""
        lengths, range_keys = self._range_lengths, []
        for key, mode in locks.items() if HAS_SPANS in locks else ():
            if key[0] == SPAN and mode:
                if len(range_key := (key[1], *key[5:])) == 1:
                    return None
                if lengths.get(key[1]) != len(range_key):  # The index lacks the ranges of its plain keys.
                    lengths[key[1]] = len(range_key)
                    self.remove_commits(last_position)
                range_keys.append(((SPAN, *range_key), mode))
        for key, mode in locks.items() if lengths else ():
            if lengths.get(key[0]) == len(key) - 1:
                range_keys.append(((SPAN, *key[:-1]), mode))
        return range_keys


class CommitHistory:
    """The lock sets of the latest applied commits. A commit that is still being applied holds its locks."""

    def __init__(self, position: int) -> None:
        self.position = position
        """That of the last applied commit."""
        self.reader_count = 0
        """While it is 0, fewer lock sets are kept."""
        self._start_position = position
        self._evicted_positions: dict[tuple[str, int], int] = {}
        """By key name and mode, the position of the last evicted commit with such a lock."""
        self._lock_sets: deque[_Entry] = deque()
        self._key_count = 0
        self._index = _ConflictIndex(position)

    def begin_trial(self) -> int:
        """Keep the lock sets of later commits until `end_trial`, and return the position."""
        self.reader_count += 1
        return self.position

    def end_trial(self) -> None:
        self.reader_count -= 1

    def add_commit(self, locks: LockSet) -> None:
        self.position += 1
        range_keys = []
        if self.reader_count:
            range_keys = self._index.add_commit(locks, self.position)
        else:
            self._index.remove_commits(self.position)
        self._lock_sets.appendleft(_Entry(locks, range_keys))
        self._key_count += len(locks) + 1
        while self._key_count > (_MAX_KEY_COUNT if self.reader_count else _MAX_IDLE_KEY_COUNT):
            evicted = self._lock_sets.pop().locks
            self._key_count -= len(evicted) + 1
            position = self.position - len(self._lock_sets)
            self._evicted_positions.update(dict.fromkeys(_list_name_modes(evicted), position))

    def is_stale(
        self, locks: LockSet, snapshot_position: int, protected: LockSet, ignored: Iterable[LockSet] = ()
    ) -> bool:
        """Return whether a commit after `snapshot_position` conflicts with `locks`.

        A commit's read lock counts too: it is all that a new child row shares with its parent's deletion.
        The reader has held `protected` since that position. For an evicted commit, keys of one name conflict.
        The commits whose lock sets are the objects in `ignored` do not count, unless they are evicted.
        """
        commit_count = self.position - snapshot_position
        if commit_count <= 0:
            return False
        if protected:
            locks = select_missing(locks, protected)
        if snapshot_position < self._start_position:
            return any(locks.values())
        changed_keys = self._index.find_changed_keys(locks, snapshot_position, self.position)
        if changed_keys is not None and not changed_keys:
            return False
        if commit_count > len(self._lock_sets) and any(
            self._evicted_positions.get((name, other_mode), 0) > snapshot_position
            for name, mode in set(_list_name_modes(locks))
            for other_mode in (READ, WRITE, EXCLUSIVE)
            if mode and mode | other_mode == EXCLUSIVE
        ):
            return True
        ignored_ids = set(map(id, ignored))
        others = [
            other
            for other in islice(self._lock_sets, commit_count)
            if (
                changed_keys is None
                or not (
                    changed_keys.isdisjoint(other.range_keys) and other.locks.keys().isdisjoint(changed_keys)
                )
            )
            and id(other.locks) not in ignored_ids
        ]
        return bool(others) and any(map(_Entry.has_conflict, others, repeat(ComparedLocks(locks))))


def _list_name_modes(locks: LockSet) -> Iterable[tuple[str, int]]:
    """Return the name of each key, or of the keys that a span covers, with its mode."""
    if HAS_SPANS not in locks:
        return zip(map(_get_first, locks), locks.values(), strict=True)
    return [(key[1] if key[0] == SPAN else key[0], mode) for key, mode in locks.items() if mode]
