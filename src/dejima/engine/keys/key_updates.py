"""Keeps a member's private data when another member changes the key of a shared row.

Such a change arrives as a deletion, an insertion and a marker. A derived putback runs the three as one
UPDATE. Any other putback deletes and inserts, which is permitted only if the rows have no private data.
"""

from collections.abc import Collection, Iterable, Sequence
from itertools import filterfalse
from typing import TypeVar

from dejima.engine.amendments.cells import get_key_space
from dejima.engine.keys.departures import find_arrivals, forward_departures
from dejima.engine.keys.reuse_markers import get_old_key, is_reuse_marker, list_departures, map_marked_keys
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.views.projections import ViewChanges
from dejima.model.changes import (
    Row,
    RowChange,
    collect_marked_keys,
    create_key_update_marker,
    is_key_update_marker,
)
from dejima.model.transactions import Status
from dejima.rules.putbacks.form import PUTBACK_REJECTED

Request = tuple[SharedView, list[RowChange]]
Markers = dict[SharedView, list[RowChange]]
RowId = tuple[object, Row]
"""A key space and a key."""

K = TypeVar("K")

UNSUPPORTED_KEY_UPDATE = "unsupported_key_update"


def combine_key_updates(requests: list[Request], markers: Markers) -> list[Request]:
    """Express each marked key update as one change, which has the old key and both rows."""
    combined = []
    for view, changes in requests:
        new_keys = map_marked_keys(markers.get(view, ()))
        if new_keys and view.putback.updates_keys and (_protects_rows(view) or not _has_cycle(view, markers)):
            changes = _combine_changes(view, changes, new_keys)
        combined.append((view, changes))
    return combined


def has_key_shift(changes: Iterable[RowChange], markers: Iterable[RowChange]) -> bool:
    """Return whether a key of `markers` has a row both before and after `changes`."""
    keys = collect_marked_keys(filterfalse(is_reuse_marker, markers))
    return any(before and after and key in keys for _, key, before, after in changes)


def plan_key_updates(
    requests: list[Request], markers: Markers, applied: ViewChanges
) -> tuple[list[Request], list[Request]]:
    """Return the combined `requests`, and the requests that run once those have moved every row.

    In a key shift, a lookup cannot tell whether a row has moved. So only the first request for a row moves
    it, unless the `applied` changes have. The others find it under its new key.
    """
    combined = combine_key_updates(requests, markers)
    has_shift = any(has_key_shift(changes, markers.get(view, ())) for view, changes in requests)
    if not (has_shift or _moves_departed_row(combined, markers)):
        return combined, []
    markers = {view: found for view, found in markers.items() if not all(map(is_reuse_marker, found))}
    first_requests: list[Request] = []
    planned = [
        (view, {_get_keys(view, each) for each in _combine_changes(view, changes, new_keys)})
        for view, changes in applied.items()
        if (new_keys := map_marked_keys(changes))
    ]
    pairs = list(zip(requests, combined, strict=True))
    targets = set(map_moves(combined).values())
    shifting_views = [
        view
        for (view, changes), (_, row_changes) in pairs
        if row_changes is not changes
        and has_key_shift(changes, markers[view])
        and not _has_cycle(view, markers)
    ]
    child_views = [
        view
        for view, changes in requests
        if has_key_shift(changes, markers.get(view, ())) and is_moved_by_cascade(view, markers)
    ]
    for (view, changes), (_, row_changes) in pairs:
        remaining = row_changes
        if view not in markers and any(_has_other_key(view, other) for other in shifting_views):
            remaining = [each for each in remaining if not (each[2] and each[3])]  # An update may move it.
        if find_rotating_view(view, markers, dict(requests)):
            remaining = []
        for other, key_pairs in planned:
            if other.plan.row_tables.isdisjoint(view.plan.row_tables):
                continue
            if get_key_space(other) == get_key_space(view):
                remaining = [each for each in remaining if _get_keys(view, each) not in key_pairs]
            elif has_key_shift(changes, markers.get(view, ())):
                remaining = []
        if view in child_views:
            remaining = [each for each in remaining if not each[3] and row_changes is not changes]
        if row_changes is not changes:
            planned.append((view, {_get_keys(view, each) for each in remaining}))
        elif view in markers or _has_cycle(view, markers):
            # It replaces rows later, and first only releases keys for the moves.
            remaining = [
                each for each in remaining if not each[3] and (get_key_space(view), each[1]) in targets
            ]
        first_requests.append((view, remaining))
    first_requests = _omit_moved_rows(first_requests)
    later_requests = [
        request for (request, whole), first in zip(pairs, first_requests, strict=True) if first != whole
    ]
    first_requests.sort(
        key=lambda request: request[0] not in child_views
    )  # Their deletions use the old keys.
    return [request for request in first_requests if request[1]], later_requests


def is_moved_by_cascade(view: SharedView, markers: Markers) -> bool:
    """Return whether the key updates of its parents in `markers` account for all those of `view`."""
    parents = (other for other in markers if not view.key_parent_tables.isdisjoint(other.plan.row_tables))
    parent_pairs = {pair for other in parents for pair in _collect_value_pairs(markers[other])}
    own_pairs = _collect_value_pairs(markers[view]) if parent_pairs else set()
    return bool(own_pairs) and own_pairs <= parent_pairs


def _collect_value_pairs(markers: list[RowChange]) -> set[tuple[object, object]]:
    """Return the old and the new value of each key column that one of `markers` changes."""
    pairs = (pair for keys in map_marked_keys(markers).items() for pair in zip(*keys, strict=True))
    return {(old, new) for old, new in pairs if old != new}


def _moves_departed_row(requests: list[Request], markers: Markers) -> bool:
    """Return whether the combined `requests` move a row that the key update takes out of another view."""
    row_ids = {
        (get_key_space(view), get_old_key(each))
        for view in markers
        for each in filter(is_reuse_marker, markers[view])
    }
    return bool(row_ids) and not row_ids.isdisjoint(map_moves(requests))


def find_rotating_view(view: SharedView, markers: Markers, others: Iterable[SharedView]) -> SharedView | None:
    """If rows with private data exchange their keys in `view`, return one of `others` that can run that.

    For a view that shows those key columns under another key, it is an exchange of unique values.
    """
    if view not in markers or not _protects_rows(view) or not _has_cycle(view, markers):
        return None
    candidates = (other for other in others if not markers.get(other) and _has_other_key(view, other))
    return next(
        (each for each in candidates if view.plan.identifying_columns <= each.plan.output_columns), None
    )


def _has_other_key(view: SharedView, other: SharedView) -> bool:
    """Return whether the two views may show one base row under different keys."""
    has_common_table = not view.plan.row_tables.isdisjoint(other.plan.row_tables)
    return has_common_table and get_key_space(view) != get_key_space(other)


def _omit_moved_rows(requests: list[Request]) -> list[Request]:
    """A filtered view must not delete, insert or overwrite a row that another of the `requests` moves."""
    moves = map_moves(requests)
    movers = {target: request[0] for request in requests for target in map_moves([request]).values()}
    deleters: dict[RowId, SharedView] = {}  # A second deletion at a move's new key would find the moved row.
    for view, changes in requests:
        for row_id in ((get_key_space(view), key) for _, key, before, _ in changes if before):
            if row_id in movers and (row_id not in deleters or view is movers[row_id]):
                deleters[row_id] = view
    results = []
    for view, changes in requests:
        remaining: list[RowChange] = []
        for table, key, before, after in changes:
            if not (after and view.get_key(after) != key):
                row_id = get_key_space(view), key
                before = None if row_id in moves or deleters.get(row_id, view) is not view else before
                after = None if row_id in movers else after
            if before or after:
                remaining.append((table, key, before, after))
        results.append((view, remaining))
    return results


def map_moves(requests: Iterable[Request]) -> dict[RowId, RowId]:
    """Return the new key for each old key of the key updates in the combined `requests`."""
    return {
        (get_key_space(view), key): (get_key_space(view), new_key)
        for view, changes in requests
        for _, key, before, after in changes
        if before and after and (new_key := view.get_key(after)) != key
    }


def rank_moves(new_keys: dict[K, K]) -> dict[K, int]:
    """Return for each old key how many moves must precede its own. The keys of a cycle are omitted."""
    old_keys = {new_key: key for key, new_key in new_keys.items()}
    ranks: dict[K, int] = {}
    for key in old_keys.keys() - new_keys.keys():
        while key in old_keys:
            ranks[old_keys[key]] = ranks.get(key, -1) + 1
            key = old_keys[key]
    return ranks


def _get_keys(view: SharedView, change: RowChange) -> tuple[Row | None, Row | None]:
    return change[2] and change[1], change[3] and view.get_key(change[3])


def list_rule_changes(view: SharedView, changes: list[RowChange], markers: Markers) -> list[RowChange]:
    """Return `changes` as `reject` rules see them: a key update is a deletion, an insertion and an update."""
    if not (new_keys := map_marked_keys([*changes, *markers.get(view, ())])):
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


def _has_cycle(view: SharedView, markers: Markers) -> bool:
    """Return whether rows exchange keys in the key space of `view`, each of them in any view."""
    found = (
        each for other in markers if get_key_space(other) == get_key_space(view) for each in markers[other]
    )
    new_keys = map_marked_keys(found)
    return len(rank_moves(new_keys)) < len(new_keys)


def _combine_changes(view: SharedView, changes: list[RowChange], new_keys: dict[Row, Row]) -> list[RowChange]:
    old_rows, new_rows = {key: row for _, key, row, _ in changes}, {key: row for _, key, _, row in changes}
    moves = [
        (view.table, key, old_rows.pop(key), new_rows.pop(new_key))
        for key, new_key in new_keys.items()
        if old_rows.get(key) and new_rows.get(new_key)
    ]
    ranks = rank_moves(new_keys)
    moves.sort(key=lambda move: ranks.get(move[1], 0))
    others = [(view.table, key, old_rows.get(key), new_rows.get(key)) for key in old_rows | new_rows]
    return moves + [change for change in others if change[2] != change[3]]


def check_key_updates(
    requests: list[Request], requested: Markers, changes: ViewChanges, views: Collection[SharedView]
) -> None:
    """Refuse each key update that replaced a row with private data. Mark the other replacements."""
    departures: Markers = {}
    others: Markers = {}
    for view, markers in requested.items():
        found = dict.fromkeys(list_departures(markers, changes.get(view, ())))
        others[view] = [each for each in markers if each not in found]
        executed = set(filter(is_reuse_marker, changes.get(view, ())))
        if missing := [each for each in found if each not in executed]:
            departures[view] = missing
    _check_replacements(others, changes, views)
    input_views = dict(requests)
    output_views = [view for view in changes if view not in input_views]
    for view, markers in departures.items():
        arrivals = find_arrivals(view, input_views, changes)
        if arrivals and _protects_rows(view):
            raise _build_private_data_error(view)
        forward_departures(view, set(map(get_old_key, markers)), arrivals, output_views, changes)
        changes.setdefault(view, []).extend(markers)


def _build_private_data_error(view: SharedView) -> StepError:
    message = f"{view.label}: this change of a key would separate rows from their private data"
    return StepError(PUTBACK_REJECTED, message, 'policy.key_update = "replace" permits it')


def _check_replacements(requested: Markers, changes: ViewChanges, views: Collection[SharedView]) -> None:
    executed = {view: set(filter(is_reuse_marker, changes.get(view, ()))) for view in requested}
    for view, markers in requested.items():
        own_markers = set(filter(is_key_update_marker, changes.get(view, ())))
        if _protects_rows(view):  # A reuse marker that this loop has added proves no replacement.
            own_markers = set(filterfalse(is_reuse_marker, own_markers)) | executed[view]
        missing = [each for each in markers if each not in own_markers and (each[1] or not own_markers)]
        if not missing:
            continue
        if _protects_rows(view):
            raise _build_private_data_error(view)
        # A row that takes the key of an equal row causes no change.
        length, changed_keys = len(view.shared_table.key), {each[1] for each in changes.get(view, ())}
        unchanged_keys = [each[1][:length] for each in missing if each[1][:length] not in changed_keys]
        for other in views:
            if other is view or other.plan.row_tables.isdisjoint(view.plan.row_tables):
                continue
            if get_key_space(other) == get_key_space(view) and all(map(is_reuse_marker, missing)):
                _add_reuse_markers(other, [each[1][:length] for each in missing], changes)
            elif other in changes or _may_show_rows(other, view, unchanged_keys):
                changes.setdefault(other, []).append(create_key_update_marker(other.table, (), ()))
        changes.setdefault(view, []).extend(missing)


def _add_reuse_markers(view: SharedView, keys: list[Row], changes: ViewChanges) -> None:
    """Mark each of `keys` at which `view` has a row both before and after `changes`."""
    found = changes.get(view, [])
    skipped_keys = collect_marked_keys(found) | {
        key for _, key, before, after in found if after and not before
    }
    reused_keys = [key for key in keys if key not in skipped_keys and view.read_row(key)]
    if reused_keys:
        changes[view] = found + [create_key_update_marker(view.table, key, key) for key in reused_keys]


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
        (each[0], get_old_key(each)) in deleted
        and (is_reuse_marker(each) or (each[0], each[1][len(each[1]) // 2 :]) in inserted)
        for each in markers
    )


def build_replacement_error(view: SharedView) -> StepError:
    """The operations of an open transaction are replayed, which does not tell a key update from others."""
    message = (
        f"{view.label}: this key update runs as a deletion and an insertion, which a transaction block "
        "cannot share. Update the base table, or send the statement to the HTTP API"
    )
    return StepError(UNSUPPORTED_KEY_UPDATE, message, status=Status.INVALID)
