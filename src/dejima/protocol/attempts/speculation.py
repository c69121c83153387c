"""Runs the first chunks of a large delta while their sender still computes the others.

A speculation takes no part in its attempt, and may be dropped at any time. The attempt adopts its trials and
locks only if the complete delta begins with the same chunks.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from dejima.engine.interface import Step
from dejima.engine.refusals import StepError
from dejima.protocol.attempts.chunk_trials import ChunkRun, ChunkTrials
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.transfer import DeltaTransfer, Download, WriteId, get_write_id
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait


class _Speculation(LockOwner):
    __slots__ = ("download", "run", "write_id")

    def __init__(self, download: Download) -> None:
        self.write_id = get_write_id(download.offer.delta.header)
        super().__init__((*self.write_id, 0))
        self.download = download
        self.run: ChunkRun | None = None


@dataclass(eq=False)
class Speculator:
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _locks: LockTable
    _runner: TrialRunner
    _tracker: Tracker
    _attempts: AttemptTable
    _transfer: DeltaTransfer
    _chunk_trials: ChunkTrials

    def __post_init__(self) -> None:
        self._speculations: dict[WriteId, _Speculation] = {}
        self._started: RecentMap[WriteId, bool] = RecentMap(256)
        """In a cycle, a second speculation could derive from the first one's chunks, without end."""
        self._transfer.on_early_chunk = self._handle_chunk
        self._transfer.speculated_writes = self._speculations.keys()
        self._clock.add_timer(self._handle_tick, lambda: self._speculations)

    def adopt_run(
        self, participation: ParticipantState, step: Step, chunks: Sequence[bytes]
    ) -> ChunkRun | None:
        """End the attempt's speculation. If it has run a prefix of `chunks`, return that with its locks."""
        if (speculation := self._speculations.get(get_write_id(participation.header))) is None:
            return None
        run = None if step.side_effects else speculation.run  # Its chunks ran without them.
        is_same_group = run is not None and dict(step.incoming).keys() == dict(run.step.incoming).keys()
        if run is not None and is_same_group and run.chunks == list(chunks[: len(run.chunks)]):
            self._locks.transfer(speculation, participation)
            self._outbox.counters["early_chunk_trials"] += len(run.chunks)
        else:
            run = None
        self._drop_speculation(speculation.write_id)
        return run

    def _handle_chunk(self, download: Download) -> None:
        write_id = get_write_id(download.offer.delta.header)
        if speculation := self._speculations.get(write_id):
            self._runner.resume_evaluation(speculation)
        elif self._fencing.is_current and not (
            self._tracker.is_enabled or self._list_participations(write_id) or self._started.get(write_id)
        ):
            self._started.put(write_id, True)
            speculation = self._speculations[write_id] = _Speculation(download)
            self._runner.start_evaluation(speculation, self._run_chunks(speculation))

    def _run_chunks(self, speculation: _Speculation) -> Evaluation[None]:
        delta, chunks = speculation.download.offer.delta, speculation.download.chunks
        step = Step(incoming=[(delta.group, ())], origin=delta.header.coordinator)
        run = speculation.run = yield from self._chunk_trials.begin_run(
            speculation, delta.header, step, (), is_provisional=bool(delta.provisional_steps)
        )
        try:
            while run.is_open:
                if len(run.chunks) in chunks:
                    yield from self._chunk_trials.run_chunk(speculation, run, chunks)
                else:
                    yield Wait.RESUME
        except StepError:
            self._drop_speculation(speculation.write_id)

    def _handle_tick(self) -> None:
        """No coordinator can abort a speculation, so it gives way to every waiter."""
        for write_id, speculation in list(self._speculations.items()):
            if participations := self._list_participations(write_id):
                is_useful = any(map(self._runner.has_evaluation, participations))
            else:
                is_useful = speculation.download in self._transfer.downloads.values()
            if speculation.waiters or self._tracker.is_enabled or not is_useful:
                self._drop_speculation(write_id)

    def _list_participations(self, write_id: WriteId) -> list[ParticipantState]:
        return [
            each for each in self._attempts.participations.values() if get_write_id(each.header) == write_id
        ]

    def _drop_speculation(self, write_id: WriteId) -> None:
        speculation = self._speculations.pop(write_id)
        self._runner.cancel_evaluation(speculation)
        self._locks.release(speculation)
