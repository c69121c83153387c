"""Tests whether this machine can connect to every node, with the credentials of a node in its directory.

A probe reads the other side's greeting and sends none, so that no node mistakes it for a route to its sender.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from dejima.config.alliance import list_nodes, load_alliance
from dejima.config.document import split_address
from dejima.config.launch import Launch, PeerLaunch
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.framing import FrameDecoder
from dejima.runtime.sockets import HANDSHAKE_TIMEOUT_SECONDS, parse_address
from dejima.runtime.tls import MAX_RECORD_BYTES, TlsIdentity, read_certificate
from dejima.server.main import read_launch
from dejima.server.publications import PublicationStore
from dejima.tools.credentials import NodeDirectory, is_deployment
from dejima.tools.deployment import Deployment
from dejima.tools.manifest import ClusterError, RunDirectory

_THREAD_COUNT = 32


class Probe(NamedTuple):
    node: str
    address: str
    connect_seconds: float = 0.0
    """Of the TCP handshake, which is one round trip to the node, or to its tunnel or proxy."""
    error: str = ""
    is_accepted: bool = False
    """The other side has greeted. A standby and the sender's own address end with the TLS handshake."""


def probe_nodes(directory: Path) -> tuple[str, list[Probe]]:
    """Return the node whose credentials were used, and a probe of each address."""
    launch = _find_launch(directory)
    launch = PublicationStore(Path(launch.data_directory)).merge_into(launch)
    alliance, identity = launch.alliance, TlsIdentity(launch)
    targets = [(node, address) for node in list_nodes(alliance) for address in alliance.list_addresses(node)]
    if isinstance(launch, PeerLaunch) and split_address(launch.mirror):
        targets.append((launch.name, launch.mirror))
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        probes = list(pool.map(lambda target: _probe_address(identity, *target), targets))
    accepting_nodes = {launch.name, *(probe.node for probe in probes if probe.is_accepted)}
    refusal = (
        f"it refuses {launch.name}: it may not list it, may have revoked its certificate, or is a standby"
    )
    return launch.name, [
        probe if probe.error or probe.node in accepting_nodes else probe._replace(error=refusal)
        for probe in probes
    ]


def _find_launch(directory: Path) -> Launch:
    """Prefer a peer, because it is what must reach every node."""
    alliance = load_alliance(directory)
    for name in dict.fromkeys([*alliance.peers, *list_nodes(alliance)]):
        if not is_deployment(directory):
            if (file := RunDirectory(directory).get_launch_file(name)).exists():
                return read_launch(file)
        elif NodeDirectory(directory, alliance, name).credentials_file.exists():
            deployment = Deployment(directory, name)
            return (
                deployment.create_peer_launch()
                if name in alliance.peers
                else deployment.create_witness_launch()
            )
    raise ClusterError(
        f"{directory} has the certificate of no node; run this command at a member or a witness"
    )


def _probe_address(identity: TlsIdentity, node: str, address: str) -> Probe:
    probe, start_time = Probe(node, address), time.monotonic()
    try:
        with socket.create_connection(parse_address(address), HANDSHAKE_TIMEOUT_SECONDS) as connection:
            probe = probe._replace(connect_seconds=time.monotonic() - start_time)
            with identity.contexts.client.wrap_socket(connection) as stream:
                identity.check_certificate(read_certificate(stream), node)
                return probe._replace(is_accepted=_has_greeting(stream))
    except (OSError, ProtocolViolationError) as error:
        stage = "TLS handshake" if probe.connect_seconds else "TCP connection"
        return probe._replace(error=f"the {stage} failed: {getattr(error, 'strerror', None) or error}")


def _has_greeting(stream: socket.socket) -> bool:
    decoder = FrameDecoder()
    try:
        while data := stream.recv(MAX_RECORD_BYTES):
            if decoder.decode_frames(data):
                return True
    except ConnectionError:
        pass
    return False
