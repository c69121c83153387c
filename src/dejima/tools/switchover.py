"""Moves the primary role of a peer to one of its standbys."""

import time
from contextlib import closing, suppress
from pathlib import Path

from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.replication.messages import (
    Inspect,
    RequestSwitchover,
    StandbyClient,
    StandbyRequest,
    StandbyState,
)
from dejima.runtime.tls import TlsIdentity
from dejima.storage.interface import MirrorUnavailableError

TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 0.05


def switch_primary(launch: PeerLaunch) -> str:
    """Return the address of the new primary, once the former one follows it as a standby."""
    identity, addresses = TlsIdentity(launch), launch.alliance.list_addresses(launch.name)

    def send_request(address: str, request: StandbyRequest) -> StandbyState | None:
        """Only a standby answers."""
        with closing(StandbyClient(address, identity, Path())) as client, suppress(MirrorUnavailableError):
            return client.send_request(request, TIMEOUT_SECONDS)
        return None

    def list_standbys() -> set[str]:
        states = {address: send_request(address, Inspect(0)) for address in addresses}
        return {address for address, state in states.items() if state and state.is_verified}

    def request_switchover(address: str) -> bool:
        state = send_request(address, RequestSwitchover())
        return state is not None and state.wants_switchover

    former_standbys = list_standbys()
    target = next((each for each in addresses if each in former_standbys and request_switchover(each)), None)
    if target is None:
        raise DejimaError(f"{launch.name} has no standby that is up to date; see `dejima status`")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not ((standbys := list_standbys()) - former_standbys and former_standbys - standbys):
        if time.monotonic() > deadline:
            raise DejimaError(f"the standby at {target} has not taken over after {TIMEOUT_SECONDS:g} s")
        time.sleep(POLL_INTERVAL_SECONDS)
    return target if target not in standbys else min(former_standbys - standbys)
