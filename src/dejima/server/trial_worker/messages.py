"""What a peer and its trial worker send each other after the `Attachment`."""

from typing import Any

from msgspec import Struct

from dejima.engine.interface import Operations
from dejima.engine.jobs import TrialJob
from dejima.model.changes import LockKey


class StartJob(Struct, gc=False):
    job_id: int
    job: TrialJob
    excluded_keys: set[LockKey]
    """The object that the requests of `job` have in place of the live view of the lock table."""
    received_count: int
    """The number of results whose locks `excluded_keys` reflects."""
    applied_operations: Operations | None
    """For `RowCache.add_committed_operations`, the commits since the previous job."""
    pending_sequence_values: dict[str, int]
    """The peer's `SequenceTracker.pending_values`."""


class JobResult(Struct, gc=False):
    job_id: int
    result: Any


class ObservedNames(Struct, gc=False):
    """What one process has learned from client SQL. It precedes the job or the result that depends on it."""

    sequence_names: set[str]
    claim_key_names: set[str]


class SequenceValues(Struct, gc=False):
    """The argument of `SequenceTracker.record_values`. It precedes the results that use the values."""

    operations: Operations


class Stripe(Struct, gc=False):
    """See `ClaimRegistry.stripe`."""

    index: int
    count: int


class Heartbeat(Struct, gc=False):
    """The first one says that the worker takes jobs."""

    pid: int
    backend_pids: list[int]
