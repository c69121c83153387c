"""The base class of a back end's open database."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Mapping
from typing import Protocol

from dejima.config.model import PeerConfig
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.copies.table_images import ImagePart, TableImage
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.engine import Engine
from dejima.engine.interface import Commit
from dejima.engine.jobs import ReserveTables
from dejima.errors import StorageError


class Reservation(Protocol):
    """Holds the locks of `Adapter.reserve_tables` until it is closed or used."""

    def close(self) -> None: ...


class ServerWriter(Protocol):
    """The connection that applies commits at a database server, as the peer's monitors see it."""

    problem: str
    """Why it applies no commits, or ""."""
    is_locked_out: bool
    """Another connection has the lock that only the writer may hold."""

    @property
    def url(self) -> str: ...

    def get_send_time(self) -> float:
        """Return the `time.monotonic` of the last request."""

    def report_silent_server(self) -> None:
        """Set `problem` until the next reply."""

    def end_lock_holder(self) -> None:
        """From any thread, end that other connection. It may raise `StorageError`."""


class Adapter(Engine, ABC):
    """Completes `Database`, and adds what `ManagedDatabase` needs to change shares and schemas.

    A method with a `url` opens its own connection, and also works on a closed adapter. The defaults suit a
    database without a server and without partitions.
    """

    retryable_error_type: type[StorageError] = StorageError
    """The failures of a write of metadata after which the adapter is still usable."""
    can_reopen_reserved = True
    """Whether the locks of `reserve_tables` outlast the adapter."""

    @abstractmethod
    def get_outside_version(self) -> str:
        """See `Database`."""

    @abstractmethod
    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        """See `Database`."""

    @abstractmethod
    def create_definition_tracker(self) -> DefinitionTracker:
        """See `CommitStore`."""

    @abstractmethod
    def has_current_schema(self) -> bool:
        """Return whether a standby's rules were compiled for the schema that the database has now."""

    @abstractmethod
    def take_over(self) -> bool:
        """Make the adapter of a standby the writer. Return False if it has to be opened again."""

    @abstractmethod
    def read_image_parts(self, url: str, names: Collection[str]) -> Iterable[ImagePart]:
        """Yield the rows of the guarded tables `names`. Consume each part before taking the next."""

    @abstractmethod
    def install_image(self, url: str, image: TableImage) -> None:
        """Atomically replace the rows of the image's tables. This is idempotent."""

    @abstractmethod
    def reserve_tables(self, url: str, config: PeerConfig, job: ReserveTables) -> Reservation | None:
        """Block other writers of the unmanaged tables of a migration, or raise `DejimaError`."""

    def use_reservation(self, reservation: Reservation) -> None:
        """Run the next migration under the locks that an earlier adapter has reserved."""
        return

    def finish_migration(self, script: str) -> None:
        """Update the peer's own records, on the first adapter after `script` was applied."""
        return

    # Servers

    def pin_url(self, url: str, position: int) -> str:
        """Restrict `url` to this adapter's server, as long as that has the commits up to `position`."""
        return url

    def is_connected_to(self, url: str) -> bool:
        """Return whether the adapter uses the server of a result of `DatabaseSystem.select_server`."""
        return True

    def record_server(self, history: TimelineHistory) -> TimelineHistory:
        """Add what `DatabaseSystem.select_server` needs to find this server again."""
        return history

    def get_server_writer(self) -> ServerWriter | None:
        return None

    def abort_sessions(self) -> None:
        """Roll back the transactions that clients of the SQL port have open at the server."""
        return

    # Partitions, which other connections may attach and detach while the peer runs

    def track_partitions(self) -> None:
        """Begin to notice such changes, because the caller logs them."""
        return

    def has_unlogged_partitions(self) -> bool:
        """Ask the server whether the log lacks such a change. Return True if in doubt."""
        return False

    def create_partition_commit(self, url: str) -> Commit | None:
        """Return a commit with the changes that were noticed, if there are any and they can be read now."""
        return None

    def mark_partitions_logged(self, image: TableImage) -> None:
        """Record that the log has the commit with `image`."""
        return
