"""Keeps a member's private data when another member changes the key of a shared row.

Such a change arrives as a deletion, an insertion and a marker. A derived putback runs the three as one
UPDATE. Any other putback deletes and inserts, which is permitted only if the rows have no private data.
"""

from collections.abc import Iterable, Sequence

from dejima.changes import Row, RowChange, collect_marked_keys, create_key_update_marker, is_key_update_marker
from dejima.database.amendments.cells import get_key_space
from dejima.database.projections import ViewChanges
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.rules.putbacks.form import PUTBACK_REJECTED
from dejima.transactions import Status

Request = tuple[SharedView, list[RowChange]]
Markers = dict[SharedView, list[RowChange]]


UNSUPPORTED_KEY_UPDATE = "unsupported_key_update"


def combine_key_updates(requests: list[Request], markers: Markers) -> list[Request]:
    """Express each marked key update as one change, which has the old key and both rows."""
    combined = []
    for view, changes in requests:
        new_keys = map_keys(view, markers.get(view, ()))
        if new_keys and view.putback.updates_keys and (_protects_rows(view) or not _has_cycle(new_keys)):
            changes = _combine_changes(view, changes, new_keys)
        combined.append((view, changes))
    return combined


def has_key_shift(changes: Iterable[RowChange], markers: Iterable[RowChange]) -> bool:
    """Return whether a key of `markers` has a row both before and after `changes`."""
    keys = collect_marked_keys(markers)
    return any(before and after and key in keys for _, key, before, after in changes)


def plan_key_updates(
    requests: list[Request], markers: Markers, applied: ViewChanges
) -> tuple[list[Request], list[Request]]:
    """Return the combined `requests`, and the requests that run once those have moved every row.

    In a key shift, a lookup cannot tell whether a row has moved. So only the first request for a row moves
    it, unless the `applied` changes have. The others find it under its new key.
    """
    combined = combine_key_updates(requests, markers)
    if not any(has_key_shift(changes, markers.get(view, ())) for view, changes in requests):
        return combined, []
    first_requests, later_requests = [], []
    planned = [
        (view, {_get_keys(view, each) for each in _combine_changes(view, changes, new_keys)})
        for view, changes in applied.items()
        if (new_keys := map_keys(view, changes))
    ]
    for (view, changes), (_, row_changes) in zip(requests, combined, strict=True):
        remaining = row_changes
        for other, key_pairs in planned:
            if other.plan.row_tables.isdisjoint(view.plan.row_tables):
                continue
            if get_key_space(other) == get_key_space(view):
                remaining = [each for each in remaining if _get_keys(view, each) not in key_pairs]
            elif has_key_shift(changes, markers.get(view, ())):
                remaining = []
        if len(remaining) < len(row_changes) or (row_changes is changes and view in markers):
            later_requests.append((view, changes))
            if row_changes is changes:
                continue
        first_requests.append((view, remaining))
        if row_changes is not changes:
            planned.append((view, {_get_keys(view, each) for each in remaining}))
    return first_requests, later_requests


def _get_keys(view: SharedView, change: RowChange) -> tuple[Row | None, Row | None]:
    return change[2] and change[1], change[3] and view.get_key(change[3])


def map_keys(view: SharedView, changes: Iterable[RowChange]) -> dict[Row, Row]:
    """Return the new key for each old key, according to the markers among `changes`."""
    length = len(view.shared_table.key)
    return {each[1][:length]: each[1][length:] for each in changes if is_key_update_marker(each) and each[1]}


def list_rule_changes(view: SharedView, changes: list[RowChange], markers: Markers) -> list[RowChange]:
    """Return `changes` as `reject` rules see them: a key update is a deletion, an insertion and an update."""
    if not (new_keys := map_keys(view, [*changes, *markers.get(view, ())])):
        return changes
    # A putback that replaces rows changes nothing where the rows that leave and take a key are equal.
    omitted_keys = (new_keys.keys() & new_keys.values()) - {change[1] for change in changes}
    rows = [(key, view.read_row(key)) for key in new_keys if key in omitted_keys]
    combined = _combine_changes(view, changes + [(view.table, key, row, row) for key, row in rows], new_keys)
    for table, key, before, after in combined.copy():
        if before and after and (new_key := view.get_key(after)) != key:
            combined += [(table, key, before, None), (table, new_key, None, after)]
    return combined


def _protects_rows(view: SharedView) -> bool:
    return view.plan.has_private_data and not view.putback.replaces_updated_keys


def _has_cycle(new_keys: dict[Row, Row]) -> bool:
    remaining = new_keys.copy()
    for key in new_keys.keys() - new_keys.values():
        while key in remaining:
            key = remaining.pop(key)
    return bool(remaining)


def _combine_changes(view: SharedView, changes: list[RowChange], new_keys: dict[Row, Row]) -> list[RowChange]:
    old_rows, new_rows = {key: row for _, key, row, _ in changes}, {key: row for _, key, _, row in changes}
    moves = [
        (view.table, key, old_rows.pop(key), new_rows.pop(new_key))
        for key, new_key in new_keys.items()
        if old_rows.get(key) and new_rows.get(new_key)
    ]
    others = [(view.table, key, old_rows.get(key), new_rows.get(key)) for key in old_rows | new_rows]
    return moves + [change for change in others if change[2] != change[3]]


def check_key_updates(requested: Markers, changes: ViewChanges, views: Iterable[SharedView]) -> None:
    """Refuse each key update that replaced a row with private data. Mark the other replacements."""
    for view, markers in requested.items():
        own_markers = set(filter(is_key_update_marker, changes.get(view, ())))
        missing = [each for each in markers if each not in own_markers and (each[1] or not own_markers)]
        if not missing:
            continue
        if _protects_rows(view):
            message = f"{view.label}: this change of a key would separate rows from their private data"
            raise StepError(PUTBACK_REJECTED, message, 'policy.key_update = "replace" permits it')
        # A row that takes the key of an equal row causes no change.
        length, changed_keys = len(view.shared_table.key), {each[1] for each in changes.get(view, ())}
        unchanged_keys = [each[1][:length] for each in missing if each[1][:length] not in changed_keys]
        for other in views:
            if (
                other is not view
                and not other.plan.row_tables.isdisjoint(view.plan.row_tables)
                and (other in changes or _may_show_rows(other, view, unchanged_keys))
            ):
                changes.setdefault(other, []).append(create_key_update_marker(other.table, (), ()))
        changes.setdefault(view, []).extend(missing)


def _may_show_rows(view: SharedView, source: SharedView, keys: list[Row]) -> bool:
    """Return whether `view` may show a row that has one of `keys` in `source`."""
    if get_key_space(view) != get_key_space(source):
        return any(keys)
    return any(view.read_row(key) for key in keys if key)


def has_split_key_update(changes: Sequence[RowChange]) -> bool:
    """Return whether a marker in the chunk `changes` may depend on the changes of another chunk."""
    markers = list(filter(is_key_update_marker, changes))
    if not markers:
        return False
    deleted = {(table, key) for table, key, before, after in changes if before and not after}
    inserted = {(table, key) for table, key, before, after in changes if after and not before}
    return not all(
        (table, keys[: len(keys) // 2]) in deleted and (table, keys[len(keys) // 2 :]) in inserted
        for table, keys, _, _ in markers
    )


def build_replacement_error(view: SharedView) -> StepError:
    """The operations of an open transaction are replayed, which does not tell a key update from others."""
    message = (
        f"{view.label}: this key update runs as a deletion and an insertion, which a transaction block "
        "cannot share. Update the base table, or send the statement to the HTTP API"
    )
    return StepError(UNSUPPORTED_KEY_UPDATE, message, status=Status.INVALID)
