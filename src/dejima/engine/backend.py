"""What the database-independent engine requires of one kind of database."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, Any, Protocol, runtime_checkable

from msgspec import Struct

from dejima.engine.interface import Reader, RowStore
from dejima.model.changes import Row
from dejima.model.transactions import StatementResult
from dejima.sql.catalog import Catalog

if TYPE_CHECKING:
    from dejima.rules.views.inspection import ViewInspector

Operation = tuple[str, Row | None, Row | None]
"""(base table, old image, new image). An image holds the stored values of `RowLayout.columns`."""

ViewWrite = tuple[Row | None, Row | None]
"""The (old, new) row that client SQL asks of a shared table, in declared column order."""

PlannedCall = tuple[Any, Any]
"""A prepared statement and its parameters. Both are None for a claim, which chooses its own statement."""


class RowLayout(Struct, frozen=True):
    columns: tuple[str, ...]
    """Every column of the table, then any hidden one that identifies rows."""
    identity: tuple[str, ...]
    """Columns that are unique and never NULL. Empty if there are none."""


class Backend(Protocol):
    """One connection. A failed statement raises `StepError`, and an I/O failure `StorageError`."""

    catalog: Catalog
    """Omits exempt tables and the peer's own tables. The engine adds the shared tables to its views."""
    layouts: dict[str, RowLayout]
    operations: list[Operation]
    """Every row operation of the open trial that is not undone, including those of a failed statement."""
    origin_readers: frozenset[str]
    """The result of `find_origin_readers`."""

    @property
    def store(self) -> RowStore: ...

    def create_view_inspector(self, catalog: Catalog) -> "ViewInspector":
        """Return an inspector of views over `catalog`, whose queries use this connection."""

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> Any:
        """Let SQL read `name`, and report client writes to it as `ViewWrite`s. `columns` has their types.

        Return the `description` for `restore_shared_table`.
        """

    def restore_shared_table(
        self, name: str, columns: dict[str, Any], select_sql: str, description: Any
    ) -> None:
        """Like `define_shared_table` on an unchanged schema, without a query. Only trials may name it."""

    def prepare_rule(self, sql: str) -> Any:
        """Validate one statement with `:name` parameters, and return what `fetch_rows` takes for it."""

    def prepare_client_statement(self, sql: str) -> Any:
        """Like `prepare_rule`, for `execute_client_statement`. Refuse what a client may not do."""

    def resolve_parameters(self, statement: Any, parameters: dict[str, Any]) -> dict[str, Any]:
        """Return equivalent parameters of a client's `statement`, with the values that the database sees."""

    def begin_trial(self, base: Sequence[Any]) -> None:
        """Open a transaction and replay `base` in it."""

    def end_trial(self) -> None:
        """Roll back the transaction, if one is open, and clear `operations`."""

    def set_memory_limit(self, max_bytes: int) -> None:
        """Set the `MemoryBudget` of each step's operations, and of each rule's result. Call it first."""

    def set_row_limit(self, row_limit: int) -> None:
        """Stop later statements, as too large, soon after they change more than `row_limit` rows.

        This starts a step, and a new budget for its operations.
        """

    def set_origin(self, member: str) -> None:
        """Make `dejima_origin()` return `member` in the later statements of this step."""

    def push_savepoint(self) -> None: ...

    def rollback_to_savepoint(self) -> None:
        """Undo everything since the innermost savepoint, and keep it. This works after any `StepError`."""

    def pop_savepoint(self) -> None: ...

    def replay_operations(self, operations: Sequence[Operation]) -> None:
        """Repeat `operations` without triggers and foreign-key actions, and append them to the trial's."""

    def fetch_rows(self, statement: Any, parameters: Any) -> list[Row]:
        """Run a prepared rule statement, or the SQL of a lookup for the lock planner."""

    def execute_client_statement(
        self, statement: Any, parameters: dict[str, Any], target: str | None
    ) -> tuple[StatementResult, list[ViewWrite]]:
        """Also return the writes to `target`. The statement's code may write no other shared table."""

    def run_deferred_triggers(self) -> None:
        """Fire the triggers that wait for the commit. Replay would not fire them."""

    def check_deferred_constraints(self, operations: Sequence[Operation]) -> None:
        """Raise `StepError` if the step that made `operations` could not commit."""

    def stream_rows(self, sql: str) -> Iterator[Row]:
        """Yield the result of a query on committed state, with no limit on time or size."""

    def open_reader(self) -> Reader: ...


@runtime_checkable
class SupportsSerialChunks(Protocol):
    """A backend without deferred triggers, whose transaction can keep writes that `operations` omit."""

    layouts: dict[str, RowLayout]
    operations: list[Operation]
    has_forgotten_operations: bool
    """Becomes False when the transaction restarts, which loses those writes."""

    def forget_operations(self) -> None:
        """Shorten `operations` without undoing them. No savepoint may be open."""


@runtime_checkable
class SupportsExclusionDeferral(Protocol):
    """A backend with exclusion constraints that a statement need satisfy only at its end."""

    has_deferrable_exclusions: bool

    def defer_exclusions(self) -> AbstractContextManager[None]:
        """Check them at the end of the block, in which nothing may be undone. Roll back after an error."""


@runtime_checkable
class SupportsForeignKeyDeferral(Protocol):
    """A backend that can defer foreign keys which the schema declares as immediate."""

    def defer_foreign_keys(self) -> AbstractContextManager[None]:
        """Let statements violate foreign keys. Afterwards, call `check_foreign_keys` or roll back."""

    def check_foreign_keys(self, operations: Sequence[Operation]) -> None:
        """Raise `StepError` for a violation by `operations` that `check_deferred_constraints` would miss."""


@runtime_checkable
class SupportsBatches(Protocol):
    def execute_batch(self, calls: Sequence[tuple[Any, Any]], are_independent: bool) -> None:
        """Like `fetch_rows` for each (statement, parameters) in order, up to the first failure.

        `are_independent` says that each is a derived statement that writes another row.
        """


@runtime_checkable
class SupportsStripes(Protocol):
    """A backend on which several processes can run trials."""

    def build_hash_sql(self, columns: Sequence[str]) -> str:
        """Return SQL for a non-negative integer hash of the expressions `columns`, of any types."""


@runtime_checkable
class SupportsPipelining(Protocol):
    def announce_calls(self, calls: list[PlannedCall], on_miss: Callable[[Any], None] | None) -> None:
        """Say that the step will probably run `calls` next, so that they may be sent with the first of them.

        No result depends on this: a call that the step does not run has no effect. If it was sent,
        `on_miss` gets its statement.
        """
