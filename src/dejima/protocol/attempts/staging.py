"""Has the database write a large execution before its vote, so that the apply only has to commit.

Every later commit of the peer waits for that apply.
"""

from dataclasses import dataclass
from itertools import count

from dejima.engine.jobs import DiscardStage, Procedure, StageChunks
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.clock import Clock
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_CHUNKS_PER_JOB = 16


@dataclass(slots=True, eq=False)
class _Stage:
    stage_id: int
    is_writing: bool = True


@dataclass(eq=False)
class Stager:
    _clock: Clock
    _jobs: JobQueue
    _runner: TrialRunner

    def __post_init__(self) -> None:
        self.stages: dict[ParticipantState, _Stage] = {}
        self._stage_ids = count()
        self._clock.add_timer(self._discard_outdated, lambda: self.stages)

    def wait_for_stage(self, participation: ParticipantState, chunks: tuple[bytes, ...]) -> Evaluation[None]:
        """Wait until the database has written or declined `chunks`, whose locks `participation` holds."""
        if participation.connection_id is not None:
            return  # The transaction of its session has the rows.
        stage = self.stages[participation] = _Stage(next(self._stage_ids))
        self._jobs.run_procedure(self._write_chunks(participation, stage, chunks))
        while stage.is_writing:
            yield Wait.RESUME

    def cancel_stage(self, participation: ParticipantState) -> None:
        """Call this before another trial of `participation`, which the staged rows would block."""
        if stage := self.stages.pop(participation, None):
            self._jobs.submit_job(DiscardStage(stage.stage_id), lambda _: None)

    def _write_chunks(
        self, participation: ParticipantState, stage: _Stage, chunks: tuple[bytes, ...]
    ) -> Procedure[None]:
        for start in range(0, len(chunks), _CHUNKS_PER_JOB):
            job = StageChunks(stage.stage_id, chunks[start : start + _CHUNKS_PER_JOB], len(chunks))
            if not (yield job) or self.stages.get(participation) is not stage:
                break
        stage.is_writing = False
        self._runner.resume_evaluation(participation)

    def _discard_outdated(self) -> None:
        for participation in list(self.stages):
            if participation.phase is Phase.FAILED or not participation.held_locks:
                self.cancel_stage(participation)
