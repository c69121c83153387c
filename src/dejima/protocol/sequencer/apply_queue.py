"""Numbers a peer's commits, logs them, and has the database apply and sync them in batches."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from msgspec import structs

from dejima.engine.interface import Commit, OpenCommit
from dejima.engine.jobs import Apply, Procedure, Sync
from dejima.model.changes import LockSet, RowChange
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Applied, Prepared, Written
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.ordering import TimestampOrder

ViewChanges = dict[str, list[RowChange]]


class ApplyLatch:
    """Keeps the apply of a commit apart from the trials that replay its operations as their base."""

    __slots__ = ("is_closed", "trial_count")

    def __init__(self) -> None:
        self.trial_count = 0
        self.is_closed = False
        """The apply is due, so no further trial may start."""


@dataclass(slots=True, eq=False)
class QueuedCommit:
    commit: Commit
    locks: LockSet
    on_applied: Callable[[], None] | None = None
    """The commit is visible, so its locks may be released."""
    on_synced: Callable[[], None] | None = None
    """The database has it durably, so it may be reported."""
    view_changes: ViewChanges | None = None
    """Known only while a reconfiguration tracks the views."""
    latch: ApplyLatch | None = None
    connection_id: int | None = None
    record_count: int = 0
    """This many log records must be durable first."""


class CommitObserver(Protocol):
    def observe_commits(self, entries: list[QueuedCommit], position: int) -> Procedure[None]:
        """Runs after `entries` are applied, and before their locks are released."""


@dataclass(eq=False)
class ApplyQueue:
    """A commit is durable in the log and the mirror before it is visible."""

    _clock: Clock
    _outbox: Outbox
    _jobs: JobQueue
    _history: CommitHistory
    _order: TimestampOrder

    def __post_init__(self) -> None:
        self.queue: deque[QueuedCommit] = deque()
        """The commits after `position`, including those that the database is applying."""
        self.observer: CommitObserver | None = None
        self._unsynced: list[QueuedCommit] = []
        self._is_applying = self._is_syncing = False
        self._released_position = self._history.position

    @property
    def position(self) -> int:
        return self._history.position

    @property
    def synced_position(self) -> int:
        return self._history.position - len(self._unsynced)

    def enqueue_shared(
        self, entry: QueuedCommit, prepared: Prepared, timestamp: int, record: CommitRecord | None
    ) -> None:
        position = self._history.position + len(self.queue) + 1
        entry.commit.timestamp = timestamp
        self._outbox.log(Applied(position, prepared.attempt_id, prepared.revision, timestamp, record))
        entry.record_count = self._outbox.request_sync()
        self.queue.append(entry)

    def enqueue_local(self, entry: QueuedCommit) -> None:
        entry.commit.timestamp = self._order.create_local_timestamp()
        entry.commit.clock_offset_seconds = self._order.compute_clock_offset()
        self._outbox.log(Written(self._history.position + len(self.queue) + 1, entry.commit))
        entry.record_count = self._outbox.request_sync()
        self.queue.append(entry)

    def apply_ready(self) -> None:
        """Start one database transaction for the durable commits, unless one is running.

        Commits that arrive during a sync must wait for the next one anyway, so they share a transaction too.
        """
        if not (self._is_applying or self._is_syncing) and (entries := self._select_batch()):
            self._jobs.run_procedure(self._apply_batch(entries))

    def list_unsynced(self) -> list[Written]:
        """Return the records of the commits after `synced_position`, up to `position`."""
        return [Written(*pair) for pair in enumerate(_list_commits(self._unsynced), self.synced_position + 1)]

    def list_unapplied(self) -> list[Written]:
        return [Written(*pair) for pair in enumerate(_list_commits(self.queue), self.position + 1)]

    def _select_batch(self) -> list[QueuedCommit]:
        entries: list[QueuedCommit] = []
        for entry in self.queue:
            commit = entry.commit
            is_alone = commit.chunks or commit.configuration or entry.connection_id is not None
            if entry.record_count > self._outbox.durable_count or (is_alone and entries):
                break
            if (latch := entry.latch) is not None:
                latch.is_closed = True
                if latch.trial_count:
                    break
            entries.append(entry)
            if is_alone:
                break
        return entries

    def _apply_batch(self, entries: list[QueuedCommit]) -> Procedure[None]:
        history, commits = self._history, _list_commits(entries)
        if (connection_id := entries[0].connection_id) is not None:
            commits = [OpenCommit(**structs.asdict(commits[0]), connection_id=connection_id)]
        self._is_applying = True
        needs_sync = yield Apply(commits, history.position + len(commits), self._clock.wall_time)
        transaction_count = 0
        for commit in commits:
            history.add_commit(self.queue.popleft().locks)
            transaction_count += len(commit.step_sizes or ()) or bool(commit.operations or commit.chunks)
        self._outbox.counters["applied_transactions"] += transaction_count
        self._outbox.counters["database_commits"] += 1
        if needs_sync:
            self._unsynced += entries
        if self.observer is not None:
            yield from self.observer.observe_commits(entries, history.position)
        self._is_applying = False
        for entry in entries:
            if entry.on_applied is not None:
                entry.on_applied()
        if needs_sync:
            self._released_position = history.position
            self._start_sync()
        else:
            _report_synced(entries)

    def _start_sync(self) -> None:
        if not self._is_syncing and (commit_count := self._released_position - self.synced_position) > 0:
            self._is_syncing = True
            self._jobs.submit_job(Sync(), partial(self._finish_sync, commit_count))

    def _finish_sync(self, commit_count: int, _: None) -> None:
        entries, self._unsynced = self._unsynced[:commit_count], self._unsynced[commit_count:]
        self._is_syncing = False
        _report_synced(entries)
        self._start_sync()


def _list_commits(entries: Iterable[QueuedCommit]) -> list[Commit]:
    return [entry.commit for entry in entries]


def _report_synced(entries: list[QueuedCommit]) -> None:
    for entry in entries:
        if entry.on_synced is not None:
            entry.on_synced()
