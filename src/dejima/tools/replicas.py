"""Inspects the replicas of a peer of `cluster up`, any of which may be or have been its primary."""

from contextlib import closing
from pathlib import Path

import apsw

from dejima.database.connect import get_sqlite_path
from dejima.database.read_snapshots import ReadSnapshot
from dejima.tools.manifest import PeerEntry, RunDirectory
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
    """Return the node name of the replica on this host whose database has the highest applied position."""
    urls = {replica: url for replica, url in list_database_urls(name, entry).items() if url}
    if len(urls) < 2:
        return next(iter(urls), name)
    return max(urls, key=lambda replica: _read_applied_position(urls[replica]))


def _read_applied_position(url: str) -> int:
    """Return -1 for a missing or unreadable file, and for PostgreSQL, where replicas share one database."""
    if get_sqlite_path(url) is None:
        return -1
    try:
        with closing(ReadSnapshot(url, {})) as snapshot:
            return snapshot.get_applied_position()
    except apsw.Error:
        return -1
