"""Records the definitions of tables and views, so that a replay finds direct changes of them."""

import zlib
from collections.abc import Collection

from msgspec import msgpack
from msgspec.structs import replace

from dejima.engine.commits.timelines import TimelineHistory, read_history
from dejima.engine.definitions import Definitions
from dejima.engine.interface import CommitStore

_LATEST_DEFINITIONS = "definitions"
"""The name of the metadata that holds a `TimelineHistory` whose definitions changed after its start."""


def record_definitions(
    history: TimelineHistory,
    database: CommitStore,
    old_names: Collection[str],
    new_names: Collection[str],
    unaltered_names: Collection[str] = (),
) -> TimelineHistory:
    """Add the definitions of `database`. The names are the logged tables before and after the change.

    Only a start passes `unaltered_names`, the tables whose columns have the same names and types as before.
    """
    old, tracker = _decode_definitions(history), database.create_definition_tracker()
    new = tracker.collect_definitions(old, old_names, new_names, unaltered_names, history.definitions_version)
    if new == old:
        return history
    encoded = zlib.compress(msgpack.encode(new))
    return replace(history, definitions=encoded, definitions_version=history.definitions_version + 1)


def list_missing_changes(
    database: CommitStore, old_history: TimelineHistory, new_history: TimelineHistory
) -> list[str]:
    """Return an instruction for each change from `old_history` to `new_history` that `database` lacks."""
    if new_history.definitions_version <= old_history.definitions_version:
        return []
    old, new = _decode_definitions(old_history), _decode_definitions(new_history)
    return database.create_definition_tracker().list_missing_changes(old, new)


def repeat_view_changes(
    database: CommitStore, old_history: TimelineHistory, new_history: TimelineHistory
) -> None:
    """Create, replace and drop views as `new_history` requires, if it is newer than `old_history`."""
    if new_history.definitions_version <= old_history.definitions_version:
        return
    if change_views := database.create_definition_tracker().plan_view_changes(
        _decode_definitions(new_history)
    ):
        database.change_schema(change_views)


def is_same_timeline(history: TimelineHistory, other: TimelineHistory) -> bool:
    """Ignore the definitions, which also change within a timeline."""
    return _copy_definitions(other, history) == other


def read_history_with_definitions(database: CommitStore) -> TimelineHistory:
    """Like `read_history`, with the definitions of a later call of `write_definitions`."""
    history = read_history(database)
    if encoded := database.get_metadata(_LATEST_DEFINITIONS):
        latest = msgpack.decode(encoded, type=TimelineHistory)
        if latest.definitions_version > history.definitions_version:
            return _copy_definitions(latest, history)
    return history


def write_definitions(database: CommitStore, history: TimelineHistory) -> None:
    """Leave the timelines unchanged, because connections use them to identify the database."""
    database.set_metadata(_LATEST_DEFINITIONS, msgpack.encode(_copy_definitions(history, TimelineHistory())))


def _copy_definitions(source: TimelineHistory, target: TimelineHistory) -> TimelineHistory:
    return replace(target, definitions=source.definitions, definitions_version=source.definitions_version)


def _decode_definitions(history: TimelineHistory) -> Definitions:
    if not history.definitions:
        return {}
    return msgpack.decode(zlib.decompress(history.definitions), type=dict[str, list[str] | None])
