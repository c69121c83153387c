"""Runs the trial of a large step: as independent chunks if it can, and otherwise as one long job."""

from collections.abc import Sequence
from dataclasses import dataclass

from dejima.engine.amendments.versions import AMENDMENT_PENDING, check_delta_sizes
from dejima.engine.chunks.encoding import get_chunks
from dejima.engine.interface import Refused, Step, Trial
from dejima.engine.jobs import CaptureStep, LockEstimator, RunLargeStep
from dejima.engine.keys.key_updates import UNSUPPORTED_KEY_UPDATE
from dejima.engine.refusals import StepError
from dejima.model.changes import LockSet
from dejima.model.transactions import StatementResult
from dejima.protocol.attempts.chunk_trials import ChunkTrials
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.pipeline import list_unapplied
from dejima.protocol.attempts.speculation import Speculator
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.writes import list_group_locks
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.locks import PEER_LOCK
from dejima.protocol.trial_runner import Evaluation, Wait

_MAX_TABLE_KEY_COUNT = 64
"""An indivisible step with more lock keys in one table locks the table."""


@dataclass(eq=False)
class LargeTrials:
    _membership_view: MembershipView
    _outbox: Outbox
    _estimator: LockEstimator
    _chunk_trials: ChunkTrials
    _speculator: Speculator
    _groups: Groups

    def run_step(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """Return a valid trial of `step` with packed effects, whose locks `participation` then holds.

        A long job takes the locks that it is expected to need first, so that it need not be repeated.
        """
        self._outbox.counters["large_trials"] += 1
        step.max_row_count = 0
        while list_unapplied(participation.predecessors):
            yield Wait.POLL
        yield from self._chunk_trials.acquire_locks(
            participation, self._estimator.estimate_read_locks(step.statements)
        )
        try:
            trial = yield from self._run_chunks(participation, step, expected_locks)
        except StepError as error:
            return Trial([Refused(error.build_refusal(self._membership_view.name))], {})
        if group_locks := list_group_locks(self._groups, [step], trial):
            yield from self._chunk_trials.acquire_locks(participation, group_locks)
        return trial

    def _run_chunks(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """Run the chunks independently, or else serially, or else the undivided step."""
        results: list[StatementResult] = []
        chunks: Sequence[bytes] = ()
        if step.incoming:
            chunks = get_chunks(step.incoming[0][1])
        elif participation.connection_id is None and not step.replaced_keys:
            [captured] = (
                yield from self._chunk_trials.run_until_valid(participation, CaptureStep(step), step)
            ).steps
            if not isinstance(captured, Refused):
                chunks, results = captured.chunks, captured.results
            elif captured.refusal.code != UNSUPPORTED_KEY_UPDATE:
                return Trial([captured], {})
        if chunks:
            trial = yield from self._merge_trials(participation, step, chunks, results)
            if trial and (refusal := trial.steps[0].refusal) and refusal.code == AMENDMENT_PENDING:
                check_delta_sizes(changes for _, changes in step.incoming)
            # At the origin, only the statement itself can tell the client why it is refused.
            if trial is not None and (step.incoming or trial.steps[0].refusal is None):
                return trial
        self._outbox.counters["indivisible_large_trials"] += 1
        held_locks = {key: mode for key, mode in participation.held_locks.items() if key != PEER_LOCK}
        for locks in (expected_locks, held_locks):
            yield from self._chunk_trials.acquire_locks(
                participation, self._estimator.coarsen_locks(locks, _MAX_TABLE_KEY_COUNT)
            )
        job = RunLargeStep(step, chunks, results, participation.connection_id)
        return (yield from self._chunk_trials.run_until_valid(participation, job, step))

    def _merge_trials(
        self,
        participation: ParticipantState,
        step: Step,
        chunks: Sequence[bytes],
        results: list[StatementResult],
    ) -> Evaluation[Trial | None]:
        """Return None unless `chunks` can run independently."""
        trials = self._chunk_trials
        run = self._speculator.adopt_run(participation, step, chunks)
        if run is None:
            header, is_provisional = participation.header, bool(participation.cascade.provisional_inputs)
            run = yield from trials.begin_run(
                participation, header, step, chunks, is_provisional=is_provisional
            )
        chunks_by_index = dict(enumerate(chunks))
        while run.is_open and len(run.chunks) < len(chunks):
            yield from trials.run_chunk(participation, run, chunks_by_index)
        return (yield from trials.finish_run(run, results))
