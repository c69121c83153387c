"""Asks a running peer to release the rows of a group that an eviction has dissolved."""

from pathlib import Path

from dejima.config.document import suggest_name
from dejima.frontends.http.bodies import ReleaseBody
from dejima.tools.endpoints import find_endpoints
from dejima.tools.manifest import ClusterError
from dejima.tools.reconfigure import RELOAD_TIMEOUT_SECONDS
from dejima.tools.status import fetch_body


def release_group(directory: Path, name: str, group: str) -> None:
    """Return once the release is durable. Raise `ClusterError` if the peer refuses it."""
    if name not in (endpoints := find_endpoints(directory, needs_write_access=True)):
        raise ClusterError(f"{directory} has no peer {name!r}; {suggest_name(name, endpoints)}")
    cause = fetch_body(
        "/v1/release",
        ReleaseBody,
        endpoints[name],
        "POST",
        json={"group": group},
        timeout=RELOAD_TIMEOUT_SECONDS,
    )
    if isinstance(cause, str):
        raise ClusterError(f"{name} has not confirmed the release of group {group}: {cause}")
