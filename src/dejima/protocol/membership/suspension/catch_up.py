"""Collects the rows that a suspended member has missed, for the one commit with which it resumes."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from dejima.config.model import Group
from dejima.engine.absent_members import ABSENT_MEMBER_LOCK
from dejima.engine.copies.scans import TableKey
from dejima.engine.interface import Step, Trial, TrialRequest
from dejima.engine.jobs import Procedure, ReadSharedRows, RunTrials
from dejima.model.changes import READ, RowChange
from dejima.model.transactions import Status
from dejima.protocol.attempts.participant_state import Execution, ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.copy_receiver import CopyReceiver, RowWriter
from dejima.protocol.membership.groups import Groups, compute_fingerprint
from dejima.protocol.membership.tracking import TrackedCopy, Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import CatchUpRequest, CopyChunk, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_RETRY_SECONDS = 0.1
_MIN_REJECTION_SECONDS = 2.0
_REJECTION_FACTOR = 10
"""A rejected catch-up waits this many times as long as it took, because each one reads all missed rows."""
_FINAL_CHUNK_TICKS = 25
"""The member's groups take no writes while it waits for the last chunks, so it soon gives up."""

_Changes = list[tuple[str, RowChange]]
"""(group, change) pairs."""


class RowBuffer(RowWriter):
    """Keeps the received rows that differ from this member's, whose own cannot change meanwhile."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self.changes: dict[TableKey, RowChange] = {}
        self._is_trying = self._may_overlap = False

    def write_rows(self, copy: TrackedCopy, *, is_join: bool, has_peer_lock: bool) -> bool:
        if self.rows and not self._is_trying:
            self._is_trying = True
            self._jobs.run_procedure(self._compare_rows(copy.view))
        return not (self.rows or self._is_trying)

    def _compare_rows(self, view: str) -> Procedure[None]:
        rows, self.rows = self.rows, []
        own_rows = yield ReadSharedRows(view, [row[:2] for row in rows])
        self._is_trying, self.is_stopped = False, self.is_stopped or own_rows is None
        for (table, key, row), own_row in zip(rows, own_rows or (), strict=False):
            if own_row == row:
                self.changes.pop((table, key), None)
            else:
                self.changes[table, key] = table, key, own_row, row


@dataclass(slots=True, eq=False)
class _Pass:
    receivers: dict[str, CopyReceiver]
    buffers: dict[str, RowBuffer]
    start_time: float
    is_checking: bool = False
    is_accepted: bool = False
    switch: AttemptId | None = None
    deadline: float = 0.0
    is_final: bool = False
    """The buffers have all changes before `switch`."""

    def list_changes(self) -> _Changes:
        return [(group, change) for group, each in self.buffers.items() for change in each.changes.values()]


@dataclass(eq=False)
class CatchUp:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _jobs: JobQueue
    _runner: TrialRunner
    _detector: FailureDetector
    _groups: Groups
    _tracker: Tracker
    _attempts: AttemptTable
    _create_buffer: Callable[[], RowBuffer]
    _adopt_members: Callable[[str, Group], None]

    def __post_init__(self) -> None:
        self.on_accepted: Callable[[], None] = lambda: None
        self.rejection = ""
        """Why this member's rules have refused the last pass."""
        self._pass: _Pass | None = None
        self._retry_time = 0.0
        self._failure_counts: dict[str, int] = {}
        """By source."""

    @property
    def is_running(self) -> bool:
        return self._pass is not None

    @property
    def is_accepted(self) -> bool:
        return self._pass is not None and self._pass.is_accepted

    def describe_progress(self) -> str:
        if self.rejection or self._pass is None:
            return self.rejection and f"its catch-up is rejected: {self.rejection}"
        sources = sorted({each.source for each in self._pass.receivers.values() if not each.is_caught_up})
        row_count = sum(len(buffer.changes) for buffer in self._pass.buffers.values())
        return f"catching up: {row_count} rows" + (f", copying from {', '.join(sources)}" if sources else "")

    def start_pass(self) -> None:
        """Begin to copy, unless that is not due or an earlier write may still change this member's rows."""
        participations = self._attempts.participations.values()
        if (
            self._pass
            or self._clock.now < self._retry_time
            or any(p.cascade.checksums for p in participations)
        ):
            return
        name, current = self._membership_view.name, _Pass({}, {}, self._clock.now)
        for group in self._groups.states:
            definition = self._groups.records[group].definition
            is_joining = self._groups.records[group].stage in (Stage.JOINING, Stage.COPYING)
            if not is_joining and (tables := definition.select_suspendable_tables(name)):
                source = min(definition.list_required_members(), key=self._rank_source)
                request = CatchUpRequest(
                    group, compute_fingerprint(definition), False, self._random.getrandbits(63), 0, {}, []
                )
                buffer = current.buffers[group] = self._create_buffer()
                copy, scans = TrackedCopy(group, tables), self._tracker.scans
                current.receivers[group] = CopyReceiver(
                    self._clock, self._outbox, scans, buffer, copy, source, request
                )
        self._pass = current

    def _rank_source(self, member: str) -> tuple[bool, bool, int, float]:
        is_absent = (
            member in self._groups.suspended_members or member not in self._membership_view.listed_peers
        )
        is_unreachable = member in self._detector.unreachable
        return is_absent, is_unreachable, self._failure_counts.get(member, 0), self._random.random()

    def stop_pass(self, delay_seconds: float = 0.0) -> None:
        current, self._pass, self._retry_time = self._pass, None, self._clock.now + delay_seconds
        for receiver in current.receivers.values() if current else ():
            receiver.queue.close()
        if current and current.switch in self._attempts.participations:
            self._runner.resume_evaluation(self._attempts.participations[current.switch])

    def handle_chunk(self, sender: str, chunk: CopyChunk) -> None:
        if self._pass is not None and chunk.group in self._pass.receivers:
            self._pass.receivers[chunk.group].handle_chunk(sender, chunk)

    def advance_pass(self) -> None:
        if (current := self._pass) is None:
            return
        if current.switch not in self._attempts.participations:
            current.switch = None
        receivers = current.receivers.values()
        current.is_final = all([receiver.advance_copy(current.switch) for receiver in receivers])  # noqa: C419
        for receiver in receivers:
            if not receiver.is_caught_up:
                self._detector.probe_node(receiver.source)
            if receiver.has_ended() or self._detector.is_unreachable(receiver.source):
                self._failure_counts[receiver.source] = self._failure_counts.get(receiver.source, 0) + 1
                self.stop_pass(_RETRY_SECONDS)
                if receiver.chunk is not None and receiver.chunk.definition is not None:
                    self._adopt_members(receiver.chunk.group, receiver.chunk.definition)
                return
        if any(buffer.is_stopped for buffer in current.buffers.values()):
            self.stop_pass(_RETRY_SECONDS)
        elif not current.is_checking and all(receiver.is_caught_up for receiver in receivers):
            current.is_checking = True
            self._jobs.run_procedure(self._check_changes(current))
        elif current.switch is not None and (current.is_final or self._clock.now > current.deadline):
            participation = self._attempts.participations[current.switch]
            if not participation.blockers:
                self._runner.resume_evaluation(participation)

    def _check_changes(self, current: _Pass) -> Procedure[None]:
        """Run the putbacks before a switch stops the writes of other members for them."""
        changes = current.list_changes()
        cause, is_final = yield from self._try_changes(changes)
        row = (yield from self._find_refused_row(changes, cause)) if is_final else ""
        if self._pass is not current:
            return
        if not cause:
            current.is_accepted, self.rejection = True, ""
            return self.on_accepted()
        self.rejection = row + cause
        self._outbox.counters["rejected_catch_ups"] += 1
        self.stop_pass(
            max(_MIN_REJECTION_SECONDS, _REJECTION_FACTOR * (self._clock.now - current.start_time))
        )

    def _try_changes(self, changes: _Changes) -> Procedure[tuple[str, bool]]:
        """Return the cause of a refusal or "", and whether a rule or a constraint has caused it."""
        step = _create_step(changes)
        [trial] = yield RunTrials([TrialRequest([step])])
        self._tracker.split_changes([step], trial, is_copy=True)
        refusal = trial.steps[0].refusal
        cause = _describe_refusal(step, trial)
        return cause, bool(cause) and (refusal is None or refusal.status is Status.REJECTED)

    def _find_refused_row(self, changes: _Changes, cause: str) -> Procedure[str]:
        """Bisect `changes` for one that is refused for `cause`. Return a prefix that names it, or "".

        Half of them can be refused for another cause, such as a foreign key to a row of the other half.
        """
        while len(changes) > 1:
            first_half, second_half = changes[: len(changes) // 2], changes[len(changes) // 2 :]
            changes = first_half if (yield from self._try_changes(first_half))[0] == cause else second_half
        if not changes or (yield from self._try_changes(changes))[0] != cause:
            return ""
        group, (table, key, _, _) = changes[0]
        return f"key {list(key)} of {group}_{table}: "

    def execute_changes(self, participation: ParticipantState) -> Evaluation[Execution | None]:
        """Return the commit of all missed rows, once the sources hold the locks of the switch too."""
        if (current := self._pass) is None or not current.is_accepted:
            return None
        current.switch = participation.attempt_id
        current.deadline = self._clock.now + (_FINAL_CHUNK_TICKS + self._clock.slack_ticks) * TICK_SECONDS
        self.advance_pass()
        while not (current.is_final and self._pass is current):
            if self._pass is not current or self._clock.now > current.deadline:
                return None
            yield Wait.RESUME
        step = _create_step(current.list_changes())
        while True:
            trial: Trial = yield TrialRequest([step])
            trial.locks[ABSENT_MEMBER_LOCK] = READ
            is_stale = self._runner.is_stale(participation, trial)
            if (wait := self._runner.lock_trial(participation, trial, is_stale)) is None:
                break
            yield wait
        view_changes = self._tracker.split_changes([step], trial, is_copy=True)
        if self._pass is not current:
            return None
        if _describe_refusal(step, trial):
            self.stop_pass()  # The next pass names the row.
            return None
        self._outbox.counters["caught_up_rows"] += sum(len(changes) for _, changes in step.incoming)
        return Execution({}, trial.operations, view_changes=view_changes)


def _create_step(changes: _Changes) -> Step:
    changes_by_group: dict[str, list[RowChange]] = {}
    for group, change in changes:
        changes_by_group.setdefault(group, []).append(change)
    return Step(incoming=list(changes_by_group.items()))


def _describe_refusal(step: Step, trial: Trial) -> str:
    """No other member takes part in the catch-up, so it must change no further shared row."""
    result, incoming = trial.steps[0], dict(step.incoming)
    if result.refusal is not None:
        return result.refusal.message
    groups = [group for group, changes in result.changes.items() if set(changes) - {*incoming.get(group, ())}]
    return f"it would also change other rows of group {', '.join(groups)}" if groups else ""
