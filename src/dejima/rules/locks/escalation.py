"""Bounds the size of a lock set by replacing keys with spans, or with a lock of their whole table.

Every writer of a row also locks `(table,)`, but a reader of a row does not. Such a reader takes the table's
intention key instead, which only a writer of the whole table conflicts with.
"""

from collections import Counter
from operator import itemgetter

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.model.spans import HAS_SPANS, SPAN, merge_read_boxes, pack_locks

MAX_LOCK_COUNT = 10_000

_get_name = itemgetter(0)


class LockEscalator:
    def __init__(self, tables_by_key_name: dict[str, str]) -> None:
        self._tables = tables_by_key_name | {SPAN: SPAN}
        self._table_keys = {name: ((table,), (table, None)) for name, table in self._tables.items()}

    def add_key_name(self, name: str, table: str) -> None:
        self._tables[name], self._table_keys[name] = table, self._table_keys[table]

    def has_key_name(self, name: object) -> bool:
        return name in self._tables

    def add_intention_locks(self, locks: LockSet) -> None:
        """Call this once `locks` is complete."""
        if HAS_SPANS in locks:
            merge_read_boxes(locks)
        if READ in locks.values():
            for key, mode in list(locks.items()):
                if mode == READ:
                    table_key, intention_key = self._table_keys[key[0]]
                    if table_key == HAS_SPANS:
                        self._activate_span(key, locks)
                    elif table_key not in locks:
                        locks[intention_key] = READ

    def _activate_span(self, span: LockKey, locks: LockSet) -> None:
        """Release the range key that has stood in for the span of an ordered claim."""
        locks[HAS_SPANS] = 0
        if (range_key := (span[1], *span[5:])) in locks:
            locks[range_key] &= WRITE

    def escalate_locks(self, locks: LockSet) -> None:
        """Pack `locks` into spans, and lock whole tables if over half of `MAX_LOCK_COUNT` keys remain."""
        self.add_intention_locks(locks)
        packed = pack_locks(locks)
        locks.clear()
        locks.update(packed)
        escalated_tables, remaining_count = set(), len(locks)
        for table, key_count in Counter(self._tables[key[0]] for key in locks).most_common():
            if remaining_count > MAX_LOCK_COUNT // 2:
                escalated_tables.add(table)
                remaining_count -= key_count
        self._lock_tables(locks, escalated_tables)

    def coarsen_locks(self, locks: LockSet, max_key_count: int) -> LockSet:
        """Return a copy of `locks` that locks each table with a span or over `max_key_count` keys.

        A key that belongs to no table stays as it is.
        """
        key_counts: Counter[str] = Counter()
        coarse_locks = locks.copy()
        if coarse_locks.pop(HAS_SPANS, None) is not None:
            for span in [key for key in coarse_locks if key[0] == SPAN]:
                coarse_locks[span[1:]] = coarse_locks.pop(span)
                key_counts[self._tables[span[1]]] += max_key_count + 1
        for name, key_count in Counter(map(_get_name, coarse_locks)).items():
            if name in self._tables:
                key_counts[self._tables[name]] += key_count
        self._lock_tables(coarse_locks, {table for table in key_counts if key_counts[table] > max_key_count})
        return coarse_locks

    def _lock_tables(self, locks: LockSet, escalated_tables: set[str]) -> None:
        escalated_tables.discard(SPAN)
        replaced = [
            (key[0], locks.pop(key)) for key in list(locks) if self._tables.get(key[0]) in escalated_tables
        ]
        for name, mode in dict.fromkeys(replaced):
            table_key, intention_key = self._table_keys[name]
            if mode & WRITE:
                locks[table_key], locks[intention_key] = EXCLUSIVE, WRITE
            else:
                locks.setdefault(table_key, READ)
