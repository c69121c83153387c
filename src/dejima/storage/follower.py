"""Replays a log while it is written, so that a recovery has only its last frames left to read."""

from collections import deque
from collections.abc import Iterable

from dejima.engine.interface import CommitStore
from dejima.protocol.records import Record
from dejima.protocol.recovery import RecoveredState
from dejima.storage.interface import LogCopy
from dejima.storage.log import decode_records, list_segments
from dejima.storage.replay import read_start_position, replay_records


def read_needed_frames(copy: LogCopy, position: int, end_sequence: int) -> list[bytes]:
    """Return the payloads before `end_sequence`, from the last checkpoint that `position` has reached."""
    starts = [each.first_sequence for each in list_segments(copy) if each.first_sequence < end_sequence]
    payloads: list[bytes] = []
    for start in reversed(starts):
        payloads[:0] = copy.read_segment(start)[: end_sequence - start]
        if read_start_position(copy, start) <= position:
            break
    return payloads


class LogFollower:
    def __init__(self, payloads: Iterable[bytes] = ()) -> None:
        """`payloads` begin with a checkpoint."""
        self.state = RecoveredState()
        self.payloads = deque(payloads)
        """The frames after those in `state`. Another thread may append to them."""

    def count_durable_frames(self) -> int:
        """A primary writes a frame only once the previous one is durable, so only the last may not be."""
        return max(0, len(self.payloads) - 1)

    def recover_state(self) -> RecoveredState:
        """Return the state after all frames. `state` then has only what `replay_frames` needs."""
        state = self.state
        prepared = {attempt_id: dict(revisions) for attempt_id, revisions in state.prepared.items()}
        self.state = RecoveredState(position=state.position, prepared=prepared, header=state.header)
        for record in decode_records(self.payloads, Record):
            state.add_record(record)
        return state

    def replay_frames(self, frame_count: int, database: CommitStore | None = None, now: float = 0.0) -> None:
        """Add the next `frame_count` frames to `state`, and apply the commits that `database` lacks."""
        records = decode_records([self.payloads.popleft() for _ in range(frame_count)], Record)
        if database is not None:
            return replay_records(records, database, now, self.state)
        for record in records:
            self.state.add_record(record)
