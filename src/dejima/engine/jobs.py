"""The database work that the protocol asks for. Jobs and their results are plain data."""

from collections.abc import Generator, Iterable, Mapping, Sequence
from typing import Any, Protocol, TypeVar

from msgspec import Struct

from dejima.config.model import Alliance, PeerConfig
from dejima.engine.interface import Commit, Operations, Step, TrialRequest
from dejima.model.changes import LockKey, LockSet, Row, RowUpdate
from dejima.model.transactions import Statement, StatementResult


class RunTrials(Struct, gc=False):
    """Result: a `Trial` for each request."""

    requests: list[TrialRequest]


class CaptureStep(Struct, gc=False):
    """Result: a `Trial` whose only step has the client's operations as chunks, if they could be kept."""

    step: Step


class RunLargeStep(Struct, gc=False):
    """Run `chunks` of `step` in order in one trial, or else all of `step`. Result: a packed `Trial`."""

    step: Step
    chunks: Sequence[bytes]
    results: list[StatementResult]
    connection_id: int | None


class ListFinalTables(Struct, gc=False):
    """Result: that of `Database.list_final_tables`, which uses no connection."""

    group: str | None
    chunks: Sequence[bytes]


class StageChunks(Struct, gc=False):
    """Result: that of `Database.stage_chunks`."""

    stage_id: int
    chunks: Sequence[bytes]
    chunk_count: int


class DiscardStage(Struct, gc=False):
    """See `Database.discard_stage`."""

    stage_id: int


UNREADABLE_RESULT = b""
"""The database is unreachable, and may have a result for the key."""


class LookUpResults(Struct, gc=False):
    """Result: for each key, its stored result, None or `UNREADABLE_RESULT`."""

    idempotency_keys: list[str]


class PredictUpdates(Struct, gc=False):
    """Result: that of `Database.predict_updates` for each (source, groups)."""

    sources: list[tuple[Sequence[Statement] | RowUpdate, Sequence[str]]]


class ReadSharedRows(Struct, gc=False):
    """Result: that of `Database.read_shared_rows`, or None if it is refused."""

    group: str
    keys: Sequence[tuple[str, Row]]


class PrepareSession(Struct, gc=False):
    """Make the session's transaction durable as `commit`, but not visible. Result: None or a `Refusal`."""

    connection_id: int
    commit: Commit


class DiscardPrepared(Struct, gc=False):
    """Roll back the transaction of a `PrepareSession`, if it exists."""

    transaction_id: str


class Apply(Struct, gc=False):
    """Make `commits`, the last of which has `position`, visible. Result: whether they still need a `Sync`."""

    commits: list[Commit]
    position: int
    now: float


class Sync(Struct, gc=False):
    """Make the commits of every finished `Apply` durable."""


class CheckServer(Struct, gc=False):
    """See `Database.check_server`. Result: None, or a commit with the direct changes of partitions."""

    logs_partitions: bool = False
    """The caller will log that commit, unless another has been queued in the meantime."""


class StoreAbsentMembers(Struct, gc=False):
    """Result: that of `Database.store_absent_members`, or None if the database cannot be written now."""

    reasons: Mapping[str, str]


class LogPartitions(Struct, gc=False):
    """Result: the commit of `CheckServer`, why it cannot be created now, or "" if none is needed."""


PARTITIONS_CHANGED = "partitions_changed"
"""The code with which each trial is refused until that commit is applied."""


class ReserveKeys(Struct, gc=False):
    """Never generate a key that `commits` insert."""

    commits: list[Commit]


class ReserveTables(Struct, gc=False):
    """Lock unmanaged tables until the `Apply` of `script`. Result: why the script fails, if it does.

    It may remove the shares, as that `Apply` does.
    """

    table_oids: list[int]
    script: str


class InstallShares(Struct, gc=False):
    """Compile other rules. Result: the `ConfigurationError` that left no share compiled, or else None.

    If tables have become managed, it is instead the commit with their rows, which must precede any write.
    """

    alliance: Alliance
    config: PeerConfig


TrialJob = (
    RunTrials
    | CaptureStep
    | RunLargeStep
    | ListFinalTables
    | LookUpResults
    | PredictUpdates
    | ReadSharedRows
    | PrepareSession
    | DiscardPrepared
)
"""These change nothing, and may overlap each other and an `Apply`."""

StagingJob = StageChunks | DiscardStage
"""These run in order, and may overlap all others."""

Job = (
    TrialJob
    | StagingJob
    | Apply
    | Sync
    | CheckServer
    | StoreAbsentMembers
    | LogPartitions
    | ReserveKeys
    | ReserveTables
    | InstallShares
)

Result = TypeVar("Result")
Procedure = Generator[Job, Any, Result]
"""Yields one job after another, and is resumed with the result of each."""


def is_exclusive(job: Job) -> bool:
    """Return whether `job` reopens the database, so that no other job may overlap it."""
    return type(job) in (InstallShares, ReserveTables) or (
        type(job) is Apply and bool(job.commits[0].migration)
    )


class LockEstimator(Protocol):
    """Pure functions of the compiled rules. See `Database`."""

    def estimate_locks(self, statements: Sequence[Statement]) -> LockSet: ...

    def estimate_read_locks(self, statements: Sequence[Statement]) -> LockSet: ...

    def coarsen_locks(self, locks: LockSet, max_key_count: int) -> LockSet: ...

    def add_intention_locks(self, locks: LockSet) -> None: ...

    def lock_replaced_operations(self, removed: Operations, added: Operations) -> LockSet: ...

    def list_missing_locks(self, locks: LockSet, commit: Commit) -> LockSet: ...

    def find_claimed_range(self, steps: Iterable[Step]) -> LockKey | None: ...

    def reads_absent_members(self) -> bool: ...
