"""Reads a member's shared tables without its peer, and without writing its database."""

import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from msgspec import structs

from dejima.backends.connect import connect_snapshot, get_sqlite_path
from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import MANAGED_SERVERS, load_peer
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.engine import Engine
from dejima.model.changes import Row
from dejima.tools.endpoints import find_latest_launch
from dejima.tools.manifest import ClusterError
from dejima.tools.scratch import create_scratch_space

Scan = Callable[[str, str], Iterator[Row]]
"""Yields the rows of a (group, table)."""


@contextmanager
def open_member_rows(
    directory: Path, alliance: Alliance, name: str, data_directory: Path | None
) -> Iterator[Scan]:
    """Scan one snapshot of the database of `name`, or the result of schema.sql if it has no table."""
    peer = load_peer(directory, alliance, name)
    url = _find_database_url(directory, peer, data_directory)
    with ExitStack() as resources:
        snapshot = _open_snapshot(url, resources) if url else None
        if snapshot is None:
            source = (url and get_sqlite_path(url)) or "its database"
            note = f"note: the rows of {name} are those of schema.sql, because {source} has no table"
            print(note, file=sys.stderr)
        peer = structs.replace(peer, database=url) if snapshot else peer
        space = resources.enter_context(create_scratch_space(alliance, [peer]))
        copy = resources.enter_context(closing(space.open_copy(peer, max_bytes=1 if snapshot else None)[0]))
        if snapshot is None:
            yield copy.scan_shared_table
        else:
            yield lambda group, table: snapshot.read_rows(*copy.describe_shared_table(group, table))


@contextmanager
def open_member_copy(
    directory: Path, alliance: Alliance, name: str, data_directory: Path | None
) -> Iterator[Engine]:
    """Yield a disposable copy of the database of `name`, with all rows."""
    peer = load_peer(directory, alliance, name)
    peer = structs.replace(
        peer, database=_find_database_url(directory, peer, data_directory) or peer.database
    )
    with (
        create_scratch_space(alliance, [peer]) as space,
        closing(space.open_copy(peer, None, copies_server_rows=True)[0]) as copy,
    ):
        yield copy


def _find_database_url(directory: Path, peer: PeerConfig, data_directory: Path | None) -> str | None:
    if peer.database not in (None, *MANAGED_SERVERS):
        return peer.database
    with suppress(ClusterError):  # The cluster has never started this peer.
        return find_latest_launch(directory, peer.name, data_directory).database_url
    return None


def _open_snapshot(url: str, resources: ExitStack) -> ReadSnapshot | None:
    if (path := get_sqlite_path(url)) and not path.exists():
        return None
    snapshot = resources.enter_context(closing(ReadSnapshot(connect_snapshot(url), {})))
    return snapshot if snapshot.connection.has_tables() else None
