"""How a driver (the socket runtime or the simulator) runs a node.

The driver delivers any number of events, calls `poll` and executes the effects. `now` is in seconds since
the Unix epoch. Messages may be lost, duplicated or reordered, and clocks may jump.
"""

from collections.abc import Callable
from typing import Any, Protocol

from msgspec import Struct

from dejima.engine.interface import Operations
from dejima.engine.jobs import Job
from dejima.model.transactions import Outcome, Statement, StatementResult

ReplyCallback = Callable[[Outcome], None]
"""Identifies a waiting client. The protocol returns it in `Effects.replies` once and never calls it."""

ResultCallback = Callable[[Any], None]
"""Identifies a job. The driver passes it to `handle_result` once, and never calls it."""
MessageHandlers = dict[type, Callable[[str, Any], None]]
"""By the type of a message. Each gets the sender and the message."""


class ProtocolViolationError(Exception):
    """The sender may not send this message. The node's state is unchanged; close that connection."""


class InvalidStateError(Exception):
    """A state machine has a defect. The node must stop."""


def check_invariants(subject: object, **invariants: bool) -> None:
    if not all(invariants.values()):
        violated = [name for name, holds in invariants.items() if not holds]
        raise InvalidStateError(f"{subject} violates {', '.join(violated)}")


class Effects(Struct):
    messages: dict[str, list[Any]] = {}
    """`messages.Message` values by destination, never the node itself. Send them at once."""
    replies: list[tuple[ReplyCallback, Outcome]] = []
    records: list[Any] = []
    """`records.Record` values to append to the log in order. They may stay buffered until `needs_sync`."""
    needs_sync: bool = False
    """Make every record so far durable, in the mirror too, and then call `handle_durable`."""
    jobs: list[tuple[Job, ResultCallback]] = []
    """Database work. Jobs may overlap, take any time and finish in any order."""
    channel_batches: dict[int, Any] | None = None
    """By the index of another process of this peer, a batch of `dejima.protocol.workers.channel_messages`."""


class Captured(Struct, gc=False):
    """What an interactive transaction has executed. Its session holds the locks."""

    statements: list[Statement]
    """They identify the transaction for its idempotency key, and are not run again."""
    operations: Operations
    results: list[StatementResult] = []
    """Stored with the idempotency key."""
    connection_id: int | None = None
    """If set, trials and the commit run in this open transaction of the database."""
    snapshot_position: int | None = None
    """If set, that transaction sees no later commit."""
    needs_prepare: bool = False
    """That transaction has effects that a replay would lose, so `PrepareSession` precedes its commit."""
    has_unmanaged_reads: bool = False
    """A direct connection could make its COMMIT fail, so it is prepared even without `needs_prepare`."""


class Node(Protocol):
    def handle_message(self, sender: str, message: Any, now: float) -> None:
        """Process a message from the authenticated node `sender`."""

    def handle_durable(self, record_count: int, now: float) -> None:
        """The first `record_count` records that this instance emitted are durable."""

    def handle_result(self, callback: ResultCallback, result: Any, now: float) -> None:
        """The job that was emitted with `callback` has finished."""

    def handle_unreachable(self, node: str, now: float) -> None:
        """Connecting to `node` failed."""

    def handle_failover(self, node: str, now: float) -> None:
        """A standby of `node`, which may be this one, has taken over."""

    def poll(self, now: float) -> Effects:
        """Run due timers and batched work, and return the effects accumulated since the last call."""

    def get_deadline(self) -> float:
        """Return when to poll without an event, or infinity."""

    def create_checkpoint(self) -> list[Any]:
        """Return records that replace all records emitted so far. Call it directly after `poll`.

        They do not count toward `record_count`. A log that keeps older records before them is valid too.
        """

    def is_ready(self) -> bool: ...


class ReplicaStatus(Struct):
    role: str
    """"primary", "in_sync", "catching_up", "outdated" or "unreachable"."""
    frame_lag: int
    """The log frames of the primary that this replica is not known to have."""


class PendingCommit(Struct):
    """A committed attempt whose clients get no outcome, because a participant has not confirmed it."""

    transaction_id: str
    age_seconds: float
    awaited_members: list[str]


class RejectionCount(Struct):
    code: str
    rule: str
    """The message of a `reject` rule, or "" for any other code."""
    count: int


class PeerStatus(Struct):
    """A snapshot for operators. It holds only what this member may know."""

    state: str
    """"starting", "resynchronizing", "ready", "suspended" or "fenced"."""
    fence_reason: str
    position: int
    groups: dict[str, str]
    """Why each group takes no writes, or "" when it does."""
    mismatched_groups: list[str]
    """Groups that cannot start because copies differ. `groups` shows the differences."""
    unreachable_nodes: list[str]
    open_request_count: int
    undecided_attempts: list[tuple[str, str, float]]
    """(transaction id, coordinator, age in seconds)."""
    lock_waits: list[tuple[str, list[str]]]
    """(waiting transaction id, blocking transaction ids)."""
    hot_keys: list[tuple[str, str]]
    """(lock key, queue host)."""
    counters: dict[str, int]
    changes: dict[str, str] = {}
    """The progress of each change that the files ask for, by group or by file name."""
    refused_changes: list[str] = []
    """The `changes` that need an operator."""
    slow_nodes: dict[str, float] = {}
    """The seconds that each node with a slow link, disk or database adds to a write that needs it."""
    database_problem: str = ""
    """Why the database takes no writes or applies no commits, or ""."""
    replicas: list[ReplicaStatus] = []
    """Of a peer with standbys, in the order of its addresses."""
    certificate_expiry_time: float | None = None
    """The Unix time at which the certificate of this peer expires."""
    nodes_with_database_problem: list[str] = []
    """The partners that have recently reported a `database_problem`."""
    silent_nodes: list[str] = []
    """They have answered no ping for a second, but do not count as unreachable yet."""
    absent_members: dict[str, str] = {}
    """The rows of `dejima_absent_member`."""
    suspension: str = ""
    """Why this member is suspended and how far its catch-up has come, or ""."""
    suspended_members: list[str] = []
    """Among its neighbors. The controller lists all."""
    suspension_obstacles: dict[str, str] = {}
    """At the controller, by member, why a suspension or a resumption that is due has not committed."""
    unreleased_groups: dict[str, tuple[str, ...]] = {}
    """The evicted members of each dissolved group whose rows refuse the changes of other members."""
    pending_commits: list[PendingCommit] = []
    """Those that are older than a second."""
    incoming_rejections: list[RejectionCount] = []
    """The writes of other members that this one has rejected since its start, the most frequent first."""
    receipt_lags: dict[str, float] = {}
    """By member, the age in seconds of the oldest change whose receipt it has yet to sign."""
    release: str = ""
    protocol_level: int = 0
    """The level that is in effect at this peer."""
    configured_protocol_level: int = 0
    """The level in its alliance.toml, which takes effect only through a publication."""
    node_releases: dict[str, str] = {}
    """Of the witnesses, peers, standbys and the mirror process, each at its latest connection."""
