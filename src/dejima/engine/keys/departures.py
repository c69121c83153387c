"""Follows a row that a key update takes out of one view, and possibly into another.

Such a *departure* is a deletion with a reuse marker. No group learns both keys, so a member cannot move the
row. It can only find the new rows that may be the departed ones.
"""

from collections.abc import Iterable, Sequence

from dejima.engine.amendments.cells import get_key_space
from dejima.engine.keys.reuse_markers import filter_reuse_markers, get_old_key, map_marked_keys
from dejima.engine.shares import SharedView
from dejima.engine.views.projections import ViewChanges
from dejima.model.changes import Row, RowChange, create_key_update_marker, is_key_update_marker


def find_arrivals(
    view: SharedView, others: Iterable[SharedView], changes: ViewChanges
) -> dict[SharedView, set[Row]]:
    """Return the keys of the new rows that each of `others` shows, and `view` may not, of its base tables."""
    shown_keys = {key for _, key, _, after in changes.get(view, ()) if after}
    arrivals = {}
    for other in _list_overlapping_views(view, others):
        keys = _collect_new_keys(changes.get(other, ()))
        if keys := keys - shown_keys if get_key_space(other) == get_key_space(view) else keys:
            arrivals[other] = keys
    return arrivals


def forward_departures(
    view: SharedView,
    keys: set[Row],
    arrivals: dict[SharedView, set[Row]],
    others: Iterable[SharedView],
    changes: ViewChanges,
) -> None:
    """Mark in the `changes` of `others` that the rows with `keys` in `view` have left by key updates."""
    for other in _list_overlapping_views(view, others):
        key_space, found = get_key_space(other), changes.get(other, [])
        is_same_key = key_space == get_key_space(view)
        old_keys = {key for _, key, before, _ in found if before and (key in keys or not is_same_key)}
        if not old_keys:
            continue
        targets, marked = set(map_marked_keys(found).values()), []
        for change in found:  # A chunk keeps a marker with the change before it.
            marked.append(change)
            if change[1] in old_keys and (not change[3] or change[1] in targets):
                marked.append(create_key_update_marker(other.table, change[1], change[1]))
        changes[other] = filter_reuse_markers(marked)
        if arrival_key := _find_shown_arrival(other, found, arrivals):
            # The view may show both keys of a row. A receiver that moves other rows needs a marker with keys.
            key = arrival_key if targets else ()
            changes[other].append(create_key_update_marker(other.table, key, key))


def _find_shown_arrival(
    view: SharedView, changes: Sequence[RowChange], arrivals: dict[SharedView, set[Row]]
) -> Row | None:
    """Return the first key at which the `changes` of `view` may add one of `arrivals`."""
    keys = set[Row]()
    for source, new_keys in arrivals.items():
        keys |= new_keys if get_key_space(source) == get_key_space(view) else _collect_new_keys(changes)
    return next((key for _, key, _, after in changes if after and key in keys), None)


def _list_overlapping_views(view: SharedView, others: Iterable[SharedView]) -> list[SharedView]:
    return [other for other in others if other is not view and other.plan.row_tables & view.plan.row_tables]


def _collect_new_keys(changes: Sequence[RowChange]) -> set[Row]:
    """Return the key of each row that one table's `changes` add to the view."""
    new_keys = map_marked_keys(changes)
    vacated_keys = set(map(get_old_key, filter(is_key_update_marker, changes)))
    keys = {key for _, key, before, after in changes if after and (not before or key in vacated_keys)}
    return keys.difference(new_keys.values())
