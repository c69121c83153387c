"""Numbers a peer's commits, logs them and stores them in its database in batches."""

from collections import deque
from collections.abc import Callable
from functools import partial

from dejima.database.interface import Commit, Database
from dejima.protocol.clock import Clock
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import Applied, Prepared, Written
from dejima.protocol.witness_messages import CommitRecord

_CHUNKS_PER_DELAY_TICK = 50
_MAX_DELAY_TICKS = 15


class ApplyQueue:
    """A commit is durable in the log and the mirror before it is visible, so the database needs no sync."""

    def __init__(self, clock: Clock, outbox: Outbox, database: Database, position: int) -> None:
        self._clock = clock
        self._outbox = outbox
        self._database = database
        self.position = position
        self.queue: deque[tuple[int, Commit, Callable[[], None]]] = deque()
        """Each commit with the record count that must be durable first, and its callback."""
        self._running_commits: list[Commit] = []
        """The first commits of `queue`, while a database server applies them."""
        self._has_task = False
        self._task_tick: int | None = None

    def enqueue_shared(
        self, prepared: Prepared, timestamp: int, record: CommitRecord | None, on_applied: Callable[[], None]
    ) -> None:
        position = self.position + len(self.queue) + 1
        self._outbox.log(Applied(position, prepared.attempt_id, prepared.revision, timestamp, record))
        self.queue.append((self._outbox.request_sync(), prepared.commit, on_applied))

    def enqueue_local(self, commit: Commit, on_applied: Callable[[], None]) -> None:
        self._outbox.log(Written(self.position + len(self.queue) + 1, commit))
        self.queue.append((self._outbox.request_sync(), commit, on_applied))

    def apply_ready(self) -> None:
        """Store every durable commit, in one database transaction."""
        queue, database = self.queue, self._database
        if commits := self._running_commits:
            if database.is_apply_running():
                return
            self._running_commits = []
            self._apply_commits(commits)
        if not queue or queue[0][0] > self._outbox.durable_count:
            return
        commits, may_overlap = [], True
        for record_count, commit, _ in queue:
            if record_count > self._outbox.durable_count:
                break
            if commit.chunks or commit.configuration or commit.migration:
                may_overlap = False
            if commit.chunks:
                self._start_task(commit)
                break
            commits.append(commit)
        if may_overlap and database.start_apply(commits, self.position + len(commits), self._clock.wall_time):
            self._running_commits = commits
        elif commits:
            self._apply_commits(commits)

    def _apply_commits(self, commits: list[Commit]) -> None:
        callbacks = [self.queue.popleft()[2] for _ in commits]
        self.position += len(commits)
        self._database.apply_commits(commits, self.position, self._clock.wall_time)
        self._outbox.counters["database_commits"] += 1
        for on_applied in callbacks:
            on_applied()

    def _start_task(self, commit: Commit) -> None:
        """Apply the large commit at the head of the queue. It stays there meanwhile, for checkpoints.

        A short delay lets the attempts in flight be decided. One that waited for this peer's task could keep
        another peer from starting its own, and their stalls would add up.
        """
        if self._task_tick is None:
            delay_ticks = min(len(commit.chunks) // _CHUNKS_PER_DELAY_TICK, _MAX_DELAY_TICKS)
            self._task_tick = self._clock.tick + delay_ticks
        if not self._has_task and self._clock.tick >= self._task_tick:
            self._has_task = True
            self._outbox.start_task(partial(self._apply_large_commit, commit), self._finish_task)

    def _apply_large_commit(self, commit: Commit) -> None:
        self._database.apply_commits([commit], self.position + 1, self._clock.wall_time)
        self._database.sync_commits()  # The next checkpoint would do this within a poll.

    def _finish_task(self, _: None) -> None:
        self._has_task, self._task_tick = False, None
        self.position += 1
        self._outbox.counters["database_commits"] += 1
        self.queue.popleft()[2]()

    def create_checkpoint(self) -> list[Written]:
        """Make the applied commits durable in the database, and return the records of the others."""
        self._database.sync_commits()
        return [Written(position, entry[1]) for position, entry in enumerate(self.queue, self.position + 1)]
