"""Inspects the replicas of a peer of `cluster up`, any of which may be or have been its primary."""

from pathlib import Path

from dejima.replication.epochs import read_primary_epoch
from dejima.tools.manifest import ClusterError, PeerEntry, RunDirectory
from dejima.tools.processes import get_running_pid


def list_database_urls(name: str, entry: PeerEntry) -> dict[str, str]:
    """Return the database URL of each replica by node name. It is empty for a replica on another host."""
    return {name: entry.database_url} | {standby.name: standby.database_url for standby in entry.standbys}


def is_peer_stopped(directory: Path, name: str, entry: PeerEntry) -> bool:
    """A replica on another host is assumed to run."""
    return all(
        url and not get_running_pid(RunDirectory(directory).get_pid_file(replica))
        for replica, url in list_database_urls(name, entry).items()
    )


def find_latest_replica(name: str, entry: PeerEntry) -> str:
    """Return the node name of the replica on this host that was the primary most recently."""
    nodes = {name: entry, **{standby.name: standby for standby in entry.standbys}}
    directories = {
        replica: Path(node.data_directory) for replica, node in nodes.items() if node.data_directory
    }
    return max(directories, key=lambda replica: read_primary_epoch(directories[replica]), default=name)


def check_standbys_stopped(directory: Path, name: str, entry: PeerEntry) -> None:
    """Raise `ClusterError` if a running replica of a peer with standbys could undo an offline change."""
    for replica in list_database_urls(name, entry) if entry.standbys else ():
        if get_running_pid(RunDirectory(directory).get_pid_file(replica)):
            raise ClusterError(f"{replica} is running; stop all replicas of {name} first")
