"""Asks a running peer to begin or end its maintenance, and waits for suspensions and resumptions."""

import time
from pathlib import Path

from dejima.config.document import suggest_name
from dejima.frontends.http.bodies import MaintenanceBody
from dejima.protocol.interface import PeerStatus
from dejima.tools.endpoints import find_endpoints
from dejima.tools.manifest import ClusterError
from dejima.tools.status import fetch_body, fetch_statuses

POLL_SECONDS = 0.1


def set_maintenance(directory: Path, name: str, timeout_seconds: float, *, is_enabled: bool) -> str:
    """Return "" once the switch is in effect, or else what delays it. Raise `ClusterError` for a refusal."""
    if name not in (endpoints := find_endpoints(directory, needs_write_access=True)):
        raise ClusterError(f"{directory} has no peer {name!r}; {suggest_name(name, endpoints)}")
    cause = fetch_body(
        "/v1/maintenance", MaintenanceBody, endpoints[name], "POST", json={"is_enabled": is_enabled}
    )
    if isinstance(cause, str):
        raise ClusterError(f"{name} has not confirmed the request: {cause}")
    deadline = time.monotonic() + timeout_seconds
    while True:
        status = fetch_body("/v1/status", PeerStatus, endpoints[name])
        if isinstance(status, PeerStatus) and status.state == ("suspended" if is_enabled else "ready"):
            return ""
        if time.monotonic() >= deadline:
            progress = status if isinstance(status, str) else f"it is {status.state}: {status.suspension}"
            return f"{name}: {progress}. The status of the controller names any other cause."
        time.sleep(POLL_SECONDS)


def wait_for_resumptions(directory: Path, timeout_seconds: float, planned_seconds: float) -> None:
    """Wait until no peer knows of a suspension. After `planned_seconds`, act as `dejima member resume`."""
    start_time, endpoints = time.monotonic(), find_endpoints(directory)
    while True:
        statuses = {
            name: each for name, each in fetch_statuses(endpoints).items() if isinstance(each, PeerStatus)
        }
        names = {name for name, status in statuses.items() if status.state == "suspended"}
        names.update(*(status.suspended_members for status in statuses.values()))
        if not names:
            return
        if (seconds := time.monotonic() - start_time) > timeout_seconds:
            causes = [
                f"{name}: {status.suspension}" for name, status in statuses.items() if status.suspension
            ]
            causes += [
                str(each.suspension_obstacles) for each in statuses.values() if each.suspension_obstacles
            ]
            raise ClusterError(f"{sorted(names)} are still suspended after {timeout_seconds:g} s: {causes}")
        for name in sorted(names & statuses.keys()) if seconds > planned_seconds else ():
            if statuses[name].suspension.startswith("waiting for the controller"):
                set_maintenance(directory, name, 0.0, is_enabled=False)
        time.sleep(5 * POLL_SECONDS)
