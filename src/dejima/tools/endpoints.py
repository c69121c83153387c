"""Finds the peers of a directory, whether `cluster up` or a member's own deployment runs them."""

import os
from pathlib import Path

from dejima.config.document import suggest_name
from dejima.config.launch import PeerLaunch
from dejima.config.peer import list_local_peers
from dejima.tools.alliance_cache import load_cached_alliance
from dejima.tools.credentials import is_deployment
from dejima.tools.deployment import Deployment
from dejima.tools.manifest import ClusterError, RunDirectory, read_generated_file, read_manifest
from dejima.tools.status import Endpoint, Endpoints, get_cluster_endpoints

_LOOPBACK_BY_WILDCARD = {"0.0.0.0": "127.0.0.1", "[::]": "[::1]"}


def find_endpoints(directory: Path, *, needs_write_access: bool = False) -> Endpoints:
    alliance = load_cached_alliance(directory)
    if not is_deployment(directory):
        return get_cluster_endpoints(read_manifest(directory))
    launches = [find_peer_launch(directory, name) for name in list_local_peers(directory, alliance)]
    if not launches:
        raise ClusterError(f"{directory} has no peer directory; run this command at a member, or pass --url")
    return {launch.name: _create_endpoint(launch, needs_write_access) for launch in launches}


def find_peer_launch(directory: Path, name: str, data_directory: Path | None = None) -> PeerLaunch:
    if is_deployment(directory) or data_directory is not None:
        return Deployment(directory, name, data_directory=data_directory).create_peer_launch()
    if name not in (peers := read_manifest(directory).peers):
        raise ClusterError(f"the cluster has no peer {name!r}; {suggest_name(name, peers)}")
    return read_generated_file(RunDirectory(directory).get_launch_file(name), PeerLaunch)


def find_latest_launch(
    directory: Path, name: str, data_directory: Path | None, *, must_be_stopped: bool = False
) -> PeerLaunch:
    """Like `find_peer_launch`, but select the replica of a cluster that is or last was the primary."""
    launch = find_peer_launch(directory, name, data_directory)
    if is_deployment(directory) or data_directory is not None:
        return launch
    from dejima.tools.replicas import check_standbys_stopped, find_latest_replica

    entry = read_manifest(directory).peers[name]
    if must_be_stopped:
        check_standbys_stopped(directory, name, entry)
    replica = find_latest_replica(name, entry)
    return read_generated_file(RunDirectory(directory).get_launch_file(replica), PeerLaunch)


def list_other_replicas(directory: Path, launch: PeerLaunch, data_directory: Path | None) -> list[PeerLaunch]:
    """Return the launches of a cluster's other replicas of the same peer on this host."""
    if is_deployment(directory) or data_directory is not None:
        return []
    from dejima.tools.replicas import list_database_urls

    urls = list_database_urls(launch.name, read_manifest(directory).peers[launch.name])
    files = [RunDirectory(directory).get_launch_file(replica) for replica, url in urls.items() if url]
    return [other for file in files if (other := read_generated_file(file, PeerLaunch)) != launch]


def find_own_peer_launch(directory: Path, name: str, data_directory: Path | None) -> PeerLaunch:
    """Refuse the peer of another user: it could not open the files that this process creates."""
    launch = find_latest_launch(directory, name, data_directory, must_be_stopped=True)
    lock_file = Path(launch.data_directory, "lock")
    reference = lock_file if lock_file.exists() else Path(launch.private_key_file)
    if (uid := reference.stat().st_uid) != os.geteuid():
        raise ClusterError(f"run this command as the user of {name} (uid={uid}), who owns {reference}")
    return launch


def _create_endpoint(launch: PeerLaunch, needs_write_access: bool) -> Endpoint:
    """Connect to the listening address, and expect the host that the configured certificate names."""
    host, _, port = launch.http_address.rpartition(":")
    address = f"{_LOOPBACK_BY_WILDCARD.get(host, host)}:{port}"
    tokens = (*launch.read_tokens, *launch.write_tokens)
    token = tokens[-1 if needs_write_access else 0]
    if not launch.client_certificate_file:
        return Endpoint(f"http://{address}", token, launch.authority_file)
    from dejima.certificates import list_hosts, list_issuers

    try:
        certificate = Path(launch.client_certificate_file).read_bytes()
        is_from_alliance = list_issuers(certificate)[0] in list_issuers(
            Path(launch.authority_file).read_bytes()
        )
    except (OSError, ValueError) as error:
        raise ClusterError(f"cannot read the certificate {launch.client_certificate_file}: {error}") from None
    server_name = next((name.replace("*", "peer") for name in list_hosts(certificate)), None)
    return Endpoint(
        f"https://{address}", token, launch.authority_file if is_from_alliance else None, server_name
    )
