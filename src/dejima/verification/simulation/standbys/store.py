"""The database and the log of a simulated standby."""

from collections.abc import Callable
from typing import Any

from dejima.storage.follower import LogFollower, read_needed_frames
from dejima.storage.interface import LogFrame
from dejima.verification.simulation.standbys.log import FrameLog


class SimulatedStore:
    """Stands in for `StandbyStore`, and for the `ConfigurationDigests` of replicas with equal files."""

    is_warm = True

    def __init__(self, log: FrameLog, database: Any, call_later: Callable[[Callable[[], None]], None]):
        self.log: Any = log
        self.describe_log = log.describe_log
        self._database = database
        self._call_later = call_later
        self._follower: LogFollower | None = None
        self._is_apply_scheduled = False

    def write_frame(self, frame: LogFrame) -> None:
        self.log.write_frame(frame)
        if self._follower is not None:
            self._follower.payloads.append(frame.payload)
            self._schedule_apply()

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        self._follower = None
        self.log.install_segment(first_sequence, payloads)

    def retain_segments(self, first_sequences: list[int]) -> None:
        self._follower = None
        self.log.retain_segments(first_sequences)

    def record_contact(self) -> None:
        """Nothing expires in a simulation."""

    def start_following(self, retention_time: float) -> None:
        self._retention_time = retention_time
        self._follower = self._follower or LogFollower(
            read_needed_frames(self.log, self._database.position, self.log.next_sequence)
        )
        self._schedule_apply()

    def stop_following(self) -> None:
        self._follower = None

    def has_database(self) -> bool:
        return True

    def is_outdated(self) -> bool:
        return False

    def store_primary_digest(self, digest: bytes) -> None:
        """The files never change."""

    def _schedule_apply(self) -> None:
        if not self._is_apply_scheduled:
            self._is_apply_scheduled = True
            self._call_later(self._apply_frames)

    def _apply_frames(self) -> None:
        self._is_apply_scheduled = False
        if follower := self._follower:
            self._database.sync_commits()
            follower.replay_frames(follower.count_durable_frames(), self._database, self._retention_time)
