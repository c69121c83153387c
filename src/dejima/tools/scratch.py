"""Disposable equivalents of members' databases."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Protocol

from msgspec import Struct

from dejima.backends.connect import MEMORY_URL, open_database
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.adapter import Adapter
from dejima.tools import scratch_mysql, scratch_postgresql, scratch_sqlite


class ScratchProvider(Protocol):
    """Creates the copies of one kind of database below `directory`."""

    def start_server(self, directory: Path, peer: PeerConfig, cleanup: ExitStack) -> None: ...

    def copy_database(
        self, directory: Path, peer: PeerConfig, max_bytes: int | None, copies_server_rows: bool
    ) -> tuple[str, bool] | None:
        """Return the URL of a copy and whether it has the rows, or None if it would exceed `max_bytes`."""

    def create_empty_copy(
        self, directory: Path, peer: PeerConfig, tables: Iterable[str]
    ) -> tuple[str, PeerConfig]:
        """Return the URL of a copy without rows in `tables`, and the configuration that opens it."""


_PROVIDERS: dict[str, ScratchProvider] = {
    "sqlite": scratch_sqlite,
    "mysql": scratch_mysql,
    "postgres": scratch_postgresql,
    "postgresql": scratch_postgresql,
}
"""By the scheme of `PeerConfig.database`, or by its whole value for a managed server."""


def _select_provider(peer: PeerConfig) -> ScratchProvider:
    return _PROVIDERS[(peer.database or MEMORY_URL).partition(":")[0]]


class ScratchSpace(Struct, frozen=True):
    """Several processes can use it, each for other peers."""

    alliance: Alliance
    directory: Path

    def open_copy(
        self, peer: PeerConfig, max_bytes: int | None, *, copies_server_rows: bool = False
    ) -> tuple[Adapter, bool]:
        """Return a copy of the database of `peer`, and whether it has the rows.

        It lacks those of a file above `max_bytes` and, unless `copies_server_rows`, of a member's own server.
        """
        copy = _select_provider(peer).copy_database(self.directory, peer, max_bytes, copies_server_rows)
        if copy is None:
            return self.open_empty_copy(peer, ()), False
        url, has_rows = copy
        return open_database(self.alliance, peer, url, durable=False), has_rows

    def open_empty_copy(self, peer: PeerConfig, tables: Iterable[str]) -> Adapter:
        """Return a copy in which at least `tables` are empty. The result of `open_copy` must be closed."""
        url, config = _select_provider(peer).create_empty_copy(self.directory, peer, tables)
        return open_database(self.alliance, config, url, durable=False)


@contextmanager
def create_scratch_space(alliance: Alliance, peers: Iterable[PeerConfig]) -> Iterator[ScratchSpace]:
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(TemporaryDirectory(prefix="dejima-check-")))
        for peer in peers:
            _select_provider(peer).start_server(directory, peer, cleanup)
        yield ScratchSpace(alliance, directory)
