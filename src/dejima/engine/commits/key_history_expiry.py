"""Finds how far a member's key history reaches back, whatever retention has applied in the past."""

from collections.abc import Iterator

from msgspec import msgpack

from dejima.engine.commits.metadata import RESULT_EXPIRY_TIME
from dejima.engine.commits.timelines import read_history
from dejima.engine.keys.key_changes import KeyHistory, SupportsKeyHistory, read_key_history

TIME_BEFORE_KEY_HISTORIES = 1.0
"""Dates a state from before the upgrade, whose later key updates no member has stored."""


def read_dated_key_history(
    group: str, key_indexes: dict[str, list[int]], snapshot: object
) -> Iterator[KeyHistory]:
    """Like `read_key_history`, and also set `KeyHistory.expiry_time`."""
    assert isinstance(snapshot, SupportsKeyHistory)
    [history], timelines = read_key_history(group, key_indexes, snapshot), read_history(snapshot)
    if encoded := snapshot.get_metadata(RESULT_EXPIRY_TIME):
        history.expiry_time = msgpack.decode(encoded) + timelines.clock_offset
    elif timelines.upgrade_position > 0:
        history.expiry_time = TIME_BEFORE_KEY_HISTORIES
    yield history
