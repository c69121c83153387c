"""Runs the chunks of a large step as one trial each, so that other transactions run in between."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.chunks.large_steps import BUCKET_COUNT, ConflictDetector, TrialMerger, unpack_step
from dejima.engine.interface import Accepted, Refused, Step, Trial, TrialRequest
from dejima.engine.jobs import CaptureStep, Job, ListFinalTables, RunLargeStep
from dejima.engine.keys.key_updates import has_split_key_update
from dejima.engine.keys.reuse_markers import is_reuse_marker
from dejima.model.changes import LockSet
from dejima.model.spans import pack_locks
from dejima.model.transactions import StatementResult
from dejima.protocol.attempts.lookahead import Lookahead
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Header
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_MAX_KEY_COUNT_PER_TICK = 200_000
_MIN_LOOKAHEAD_INDEX = 3
"""Dependent chunks would block each other in the server, and usually show before this one."""


@dataclass(eq=False)
class ChunkRun:
    """The combined trials of the first chunks of `step`. They stay valid while their locks are held."""

    header: Header
    step: Step
    merger: TrialMerger
    lookahead: Lookahead
    final_tables: Collection[tuple[str, str]]
    """The (group, shared table) pairs whose changes no later chunk can replace or hide."""
    chunks: list[bytes] = field(default_factory=list)
    detector: ConflictDetector = field(default_factory=ConflictDetector)
    refused: Refused | None = None
    is_divisible: bool = True
    """False once two chunks conflict or split a key update, or a refused one may need another's writes."""
    tables: set[str] = field(default_factory=set)
    """The shared tables of the incoming changes."""
    has_departure: bool = False
    """A key update takes a row out of one of `tables`, and possibly into another."""
    withheld_groups: set[str] = field(default_factory=set)
    """These groups get no further chunk before the whole step has run."""
    awaits_round: bool = False
    """A chunk would be amended. With its round, the step runs undivided."""

    @property
    def is_open(self) -> bool:
        """Whether further chunks can change the result."""
        return self.is_divisible and not self.awaits_round


@dataclass(eq=False)
class ChunkTrials:
    _membership_view: MembershipView
    _jobs: JobQueue
    _history: CommitHistory
    _locks: LockTable
    _runner: TrialRunner
    _tracker: Tracker
    _transfer: DeltaTransfer

    def begin_run(
        self, owner: LockOwner, header: Header, step: Step, chunks: Sequence[bytes], *, is_provisional: bool
    ) -> Evaluation[ChunkRun]:
        """Return an empty run. Unless `step` has incoming changes, `chunks` must be all its operations.

        If the incoming changes are provisional (see `Delta.provisional_steps`), no chunk is offered early.
        """
        job = ListFinalTables(step.incoming[0][0], ()) if step.incoming else ListFinalTables(None, chunks)
        final_tables = () if header.hints or is_provisional else (yield from self.await_job(owner, job))
        lookahead = Lookahead(self._jobs, self._history, self._locks, self._runner)
        return ChunkRun(
            header, step, TrialMerger(self._membership_view.alliance.settings), lookahead, final_tables
        )

    def run_chunk(self, owner: LockOwner, run: ChunkRun, chunks: Mapping[int, bytes]) -> Evaluation[None]:
        """Add the trial of the next of `chunks` to `run`, with no wait after `run.chunks` has grown.

        Raise `StepError` past a size limit.
        """
        index, trial = len(run.chunks), None
        if self._may_look_ahead(run):
            step, trial = yield from run.lookahead.run_chunk(owner, run.step, chunks, index)
        else:
            step = unpack_step(run.step, chunks[index])
        if trial is None or self._tracker.is_enabled:
            trial = yield from self.run_until_valid(owner, TrialRequest([step]), step)
        run.chunks.append(chunk := chunks[index])
        is_split = any(has_split_key_update(changes) for _, changes in step.incoming)
        for _, changes in step.incoming:
            run.tables.update(change[0] for change in changes)
            run.has_departure |= any(map(is_reuse_marker, changes))
        is_split |= run.has_departure and len(run.tables) > 1
        if is_split or not run.detector.add_locks(trial.locks):
            run.is_divisible = False
        elif isinstance(result := trial.steps[0], Refused):
            if result.refusal.code == AMENDMENT_PENDING:
                run.refused, run.awaits_round = result, True
            elif run.refused and not (run.refused.has_tried_all_rows and result.has_tried_all_rows):
                run.is_divisible = False
            run.refused = run.refused or result
        else:
            run.merger.add_result(step, result, chunk)
            if not (run.refused or self._tracker.is_enabled):
                self._offer_final_changes(run, result)

    def finish_run(self, run: ChunkRun, results: list[StatementResult]) -> Evaluation[Trial | None]:
        """Return the trial of the whole step, or None if its chunks cannot run independently."""
        if not run.is_divisible:
            return None
        buckets_per_tick = max(1, BUCKET_COUNT * _MAX_KEY_COUNT_PER_TICK // (run.detector.key_count + 1))
        for bucket in () if run.awaits_round else range(BUCKET_COUNT):
            if run.detector.has_conflict(bucket):
                return None
            if (bucket + 1) % buckets_per_tick == 0:
                yield Wait.TICK
        return Trial([run.refused], {}) if run.refused else run.merger.build_trial(results, {})

    def run_until_valid(
        self, owner: LockOwner, work: TrialRequest | CaptureStep | RunLargeStep, step: Step
    ) -> Evaluation[Trial]:
        """The result has the exact locks, although `owner` holds them in packed form."""
        runner = self._runner
        while True:
            trial: Trial = yield work
            packed = Trial(trial.steps, pack_locks(trial.locks), trial.snapshot_position)
            wait = runner.lock_trial(owner, packed, runner.is_stale(owner, packed))
            if wait is None:
                break
            yield wait
            yield from self.acquire_locks(owner, packed.locks.copy())
        if self._tracker.is_enabled:
            self._tracker.extract_changes([step], trial)
        return trial

    def acquire_locks(self, owner: LockOwner, locks: LockSet) -> Evaluation[None]:
        while not self._locks.acquire(owner, locks):
            yield Wait.RESUME

    def await_job(self, owner: LockOwner, job: Job) -> Evaluation[Any]:
        """Return the result of a job that is no trial."""
        results: list[Any] = []

        def resume_owner(result: Any) -> None:
            results.append(result)
            self._runner.resume_evaluation(owner)

        self._jobs.submit_job(job, resume_owner)
        while not results:
            yield Wait.RESUME
        return results[0]

    def _may_look_ahead(self, run: ChunkRun) -> bool:
        """Without worker processes, further trials would only lengthen the passes of the event loop."""
        is_independent = len(run.chunks) >= _MIN_LOOKAHEAD_INDEX and not run.refused
        return is_independent and self._runner.concurrent_job_count > 1 and not self._tracker.is_enabled

    def _offer_final_changes(self, run: ChunkRun, result: Accepted) -> None:
        """Let the receivers start, unless the complete step might not show them a change of `result` (P6)."""
        merger = run.merger
        open_groups = {*merger.awaited_groups, *merger.completing_groups, *merger.provisional_groups}
        for group, changes in merger.changes.items():
            tables = {change[0] for change in result.changes.get(group, ())}
            if group in open_groups or any((group, each) not in run.final_tables for each in tables):
                run.withheld_groups.add(group)
            if group not in run.withheld_groups and run.merger.stays_packed(changes):
                self._transfer.offer_first_chunks(run.header, group, changes.chunks)
