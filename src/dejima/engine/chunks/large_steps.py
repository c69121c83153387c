"""Combines the trials of a step's chunks into the trial of the whole step.

Each chunk runs on committed state, without the others. Trials whose lock sets do not conflict commute, so
their combination is what running the chunks one after another gives.
"""

from array import array
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Protocol

from dejima.config.model import Settings
from dejima.engine.chunks.encoding import (
    MAX_INLINE_BYTES,
    ChunkList,
    PackedEffects,
    create_packed_change,
    expand_changes,
    unpack_changes,
    unpack_operations,
)
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Accepted, Database, Refused, Step, Trial, TrialRequest
from dejima.engine.jobs import RunLargeStep
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockSet, RowChange
from dejima.model.spans import HAS_SPANS, replace_boxes
from dejima.model.transactions import StatementResult

BUCKET_COUNT = 64


class ConflictDetector:
    """Finds conflicts among many lock sets with 8 bytes per key. Equal hashes count as equal keys."""

    def __init__(self) -> None:
        self.key_count = 0
        self._previous: LockSet = {}
        self._hashes = {mode: [array("q") for _ in range(BUCKET_COUNT)] for mode in (READ, WRITE, EXCLUSIVE)}

    def add_locks(self, locks: LockSet) -> bool:
        """Return False if `locks` conflict with the previous set, which is how most conflicts show."""
        if HAS_SPANS in locks:
            if (keys := replace_boxes(locks)) is None:
                return False  # A packed set has no keys to compare.
            locks = keys
        previous, self._previous, hashes = self._previous, locks, self._hashes
        self.key_count += len(locks)
        for key_hash, mode in zip(map(hash, locks), locks.values(), strict=True):
            hashes[mode][key_hash % BUCKET_COUNT].append(key_hash)
        return all(locks[key] | previous[key] != EXCLUSIVE for key in locks.keys() & previous.keys())

    def has_conflict(self, bucket: int) -> bool:
        read, written, exclusive = (self._hashes[mode][bucket] for mode in (READ, WRITE, EXCLUSIVE))
        distinct_uses = [*set(read), *set(written), *exclusive]
        return len(set(distinct_uses)) < len(distinct_uses)


class TrialMerger(PackedEffects):
    def add_result(self, step: Step, result: Accepted, source_chunk: bytes = b"") -> None:
        """`source_chunk` is the packed form of `step`. An equal chunk of the result shares its memory."""
        self.known_chunks[source_chunk] = source_chunk
        self.add_step(step, result.operations, result)

    def build_trial(
        self,
        results: list[StatementResult],
        locks: LockSet,
        replaced_keys: Sequence[tuple[str, Sequence[RowChange]]] = (),
    ) -> Trial:
        """Return a trial whose changes leave out the incoming ones."""
        changes = {group: self._build_changes(chunks) for group, chunks in self.changes.items()}
        result = Accepted([], changes, results, [], tuple(self.operations.chunks), self.awaited_groups)
        result.side_effects, result.replaced_keys = self.side_effects or None, replaced_keys
        result.provisional_groups = self.provisional_groups
        result.completing_groups, result.key_changes = self.completing_groups, list(self.key_changes.values())
        result.constrained_groups = self.constrained_groups
        return Trial([result], locks)

    def _build_changes(self, chunks: ChunkList) -> list[RowChange]:
        changes = [create_packed_change(chunks.chunks, chunks.row_count)]
        return changes if self.stays_packed(chunks) else expand_changes(changes)

    def stays_packed(self, chunks: ChunkList) -> bool:
        """Return whether `chunks` are too large for an ordinary delta."""
        max_row_count = self._settings.large_transaction_rows
        return chunks.row_count > max_row_count or chunks.encoded_byte_count > MAX_INLINE_BYTES


def unpack_step(step: Step, chunk: bytes) -> Step:
    """Return the part of `step` whose incoming changes or operations `chunk` holds."""
    if step.incoming:
        incoming = [(step.incoming[0][0], unpack_changes(chunk))]
        return Step(incoming=incoming, origin=step.origin, side_effects=step.side_effects)
    return Step(replay=unpack_operations(chunk))


def capture_step(database: Database, settings: Settings, step: Step) -> Trial:
    """Run a `CaptureStep` job. Raise `StepError` past a size limit."""
    if step.replay is None:
        return database.capture_statements(step.statements)
    operations = ChunkList(settings.chunk_rows)
    operations.on_chunk = yield_if_due
    operations.add_rows(step.replay)
    return Trial([Accepted([], {}, chunks=tuple(operations.chunks))], {})


class ChunkDatabase(Database, Protocol):
    def run_serial_trial(
        self, list_steps: Callable[[], Iterable[Step]], effects: PackedEffects
    ) -> Trial | None:
        """Run the chunks of one step in order, and put its operations and net changes into `effects`.

        The result has only the refusal and the locks. It is None if the step must run undivided.
        """


def run_large_step(database: ChunkDatabase, settings: Settings, job: RunLargeStep) -> Trial:
    """Raise `StepError` past a size limit."""
    merger, list_steps = TrialMerger(settings), partial(map, partial(unpack_step, job.step), job.chunks)
    if job.chunks and (trial := database.run_serial_trial(list_steps, merger)) is not None:
        return trial if trial.steps[0].refusal else merger.build_trial(job.results, trial.locks)
    budget = MemoryBudget(settings.max_transaction_bytes)
    budget.add_operations(job.step.replay or ())
    incoming = [(group, expand_changes(changes, budget)) for group, changes in job.step.incoming]
    step = Step(job.step.replay, job.step.statements, incoming=incoming, origin=job.step.origin)
    step.side_effects, step.replaced_keys = job.step.side_effects, job.step.replaced_keys
    step.joint_groups = job.step.joint_groups
    [trial] = database.run_trials([TrialRequest([step], connection_id=job.connection_id)])
    if isinstance(result := trial.steps[0], Refused):
        return trial
    merger = TrialMerger(settings)
    merger.add_result(step, result)
    return merger.build_trial(result.results, trial.locks, result.replaced_keys)
