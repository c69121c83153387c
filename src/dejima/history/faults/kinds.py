"""The kinds of fault."""

from enum import StrEnum


class FaultKind(StrEnum):
    KILL = "kill"
    TERMINATE = "terminate"
    KILL_TWICE = "kill-twice"
    """The second SIGKILL arrives during the recovery from the first."""
    KILL_ALL = "kill-all"
    KILL_DATABASE = "kill-database"
    """Crashes the PostgreSQL server of the peer, which all members on this machine share."""
    KILL_WORKER = "kill-worker"
    """Kills an HTTP worker, which its peer must replace."""
    PAUSE = "pause"
    PARTITION = "partition"
    PARTITION_INBOUND = "partition-inbound"
    PARTITION_OUTBOUND = "partition-outbound"
    PARTITION_PARTIAL = "partition-partial"
    """Blocks a random half of the node's inbound and outbound links."""
    EMPTY_DISK = "empty-disk"
    OLD_DISK = "old-disk"
    EMPTY_MIRROR = "empty-mirror"
    OLD_MIRROR = "old-mirror"
    FULL_DISK = "full-disk"


MULTI_NODE_KINDS = (FaultKind.KILL_ALL, FaultKind.KILL_DATABASE)
MIRROR_KINDS = (FaultKind.EMPTY_MIRROR, FaultKind.OLD_MIRROR)
DATA_LOSS_KINDS = (FaultKind.EMPTY_DISK, FaultKind.OLD_DISK, *MIRROR_KINDS)
PARTITION_KINDS = tuple(kind for kind in FaultKind if kind.startswith(FaultKind.PARTITION))
