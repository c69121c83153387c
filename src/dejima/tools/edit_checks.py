"""Checks the edited rules of a cluster's peers, without changing a database."""

from collections.abc import Container
from pathlib import Path
from typing import NamedTuple

import msgspec

from dejima.config.alliance import load_alliance
from dejima.config.launch import PeerLaunch
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError
from dejima.tools.manifest import ClusterError, Manifest, RunDirectory
from dejima.tools.plan import LOCAL_HOST


class Edit(NamedTuple):
    previous: PeerLaunch | None
    """None if the replica has never started."""
    launch: PeerLaunch


def list_edits(
    run_directory: RunDirectory, manifest: Manifest, host: str | None, previous_files: dict[Path, bytes]
) -> dict[str, Edit]:
    """Return the replicas on `host` that are new, or whose rules or groups differ from `previous_files`."""
    edits = {}
    for name in [*manifest.peers, *manifest.standbys]:
        if manifest.nodes[name].host != (host or LOCAL_HOST):
            continue
        file = run_directory.get_launch_file(name)
        launch, previous = msgspec.json.decode(file.read_bytes(), type=PeerLaunch), None
        if previous_files.get(file) and Path(launch.data_directory, "lock").exists():
            previous = msgspec.json.decode(previous_files[file], type=PeerLaunch)
        if previous is None or previous.describe_rules() != launch.describe_rules():
            edits[name] = Edit(previous, launch)
    return edits


def check_edits(directory: Path, edits: dict[str, Edit], running_nodes: Container[str]) -> None:
    """Raise `ClusterError` if a replica would refuse its rules. A running one checks a migration itself."""
    from dejima.backends.connect import check_migration, check_rules

    for name, (previous, launch) in sorted(edits.items()):
        arguments, cause = (launch.database_url, launch.alliance, launch.peer), ""
        try:
            if previous is None:
                if launch.replica_index == 0:  # A new standby gets the database of its primary.
                    _check_new_peer(directory, name)
            elif name not in running_nodes and launch.replica_count > 1:
                continue  # Its database may lack migrations of the primary.
            elif launch.peer.migration_sql in (None, previous.peer.migration_sql):
                check_rules(*arguments)
            elif name not in running_nodes:
                cause = next(check_migration(*arguments, [])).refusal
        except ConfigurationError as error:
            cause = str(error)
        if cause:
            raise ClusterError(f"{name} keeps its configuration, because the change is refused: {cause}")


def _check_new_peer(directory: Path, name: str) -> None:
    from dejima.tools.scratch import create_scratch_space

    alliance = load_alliance(directory)
    peer = load_peer(directory.resolve(), alliance, name)
    with create_scratch_space(alliance, [peer]) as space:
        space.open_copy(peer, max_bytes=1 << 20)[0].close()
