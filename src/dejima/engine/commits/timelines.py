"""Which start of a peer made each of its commits. After a rollback, a position alone names other commits."""

import secrets
import time
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace

from dejima.engine.commits.metadata import INSTALLATION_ID, TIMELINES
from dejima.engine.interface import CommitStore
from dejima.engine.keys.key_changes import SupportsKeyHistory

MAX_TIMELINE_COUNT = 1024


class ServerIdentity(NamedTuple):
    """A stored format. It outlasts a restart of the server, but not a failover."""

    host: str
    hostaddr: str
    port: str
    timeline: str = ""
    """The server's own, which tells a promoted replica from its source behind one proxy. Empty if unknown."""

    def has_address(self, address: "ServerIdentity") -> bool:
        """An empty field of `address` stands for a default, and matches any value."""
        return all(value in ("", own_value) for value, own_value in zip(address, self, strict=True))


class TimelineHistory(Struct, frozen=True, array_like=True):
    """A stored format. Two copies have the same state if installation, position and timeline are equal."""

    installation_id: bytes = b""
    timelines: tuple[tuple[int, int], ...] = ((0, 0),)
    """(first position, timeline id), oldest first. Timeline 0 has the commits that predate timelines."""
    schema_positions: dict[str, int] = {}
    """By table, the last position at which columns were changed while the peer was stopped."""
    clock_offset: float = 0.0
    """The system time minus the `RetentionClock` when the last timeline began."""
    definitions: bytes = b""
    """The constraints and triggers of SQLite tables at that time. See `storage.table_definitions`."""
    definitions_version: int = 0
    """Increases with each change of `definitions`."""
    earlier_clock_offset: float | None = None
    """The `clock_offset` of the last commit before the last timeline."""
    first_start_time: float = 0.0
    """The system time of the first start under a release with a key history."""

    def get_clock_offset(self, applied_position: int) -> float:
        """Return what converts the time of the last commit, which has `applied_position`, to system time."""
        if applied_position >= self.timelines[-1][0] or self.earlier_clock_offset is None:
            return self.clock_offset
        return self.earlier_clock_offset

    server: ServerIdentity | None = None
    """The database server on which the last timeline began."""
    server_lineage: str = ""
    """Its physical copies have the same value, and a restored dump has another."""
    upgrade_position: int = -1
    """The last position under a release without a key history, if one has used the database."""

    def find_timeline(self, position: int) -> int | None:
        """Return the id of the timeline that has `position`, or None if it is no longer known."""
        return next((timeline for first, timeline in reversed(self.timelines) if first <= position), None)

    def has_state(self, other: "TimelineHistory", position: int) -> bool:
        """Return whether the state of `other` at `position` is also the state of this history there."""
        timeline = self.find_timeline(position)
        is_same_timeline = timeline is not None and timeline == other.find_timeline(position)
        return is_same_timeline and self.installation_id == other.installation_id

    def begin_timeline(self, position: int) -> "TimelineHistory":
        """Return the history in which the commits after `position` have a new, random timeline."""
        timelines = [entry for entry in self.timelines if entry[0] <= position]
        timelines.append((position + 1, secrets.randbits(64)))
        is_upgrade = not self.first_start_time and (position > 0 or len(self.timelines) > 1)
        return replace(
            self,
            upgrade_position=position if is_upgrade else self.upgrade_position,
            timelines=tuple(timelines[-MAX_TIMELINE_COUNT:]),
            earlier_clock_offset=self.get_clock_offset(position),
            first_start_time=self.first_start_time or time.time(),
        )


def read_history(database: CommitStore | SupportsKeyHistory) -> TimelineHistory:
    if encoded := database.get_metadata(TIMELINES):
        return msgpack.decode(encoded, type=TimelineHistory)
    return TimelineHistory(database.get_metadata(INSTALLATION_ID))


def write_history(database: CommitStore, history: TimelineHistory) -> None:
    database.set_metadata(TIMELINES, msgpack.encode(history))
