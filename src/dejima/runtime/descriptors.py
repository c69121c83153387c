"""Divides the file descriptors of a process, so that no client can take those that its storage needs."""

import asyncio
import resource

MAX_UNAUTHENTICATED_COUNT = 4096

_unauthenticated_transports: dict[asyncio.Transport, None] = {}
"""Of all listening ports, oldest first."""


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_descriptor_share() -> int:
    """Return the descriptor count for one of five users.

    They are unauthenticated connections, HTTP clients, SQL clients, their database sessions, and the node.
    """
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 5


def add_unauthenticated(transport: asyncio.Transport) -> None:
    """Count an accepted connection. Past the limit the oldest closes, so a valid client still gets in."""
    _unauthenticated_transports[transport] = None
    if len(_unauthenticated_transports) > min(MAX_UNAUTHENTICATED_COUNT, get_descriptor_share()):
        oldest = next(iter(_unauthenticated_transports))
        discard_unauthenticated(oldest)
        oldest.abort()


def discard_unauthenticated(transport: asyncio.Transport) -> None:
    """Stop counting a connection that has authenticated or closed."""
    _unauthenticated_transports.pop(transport, None)
