"""One peer's lock table, with wound-wait queueing."""

from collections import deque
from collections.abc import Container

from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet, merge_locks
from dejima.model.spans import HAS_SPANS, SPAN
from dejima.protocol.sequencer.span_locks import SpanLocks
from dejima.protocol.tracing import Trace

Rank = tuple[int, str, int]
"""(priority, coordinator, number). The lower rank is older."""

PEER_LOCK: LockKey = ("dejima_peer",)
"""While an owner holds or awaits this key exclusively, every other lock set includes it for reading."""


class LockOwner:
    __slots__ = (
        "awaited_locks",
        "blockers",
        "held_locks",
        "rank",
        "trace",
        "waiters",
    )

    def __init__(self, rank: Rank) -> None:
        self.rank = rank
        self.held_locks: LockSet = {}
        self.awaited_locks: LockSet | None = None
        self.blockers: dict[LockOwner, None] = {}
        self.waiters: list[LockOwner] = []
        self.trace: Trace | None = None


def find_queue_head(owner: LockOwner) -> LockOwner:
    """Follow the oldest blocker from `owner` to an owner that waits for no older one."""
    while (oldest := min((owner, *owner.blockers), key=lambda each: each.rank)) is not owner:
        owner = oldest
    return owner


def select_missing(locks: LockSet, held: LockSet) -> LockSet:
    missing = {key: added for key, mode in locks.items() if (added := mode & ~held.get(key, 0))}
    return missing | {HAS_SPANS: 0} if HAS_SPANS in locks else missing


def _add_held_locks(owner: LockOwner, locks: LockSet) -> None:
    if owner.held_locks:
        merge_locks(owner.held_locks, locks)
    else:
        owner.held_locks = locks


class _LockIndex:
    """Finds the owners that conflict with a lock set, in time proportional to that set."""

    def __init__(self) -> None:
        self._readers: dict[LockKey, dict[LockOwner, None]] = {}
        self._writers: dict[LockKey, dict[LockOwner, None]] = {}
        """Not lists: all writers of a table share its key, and one removal would search through them."""
        self.written_keys = self._writers.keys()
        self._spans = SpanLocks[LockOwner]()

    def add(self, owner: LockOwner, locks: LockSet) -> None:
        if HAS_SPANS in locks:
            self._add_span_names(locks)
        readers, writers = self._readers, self._writers
        for key, mode in locks.items():
            if mode & READ:
                readers.setdefault(key, {})[owner] = None
            if mode & WRITE:
                writers.setdefault(key, {})[owner] = None
        if self._spans.names:
            self._spans.add_locks(owner, locks)

    def remove(self, owner: LockOwner, locks: LockSet) -> None:
        if self._spans.names:
            self._spans.remove_owner(owner)
        readers, writers = self._readers, self._writers
        for key, mode in locks.items():
            if mode & READ and len(owners := readers.pop(key)) > 1:
                del owners[owner]
                readers[key] = owners
            if mode & WRITE and len(owners := writers.pop(key)) > 1:
                del owners[owner]
                writers[key] = owners

    def replace_owner(self, source: LockOwner, target: LockOwner, locks: LockSet) -> None:
        """`locks` are all those of `source`."""
        readers, writers = self._readers, self._writers
        for key, mode in locks.items():
            if mode & READ:
                owners = readers[key]
                owners[target] = owners.pop(source)
            if mode & WRITE:
                owners = writers[key]
                owners[target] = owners.pop(source)
        if self._spans.names:
            self._spans.add_locks(target, locks)  # First, because a removal can forget the unused names.
            self._spans.remove_owner(source)

    def list_owners(self) -> list[LockOwner]:
        owner_lists = (*self._readers.values(), *self._writers.values())
        return list({owner: None for owners in owner_lists for owner in owners})

    def find_conflicts(self, locks: LockSet, requester: LockOwner | None) -> list[LockOwner]:
        """The result may repeat an owner, and may include `requester`."""
        readers, writers = self._readers, self._writers
        conflicts: list[LockOwner] = []
        for key in filter(writers.__contains__, locks) if writers else ():
            if locks[key] & READ:
                conflicts += writers[key]
        for key in filter(readers.__contains__, locks) if readers else ():
            if locks[key] & WRITE:
                conflicts += readers[key]
        if HAS_SPANS in locks:
            self._add_span_names(locks)
        if self._spans.names:
            conflicts += self._spans.find_conflicts(locks, requester)
        return conflicts

    def _add_span_names(self, locks: LockSet) -> None:
        if new_names := {name for key in locks if key[0] == SPAN for name in key[:2]} - self._spans.names:
            self._spans.names |= new_names
            for owners_by_key, mode in ((self._readers, READ), (self._writers, WRITE)):
                for key, owners in owners_by_key.items():
                    for owner in owners if key[0] in new_names else ():
                        self._spans.add_locks(owner, {key: mode})


class LockTable:
    """Grants whole lock sets. A request also queues behind older waiters, so none of them starves."""

    def __init__(self) -> None:
        self._holders = _LockIndex()
        self._waiters = _LockIndex()
        self.woken: deque[LockOwner] = deque()
        """Owners whose blockers are gone. Each must repeat its trial before it acquires again."""
        self.wounded: deque[LockOwner] = deque()
        """Holders that an older owner waits for."""
        self.blocked: deque[LockOwner] = deque()
        """Owners that have begun to wait."""
        self.written_keys = self._holders.written_keys
        """A live view of the keys that some owner holds for writing."""
        self._exclusive_owners: set[LockOwner] = set()
        self.peer_lock_count = 0
        """Of the requests for `PEER_LOCK`. The rules and the schema change only after one."""

    def acquire_peer_lock(self, owner: LockOwner) -> bool:
        """Like `acquire`, for a lock that conflicts with every other. Repeat the call until it succeeds."""
        if not self._exclusive_owners:
            for holder in self._holders.list_owners():
                self.grant(holder, {PEER_LOCK: READ})
        self._exclusive_owners.add(owner)
        self.peer_lock_count += 1
        return not owner.blockers and self.acquire(owner, {PEER_LOCK: EXCLUSIVE})

    def acquire(
        self,
        owner: LockOwner,
        locks: LockSet,
        inherited_from: Container[LockOwner] = (),
    ) -> bool:
        """Grant `locks` and return True, or queue `owner`. Holders in `inherited_from` do not conflict."""
        if self._exclusive_owners:
            locks = {PEER_LOCK: READ} | locks
        if owner.awaited_locks is not None:
            self._stop_waiting(owner)
        if (held := owner.held_locks) and not (locks := select_missing(locks, held)):
            return True
        blockers = owner.blockers
        for holder in self._holders.find_conflicts(locks, owner):
            if holder is not owner and holder not in inherited_from:
                blockers[holder] = None
        blocks_all_waiters = self._exclusive_owners and held.get(PEER_LOCK) == EXCLUSIVE
        for waiter in () if blocks_all_waiters else self._waiters.find_conflicts(locks, owner):
            if waiter.rank < owner.rank:
                blockers[waiter] = None
        if not blockers:
            _add_held_locks(owner, locks)
            self._holders.add(owner, locks)
            return True
        owner.awaited_locks = locks
        self.blocked.append(owner)
        self._waiters.add(owner, locks)
        for blocker in blockers:
            blocker.waiters.append(owner)
            if owner.rank < blocker.rank:
                self.wounded.append(blocker)
        return False

    def is_exclusive(self, owner: LockOwner) -> bool:
        """Return whether `owner` holds or awaits `PEER_LOCK`."""
        return owner in self._exclusive_owners

    def has_exclusive_owner(self) -> bool:
        return bool(self._exclusive_owners)

    def list_peer_lock_holders(self) -> list[LockOwner]:
        return [owner for owner in self._exclusive_owners if owner.held_locks]

    def list_holders(self, owner: LockOwner, locks: LockSet | None = None) -> list[LockOwner]:
        """Return the other holders that conflict with `locks`, or else with those that `owner` awaits."""
        holders = self._holders.find_conflicts(locks or owner.awaited_locks or {}, owner)
        return [holder for holder in dict.fromkeys(holders) if holder is not owner]

    def has_conflict(self, locks: LockSet, owner: LockOwner | None = None) -> bool:
        """Return whether anyone but `owner` holds a conflicting lock, or awaits one that `owner` lacks."""
        if owner is not None and owner.held_locks and not (locks := select_missing(locks, owner.held_locks)):
            return False
        conflicts = self._holders.find_conflicts(locks, owner) + self._waiters.find_conflicts(locks, owner)
        return any(other is not owner for other in conflicts)

    def grant(self, owner: LockOwner, locks: LockSet) -> None:
        """Add `locks` to what `owner` holds, without checking for conflicts. The table may keep `locks`."""
        if owner.held_locks:
            locks = select_missing(locks, owner.held_locks)
        _add_held_locks(owner, locks)
        self._holders.add(owner, locks)

    def transfer(self, source: LockOwner, target: LockOwner) -> None:
        """Make `target` hold the locks of `source`, so that nobody can take them in between."""
        locks, source.held_locks = source.held_locks, {}
        self._holders.replace_owner(source, target, locks)
        _add_held_locks(target, locks.copy())
        self.release(source)

    def release(self, owner: LockOwner) -> None:
        if self._exclusive_owners:
            self._exclusive_owners.discard(owner)
        if owner.awaited_locks is not None:
            self._stop_waiting(owner)
        self._holders.remove(owner, owner.held_locks)
        owner.held_locks = {}
        if owner.waiters:
            self._wake_waiters(owner)

    def _wake_waiters(self, owner: LockOwner) -> None:
        for waiter in owner.waiters:
            del waiter.blockers[owner]
            if not waiter.blockers:
                self.woken.append(waiter)
        owner.waiters.clear()

    def cancel_wait(self, owner: LockOwner) -> None:
        """Withdraw the request of `owner`. Whoever waits for `owner` repeats its own."""
        self._stop_waiting(owner)
        self._wake_waiters(owner)

    def _stop_waiting(self, owner: LockOwner) -> None:
        assert owner.awaited_locks is not None
        self._waiters.remove(owner, owner.awaited_locks)
        owner.awaited_locks = None
        for blocker in owner.blockers:
            blocker.waiters.remove(owner)
        owner.blockers.clear()
