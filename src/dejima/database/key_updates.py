"""Keeps a member's private data when another member changes the key of a shared row.

Such a change arrives as a deletion, an insertion and a marker. A derived putback runs the three as one
UPDATE. Any other putback deletes and inserts, which is permitted only if the rows have no private data.
"""

from collections.abc import Iterable, Sequence
from itertools import filterfalse

from dejima.changes import Row, RowChange, create_key_update_marker, is_key_update_marker
from dejima.database.amendments.cells import get_key_space
from dejima.database.interface import PUTBACK_MISMATCH
from dejima.database.projections import ViewChanges
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.rules.putbacks.form import PUTBACK_REJECTED
from dejima.transactions import Status

Request = tuple[SharedView, list[RowChange]]
Markers = dict[SharedView, list[RowChange]]


UNSUPPORTED_KEY_UPDATE = "unsupported_key_update"


def combine_key_updates(requests: list[Request], markers: Markers, *, is_own: bool = False) -> list[Request]:
    """Express each marked key update as one change, which has the old key and both rows.

    `is_own` says that the requests are those of a client's statement, so that no row has moved yet.
    """
    combined, written_tables = [], set[str]()
    for view, changes in requests:
        new_keys = map_keys(view, markers.get(view, ()))
        # Where one row takes the key of another, a lookup cannot tell whether the rows have moved already.
        may_shift = written_tables.isdisjoint(view.plan.row_tables) and (
            _protects_rows(view) or (is_own and not _has_cycle(new_keys))
        )
        if (
            new_keys
            and view.putback.updates_keys
            and (may_shift or new_keys.keys().isdisjoint(new_keys.values()))
        ):
            changes = _combine_changes(view, changes, new_keys)
        combined.append((view, changes))
        written_tables |= view.plan.row_tables
    return combined


def has_incomplete_key_shift(requests: list[Request], markers: Markers) -> bool:
    """Return whether a row takes the old key of another moved row, and the views' markers differ.

    An input omits the changes and markers that its group knows, so it may be unable to move the rows.
    """
    if not markers:
        return False
    mappings = [map_keys(view, markers.get(view, ())) for view, _ in requests]
    has_shift = any(not each.keys().isdisjoint(each.values()) for each in mappings)
    return has_shift and any(each != mappings[0] for each in mappings)


def list_unchanged_targets(
    view: SharedView, changes: Iterable[RowChange], markers: list[RowChange]
) -> list[Row]:
    """Return each new key of `markers` that `changes` omit, because its previous row was equal in `view`."""
    changed_keys = {change[1] for change in changes if not is_key_update_marker(change)}
    return [key for key in map_keys(view, markers).values() if key not in changed_keys]


def add_unchanged_targets(requests: list[Request], markers: Markers) -> list[Request]:
    """Also request the current row at each of `list_unchanged_targets`, if another view moves rows first.

    That view's putback leaves the moved row with its old values in the columns that it does not show.
    """
    completed: list[Request] = []
    earlier_views: list[SharedView] = []
    for view, changes in requests:
        movers = [
            each
            for each in earlier_views
            if each in markers and not each.plan.row_tables.isdisjoint(view.plan.row_tables)
        ]
        if (
            view in markers
            and movers
            and not any(view.plan.output_columns <= each.plan.output_columns for each in movers)
        ):
            received = (change for other, found in requests if other is view for change in found)
            keys = list_unchanged_targets(view, received, markers[view])
            rows = [(key, view.read_row(key)) for key in keys]
            changes = changes + [(view.table, key, row, row) for key, row in rows if row]
        completed.append((view, changes))
        earlier_views.append(view)
    return completed


def map_keys(view: SharedView, changes: Iterable[RowChange]) -> dict[Row, Row]:
    """Return the new key for each old key, according to the markers among `changes`."""
    length = len(view.shared_table.key)
    return {each[1][:length]: each[1][length:] for each in changes if is_key_update_marker(each) and each[1]}


def list_rule_changes(view: SharedView, changes: list[RowChange], markers: Markers) -> list[RowChange]:
    """Return `changes` as `reject` rules see them: a key update is a deletion, an insertion and an update."""
    if not (new_keys := map_keys(view, [*changes, *markers.get(view, ())])):
        return changes
    combined = _combine_changes(view, list(filterfalse(is_key_update_marker, changes)), new_keys)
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
    for key in new_keys.values():
        if key in new_keys and key not in old_rows:  # The rows that leave and take this key are equal.
            old_rows[key] = new_rows[key] = view.read_row(key)
    moves = [
        (view.table, key, old_rows.pop(key), new_rows.pop(new_key))
        for key, new_key in new_keys.items()
        if old_rows.get(key) and new_rows.get(new_key)
    ]
    others = [(view.table, key, old_rows.get(key), new_rows.get(key)) for key in old_rows | new_rows]
    return moves + [change for change in others if change[2] != change[3]]


def check_unchanged_targets(client_changes: ViewChanges, changes: ViewChanges) -> None:
    """Refuse a step whose inputs overwrite a row that the client moved to one of `list_unchanged_targets`."""
    for view, found in client_changes.items():
        keys = set(list_unchanged_targets(view, found, found))
        for change in changes.get(view, ()) if keys else ():
            if change[1] in keys and not is_key_update_marker(change):
                message = f"{view.label}: another member overwrites a row whose key this transaction updates"
                raise StepError(PUTBACK_MISMATCH, message, f"key={change[1]!r:.200}")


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
