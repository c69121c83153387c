"""Marks a key that two rows use in turn, if a key update takes one of them across the view's filter.

The group must not learn the key outside its view, so a *reuse marker* has the reused key twice. A receiver
that runs the change as an update has no such marker of its own, and refuses it if the row has private data.
"""

from dejima.changes import RowChange, collect_marked_keys, is_key_update_marker


def is_reuse_marker(change: RowChange) -> bool:
    keys = change[1]
    return is_key_update_marker(change) and bool(keys) and keys[: len(keys) // 2] == keys[len(keys) // 2 :]


def filter_reuse_markers(changes: list[RowChange]) -> list[RowChange]:
    """Keep one reuse marker for each key of a table's `changes` that has two rows and no other marker."""
    if not (markers := dict.fromkeys(filter(is_reuse_marker, changes))):
        return changes
    others = [change for change in changes if change not in markers]
    keys = {key for _, key, before, after in others if before and after} - collect_marked_keys(others)
    return others + [marker for marker in markers if collect_marked_keys([marker]) <= keys]
