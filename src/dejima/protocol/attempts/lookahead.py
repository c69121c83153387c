"""Starts the trials of a large step's next chunks, so that the server, the workers and the peer overlap."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from dejima.engine.chunks.large_steps import unpack_step
from dejima.engine.interface import Step, Trial, TrialRequest
from dejima.engine.jobs import RunTrials
from dejima.model.spans import pack_locks
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

MAX_RUNNING_COUNT = 3


@dataclass(slots=True)
class StartedTrial:
    chunk: bytes
    step: Step
    trial: Trial | None = None
    on_result: Callable[[], None] | None = None


@dataclass(eq=False)
class Lookahead:
    """A started trial holds no locks. Unless it is accepted, valid and free of conflicts, it is discarded."""

    _jobs: JobQueue
    _history: CommitHistory
    _locks: LockTable
    _runner: TrialRunner
    _started: dict[int, StartedTrial] = field(default_factory=dict)

    def run_chunk(
        self, owner: LockOwner, step: Step, chunks: Mapping[int, bytes], index: int
    ) -> Evaluation[tuple[Step, Trial | None]]:
        """Return the part of `step` in chunk `index`, and its trial if `owner` now holds its locks."""
        for each in range(index, index + MAX_RUNNING_COUNT):
            if each in chunks and (each not in self._started or self._started[each].chunk != chunks[each]):
                self._started[each] = self._start_trial(step, chunks[each])
        started = self._started[index]
        started.on_result = partial(self._runner.resume_evaluation, owner)
        while (trial := started.trial) is None:
            yield Wait.RESUME
        del self._started[index]
        locks = pack_locks(trial.locks)
        if trial.steps[0].refusal or self._history.is_stale(locks, trial.snapshot_position, {}):
            return started.step, None
        if not self._locks.acquire(owner, locks):
            yield Wait.RESUME
            return started.step, None
        return started.step, trial

    def _start_trial(self, step: Step, chunk: bytes) -> StartedTrial:
        started, position = StartedTrial(chunk, unpack_step(step, chunk)), self._history.position

        def handle_result(trials: list[Trial]) -> None:
            self._history.reader_count -= 1
            started.trial = trials[0]
            started.trial.snapshot_position = max(started.trial.snapshot_position, position)
            if started.on_result is not None:
                started.on_result()

        self._history.reader_count += 1
        self._jobs.submit_job(RunTrials([TrialRequest([started.step])]), handle_result)
        return started
