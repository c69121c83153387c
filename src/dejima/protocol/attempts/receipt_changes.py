"""Selects the changes of an execution that need receipts."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain
from operator import attrgetter

from msgspec import msgpack

from dejima.engine.amendments.versions import decode_version
from dejima.engine.chunks.encoding import expand_changes, get_chunks, unpack_changes
from dejima.engine.commits.shared_changes import GroupChanges
from dejima.engine.interface import Accepted, Commit
from dejima.model.changes import RowChange
from dejima.protocol.attempts.participant_state import Execution, ParticipantState
from dejima.protocol.membership.groups import Groups


def encode_shared_changes(
    groups: Groups, participation: ParticipantState, execution: Execution, commit: Commit
) -> bytes:
    """Return `Commit.shared_changes`. The rows that a switch copies get no receipts."""
    by_group: dict[str, GroupChanges] = {}
    for index, group, changes in () if execution.configuration else _iterate_steps(participation, execution):
        if (columns := groups.receipt_groups.get(group)) is None:
            continue
        if not get_chunks(changes):
            changes = [change for change in changes if change[0] in columns]
            columns = {change[0]: columns[change[0]] for change in changes}
        if changes:
            if group not in by_group:
                by_group[group] = GroupChanges(group, groups.states[group].others, {}, [])
            by_group[group].columns.update(columns)
            by_group[group].steps.append((commit.format_step_id(index), list(changes)))
    return msgpack.encode(list(by_group.values())) if by_group else b""


def _iterate_steps(
    participation: ParticipantState, execution: Execution
) -> Iterator[tuple[int, str, Sequence[RowChange]]]:
    """Yield the step index, the group and the net changes of what `execution` commits."""
    batch = participation.header.batch
    for index, result in execution.results.items():
        if not isinstance(result, Accepted) or (batch and index in batch.probes):
            continue
        if result.key_changes is None:
            yield from ((index, group, changes) for group, changes in result.get_net_changes().items())
        else:  # The result of a large step omits its incoming changes.
            by_group = defaultdict(list)
            for group, step_index, change in participation.cascade.list_propagated_changes():
                if step_index == index:
                    by_group[group].append(change)
            for group, changes in by_group.items():
                yield from ((index, group, part) for part in _split_net_changes(changes))


def _split_net_changes(changes: list[RowChange]) -> list[list[RowChange]]:
    """Return each packed change in its own list, and of an amended row only the last round's version."""
    packed = [[change] for change in changes if get_chunks([change])]
    unpacked = [change for change in changes if not get_chunks([change])]
    first_changes = [unpack_changes(get_chunks(each)[0])[0] for each in packed]  # Amended rows come first.
    if not any(decode_version(change).round_number for change in chain(first_changes, unpacked)):
        return [*packed, unpacked]
    versions = (decode_version(each) for change in changes for each in expand_changes([change]))
    latest = {version[:2]: version[:4] for version in sorted(versions, key=attrgetter("round_number"))}
    return [list(latest.values())]
