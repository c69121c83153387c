"""Enforces the `writers` of shared tables at each receiver.

A change from another member is held: it counts for quiescence, but is no input, and the group is not
considered to know it. A writer that has its own cause for the same change therefore sends it in any schedule.
Until then the receiver refuses the step, which like every refusal is provisional until quiescence.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from dejima.config.model import Group, Settings
from dejima.engine.amendments.versions import decode_version
from dejima.engine.chunks.encoding import ChunkList, create_packed_change, get_chunks, unpack_changes
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.refusals import StepError
from dejima.model.changes import Row, RowChange, is_key_update_marker
from dejima.model.transactions import Refusal
from dejima.protocol.messages import Delta

NOT_A_WRITER = "not_a_writer"

_Changes = Sequence[RowChange]
"""Of one step. They may be packed."""
_StepKey = tuple[str, int]
"""(group, step index)."""


def _create_error(member: str, group: str, table: str) -> StepError:
    return StepError(NOT_A_WRITER, f"{member} is not among the writers of table {table} in group {group}")


def _split_rows(changes: _Changes, tables: set[str]) -> tuple[list[RowChange], list[RowChange]]:
    """Return the changes outside `tables`, and those in them. A marker changes no row, and is not held."""
    allowed, held = [], []
    for change in changes:
        if decode_version(change).table not in tables:
            allowed.append(change)
        elif not is_key_update_marker(change):
            held.append(change)
    return allowed, held


def _iterate_changes(changes: _Changes, skipped_chunks: Iterable[bytes] = ()) -> Iterator[RowChange]:
    if chunks := get_chunks(changes):
        skipped = set(skipped_chunks)
        for chunk in chunks:
            yield from () if chunk in skipped else unpack_changes(chunk)
    else:
        yield from changes


class WriterCheck:
    """The deltas of one attempt at one receiver, in the groups that have `writers`."""

    def __init__(self, peer: str, settings: Settings) -> None:
        self._peer = peer
        self._settings = settings
        self._definitions: dict[str, Group] = {}
        self._written: dict[_StepKey, list[_Changes]] = {}
        """The changes that their senders may make."""
        self._held: dict[_StepKey, list[tuple[str, _Changes]]] = {}
        """The other changes with their senders, until a writer has sent them all."""
        self._errors: dict[int, StepError] = {}
        """By step index, those that no later delta can end."""
        self.refusals: dict[int, Refusal] = {}
        """The result of the last `update_refusals`."""

    def filter_delta(self, sender: str, definition: Group, delta: Delta) -> Delta:
        """Return `delta` without the changes that `sender` may not make."""
        self._definitions[delta.group] = definition
        steps = {}
        for index, changes in delta.steps.items():
            try:
                self._check_authors(delta.group, changes)
                allowed, held = self._split_changes(sender, definition, changes)
            except StepError as error:
                self._errors[index] = error
                continue
            if allowed:
                steps[index] = allowed
                self._written.setdefault((delta.group, index), []).append(allowed)
            if held:
                self._held.setdefault((delta.group, index), []).append((sender, held))
        return replace(delta, steps=steps)

    def update_refusals(self, outputs: Sequence[Mapping[str, Mapping[int, list[RowChange]]]]) -> bool:
        """Return whether other steps are refused than before. `outputs` are what this peer has sent."""
        errors = self._errors.copy()
        for group, index in list(self._held):
            sent = [output[group][index] for output in outputs if index in output.get(group, ())]
            try:
                own = [self._split_changes(self._peer, self._definitions[group], each)[0] for each in sent]
                written = [*self._written.get((group, index), ()), *filter(None, own)]
                for sender, changes in self._held[group, index]:
                    if (table := self._find_unconfirmed_table(changes, written)) is not None:
                        raise _create_error(sender, group, table)
                del self._held[group, index]
            except StepError as error:
                errors.setdefault(index, error)
        is_changed = errors.keys() != self.refusals.keys()
        self.refusals = {index: error.build_refusal(self._peer) for index, error in errors.items()}
        return is_changed

    def _check_authors(self, group: str, changes: _Changes) -> None:
        """An amendment counts as its author's. That of a member outside `group` counts as its relay's."""
        definition = self._definitions[group]
        for version in map(decode_version, changes):
            for author in version.authors.values():
                if author in definition.members and not definition.is_writer(author, version.table):
                    raise _create_error(author, group, version.table)

    def _split_changes(
        self, sender: str, definition: Group, changes: list[RowChange]
    ) -> tuple[list[RowChange], list[RowChange]]:
        """Return the changes that `sender` may make, and the others."""
        tables = {table for table in definition.writers if not definition.is_writer(sender, table)}
        if not tables:
            return changes, []
        if not (chunks := get_chunks(changes)):
            return _split_rows(changes, tables)
        if len(tables) == len(definition.tables):
            return [], changes
        allowed, held = ChunkList(self._settings.chunk_rows), ChunkList(self._settings.chunk_rows)
        for chunk in chunks:
            rows = unpack_changes(chunk)
            allowed_rows, held_rows = _split_rows(rows, tables)
            if len(allowed_rows) == len(rows):
                allowed.chunks.append(chunk)
                allowed.row_count += len(rows)
            else:
                allowed.add_changes(allowed_rows)
                held.add_rows(held_rows)
        first, second = (
            [create_packed_change(part.chunks, part.row_count)] if part.chunks else []
            for part in (allowed, held)
        )
        return first, second

    def _find_unconfirmed_table(self, held: _Changes, written: list[_Changes]) -> str | None:
        """Return the table of a change that no writer has sent or has superseded by an amendment."""
        budget = MemoryBudget(self._settings.max_transaction_bytes)
        unconfirmed: dict[RowChange, None] = {}
        for change in _iterate_changes(held, (chunk for each in written for chunk in get_chunks(each))):
            if not is_key_update_marker(change):
                unconfirmed[change] = None
                if not written:
                    break
                budget.add_rows(change[1:])
        last_rounds: dict[tuple[str, Row], int] = {}
        for changes in written if unconfirmed else ():
            for change in _iterate_changes(changes, get_chunks(held)):
                unconfirmed.pop(change, None)
                if (version := decode_version(change)).round_number:
                    last_rounds[version[:2]] = max(version.round_number, last_rounds.get(version[:2], 0))
        versions = map(decode_version, unconfirmed)
        return next(
            (each.table for each in versions if each.round_number >= last_rounds.get(each[:2], 0)), None
        )
