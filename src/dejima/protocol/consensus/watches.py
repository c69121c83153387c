"""Lets a coordinator learn from the witnesses that the conditions of its votes have committed.

Witnesses keep no watch on disk, and may drop any: each voter also votes again once it knows the decisions.
"""

from collections import deque
from dataclasses import dataclass, field

from dejima.protocol.consensus.witness_messages import CommitRecord, PeerRevisions, Watch, WatchReply
from dejima.protocol.consensus.witness_view import WitnessView

_RECENT_RECORD_COUNT = 128
_WATCH_RECORD_COUNT = 1024
"""A watch expires after this many later records."""
_MAX_WATCH_COUNT = 256


@dataclass(slots=True)
class OpenWatch:
    watcher: str
    request: Watch
    missing: set[tuple[str, int]]
    expiry_count: int
    timestamp: int = 0
    """The highest of the accepted records that name a watched revision."""

    def add_record(self, record: CommitRecord) -> None:
        if not self.missing.isdisjoint(record.revisions.items()):
            self.missing.difference_update(record.revisions.items())
            self.timestamp = max(self.timestamp, record.timestamp)


class WatchTable:
    """The witness's side. Both methods return the watches that are complete."""

    def __init__(self) -> None:
        self._recent_records: deque[CommitRecord] = deque(maxlen=_RECENT_RECORD_COUNT)
        self._record_count = 0
        self._watches: list[OpenWatch] = []

    def add_watch(self, watcher: str, request: Watch) -> list[OpenWatch]:
        watch = OpenWatch(watcher, request, set(request.revisions), self._record_count + _WATCH_RECORD_COUNT)
        for record in reversed(self._recent_records):
            watch.add_record(record)
            if not watch.missing:
                return [watch]
        self._watches = [*self._watches[1 - _MAX_WATCH_COUNT :], watch]
        return []

    def add_record(self, record: CommitRecord) -> list[OpenWatch]:
        """The witness has accepted `record` at ballot 0."""
        self._recent_records.append(record)
        self._record_count += 1
        if not (watches := self._watches):
            return []
        for watch in watches:
            watch.add_record(record)
        self._watches = [
            watch for watch in watches if watch.missing and watch.expiry_count > self._record_count
        ]
        return [watch for watch in watches if not watch.missing]


@dataclass(slots=True)
class WatchQuorum:
    """The coordinator's side. A majority at ballot 0 has chosen each record that it has accepted."""

    revisions: PeerRevisions
    timestamp: int = 0
    """Once all `revisions` are known to have committed, the highest timestamp of their attempts."""
    _replies: dict[str, WatchReply] = field(default_factory=dict)

    def covers_revisions(self, revisions: PeerRevisions) -> bool:
        return set(revisions).issubset(self.revisions)

    def add_reply(self, sender: str, reply: WatchReply, view: WitnessView) -> None:
        view.handle_stamp(sender, reply.stamp)
        if reply.revisions != self.revisions or sender not in view.home_witnesses:
            return
        self._replies[sender] = reply
        valid_count = sum(view.is_valid(witness, other.stamp, ()) for witness, other in self._replies.items())
        if 2 * valid_count > len(view.home_witnesses):
            self.timestamp = reply.timestamp
