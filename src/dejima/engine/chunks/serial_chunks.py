"""Runs the dependent chunks of one large step in one transaction, with only one of them uncompressed."""

from array import array
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from msgspec import structs

from dejima.engine.backend import Operation, SupportsSerialChunks
from dejima.engine.chunks.encoding import PackedEffects, unpack_changes
from dejima.engine.interface import Accepted, Refused, Step
from dejima.engine.refusals import StepError
from dejima.engine.steps.runner import StepRunner
from dejima.model.changes import RowChange, is_key_update_marker
from dejima.rules.putbacks.form import RULE_REJECTED, get_execution_rank

_BUCKET_COUNT = 64


class SerialChunkRunner:
    """Each chunk is a step of the open trial. `reject` rules see only the net changes and the final state."""

    def __init__(self, runner: StepRunner, backend: SupportsSerialChunks, effects: PackedEffects) -> None:
        self._runner = runner
        self._backend = backend
        self._effects = effects
        self._key_hashes = [array("q") for _ in range(_BUCKET_COUNT)]
        self._table_indexes: dict[str, int] = {}
        self._last_rank = (0, 0)
        self._identifying_indexes: dict[str, list[int]] = {}
        for table, name in {cell for view in runner.views.values() for cell in view.plan.identifying_columns}:
            self._identifying_indexes.setdefault(table, []).append(backend.layouts[table].columns.index(name))

    def run_chunks(self, list_steps: Callable[[], Iterable[Step]]) -> bool:
        """Return whether `effects` are now those of the whole step. Raise `StepError` if it is refused."""
        if any(view.putback.program or view.preconditions for view in self._runner.views.values()):
            return False  # These evaluate all changes on one state.
        try:
            is_complete = self._run_steps(list_steps()) and self._merge_changes(list_steps())
        except StepError as error:
            if error.code == RULE_REJECTED or self._effects.exceeds_row_limit():
                raise
            return False
        return is_complete and self._backend.has_forgotten_operations

    def _run_steps(self, steps: Iterable[Step]) -> bool:
        backend = self._backend
        for index, step in enumerate(steps):
            if not all(self._continues_order(changes) for _, changes in step.incoming):
                return False
            if step.side_effects and any(view.origin_checks for view in self._runner.views.values()):
                return False  # These rules would see an intermediate state.
            start = len(backend.operations)
            # A step with `replay` checks no `reject` rule.
            result = self._runner.run_step(structs.replace(step, replay=step.replay or []))
            if isinstance(result, Refused) or (index and not backend.has_forgotten_operations):
                return False
            if self._has_key_update(result, backend.operations[start:]):
                return False  # Its marker depends on the first and the last image of the row.
            self._effects.add_step(step, backend.operations[start:], result)
            for group, changes in result.changes.items():
                for key_hash in _hash_keys(group, changes):
                    self._key_hashes[key_hash % _BUCKET_COUNT].append(key_hash)
            for totals in self._runner.totals:
                totals.follow_trial()
            backend.forget_operations()
            for totals in self._runner.totals:
                totals.forget_operations()
        return True

    def _has_key_update(self, result: Accepted, operations: Sequence[Operation]) -> bool:
        return any(
            is_key_update_marker(each) for changes in result.changes.values() for each in changes
        ) or any(
            old[index] != new[index]
            for table, old, new in operations
            if old and new
            for index in self._identifying_indexes.get(table, ())
        )

    def _continues_order(self, changes: Sequence[RowChange]) -> bool:
        """Return whether the whole step would also run the putbacks of `changes` after all earlier ones."""
        indexes, previous_rank = self._table_indexes, self._last_rank
        ranks = {
            (indexes.setdefault(each[0], len(indexes)), get_execution_rank(each[2:])) for each in changes
        }
        self._last_rank = max(ranks, default=previous_rank)
        return all(rank >= previous_rank for rank in ranks)

    def _merge_changes(self, steps: Iterable[Step]) -> bool:
        """Reduce the changes to net changes, and check those. Return False if an incoming one is not net."""
        repeated_hashes = {
            key_hash
            for bucket in self._key_hashes
            for key_hash, count in Counter(bucket).items()
            if count > 1
        }
        is_origin = True
        for group, incoming in (entry for step in steps for entry in step.incoming):
            is_origin = False
            if not repeated_hashes.isdisjoint(_hash_keys(group, incoming)):
                return False
            self._runner.check_group_changes(group, incoming)
        for group in list(self._effects.changes):
            for changes in _iterate_net_changes(
                group, self._effects.changes.pop(group).chunks, repeated_hashes
            ):
                if changes:
                    self._effects.changes[group].add_rows(changes)
                if not is_origin:
                    self._runner.check_group_changes(group, changes)
        return True


def _hash_keys(group: str, changes: Sequence[RowChange]) -> list[int]:
    return [hash((group, change[0], change[1])) for change in changes]


def _iterate_net_changes(
    group: str, chunks: list[bytes], repeated_hashes: set[int]
) -> Iterable[list[RowChange]]:
    """Yield each chunk, with the net change of a repeated key at the index of its first change."""
    last_images = {
        change[:2]: change[3]
        for changes in map(unpack_changes, chunks if repeated_hashes else ())
        for key_hash, change in zip(_hash_keys(group, changes), changes, strict=True)
        if key_hash in repeated_hashes
    }
    for changes in map(unpack_changes, chunks):
        net_changes = []
        for key_hash, (table, key, before, after) in zip(_hash_keys(group, changes), changes, strict=True):
            if key_hash in repeated_hashes:
                after = last_images.pop((table, key), before)
            if before != after:
                net_changes.append((table, key, before, after))
        yield net_changes
