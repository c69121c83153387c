"""Marks a key that a row leaves, or that two rows use in turn, if a key update crosses the view's filter.

The group must not learn the key outside its view, so a *reuse marker* has the key inside it twice. A receiver
that runs the change as an update has no such marker of its own, and refuses it if the row has private data.
For a row that only leaves, see `dejima.engine.keys.departures`.
"""

from collections.abc import Iterable, Sequence

from dejima.model.changes import Row, RowChange, is_key_update_marker


def is_reuse_marker(change: RowChange) -> bool:
    keys = change[1]
    return is_key_update_marker(change) and bool(keys) and keys[: len(keys) // 2] == keys[len(keys) // 2 :]


def get_old_key(marker: RowChange) -> Row:
    return marker[1][: len(marker[1]) // 2]


def map_marked_keys(changes: Iterable[RowChange]) -> dict[Row, Row]:
    """Return the new key for each old key, according to the markers among one table's `changes`."""
    markers = (
        each for each in filter(is_key_update_marker, changes) if each[1] and not is_reuse_marker(each)
    )
    return {get_old_key(each): each[1][len(each[1]) // 2 :] for each in markers}


def filter_reuse_markers(changes: list[RowChange]) -> list[RowChange]:
    """Keep one reuse marker for each key of a table's `changes` whose old row no other marker moves."""
    if not any(map(is_reuse_marker, changes)):
        return changes
    keys = {key for _, key, before, _ in changes if before} - map_marked_keys(changes).keys()
    return [each for each in dict.fromkeys(changes) if not is_reuse_marker(each) or get_old_key(each) in keys]


def list_departures(markers: Sequence[RowChange], changes: Iterable[RowChange]) -> list[RowChange]:
    """Return the reuse `markers` whose keys one table's `changes` delete, or give to moved rows."""
    keys = {key for _, key, before, after in changes if before and not after}
    keys.update(map_marked_keys(markers).values())
    return [each for each in filter(is_reuse_marker, markers) if get_old_key(each) in keys]
