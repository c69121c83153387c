"""The kinds of fault."""

from enum import StrEnum


class FaultKind(StrEnum):
    KILL = "kill"
    TERMINATE = "terminate"
    KILL_TWICE = "kill-twice"
    """The second SIGKILL arrives during the recovery from the first."""
    KILL_ALL = "kill-all"
    KILL_DATABASE = "kill-database"
    """Crashes the database server of the peer, which all members of its kind on this machine share."""
    KILL_BACKEND = "kill-backend"
    """SIGKILL for one of the peer's PostgreSQL backends, after which the shared server restarts by itself."""
    TERMINATE_BACKENDS = "terminate-backends"
    """Ends some of the peer's database connections, mostly those that have an open transaction."""
    KILL_WORKER = "kill-worker"
    """Kills a worker, which its peer must replace."""
    PAUSE_WORKER = "pause-worker"
    """Its peer replaces the worker after a long pause. A random round has it only as its required kind."""
    PAUSE = "pause"
    PARTITION = "partition"
    PARTITION_INBOUND = "partition-inbound"
    PARTITION_OUTBOUND = "partition-outbound"
    PARTITION_PARTIAL = "partition-partial"
    """Blocks a random half of the node's inbound and outbound links."""
    DELAY = "delay"
    """Adds to the round trip of each of the node's links."""
    EMPTY_DISK = "empty-disk"
    OLD_DISK = "old-disk"
    EMPTY_MIRROR = "empty-mirror"
    OLD_MIRROR = "old-mirror"
    FULL_DISK = "full-disk"


SWITCHOVER = "switchover"
"""The planned stop of a primary. It explains a repeated interactive transaction, but no refusal."""

MULTI_NODE_KINDS = (FaultKind.KILL_ALL, FaultKind.KILL_DATABASE, FaultKind.KILL_BACKEND)
SERVER_KINDS = (FaultKind.KILL_DATABASE, FaultKind.KILL_BACKEND, FaultKind.TERMINATE_BACKENDS)
WORKER_KINDS = (FaultKind.KILL_WORKER, FaultKind.PAUSE_WORKER)
MIRROR_KINDS = (FaultKind.EMPTY_MIRROR, FaultKind.OLD_MIRROR)
DATA_LOSS_KINDS = (FaultKind.EMPTY_DISK, FaultKind.OLD_DISK, *MIRROR_KINDS)
PARTITION_KINDS = tuple(kind for kind in FaultKind if kind.startswith(FaultKind.PARTITION))
LINK_KINDS = (*PARTITION_KINDS, FaultKind.DELAY)
