"""What a running peer offers to its client APIs. Call every method on the event loop's thread."""

import re
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol

from dejima.config.model import Alliance, Group
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.copies.comparison import TableReport
from dejima.engine.interface import Reader
from dejima.model.changes import LockSet
from dejima.model.timings import Timings
from dejima.model.transactions import Outcome, Refusal, Statement, Status, TransactionRequest
from dejima.protocol.interface import Captured, PeerStatus, ReplyCallback
from dejima.receipts.rows import BatchKey

if TYPE_CHECKING:
    from dejima.backends.postgresql.sessions.database import SessionDatabase

IMMEDIATE_GRANT = Outcome(Status.PENDING)


class TakeoverRefusal(Refusal, frozen=True):
    """Of a primary that is stopping or was just promoted. The SQL port reports SQLSTATE 40001."""


def create_not_primary_refusal(peer: str) -> Refusal:
    message = f"this replica of peer {peer} is a standby, or cannot confirm that it is the primary"
    return Refusal(Status.UNAVAILABLE, "not_primary", message, peer)


class DataService(Protocol):
    """The part that a worker process implements too."""

    name: str
    rules_version: int
    """Changes when open readers may have outdated views."""
    deferred_reads: list[Callable[[], None]] | None
    """Not None while the database is reopened and may lack its shared views. Each is called afterwards."""

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None: ...

    def open_reader(self) -> Reader: ...

    def find_read_refusal(self, sql: str) -> Refusal | None:
        """Refuse `sql` if it may read rows that a join has only partly copied."""

    def is_ready(self) -> bool:
        """Whether this process may answer reads."""

    def is_current(self) -> bool:
        """Return whether this process knows of all aborts, reloads and changes of state at the peer."""

    async def wait_until_current(self) -> None:
        """Wait until this process knows of those that have happened so far."""


class SessionService(Protocol):
    """What the SQL port needs on PostgreSQL. A worker process implements it too."""

    name: str

    def submit(self, request: TransactionRequest, reply: ReplyCallback) -> None: ...

    def find_read_refusal(self, sql: str) -> Refusal | None: ...

    def get_partial_copy_pattern(self) -> re.Pattern[str] | None:
        """Return a pattern for the names that `find_read_refusal` refuses, if there are any."""

    def is_ready(self) -> bool: ...

    def is_current(self) -> bool:
        """Return whether this process knows of all aborts and changes of state at the peer."""

    async def wait_until_current(self) -> None:
        """Wait until it knows of those that have happened so far."""

    def run_migration(self, script: str, reply: ReplyCallback, read_locks: LockSet, position: int) -> None:
        """Check, log and apply `script` like a migration.sql. It waits for the locks of all sessions.

        Refuse with the code "conflict" if a commit after `position` has changed what `read_locks` cover.
        An empty script only starts the process that checks migrations, for which all writes would wait later.
        """

    async def get_outcome(self, idempotency_key: str) -> Outcome | None: ...

    async def wait_for_session_database(self) -> "SessionDatabase":
        """Wait while the peer reopens its PostgreSQL database. This may raise `DatabaseUnavailableError`."""

    def get_position(self) -> int:
        """Return a position up to which a database snapshot that is taken from now on has every commit."""

    def begin_session(self, on_abort: ReplyCallback | None = None, age_seconds: float = 0.0) -> int:
        """Open an interactive transaction. Losing a conflict refuses with the code "conflict".

        If that happens while no call awaits a reply, `on_abort` gets the refusal, and the locks are gone.
        A retry passes the `age_seconds` of its first try, because the older transaction wins.
        """

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> bool:
        """Return True if `locks` are granted at once. Otherwise reply later with `pending` or a refusal.

        A worker process cannot return True, and replies with `IMMEDIATE_GRANT` instead.
        The session loses a conflict if a commit after `snapshot_position` wrote what `locks` read.
        `lock_timeout_seconds` ends only this call, with the code "lock_not_available".
        """

    def cancel_session_request(self, session_id: int) -> None:
        """Refuse the session's unanswered call, if any, with the code "query_canceled". It stays open."""

    def commit_session(
        self, session_id: int, captured: Captured | None, idempotency_key: str | None, reply: ReplyCallback
    ) -> None:
        """Commit `captured`, or with None the statements of `execute_in_session`, and close the session."""

    def close_session(self, session_id: int) -> None: ...


class PeerService(DataService, SessionService, Protocol):
    alliance: Alliance
    history: TimelineHistory
    partial_copy_pattern: re.Pattern[str] | None
    """None while `find_read_refusal` refuses nothing. It changes together with `rules_version`."""

    def execute_in_session(
        self,
        session_id: int,
        statement: Statement,
        reply: ReplyCallback,
        lock_timeout_seconds: float | None = None,
    ) -> None:
        """Run `statement` as a trial. Reply `pending` with one result, or a refusal of this statement."""

    def rollback_session(self, session_id: int, statement_count: int) -> None:
        """Keep only the first `statement_count` successful statements: a rollback to a savepoint."""

    async def verify_groups(self, groups: dict[str, Group]) -> list[TableReport]:
        """Compare the members' copies of `groups` at one position of the global order."""

    def set_late_outcome_listener(self, listener: ReplyCallback) -> None:
        """Call `listener` with the outcome of each write that was answered `pending`. See `pending_id`."""

    def add_commit_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` whenever the applied position has advanced."""

    async def probe_nodes(self) -> None:
        """Ping the nodes that `get_status` reports on, and wait about a second at most for the result."""

    def release_group(self, name: str, on_finished: Callable[[str], None]) -> None:
        """Release the rows of a group with an evicted member. `on_finished` gets a refusal's cause, or ""."""

    def set_maintenance(self, on_finished: Callable[[str], None], *, is_enabled: bool) -> None:
        """Ask for this member's suspension, or end that. `on_finished` gets a refusal's cause, or ""."""

    def request_receipt_batches(self, keys: list[BatchKey]) -> None:
        """Ask the signers for batches that an export lacks."""

    def get_status(self) -> PeerStatus: ...

    def get_timings(self) -> Timings: ...
