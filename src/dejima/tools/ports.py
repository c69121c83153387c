"""Allocation of loopback ports that stay free while their node is down.

Binding port 0 is not enough. It returns an ephemeral port, which any outgoing connection may take before the
node starts or while it restarts. These ports lie outside the ephemeral range, and all clusters of one user
draw them from one rotating cursor, so a port is handed out again only after every other one.

The cursor can still wrap around while a node is down. So each port has an owner: the allocating process, or
the pid in `DEJIMA_PORT_OWNER`. While the owner runs, the port is allocated again only if no other is free.
"""

import os
import random
import socket
import tempfile
from collections.abc import Iterator
from functools import cache
from itertools import islice
from pathlib import Path

from dejima.errors import DejimaError
from dejima.tools.files import lock_file

LOOPBACK = "127.0.0.1"

_PORTS = range(10_000, 32_768)
"""Below the default ephemeral range of Linux."""
_EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")
_PID_BYTES = 4
"""The allocation file has the cursor in its first two bytes, and each owner at `_PID_BYTES * port`."""


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((LOOPBACK, port))
        except OSError:
            return False
    return True


def allocate_ports(port_count: int) -> list[int]:
    candidates = _list_candidate_ports()
    with lock_file(Path(tempfile.gettempdir(), f"dejima-ports-{os.getuid()}")) as descriptor:
        last_port = int.from_bytes(os.pread(descriptor, 2, 0)) or random.SystemRandom().choice(candidates)
        candidates.sort(key=lambda port: port <= last_port)
        ports = list(islice(filter(is_port_free, _order_unowned_first(descriptor, candidates)), port_count))
        if len(ports) < port_count:
            raise DejimaError(f"port_count={port_count} exceeds the {len(ports)} free loopback ports")
        owner_pid = int(os.environ.get("DEJIMA_PORT_OWNER", os.getpid()))
        for port in ports:
            os.pwrite(descriptor, owner_pid.to_bytes(_PID_BYTES), _PID_BYTES * port)
            os.pwrite(descriptor, port.to_bytes(2), 0)
    return ports


def _order_unowned_first(descriptor: int, ports: list[int]) -> Iterator[int]:
    import psutil

    is_running, owned_ports = cache(psutil.pid_exists), []
    for port in ports:
        owner_pid = int.from_bytes(os.pread(descriptor, _PID_BYTES, _PID_BYTES * port))
        if owner_pid and is_running(owner_pid):
            owned_ports.append(port)
        else:
            yield port
    yield from owned_ports


def _list_candidate_ports() -> list[int]:
    """Return `_PORTS` without the configured ephemeral range, unless that range covers all of them."""
    if not _EPHEMERAL_RANGE_FILE.exists():
        return list(_PORTS)
    first, last = map(int, _EPHEMERAL_RANGE_FILE.read_text().split())
    return [port for port in _PORTS if not first <= port <= last] or list(_PORTS)
