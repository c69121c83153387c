"""Keeps a member's private data when another member changes the key of a shared row.

Such a change arrives as a deletion, an insertion and a marker. A derived putback runs the three as one
UPDATE. Any other putback deletes and inserts, which is permitted only if the rows have no private data.
"""

from dejima.changes import Row, RowChange, create_key_update_marker, is_key_update_marker
from dejima.database.projections import ViewChanges
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.rules.putbacks.form import PUTBACK_REJECTED

Request = tuple[SharedView, list[RowChange]]
Markers = dict[SharedView, list[RowChange]]


def combine_key_updates(requests: list[Request], markers: Markers) -> list[Request]:
    """Express each marked key update as one change, which has the old key and both rows."""
    combined, written_tables = [], set[str]()
    for view, changes in requests:
        length = len(view.shared_table.key)
        new_keys = {keys[:length]: keys[length:] for _, keys, _, _ in markers.get(view, ()) if keys}
        # Where one row takes the key of another, a lookup cannot tell whether the rows have moved already.
        may_shift = _protects_rows(view) and written_tables.isdisjoint(view.plan.row_tables)
        if (
            new_keys
            and view.putback.updates_keys
            and (may_shift or new_keys.keys().isdisjoint(new_keys.values()))
        ):
            changes = _combine_changes(view, changes, new_keys)
        combined.append((view, changes))
        written_tables |= view.plan.row_tables
    return combined


def _protects_rows(view: SharedView) -> bool:
    return view.plan.has_private_data and not view.putback.replaces_updated_keys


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


def check_key_updates(requested: Markers, changes: ViewChanges) -> None:
    """Refuse each key update that replaced a row with private data. Mark the other replacements."""
    for view, markers in requested.items():
        own_markers = set(filter(is_key_update_marker, changes.get(view, ())))
        missing = [each for each in markers if each not in own_markers and (each[1] or not own_markers)]
        if not missing:
            continue
        if _protects_rows(view):
            message = f"{view.label}: this change of a key would separate rows from their private data"
            raise StepError(PUTBACK_REJECTED, message, 'policy.key_update = "replace" permits it')
        for other, other_changes in changes.items():
            if other is not view and not other.plan.row_tables.isdisjoint(view.plan.row_tables):
                other_changes.append(create_key_update_marker(other.table, (), ()))
        changes.setdefault(view, []).extend(missing)
