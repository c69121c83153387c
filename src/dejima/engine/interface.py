"""What the protocol and the client APIs require of a member's database."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, ClassVar, Protocol, runtime_checkable

from msgspec import Struct

from dejima.config.model import Retention, SharedTable
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.keys.key_changes import KeyChanges
from dejima.model.changes import LockKey, LockSet, Row, RowChange, RowUpdate, SideEffects
from dejima.model.transactions import AmendedRow, Refusal, Statement, StatementResult

if TYPE_CHECKING:
    from dejima.sql.catalog import Catalog
    from dejima.sql.definitions import Table

Operations = list[Any]
"""Captured row operations in execution order, opaque outside the adapter.

Lists concatenate. They are stored in logs, so they stay valid after a restart and after a msgpack round
trip, which turns tuples into lists.
"""

ReceiptRow = tuple[str, str, bytes]
"""(key, part, value). See `dejima.receipts.rows`."""

PUTBACK_MISMATCH = "putback_mismatch"
"""The refusal code of a step after which a view does not show an incoming change."""

MISPREDICTED = "mispredicted"
"""The refusal code of a step whose `expected` update differs from its actual change."""


class Step(Struct, gc=False):
    """One client transaction's work at this peer. The fields take effect in their order."""

    replay: Operations | None = None
    """Operations of client SQL that ran earlier. No trigger or foreign-key action fires again."""
    statements: Sequence[Statement] = ()
    prediction: RowUpdate | None = None
    """Evaluated on the current view row. The resulting change, if any, is handled as an incoming one."""
    expected: RowUpdate | None = None
    """The fields above must change `expected.group` exactly as this update would have."""
    incoming: Sequence[tuple[str, Sequence[RowChange]]] = ()
    """(group, changes) in arrival order.

    A change that the view already shows runs no putback. A group whose putback fails or is "reject" is
    tried again after the others. At the end the step's net changes must include every incoming change,
    before image included (PutGet).
    """
    is_probe: bool = False
    """Compute the result and the locks, then undo the step."""
    is_partial: bool = False
    """An open interactive transaction: skip deferred constraints and view deltas."""
    max_row_count: int = 0
    """If not 0, it replaces `max_changed_rows`, which it must not exceed."""
    records_locks: bool = False
    """Ask for `Accepted.locks`."""
    origin: str = ""
    """The member whose client caused `prediction` and `incoming`, or "" if this member is copying rows."""
    sent: Sequence[tuple[str, Sequence[RowChange]]] = ()
    """What this peer has told its groups, if the step has an amendment or `granted_round`."""
    granted_round: int = 0
    """The round in which this member may amend the step (see `dejima.engine.amendments`), or 0."""
    side_effects: SideEffects | None = None
    """The parts of `incoming` that members other than `origin` added."""
    is_alternative: bool = False
    """`incoming` is a subset of contradicting inputs, so none of its columns is known to be final."""
    replaced_keys: Sequence[tuple[str, Sequence[RowChange]]] = ()
    """The `Accepted.replaced_keys` that belong to `replay`."""
    joint_groups: tuple[str, ...] = ()
    """The groups of `incoming` whose sender sent changes for another group at the same time."""


class Accepted(Struct, gc=False):
    """The result of a step that broke no rule."""

    operations: Operations
    """Empty for a probe."""
    changes: dict[str, list[RowChange]]
    """The step's net change of every group that it changed, incoming changes included."""
    results: list[StatementResult] = []
    client_operations: Operations = []
    """The operations of `Step.replay` and `Step.statements`: a later step's `replay`."""
    chunks: tuple[bytes, ...] = ()
    """The operations of a large transaction (see `dejima.engine.chunks`), in place of `operations`."""
    awaited_groups: dict[str, tuple[str, ...]] | None = None
    """For each group in `changes`, the groups without input here whose input could hide those changes."""
    locks: LockSet | None = None
    """The part of `Trial.locks` that this step needs, apart from table locks. None if it is unknown."""
    putback_locks: LockSet | None = None
    """If a client's step has incoming changes, the locks of the operations after `client_operations`."""
    net_changes: dict[str, list[RowChange]] | None = None
    """Set for an amended step, whose `changes` have a version of each row for every round instead."""
    amended_rows: tuple[AmendedRow, ...] = ()
    """For the client of the step."""
    side_effects: SideEffects | None = None
    """`Step.side_effects` and this member's own, in every view that shows them."""
    has_masks: bool = False
    """For an alternative: an input of `awaited_groups` could hide a changed value without hiding its row."""
    replaced_keys: Sequence[tuple[str, Sequence[RowChange]]] = ()
    """By group, the markers of the key updates that `client_operations` have as deletions and insertions."""
    completing_groups: dict[str, tuple[str, ...]] | None = None
    """Like `awaited_groups`, for the tables whose missing input could hide or alter the changed rows."""
    key_changes: Sequence[KeyChanges] | None = None
    """Set for a large step, whose `changes` are packed and omit the incoming ones."""
    constrained_groups: tuple[str, ...] = ()
    """The groups whose Datalog share may reject a request for one of `changes`."""
    provisional_groups: tuple[str, ...] = ()
    """The groups whose `changes` have a claimed value that a missing input could still replace."""
    refusal: ClassVar[None] = None

    def get_net_changes(self) -> dict[str, list[RowChange]]:
        return self.changes if self.net_changes is None else self.net_changes


class Refused(Struct, gc=False):
    """The result of a step that was undone. It has no field for an effect, so none can be committed."""

    refusal: Refusal
    has_tried_all_rows: bool = False
    """The trial's locks cover the writes of every incoming change that could be written."""
    operations: ClassVar[tuple[()]] = ()
    changes: ClassVar[Mapping[str, list[RowChange]]] = MappingProxyType({})
    results: ClassVar[tuple[()]] = ()
    chunks: ClassVar[tuple[()]] = ()


StepResult = Accepted | Refused


class SkippedRows(Struct, frozen=True, gc=False):
    """The rows of absent members. A putback's claim with SKIP LOCKED takes one only if it finds no other."""

    keys: frozenset[LockKey]
    groups: frozenset[str]
    """Every row that a view of these groups shows under the row's own key."""


class TrialRequest(Struct, gc=False):
    steps: Sequence[Step]
    """Empty if no step of a batch has an input at this peer."""
    base: Sequence[Any] = ()
    """Uncommitted operations of pipelined predecessors. None of them is applied while the trial runs."""
    excluded_keys: Collection[LockKey] = ()
    """The keys that other transactions hold for writing, as they are at the moment of access."""
    connection_id: int | None = None
    """Run in the open transaction of this session, which has already executed the only step's `replay`."""
    held_locks: Collection[LockKey] = ()
    """The keys that earlier trials of the same transaction locked. A claim without ORDER BY prefers them."""
    skipped_base: Sequence[Any] = ()
    """In place of `base`: operations whose rows the ordered claims skip. They may be applied at any time."""
    ranked_range: LockKey | None = None
    """A range in which an ordered claim has locked a span, so that all its writers lock their ranks."""
    claimed_keys: Collection[LockKey] = ()
    """Those of the attempt's last valid trial. A claim with ORDER BY prefers only these rows."""
    skipped_rows: SkippedRows | None = None


class Trial(Struct, gc=False):
    steps: list[StepResult]
    locks: LockSet
    """Covers all that any step read or wrote, including whatever caused a refusal. The caller owns it."""
    snapshot_position: int = 0
    """The trial saw at least the commits up to this position."""
    needs_base: bool = False
    """It depends on more of its `skipped_base` than the rows that it skipped, and does not count."""
    claimed_keys: Collection[LockKey] = ()
    """The rows that its claims with SKIP LOCKED have taken."""
    skippable_keys: Collection[LockKey] = ()
    """Those that putbacks have claimed outside `skipped_rows`, and could replace with other rows."""

    @property
    def operations(self) -> Operations:
        return [operation for step in self.steps for operation in step.operations]

    @property
    def chunks(self) -> tuple[bytes, ...]:
        return tuple(chunk for step in self.steps for chunk in step.chunks)


class Commit(Struct, array_like=True, omit_defaults=True, gc=False):
    transaction_id: str
    operations: Operations
    results: list[tuple[str, bytes]]
    """(idempotency key, encoded result) pairs to store. A pair replaces an older one with its key."""
    configuration: bytes = b""
    """Log records that take effect with this commit, encoded by the protocol."""
    migration: str = ""
    """A SQL script that changes the private schema, in place of `operations`."""
    chunks: tuple[bytes, ...] = ()
    """As in `Trial`."""
    step_sizes: dict[int, int] | None = None
    """For a batch, the number of `operations` by step index, in execution order."""
    timestamp: int = 0
    """Microseconds on the logical clock that orders commits. A shared commit has 0 until it is decided."""
    delegated_origins: dict[int, str] | None = None
    """By step index. The origin of any other step is the coordinator, which `transaction_id` names."""
    table_image: bytes = b""
    """An encoded `TableImage` of the tables that become managed, in place of `operations`."""
    clock_offset_seconds: int = 0
    """How far `timestamp` is ahead of the wall clock of the commit's coordinator."""
    is_prepared: bool = False
    """Its session ran PREPARE TRANSACTION for rows of unmanaged tables, which `operations` lacks."""
    omitted_tables: tuple[str, ...] = ()
    """The tables whose rows `table_image` may change. Their earlier feed cursors expire."""
    shared_changes: bytes = b""
    """An encoded list of `GroupChanges`, if it changes a shared table with `receipts`."""
    receipt_rows: Sequence[ReceiptRow] = ()
    """To store until `Retention.receipt_seconds` have passed. A row replaces one with its key and part."""

    def get_wall_timestamp(self) -> int:
        """Return the commit time that clients see, in microseconds since 1970, or 0 until decided."""
        return self.timestamp and self.timestamp - self.clock_offset_seconds * 1_000_000

    def format_step_id(self, index: int) -> str:
        """Return the transaction id that clients see for step `index`."""
        return self.transaction_id if self.step_sizes is None else f"{self.transaction_id}.{index}"


class OpenCommit(Commit):
    """A commit whose operations the open transaction of a session has executed. It is never logged."""

    connection_id: int = 0


class CommittedChanges(Struct):
    """One commit of the change feed."""

    position: int
    transactions: dict[str, Sequence[tuple[str, dict[str, Any] | None, dict[str, Any] | None]]]
    """(base table, old row, new row) triples by transaction id, in execution order."""
    origins: dict[str, str] = {}
    """By transaction id, the member whose client sent it."""
    time: datetime | None = None
    """None, with no `origins`, for a commit that version 1 of the feed format stored."""


class Reader(Protocol):
    """A read-only connection for one thread at a time. Its methods raise `RefusalError`."""

    def execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        """Run one query on committed state. A timeout has the refusal code "query_timeout"."""

    def describe_statement(self, sql: str) -> StatementResult:
        """Return the result columns of a query or a write, without running it."""

    def read_changes(
        self, after_position: int, limit: int, tables: frozenset[str] = frozenset()
    ) -> list[CommittedChanges]:
        """Return the next commits, with the changes of `tables`, by default all.

        If the next one no longer has those changes, the refusal code is "cursor_expired".
        """

    def read_feed_batches(self, after_position: int) -> list[tuple[int, bytes]]:
        """Return the last position and the feed entry of the next few applied batches that are retained."""

    def read_receipt_rows(self, keys: Sequence[str]) -> list[tuple[str, bytes]]:
        """Return the key and the value of each `ReceiptRow` with one of `keys`, ordered by key and part."""

    def interrupt(self) -> None:
        """From any thread, make the running query, if any, fail with the refusal code "query_canceled"."""

    def close(self) -> None: ...


class RowStore(Protocol):
    """Stores commits. An I/O failure raises `StorageError`."""

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        """Store `commits` and `position` in one transaction.

        `position` counts all commits ever applied, so it is the position of the last of `commits`.
        """

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        """Run `commit.migration` and store `position` in one transaction.

        The stores to which a log is replayed also accept a commit with `table_image`.
        """

    def expire_rows(self, now: float, retention: Retention) -> bool:
        """Delete a bounded number of expired feed entries and results. Return whether more may be due."""

    def sync_commits(self) -> None:
        """Make the applied commits durable. Until then, a power loss may undo the latest ones."""

    def get_applied_position(self) -> int:
        """Return the last stored position, or 0."""

    def get_applied_time(self) -> float:
        """Return the `now` at which the current position was stored, or 0.0."""

    def get_result(self, idempotency_key: str) -> bytes | None: ...

    def get_metadata(self, name: str) -> bytes:
        """Return the value of a name in `dejima.engine.commits.metadata`, or b"" if it has none."""

    def set_metadata(self, name: str, value: bytes) -> None:
        """Store `value`, while nothing else runs. It is durable no later than the next commit."""

    def list_tables(self) -> "list[Table]":
        """Return the definitions of the tables whose operations this store can apply."""

    def reserve_keys(self, operations: Operations) -> None:
        """Never generate a key that `operations`, recovered from a prepare record, insert."""

    def close(self) -> None: ...


class CommitStore(RowStore, Protocol):
    """A database or a mirror's snapshot of it, to which a log can be replayed."""

    def create_definition_tracker(self) -> DefinitionTracker: ...

    def change_schema(self, change: Callable[[], None]) -> None:
        """Call `change`, which alters views through another connection, and adopt its result."""


def apply_in_order(store: CommitStore, commits: Sequence[Commit], position: int, now: float) -> None:
    """Like `CommitStore.apply_commits`, for commits that may include migrations."""
    first_position, start = position - len(commits) + 1, 0
    for index, commit in enumerate(commits):
        if commit.migration or commit.table_image:
            if start < index:
                store.apply_commits(commits[start:index], first_position + index - 1, now)
            store.apply_migration(commit, first_position + index, now)
            start = index + 1
    if start < len(commits):
        store.apply_commits(commits[start:], position, now)


def exclude_committed(base: Sequence[Any], commits: Sequence[Commit]) -> Operations:
    """Return the operations of `base` that are not among those of `commits`, by identity."""
    committed = {id(operation) for commit in commits for operation in commit.operations}
    return [operation for operation in base if id(operation) not in committed]


class Database(CommitStore, Protocol):
    """The single writer of a member's database. An I/O failure raises `StorageError`."""

    trial_connection_count: int
    """How many trial jobs may overlap each other and an apply. With 0, only `sync_commits` overlaps a job."""
    needs_sync: bool
    """Whether a power loss may undo applied commits until `sync_commits` returns."""

    def run_trial(self, steps: Sequence[Step], base: Sequence[Any] = ()) -> Trial:
        """Execute `steps` in order on committed state plus the operations `base`, then roll back.

        A refused step is undone, and later steps still run. Deferred constraints are checked per step, and
        so are `reject` rules, unless the step has `replay` or `statements`. While no conflicting lock is
        granted, applying the operations cannot fail and a repeated trial reads the same data. No generated
        key is handed out twice.
        """

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """Like `run_trial` for each request. No trial sees the effects of another."""

    def get_results(self, idempotency_keys: Sequence[str]) -> list[bytes | None]:
        """Like `get_result` for each key, but without the connection that applies commits."""

    def list_schema_warnings(self) -> Sequence[str]:
        """Return a message for each schema object that behaves differently under the peer."""

    def get_catalog(self) -> "Catalog": ...
    def get_outside_version(self) -> str:
        """Return, without waiting, a value that changes when a write may have bypassed the peer."""

    def get_problem(self) -> str:
        """Return, without waiting, why the database now takes no writes or applies no commits, or ""."""

    def capture_statements(self, statements: Sequence[Statement]) -> Trial:
        """Run a partial step, and return its operations as chunks. It has none if they could not be kept."""

    def list_final_tables(self, group: str | None, chunks: Sequence[bytes]) -> list[tuple[str, str]]:
        """Return each (group, shared table) whose change by one chunk no other chunk can replace or hide.

        The chunks are any changes of `group` or, if that is None, the operations `chunks`.
        """

    def stage_chunks(self, stage_id: int, chunks: Sequence[bytes], chunk_count: int) -> bool:
        """Write the next of `chunk_count` chunks of operations without committing them, and return True.

        Applying a commit of exactly these chunks is then quick. False means that the stage does not exist.
        Calls of this method and of `discard_stage` may overlap all others, but not each other.
        """

    def discard_stage(self, stage_id: int) -> None:
        """Roll back a stage, unless an apply has used it."""

    def estimate_locks(self, statements: Sequence[Statement]) -> LockSet:
        """Guess the EXCLUSIVE locks of the rows that `statements` write by a unique key, without running SQL.

        The result omits statements that no trial has compiled, and writes that cannot change a shared table.
        """

    def estimate_read_locks(self, statements: Sequence[Statement]) -> LockSet:
        """Like `estimate_locks`, for the READ locks and spans of `capture_statements`."""

    def coarsen_locks(self, locks: LockSet, max_key_count: int) -> LockSet:
        """Return a set that covers `locks`, with a table lock for each table past `max_key_count` keys."""

    def add_intention_locks(self, locks: LockSet) -> None:
        """Turn an `Accepted.locks` into the locks of a trial that has only that step."""

    def lock_replaced_operations(self, removed: Operations, added: Operations) -> LockSet:
        """Return locks that conflict with each trial whose result changes if `added` replaces `removed`."""

    def list_missing_locks(self, locks: LockSet, commit: Commit) -> LockSet:
        """Return what the logged `locks` of `commit` lack, because an index was created or dropped since."""

    def find_claimed_range(self, steps: Iterable[Step]) -> LockKey | None:
        """Guess the range of the first ordered claim in a putback of `steps`, without running SQL."""

    def reads_absent_members(self) -> bool:
        """Return whether a rule, trigger, function or view names `dejima_absent_member`. It runs no SQL."""

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        """Replace the rows of that table, and return whether they differed. It may raise `StorageError`."""

    def predict_updates(
        self, source: Sequence[Statement] | RowUpdate, groups: Iterable[str] | None = None
    ) -> list[RowUpdate]:
        """Express `source` as an update of each `delegate` share that now shows the row it changes.

        The result omits the group of a `RowUpdate` source, and is empty when the effect on shared tables
        is not a function of that one row. `groups` restricts the result, and the work, to those groups.
        """

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        """Yield the committed rows in any order."""

    def read_shared_rows(self, group: str, keys: Sequence[tuple[str, Row]]) -> list[Row | None]:
        """Return the committed row, if any, of each (table, key), or raise `RefusalError`."""

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        """Return a query for the rows that any connection to the database can run, and their definition."""

    def check_server(self) -> None:
        """Notice a lost server or a changed schema while idle. The peer calls this periodically."""

    def open_reader(self) -> Reader: ...


@runtime_checkable
class SupportsPreparedTransactions(Protocol):
    def prepare_session(self, connection_id: int, commit: Commit) -> Refusal | None:
        """Prepare a session's transaction with the operations of `commit`, whose apply then commits it."""

    def list_prepared(self) -> set[str]:
        """Return the transaction ids of `prepare_session`, also those of earlier processes."""

    def check_resolved(self, transaction_ids: Collection[str]) -> None:
        """Raise `DejimaError` if one of `transaction_ids` is still prepared."""

    def mark_unlogged(self, transaction_ids: set[str]) -> None:
        """Let an apply roll back those of `transaction_ids` that block it."""

    def discard_prepared(self, transaction_ids: Collection[str]) -> None:
        """Roll back those that are prepared. After a `StorageError`, `check_server` does that."""
