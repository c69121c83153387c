"""What an ordinary attempt needs for suspensions. These are functions of the groups' states alone."""

from collections.abc import Iterable, Iterator, Sequence

from dejima.engine.amendments.versions import RowVersion, decode_version
from dejima.engine.chunks.encoding import get_chunks, unpack_changes
from dejima.engine.copies.scans import TableKey
from dejima.engine.interface import Step, StepResult, Trial
from dejima.model.changes import READ, LockSet, RowChange
from dejima.model.transactions import Refusal
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.state import MAX_MISSED_KEY_COUNT, MissedKeysByGroup
from dejima.protocol.messages import Batch
from dejima.protocol.refusals import create_suspension_refusal


def list_group_locks(groups: Groups, steps: Iterable[Step], trial: Trial) -> LockSet:
    """Return the locks that order `trial` with the suspensions and resumptions in its groups."""
    names = [group for step in steps for group, _ in step.incoming]
    names += [group for result in trial.steps for group in result.changes]
    return dict.fromkeys(filter(None, map(groups.lock_keys.get, names)), READ)


def find_suspension_refusal(
    groups: Groups, batch: Batch | None, index: int, result: StepResult
) -> Refusal | None:
    """Return the refusal of step `index` if it needs a suspended member."""
    ticket = batch.tickets.get(index) if batch else None
    for member in groups.suspended_members.intersection(ticket[1] if ticket else ()):
        return create_suspension_refusal(member)  # It must run its own form of the write.
    for group, changes in result.changes.items():
        if (state := groups.states.get(group)) is None or not state.suspended_members:
            continue
        for version in _iterate_versions(changes):
            if version.table in state.blocking_members:
                return create_suspension_refusal(state.blocking_members[version.table])
            if version.before is None and version.after is None:
                # A catch-up sees a key update as a deletion, which would drop the row's private data.
                return create_suspension_refusal(state.suspended_members[0], "an update of a key")
    return None


def collect_missed_keys(
    groups: Groups, changes: Iterable[tuple[str, int, RowChange]]
) -> MissedKeysByGroup | None:
    """Return the keys that this peer must store, of the (group, step index, change) that were propagated.

    `changes` have no order, and foreign keys within a table usually follow that of its keys.
    """
    keys_by_group: dict[str, dict[TableKey, None]] = {}
    for group, _, change in changes:
        if (state := groups.states.get(group)) and state.stores_missed_keys:
            keys = keys_by_group.setdefault(group, {})
            for version in _iterate_versions([change]):
                if len(keys) > MAX_MISSED_KEY_COUNT:
                    break
                keys[version.table, version.key] = None
    return {
        group: sorted(keys) if len(keys) <= MAX_MISSED_KEY_COUNT else None
        for group, keys in keys_by_group.items()
    } or None


def _iterate_versions(changes: Sequence[RowChange]) -> Iterator[RowVersion]:
    chunks = get_chunks(changes)
    for part in map(unpack_changes, chunks) if chunks else [changes]:
        yield from map(decode_version, part)
