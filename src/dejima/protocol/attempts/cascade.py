"""One attempt's deltas at one peer: what came in, and what each group has been told.

The peer votes yes only while its net change of every group equals what that group was told. Members whose
checksums agree have seen the same deltas, so their copies change identically.
"""

from collections.abc import Container, Iterable, Iterator
from typing import NamedTuple

from dejima.changes import RowChange
from dejima.database.interface import Step, StepResult
from dejima.protocol.messages import Delta

StepChanges = dict[int, list[RowChange]]
"""One group's changes, by step index."""
Results = dict[int, StepResult]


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


class Cascade:
    __slots__ = (
        "_inputs",
        "_propagated_changes",
        "_received",
        "checksums",
        "is_packed",
        "needs_trial",
        "outputs",
    )

    def __init__(self) -> None:
        self.checksums: dict[str, int] = {}
        self.needs_trial = True
        self.is_packed = False
        """See `PackedCascade`."""
        self.outputs: list[Output] = []
        self._inputs: list[_Input] = []
        self._received: dict[tuple[str, int], Delta] = {}
        self._propagated_changes: set[tuple[str, int, RowChange]] = set()

    def get_row_count(self) -> int:
        return len(self._propagated_changes)

    def list_deltas(self) -> list[Delta]:
        return list(self._received.values())

    def is_contradicted(self) -> bool:
        """Return whether some group was told two different changes of one row."""
        return len({(group, index, change[:2]) for group, index, change in self._propagated_changes}) < len(
            self._propagated_changes
        )

    def list_derived_inputs(self, tag: int) -> list[int]:
        return [index for index, (_, _, tags) in enumerate(self._inputs) if tag in tags]

    def add_delta(self, delta: Delta) -> bool:
        """Consume `delta`, or return False for a duplicate. Changes that its group knows are no input."""
        group, told = delta.group, self._propagated_changes
        if (group, delta.tag) in self._received:
            return False
        self._received[group, delta.tag] = delta
        self.checksums[group] = self.checksums.get(group, 0) ^ delta.tag
        new_steps: StepChanges = {}
        for index, changes in delta.steps.items():
            for change in changes:
                if (entry := (group, index, change)) not in told:
                    told.add(entry)
                    new_steps.setdefault(index, []).append(change)
        if new_steps:
            self._inputs.append(_Input(group, new_steps, (delta.tag, *delta.ancestors)))
            self.needs_trial = True
        return True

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
        for input_index, (group, changes_by_step, _) in enumerate(self._inputs):
            if input_index in excluded:
                continue
            for index, changes in changes_by_step.items():
                if index in steps:
                    steps[index].incoming = [*steps[index].incoming, (group, changes)]
                else:
                    steps[index] = Step(incoming=[(group, changes)])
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
        return all(
            (group, index, change) in self._propagated_changes
            for index, result in results.items()
            for group, changes in result.changes.items()
            for change in changes
        )

    def add_output(self, results: Results, tag: int) -> dict[str, StepChanges]:
        """Return the changes in `results` that their groups have not been told, and record them as sent."""
        told = self._propagated_changes
        groups: dict[str, StepChanges] = {}
        for index, result in results.items():
            for group, changes in result.changes.items():
                for change in changes:
                    if (entry := (group, index, change)) not in told:
                        told.add(entry)
                        groups.setdefault(group, {}).setdefault(index, []).append(change)
        if groups:
            self.outputs.append(Output(tag, groups, len(self._inputs)))
            for group in groups:
                self.checksums[group] = self.checksums.get(group, 0) ^ tag
        return groups

    def list_ancestors(self) -> tuple[int, ...]:
        if len(self._inputs) == 1:
            return self._inputs[0].tags
        return tuple({tag: None for _, _, tags in self._inputs for tag in tags})
