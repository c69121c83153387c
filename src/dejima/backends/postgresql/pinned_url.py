"""A database URL that admits only one of the servers that it may lead to."""

from typing import Self

from dejima.engine.commits.timelines import ServerIdentity


class PinnedUrl(str):
    """`Connection` opens it only at `server`, and only if the peer's commits there reach `min_position`.

    Its text is the configured URL. Pickling keeps the restriction, and `str` removes it.
    """

    server: ServerIdentity
    min_position: int
    start_time: int = 0
    """That of the server, in microseconds. If it is set, other addresses of that server are admitted too.

    After a restart of the server, the writer's advisory lock on this value identifies it.
    """

    @classmethod
    def from_server(cls, url: str, server: ServerIdentity, min_position: int = 0) -> Self:
        pinned_url = cls(url)
        pinned_url.server, pinned_url.min_position = server, min_position
        return pinned_url
