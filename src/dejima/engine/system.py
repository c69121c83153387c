"""What the peer and its tools require of one kind of database, apart from an open `Adapter`."""

from abc import ABC, abstractmethod
from asyncio import AbstractEventLoop
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol

from dejima.config.model import Alliance, PeerConfig
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import Database, Reader
from dejima.model.transactions import Statement, StatementResult
from dejima.sql.dialect import Dialect

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter
    from dejima.engine.copies.read_snapshots import ReadSnapshot, SnapshotConnection
    from dejima.engine.migrations.inspection import SchemaInspector


class ReadPipeline(Protocol):
    """Runs short queries from the event loop, without a thread."""

    def submit_query(self, statement: Statement, reply: Callable[[StatementResult | None], None]) -> None:
        """A reply of None declines the query. The caller then runs it with a `Reader`."""

    def close(self) -> None: ...


class DatabaseSystem(ABC):
    """The entry point of a back end. It is stateless, and imports drivers and the parser only on demand."""

    url_prefixes: tuple[str, ...]
    is_embedded: bool
    """Whether the database runs in the peer's process. Otherwise the replicas of a peer share a server."""
    has_parallel_queries = False
    """Whether a scan uses all cores of the server, so that a second one should wait for it."""
    sql_url_scheme: str
    """Names the protocol of the SQL port."""
    max_snapshot_count = 1024
    """Of the read-only transactions that the peer emulates."""
    has_session_relay = False
    """Whether the SQL port relays each session to the server. Otherwise the peer emulates sessions."""
    create_read_pipeline: Callable[[Reader, AbstractEventLoop], ReadPipeline] | None = None
    """It takes ownership of the reader."""

    @abstractmethod
    def load_dialect(self) -> Dialect: ...

    @abstractmethod
    def import_adapter(self) -> None:
        """Import what `open_adapter` needs."""

    @abstractmethod
    def open_adapter(
        self, alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_standby: bool
    ) -> "Adapter":
        """See `dejima.backends.connect.open_database`."""

    @abstractmethod
    def open_stopped_database(
        self, alliance: Alliance, config: PeerConfig, url: str
    ) -> "Database | ReadSnapshot":
        """Open the shared tables of a peer that does not run, without changing its database."""

    @abstractmethod
    def connect_snapshot(self, url: str, script: str) -> "SnapshotConnection":
        """Open a read transaction that also sees the effect of `script`, which is never committed."""

    @abstractmethod
    def create_schema_inspector(self, url: str) -> "SchemaInspector":
        """Import all that the inspector needs, without connecting."""

    @abstractmethod
    def is_uninstalled(self, url: str) -> bool:
        """Return whether the database lacks the peer's tables, and no mirror can replace it without loss."""

    @abstractmethod
    def uninstall_objects(self, url: str, peer_name: str) -> None:
        """Remove the guards and the peer's tables, or raise `DejimaError`."""

    def check_prerequisites(self, config: PeerConfig) -> tuple[list[str], list[str]]:
        """Return the errors in the setup of `config.database`, and the warnings about unmanaged tables."""
        return [], []

    def select_server(
        self, url: str, read_history: Callable[[], TimelineHistory], config: PeerConfig
    ) -> str | None:
        """Restrict `url` to the server on which a recovery must continue. Return None if it has no choice."""
        return None

    def probe_server(self, url: str) -> None:
        """Raise `StorageError` unless a writable server accepts a new connection."""
        return

    def end_other_writers(self, url: str) -> None:
        """End the connections of the other replicas of this peer."""
        return

    def unblock_standby(self, url: str) -> None:
        """End the work of other replicas for whose locks this one waits. It may raise `StorageError`."""
        return
