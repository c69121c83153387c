"""One attempt's deltas at one peer: what came in, and what each group has been told.

The peer votes yes only while its net change of every group equals what that group was told. Members whose
checksums agree have seen the same deltas, so their copies change identically.
"""

from collections import Counter
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from dejima.engine.amendments.versions import EARLY_ROUND, has_amendment
from dejima.engine.chunks.encoding import expand_changes, get_chunks
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Accepted, Step, StepResult
from dejima.engine.refusals import StepError
from dejima.model.changes import (
    Row,
    RowChange,
    SideEffects,
    list_key_shift_changes,
    list_key_updates,
    merge_side_effects,
)
from dejima.protocol.attempts.writers import WriterCheck
from dejima.protocol.messages import Delta, RoundGrant

StepChanges = dict[int, list[RowChange]]
"""One group's changes, by step index."""
Results = dict[int, StepResult]

_PACKED_ROWS_PER_ROW = 8
_NO_CHANGES: Mapping[int, tuple[str, list[RowChange]]] = {}


class _Input(NamedTuple):
    group: str
    steps: StepChanges
    tags: tuple[int, ...]
    """The delta's own tag and its ancestors."""


class Output(NamedTuple):
    tag: int
    groups: dict[str, StepChanges]
    input_count: int
    """How many inputs had arrived when it was sent."""


def list_withdrawn(outputs: Iterable[Output], results: Results) -> list[tuple[str, RowChange]]:
    """Return each (group, change) of `outputs` that `results` do not make. A refused step is exempt."""
    withdrawn = []
    for output in outputs:
        for group, steps in output.groups.items():
            for index, changes in steps.items():
                result = results.get(index)
                if result is None or result.refusal is None:
                    made = set(result.changes.get(group, ())) if result else ()
                    withdrawn += [(group, change) for change in changes if change not in made]
    return withdrawn


def _complete_key_updates(new_changes: list[RowChange], changes: list[RowChange]) -> None:
    """Add to `new_changes` the rest of each key update in `changes` whose insertion or marker it has.

    By itself, a second value for the new key would be taken for a new row, or for the key's previous row.
    A marker can be new although another view has already caused the same insertion.
    """
    if len(new_changes) < len(changes) and (key_updates := list_key_updates(changes)):
        included = set(new_changes)
        if not included.isdisjoint(shift := list_key_shift_changes(changes)):
            new_changes += [each for each in shift if each not in included]
            included.update(shift)
        for deletion, insertion, marker in key_updates:
            if insertion in included or marker in included:
                new_changes += [each for each in (deletion, insertion, marker) if each not in included]


class Cascade:
    """A large transaction's changes stay packed, as one entry per delta, while they have a single cause."""

    __slots__ = (
        "_constrained_groups",
        "_inputs",
        "_propagated_changes",
        "_received",
        "checksums",
        "granted_rounds",
        "is_packed",
        "key_digests",
        "may_stay_packed",
        "outputs",
        "pending_deltas",
        "provisional_inputs",
        "side_effects",
        "size_error",
        "sole_steps",
        "transferred_changes",
        "wide_group_size",
        "writer_check",
    )

    def __init__(self) -> None:
        self.checksums: dict[str, int] = {}
        self.size_error: StepError | None = None
        self.writer_check: WriterCheck | None = None
        """Set by the first delta of a group with `writers`."""
        self.outputs: list[Output] = []
        self.key_digests: dict[int, tuple[str, bytes]] = {}
        """By step index, the origin and the digest of its idempotency key."""
        self.pending_deltas: list[Delta] = []
        """They are in `checksums`, but become inputs only between two trials."""
        self.provisional_inputs: dict[int, tuple[str, ...]] = {}
        """By step index, the groups whose deltas list it in `provisional_steps`."""
        self.granted_rounds: dict[int, int] = {}
        """By step index, the last round in which this peer may amend it."""
        self.side_effects: dict[int, SideEffects] = {}
        """By step index, those of the inputs."""
        self.transferred_changes: Mapping[int, tuple[str, list[RowChange]]] = _NO_CHANGES
        """By step index, the group and changes from which the coordinator of transferred writes starts.

        They were told in another attempt, so this one sends them to their group again.
        """
        self.sole_steps: Container[int] = ()
        """Those whose origin has sent its changes to this peer alone."""
        self.wide_group_size = 0
        """The member count of the largest wide group of its deltas, or 0."""
        self.is_packed = False
        self.may_stay_packed = True
        self._constrained_groups: tuple[str, ...] = ()
        self._inputs: list[_Input] = []
        self._received: set[tuple[str, int]] = set()
        self._propagated_changes: set[tuple[str, int, RowChange]] = set()

    @property
    def input_count(self) -> int:
        return len(self._inputs)

    def get_row_count(self) -> int:
        """Packed rows count less than others, because the peer answers pings while it runs them."""
        entries = self._propagated_changes
        packed_count: int = self.is_packed and sum(change[1][0] for _, _, change in entries if not change[0])
        return len(entries) + packed_count // _PACKED_ROWS_PER_ROW

    def list_propagated_changes(self) -> Collection[tuple[str, int, RowChange]]:
        """Return the (group, step index, change) of all inputs and outputs. A change may be packed."""
        return self._propagated_changes

    def list_row_keys(self) -> set[Row]:
        return {change[1] for _, _, change in self._propagated_changes}

    def is_contradicted(self) -> bool:
        """Return whether some group was told two different changes of one row."""
        return len({(group, index, change[:2]) for group, index, change in self._propagated_changes}) < len(
            self._propagated_changes
        )

    def list_derived_inputs(self, tag: int) -> list[int]:
        return [index for index, (_, _, tags) in enumerate(self._inputs) if tag in tags]

    def add_delta(self, delta: Delta) -> bool:
        """Make `delta` pending, or return False for a duplicate."""
        if (key := (delta.group, delta.tag)) in self._received:
            return False
        self._received.add(key)
        self.checksums[delta.group] = self.checksums.get(delta.group, 0) ^ delta.tag
        self.pending_deltas.append(delta)
        for index in delta.amendable_steps:
            self.granted_rounds[index] = EARLY_ROUND
        for index in delta.provisional_steps:
            self.provisional_inputs[index] = (*self.provisional_inputs.get(index, ()), delta.group)
        return True

    def update_writer_refusals(self) -> bool:
        """Return whether `writer_check` refuses other steps than before."""
        check = self.writer_check
        return check is not None and check.update_refusals([output.groups for output in self.outputs])

    def add_grant(self, grant: RoundGrant) -> None:
        """The next `consume_deltas` expands packed changes, which cannot be amended."""
        self.granted_rounds |= dict.fromkeys(grant.steps, grant.round_number)
        self.may_stay_packed = False

    def consume_deltas(self, max_bytes: int) -> bool:
        """Turn pending deltas into inputs, and return whether there is a new one.

        Changes that their group knows are no input. The deltas after a packed input stay pending until this
        peer has sent its own, which in a cycle usually equal them. Packed changes that would expand past
        `max_bytes` set `size_error` instead. The exception to the first rule is `_needs_request_check`.
        """
        input_count = len(self._inputs)
        if self.is_packed and not self.may_stay_packed:
            try:
                self._expand_entries(MemoryBudget(max_bytes))
            except StepError as error:
                self.size_error = error
                return True
        while self.pending_deltas and not (self.is_packed and len(self._inputs) > input_count):
            delta = self.pending_deltas.pop(0)
            steps, needs_check = delta.steps, self._needs_request_check(delta)
            if self.is_packed or (len(steps) == 1 and get_chunks(steps.get(0, ()))):
                try:
                    steps = self._match_packing(delta, MemoryBudget(max_bytes))
                except StepError as error:
                    self.size_error = error
                    return True
            propagated, group = self._propagated_changes, delta.group
            new_steps: StepChanges = {}
            for index, changes in steps.items():
                for change in changes:
                    if (entry := (group, index, change)) not in propagated or needs_check:
                        propagated.add(entry)
                        new_steps.setdefault(index, []).append(change)
                if index in new_steps:
                    _complete_key_updates(new_steps[index], changes)
            if new_steps:
                self._inputs.append(_Input(group, new_steps, (delta.tag, *delta.ancestors)))
                for index, effect, keys in delta.side_effects:
                    merge_side_effects(self.side_effects.setdefault(index, {}), [(effect, keys)])
        return len(self._inputs) > input_count

    def _needs_request_check(self, delta: Delta) -> bool:
        """Return whether Datalog constraints must see `delta`, which was sent with an earlier input."""
        return (
            delta.group in self._constrained_groups
            and any(tags[0] == delta.tag for _, _, tags in self._inputs)
            and not any(output.tag in delta.ancestors for output in self.outputs)
        )

    def _match_packing(self, delta: Delta, budget: MemoryBudget) -> StepChanges:
        """Return the steps of `delta`. If it is a second cause, expand them and all earlier entries."""
        if self.may_stay_packed and not (self._inputs or self.outputs):
            self.is_packed = True
            return delta.steps
        entries = ((delta.group, index, change) for index in delta.steps for change in delta.steps[index])
        if self._propagated_changes.issuperset(entries) and not self._needs_request_check(delta):
            return delta.steps
        if self.is_packed:
            self._expand_entries(budget)
        return {index: expand_changes(changes, budget) for index, changes in delta.steps.items()}

    def _expand_entries(self, budget: MemoryBudget) -> None:
        candidates = self.list_candidates()
        for changes, expanded in [(each, expand_changes(each, budget)) for _, each in candidates]:
            changes[:] = expanded
        self.is_packed = False
        self._propagated_changes = {(group, 0, change) for group, changes in candidates for change in changes}

    def list_candidates(self) -> list[tuple[str, list[RowChange]]]:
        """Return (group, changes) for the inputs of an attempt with one step, and then for its outputs.

        Another member does not repeat an output of this peer, although it may have its own cause for it.
        """
        entries = [(entry.group, entry.steps) for entry in self._inputs]
        entries += [entry for output in self.outputs for entry in output.groups.items()]
        return [(group, steps[0]) for group, steps in entries]

    def build_steps(self, excluded: Container[int] = ()) -> dict[int, Step]:
        """Return a step for each index that has input, leaving out the inputs with `excluded` indexes."""
        steps: dict[int, Step] = {}
        for index, entry in self.transferred_changes.items():
            steps[index] = Step(incoming=[entry])
        for input_index, (group, changes_by_step, _) in enumerate(self._inputs):
            if input_index in excluded:
                continue
            for index, changes in changes_by_step.items():
                if index in steps:
                    steps[index].incoming = [*steps[index].incoming, (group, changes)]
                else:
                    steps[index] = Step(
                        incoming=[(group, changes)], side_effects=self.side_effects.get(index)
                    )
        if len(self._inputs) > 1:
            tag_counts = Counter(tags[0] for _, _, tags in self._inputs)
            joint_groups = tuple(group for group, _, tags in self._inputs if tag_counts[tags[0]] > 1)
            for step in steps.values():
                step.joint_groups = joint_groups
        for index, step in steps.items() if self.outputs or self.granted_rounds else ():
            step.granted_round = self.granted_rounds.get(index, 0)
            if step.granted_round or has_amendment(step.incoming):
                entries = (entry for output in self.outputs for entry in output.groups.items())
                step.sent = [(group, sent[index]) for group, sent in entries if index in sent]
        return steps

    def is_step_shared(self, index: int) -> bool:
        """Return whether another peer runs step `index` too."""
        return any(index in steps for _, steps, _ in self._inputs) or any(
            index in steps for output in self.outputs for steps in output.groups.values()
        )

    def list_echoed_outputs(self) -> Iterator[Output]:
        """Yield each output that came back as an input, if a later input does not derive from it.

        That later input may have removed the cause of the output, leaving only its echo to sustain it.
        """
        for output in self.outputs:
            is_derived = [output.tag in tags for _, _, tags in self._inputs[output.input_count :]]
            if any(is_derived) and not all(is_derived):
                yield output

    def is_propagated(self, results: Results) -> bool:
        return not any(self.iterate_untold_groups(results))

    def iterate_untold_groups(self, results: Results) -> Iterator[str]:
        """Yield each group that lacks a change of `results`."""
        for index, result in results.items():
            for group, changes in result.changes.items():
                if any((group, index, change) not in self._propagated_changes for change in changes):
                    yield group

    def list_news_groups(self, index: int, result: StepResult) -> list[str]:
        """Return the groups that lack a change of step `index`, apart from its `transferred_changes`."""
        origin_group, transferred = self.transferred_changes.get(index, ("", []))
        groups = self.iterate_untold_groups({index: result})
        return [
            each for each in groups if each != origin_group or set(result.changes[each]) - set(transferred)
        ]

    def add_output(self, results: Results, tag: int) -> dict[str, StepChanges]:
        """Return the changes in `results` that their groups have not been told, and record them as sent."""
        told = self._propagated_changes
        groups: dict[str, StepChanges] = {}
        for index, result in results.items():
            if type(result) is Accepted and result.constrained_groups:
                self._constrained_groups = tuple({*self._constrained_groups, *result.constrained_groups})
            for group, changes in result.changes.items():
                for change in changes:
                    if (entry := (group, index, change)) not in told:
                        told.add(entry)
                        groups.setdefault(group, {}).setdefault(index, []).append(change)
                if group in groups and index in groups[group]:
                    _complete_key_updates(groups[group][index], changes)
        if groups:
            self.outputs.append(Output(tag, groups, len(self._inputs)))
            for group in groups:
                self.checksums[group] = self.checksums.get(group, 0) ^ tag
        return groups

    def list_ancestors(self) -> tuple[int, ...]:
        if len(self._inputs) == 1:
            return self._inputs[0].tags
        return tuple({tag: None for _, _, tags in self._inputs for tag in tags})
