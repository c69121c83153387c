"""Reuses the results of the steps of an aborted batch of ordered claims (journal/step-cache.md).

A result still holds if its locks conflict neither with a later commit, nor with the difference between the
uncommitted operations that preceded it then and those that do now. A substitute that takes the row of a
refused claim leaves no difference in the range, so the retry runs only the substitutes.
"""

from collections.abc import Iterable, Sequence
from itertools import chain

from msgspec import structs

from dejima.engine.interface import Accepted, Operations, StepResult, Trial, TrialRequest
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import READ, LockSet, merge_locks
from dejima.model.spans import ComparedLocks, remove_nested_spans
from dejima.protocol.attempts.participant_state import (
    CachedStep,
    ParticipantState,
    Phase,
    Predecessor,
    StepCacheEntry,
)
from dejima.protocol.sequencer.locks import PEER_LOCK
from dejima.protocol.trial_runner import DiscardedTrialError, Evaluation

_MAX_PARTIAL_FRACTION = 0.75
"""Of a batch's steps. A trial of more saves little, and is lost if it needs a row that the others return."""


class StepCache:
    """Serves the first trial of one batch."""

    def __init__(
        self,
        estimator: LockEstimator,
        entries: Sequence[StepCacheEntry],
        predecessors: Iterable[ParticipantState],
        peer_lock_count: int,
        position: int,
    ) -> None:
        """`entries` has one for each step. See `LockTable.peer_lock_count`.

        None of `predecessors` was applied at `position`.
        """
        self._skipped_position = position
        """A commit after it may have changed a row that a trial skips."""
        self._estimator = estimator
        self._entries = entries
        self._peer_lock_count = peer_lock_count
        for entry in entries:
            if entry.cached and entry.cached.peer_lock_count != peer_lock_count:
                entry.cached = None
        known = {
            each.attempt: each for entry in entries if entry.cached for each in entry.cached.predecessors
        }
        self.applied_predecessors = sorted(
            (
                each
                for attempt, each in known.items()
                if attempt.phase is Phase.APPLIED and attempt.execution is each.execution
            ),
            key=lambda each: each.attempt.timestamp,
        )
        """The cached steps are compared with their operations, so their commits make no step stale."""
        self._applied_step_count = len(_list_operations(self.applied_predecessors))
        self._unapplied_predecessors = [
            Predecessor(each, each.execution, each.held_locks) for each in predecessors if each.execution
        ]
        self._predecessors = self.applied_predecessors + self._unapplied_predecessors
        self._differences: dict[tuple[tuple[int, ...], tuple[int, ...]], ComparedLocks] = {}
        self.reused_count = 0

    def run_request(
        self, evaluation: Evaluation[Trial | None], request: TrialRequest
    ) -> Evaluation[Trial | None]:
        """Run `evaluation`, which runs all steps of `request`, and cache them."""
        base = _list_operations(self._predecessors)
        try:
            trial = yield from evaluation
        except DiscardedTrialError as error:
            self._store_trial(0, request, error.trial, base)
            raise
        if trial is not None:
            self._store_trial(0, request, trial, base)
        return trial

    def combine_steps(self, request: TrialRequest) -> Evaluation[Trial | None]:
        """Return a trial that skips the predecessors' rows, or None if all steps must run together."""
        steps, base = request.steps, _list_operations(self._predecessors)
        combined = Trial([], {PEER_LOCK: READ}, 2**63, claimed_keys=[], skippable_keys=[])
        reused_count = 0
        while (start := len(combined.steps)) < len(steps):
            if (cached := self._entries[start].cached) and (locks := self._validate_step(cached, base)):
                result = cached.result
                self._store_step(start, result, cached.trial, base)
                if steps[start].is_probe:
                    result = structs.replace(result, operations=[])
                _extend_trial(combined, [result], locks, cached.trial)
                base.append(result.operations)
                self._skipped_position = min(self._skipped_position, cached.trial.snapshot_position)
                reused_count += 1
                continue
            end = len(steps) if cached else self._find_cached_index(start)
            if end - start > _MAX_PARTIAL_FRACTION * len(steps):
                return None
            skipped_base = list(chain.from_iterable(base[self._applied_step_count :]))
            partial_request = structs.replace(request, steps=steps[start:end], skipped_base=skipped_base)
            try:
                trial = yield partial_request
            except DiscardedTrialError as error:
                self._store_trial(start, partial_request, error.trial, base)
                raise
            if trial.needs_base:
                return None
            self._store_trial(start, partial_request, trial, base)
            _extend_trial(combined, trial.steps, trial.locks, trial)
        remove_nested_spans(combined.locks)
        self.reused_count = reused_count
        return combined

    def are_predecessors_unchanged(self) -> bool:
        return all(each.attempt.execution is each.execution for each in self._unapplied_predecessors)

    def _find_cached_index(self, start: int) -> int:
        """Return the next step with a cached result, or else the number of steps."""
        entries = self._entries
        return next((index for index in range(start, len(entries)) if entries[index].cached), len(entries))

    def _validate_step(self, cached: CachedStep, base: list[Operations]) -> LockSet | None:
        """Return the locks of `cached` if it has the same result on `base`."""
        cached_ids, current_ids = set(map(id, cached.base)), set(map(id, base))
        removed = [each for each in cached.base if id(each) not in current_ids and each]
        applied, added = (
            [each for each in part if id(each) not in cached_ids and each]
            for part in (base[: self._applied_step_count], base[self._applied_step_count :])
        )
        key = tuple(map(id, removed)), tuple(map(id, applied + added))
        if key not in self._differences:
            lock_operations = self._estimator.lock_replaced_operations
            difference = lock_operations(list(chain(*removed)), list(chain(*added)))
            # The snapshot of `cached` may have these, so they cannot stand in for the removed operations.
            merge_locks(difference, lock_operations([], list(chain(*applied))))
            self._differences[key] = ComparedLocks(difference)
        assert cached.result.locks is not None
        self._estimator.add_intention_locks(locks := cached.result.locks.copy())
        return None if ComparedLocks(locks).has_conflict(self._differences[key]) else locks

    def _store_trial(self, start: int, request: TrialRequest, trial: Trial, base: list[Operations]) -> None:
        """Cache the results of `request`, whose first step has the index `start`, and add them to `base`."""
        if request.skipped_base:
            trial.snapshot_position = min(trial.snapshot_position, self._skipped_position)
        for index, (step, result) in enumerate(zip(request.steps, trial.steps, strict=True), start):
            self._entries[index].cached = None
            if type(result) is Accepted:
                if not (step.is_probe or trial.needs_base or result.locks is None):
                    self._store_step(index, result, trial, base)
                base.append(result.operations)

    def _store_step(self, index: int, result: Accepted, trial: Trial, base: list[Operations]) -> None:
        self._entries[index].cached = CachedStep(
            result, trial, tuple(base), self._predecessors, self._peer_lock_count
        )


def _list_operations(predecessors: Iterable[Predecessor]) -> list[Operations]:
    results = (result for each in predecessors for result in each.execution.results.values())
    return [result.operations for result in results if type(result) is Accepted]


def _extend_trial(combined: Trial, results: list[StepResult], locks: LockSet, source: Trial) -> None:
    """Add `results`, which are among the steps of `source`, and need `locks`."""
    combined.steps += results
    merge_locks(combined.locks, locks)
    combined.snapshot_position = min(combined.snapshot_position, source.snapshot_position)
    combined.claimed_keys = [*combined.claimed_keys, *filter(locks.__contains__, source.claimed_keys)]
    combined.skippable_keys = [*combined.skippable_keys, *filter(locks.__contains__, source.skippable_keys)]
