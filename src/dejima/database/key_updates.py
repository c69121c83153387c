"""Keeps a member's private data when another member changes the key of a shared row.

Such a change arrives as a deletion, an insertion and a marker. A derived putback runs the three as one
UPDATE. Any other putback deletes and inserts, which is permitted only if the rows have no private data.
"""

from dejima.changes import RowChange, create_key_update_marker, is_key_update_marker
from dejima.database.projections import ViewChanges
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.rules.putbacks.form import PUTBACK_REJECTED

Markers = dict[SharedView, list[RowChange]]


def combine_key_updates(
    view: SharedView, changes: list[RowChange], markers: list[RowChange]
) -> list[RowChange]:
    """Replace each marked deletion and insertion with one change that has the old key and both rows."""
    if not (markers and view.putback.updates_keys):
        return changes
    by_key, key_length = {change[1]: change for change in changes}, len(view.shared_table.key)
    for _, keys, _, _ in markers:
        deletion, insertion = by_key.get(keys[:key_length]), by_key.get(keys[key_length:])
        if deletion and insertion and deletion[3] is None and insertion[2] is None:
            by_key[deletion[1]] = (*deletion[:3], by_key.pop(insertion[1])[3])
    return list(by_key.values())


def check_key_updates(requested: Markers, changes: ViewChanges) -> None:
    """Refuse each key update that replaced a row with private data. Mark the other replacements."""
    for view, markers in requested.items():
        own_markers = set(filter(is_key_update_marker, changes.get(view, ())))
        missing = [each for each in markers if each not in own_markers and (each[1] or not own_markers)]
        if not missing:
            continue
        if view.plan.has_private_data and not view.putback.replaces_updated_keys:
            message = f"{view.label}: this change of a key would separate rows from their private data"
            raise StepError(PUTBACK_REJECTED, message, 'policy.key_update = "replace" permits it')
        for other, other_changes in changes.items():
            if other is not view and not other.plan.row_tables.isdisjoint(view.plan.row_tables):
                other_changes.append(create_key_update_marker(other.table, (), ()))
        changes.setdefault(view, []).extend(missing)
