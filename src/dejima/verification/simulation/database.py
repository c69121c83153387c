"""A production SQLite adapter whose commits are observed, and whose contents can be saved and restored."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, cast

from msgspec import msgpack
from msgspec.structs import replace

from dejima.backends.connect import MEMORY_URL, open_database
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.adapter import Adapter
from dejima.engine.chunks.encoding import iterate_operations
from dejima.engine.interface import Commit, Trial, TrialRequest
from dejima.protocol.membership.plan import Files
from dejima.protocol.records import EpochsChanged, decode_configuration
from dejima.verification.simulation.scheduler import Scheduler, ViolationError


class ReusableDatabase:
    """Outlives restarts, because compiling a peer's rules costs more than its other work in a run."""

    def __init__(self, alliance: Alliance, config: PeerConfig) -> None:
        self.files = self._compiled = Files(alliance, config)
        """What the member's operator has installed."""
        self.adapter: Any = open_database(alliance, config, MEMORY_URL, durable=False)

    def compile_shares(self, alliance: Alliance, config: PeerConfig) -> None:
        """Every table is managed, so `keeps_managed_tables` has no effect."""
        config = replace(config, keeps_managed_tables=self._compiled.config.keeps_managed_tables)
        if self._compiled != (alliance, config):
            image = self.save_image()
            self.adapter.close()
            self.adapter, self._compiled = (
                open_database(alliance, config, MEMORY_URL, durable=False),
                Files(alliance, config),
            )
            self.restore_image(image)

    def save_image(self) -> bytes:
        return bytes(self.adapter.connection.serialize("main"))

    def restore_image(self, image: bytes) -> None:
        self.adapter.connection.deserialize("main", image)
        self.adapter.reload_state()

    def select_rows(self, sql: str) -> list[tuple[Any, ...]]:
        """Read committed rows directly, as a client that bypasses the peer does."""
        self.adapter.define_named_views(sql)
        return list(self.adapter.connection.execute(sql))


@dataclass
class AppliedCommit:
    transaction_id: str
    operations: bytes
    """Encoded, or empty for a commit that changes no row."""
    event_index: int
    """The scheduler event in which the commit first became visible."""
    rows: list[tuple[Any, ...]] | None = None
    """The result of the state query, if a database transaction ended with this commit."""
    epochs: dict[str, int] = field(default_factory=dict)
    """Of a suspension or a resumption."""


def encode_operations(commit: Commit) -> bytes:
    rows = [operation for operations in iterate_operations(commit) for operation in operations]
    return msgpack.encode(rows) if rows else b""


class ObservedDatabase:
    """The `Database` of a simulated peer. It records every state that a reader could have seen."""

    def __init__(
        self,
        name: str,
        storage: ReusableDatabase,
        state_query: str,
        scheduler: Scheduler,
        reach_crash_point: Callable[[str], None],
    ) -> None:
        self.storage = storage
        self.position = 0
        self.history: list[AppliedCommit] = []
        """The commit at each position. It is longer than `position` while an old image catches up."""
        self.unsynced_images: list[bytes] = []
        """The states to which a power loss may revert. Empty before `track_unsynced_commits`."""
        self._name = name
        self.state_query = state_query
        self._scheduler = scheduler
        self._reach_crash_point = reach_crash_point

    def __getattr__(self, name: str) -> Any:
        return getattr(self.storage.adapter, name)

    def reopen(self, alliance: Alliance, config: PeerConfig) -> Adapter:
        self.storage.compile_shares(alliance, config)
        return cast(Adapter, self)

    def close(self) -> None:
        """The contents are in memory and must outlive a reopening, so `storage` stays open."""

    def restore_image(self, image: bytes) -> None:
        self.storage.restore_image(image)
        self.position = self.storage.adapter.get_applied_position()
        self.sync_commits()

    def track_unsynced_commits(self) -> None:
        self.unsynced_images = [self.storage.save_image()]

    def sync_commits(self) -> None:
        if self.unsynced_images:
            self.track_unsynced_commits()

    def select_state(self) -> list[tuple[Any, ...]]:
        return self.storage.select_rows(self.state_query)

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """End each transaction at once, because the checkers read through the same connection."""
        trials: list[Trial] = self.storage.adapter.run_trials(requests)
        self.storage.adapter.run_trials([])
        for request, trial in zip(requests, trials, strict=True):
            self.storage.adapter.audit_trial(request, trial)
        return trials

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        if position != self.position + len(commits):
            raise ViolationError(
                f"P5: {self._name} moves from position {self.position} to {position} "
                f"with {len(commits)} commits"
            )
        self._reach_crash_point("before_apply")
        self._scheduler.trace_event(self._name, "applies up to position", position, commits)
        self.storage.adapter.apply_commits(commits, position, now)
        for commit in commits:
            self._record_commit(commit)
        if commits:
            self.history[position - 1].rows = self.select_state()
        if self.unsynced_images:
            self.unsynced_images.append(self.storage.save_image())
        self._reach_crash_point("after_apply")

    def _record_commit(self, commit: Commit) -> None:
        operations = encode_operations(commit)
        if self.position == len(self.history):
            self.history.append(AppliedCommit(commit.transaction_id, operations, self._scheduler.event_count))
            for record in decode_configuration(commit) if commit.configuration else ():
                if isinstance(record, EpochsChanged):
                    self.history[-1].epochs = record.epochs
        recorded = self.history[self.position]
        self.position += 1
        if (recorded.transaction_id, recorded.operations) != (commit.transaction_id, operations):
            raise ViolationError(
                f"P3: {self._name} applies {commit.transaction_id} at position {self.position}, "
                f"where readers have seen {recorded.transaction_id}"
            )
