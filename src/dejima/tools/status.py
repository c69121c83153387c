"""Asks running peers for their status, and explains who is blocking what."""

from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import httpx
import msgspec

from dejima.client.errors import ClientError
from dejima.client.operations import check_response, create_http_options
from dejima.frontends.findings import list_notices, list_problems
from dejima.protocol.interface import PeerStatus
from dejima.tools.manifest import Manifest, StructT

Statuses = dict[str, PeerStatus | str]
"""The status of each peer, or why it gave none."""


class Endpoint(NamedTuple):
    url: str
    token: str
    authority_file: str | None
    """None selects the system's certificate authorities."""
    server_name: str | None = None
    """The host that the certificate must name, if not the one in `url`."""
    standby_urls: tuple[str, ...] = ()


Endpoints = dict[str, Endpoint]


def get_cluster_endpoints(manifest: Manifest) -> Endpoints:
    return {
        name: Endpoint(
            peer.http_url,
            peer.token,
            manifest.authority_file,
            standby_urls=tuple(each.http_url for each in peer.standbys),
        )
        for name, peer in manifest.peers.items()
    }


def fetch_statuses(endpoints: Endpoints, *, probes: bool = True) -> Statuses:
    """With `probes`, each peer first pings its neighbors, which takes n * n pings in a group of n."""
    fetch_status = partial(fetch_body, "/v1/status", PeerStatus, params={"probe": probes})
    with ThreadPoolExecutor(32) as pool:
        statuses = pool.map(fetch_status, endpoints.values())
        return dict(zip(endpoints, statuses, strict=True))


def fetch_body(
    path: str, body_type: type[StructT], endpoint: Endpoint, method: str = "GET", **options: Any
) -> StructT | str:
    """Request `path` with the httpx `options`, and return the body or why there is none."""
    try:
        with httpx.Client(
            **create_http_options(endpoint.url, endpoint.token, endpoint.authority_file)
        ) as http:
            response = http.request(
                method, path, extensions={"sni_hostname": endpoint.server_name}, **options
            )
        check_response(response)
        return msgspec.json.decode(response.content, type=body_type)
    except (httpx.HTTPError, httpx.InvalidURL, ClientError, msgspec.DecodeError) as error:
        if not endpoint.standby_urls:
            return str(error)
        url, *other_urls = endpoint.standby_urls
        standby = endpoint._replace(url=url, standby_urls=(*other_urls,))
        body = fetch_body(path, body_type, standby, method, **options)
        is_from_primary = isinstance(error, ClientError) and error.code != "not_primary"
        return str(error) if is_from_primary and isinstance(body, str) else body


def describe_problems(statuses: Statuses) -> Iterator[str]:
    """Yield one line per condition that stops some transactions."""
    observers: dict[str, list[str]] = defaultdict(list)
    for peer, status in statuses.items():
        if isinstance(status, str):
            yield f"{peer} gives no status: {status}"
            continue
        yield from list_problems(peer, status)
        for node in status.unreachable_nodes:
            observers[node].append(peer)
    for node, peers in observers.items():
        yield f"{node} is unreachable from {', '.join(peers)}"


def describe_releases(statuses: Statuses) -> Iterator[str]:
    """Yield one line per release, with the nodes that have no status of their own. Peers report those."""
    peers = {peer: status for peer, status in statuses.items() if isinstance(status, PeerStatus)}
    releases = {node: release for status in peers.values() for node, release in status.node_releases.items()}
    nodes_by_release: dict[str, list[str]] = defaultdict(list)
    for node, release in sorted(releases.items()):
        if node not in peers:
            nodes_by_release[release].append(node)
    for release, nodes in sorted(nodes_by_release.items()):
        yield f"Release {release}: {', '.join(nodes)}"


def describe_notices(statuses: Statuses) -> Iterator[str]:
    for peer, status in statuses.items():
        if isinstance(status, PeerStatus):
            yield from list_notices(peer, status)
