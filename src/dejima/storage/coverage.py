"""Whether a database holds the commits of a log, which a command must know before it erases that log."""

from collections.abc import Iterable
from enum import IntEnum

from dejima.engine.commits.timelines import TimelineHistory, read_history
from dejima.engine.interface import CommitStore
from dejima.protocol.recovery import recover_state
from dejima.storage.interface import LogCopy
from dejima.storage.merged_log import MergedLog
from dejima.storage.replay import read_current_records


class Coverage(IntEnum):
    """A higher value means that erasing the log loses more."""

    COMPLETE = 0
    """The database has every commit of the log."""
    TOO_OLD = 1
    """It precedes the oldest retained record."""
    UNRELATED = 2
    """It has none of the peer's tables, or another history."""
    REPLAYABLE = 3
    """The log continues it, and has later commits."""


def compute_coverage(copies: Iterable[LogCopy], database: CommitStore | None) -> Coverage:
    """Return the highest value of the intact `copies`. `database` is None if it lacks the peer's tables."""
    values = [_compare_copy(copy, database) for copy in copies if copy.describe_log().segments]
    return max(values, default=Coverage.COMPLETE)


def _compare_copy(copy: LogCopy, database: CommitStore | None) -> Coverage:
    state = recover_state(read_current_records(copy))
    if not state.position:
        return Coverage.COMPLETE
    if database is None:
        return Coverage.UNRELATED
    position, history = database.get_applied_position(), read_history(database)
    log_history = state.header.history if state.header else TimelineHistory()
    if position >= state.position:
        return Coverage.COMPLETE if history.has_state(log_history, state.position) else Coverage.UNRELATED
    start_position = MergedLog(copy).select_segments(position)[0].start_position
    if position < start_position and history.installation_id == log_history.installation_id:
        return Coverage.TOO_OLD
    return Coverage.REPLAYABLE if log_history.has_state(history, position) else Coverage.UNRELATED
