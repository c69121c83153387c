"""Writes `dejima_absent_member`. If rules read it, the write is ordered with their attempts by a lock."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

from msgspec import msgpack

from dejima.engine.absent_members import ABSENT_MEMBER_LOCK
from dejima.engine.interface import Commit
from dejima.engine.jobs import Procedure, StoreAbsentMembers
from dejima.model.changes import EXCLUSIVE
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.sequencer.apply_queue import ApplyQueue, QueuedCommit
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_LOCK_TIMEOUT_TICKS = 25
"""Incoming changes queue behind the write, so it withdraws its request if a reader cannot finish."""
_RETRY_TICKS = 100


@dataclass(eq=False)
class AbsentMemberTable:
    _clock: Clock
    _jobs: JobQueue
    _locks: LockTable
    _runner: TrialRunner
    _fencing: Fencing
    _apply_queue: ApplyQueue

    def __post_init__(self) -> None:
        self.is_read_by_rules = False
        self.stored_reasons: Mapping[str, str] = {}
        """By member, the rows that every valid trial sees."""
        self._expected_reasons: Mapping[str, str] = {}
        self._owner = LockOwner((0, "", 0))
        self._is_writing = False
        self._is_known = False
        """Whether this boot has replaced the rows of the previous one."""
        self._retry_tick = self._lock_deadline_tick = 0
        self._clock.add_timer(self._handle_tick, self._needs_write)

    def write_at_start(self) -> Procedure[None]:
        """No trial runs yet, so it needs no lock."""
        reasons = self._expected_reasons
        if (yield StoreAbsentMembers(reasons)) is not None:
            self.stored_reasons, self._is_known = reasons, True

    def set_rows(self, reasons: Mapping[str, str]) -> None:
        self._expected_reasons = reasons
        if self._is_known:
            self._start_write()

    def _needs_write(self) -> bool:
        fencing = self._fencing
        is_outdated = self._expected_reasons != self.stored_reasons or not self._is_known
        return is_outdated and fencing.is_current and not fencing.is_resynchronizing

    def _handle_tick(self) -> None:
        if not self._is_writing:
            self._start_write()
        elif self._owner.blockers and self._clock.tick > self._lock_deadline_tick:
            self._runner.cancel_evaluation(self._owner)
            self._finish_write(None)

    def _start_write(self) -> None:
        if self._needs_write() and not self._is_writing and self._clock.tick >= self._retry_tick:
            self._is_writing = True
            self._lock_deadline_tick = self._clock.tick + self._clock.slack_ticks + _LOCK_TIMEOUT_TICKS
            self._runner.start_evaluation(self._owner, self._lock_and_store())

    def _lock_and_store(self) -> Evaluation[None]:
        while self.is_read_by_rules and not self._locks.acquire(self._owner, {ABSENT_MEMBER_LOCK: EXCLUSIVE}):
            yield Wait.RESUME
        reasons = self._expected_reasons
        self._jobs.submit_job(StoreAbsentMembers(reasons), partial(self._handle_stored, reasons))

    def _handle_stored(self, reasons: Mapping[str, str], has_changed: bool | None) -> None:
        if has_changed and self._owner.held_locks:
            # This commit makes the running trials stale. One with only operations could be rebased on.
            commit = Commit("", [], [], configuration=msgpack.encode([]))
            on_applied = partial(self._finish_write, reasons)
            self._apply_queue.enqueue_local(
                QueuedCommit(commit, self._owner.held_locks, on_applied, view_changes={})
            )
        else:
            self._finish_write(None if has_changed is None else reasons)

    def _finish_write(self, stored_reasons: Mapping[str, str] | None) -> None:
        self._locks.release(self._owner)
        self._is_writing = False
        if stored_reasons is None:
            self._retry_tick = self._clock.tick + _RETRY_TICKS
        else:
            self.stored_reasons, self._is_known = stored_reasons, True
            self._start_write()
