"""The intermediate form of a putback, whether it was written in SQL, derived, or written in Datalog.

A putback is a fixed set of parameterized statements. It reaches the database only through the adapter's
`Execute` callback, so locking, change capture and the PutGet check are the same for every rule language.
"""

from collections.abc import Callable, Mapping, Sequence
from operator import ne
from typing import Any, Protocol

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.model.changes import Row
from dejima.model.transactions import Refusal, RefusalError, Status
from dejima.model.values import RowCanonicalizer

Execute = Callable[[str, dict[str, Any]], Sequence[Row]]
"""Runs one statement with `:name` parameters and returns its rows."""

Change = tuple[Row | None, Row | None]
"""(old row, new row) in database-native values. None stands for the absent side of an insert or a delete."""

PUTBACK_REJECTED = "putback_rejected"
RULE_REJECTED = "rule_rejected"
OverlappedRequest = tuple[Mapping[Row, Row | None], set[tuple[str, str]], set[str]]
"""The requested rows by key, each lowercase (base table, column) that the sender's other views show, and the
lowercase base tables of all other views that have a request."""


def create_rejection(code: str, message: str, detail: str = "") -> RefusalError:
    """Return the error of a refused change. `message` is public. The adapter sets the peer name."""
    return RefusalError(Refusal(Status.REJECTED, code, message, "", detail))


class Parameter(Struct, frozen=True):
    """A reference to `old.COLUMN` or `new.COLUMN`, bound as `:old_COLUMN` or `:new_COLUMN`."""

    name: str
    is_new: bool
    column_index: int


class RuleStatement(Struct, frozen=True):
    sql: str
    key: str
    """The configuration key that defines the statement, for error messages."""
    parameters: tuple[Parameter, ...] = ()

    def bind_parameters(self, old: Row | None, new: Row | None) -> dict[str, Any]:
        """Return the value of each parameter. Every column of an absent row is NULL."""
        values = {}
        for parameter in self.parameters:
            row = new if parameter.is_new else old
            values[parameter.name] = None if row is None else row[parameter.column_index]
        return values


class RejectQuery(Struct, frozen=True):
    statement: RuleStatement
    """Returns a row when the change is rejected."""
    message: str
    is_precondition: bool = False
    """The rule reads the state before the transaction's putbacks."""


class AgreementCheck(Struct, frozen=True):
    """Permits the update of a join's parent row only if all the view rows that show it change together."""

    statement: RuleStatement
    """Returns the key of each view row whose parent differs from the one that the new row describes."""
    shared_table: SharedTable

    def is_satisfied(self, changes: Sequence[Change], execute: Execute) -> bool:
        columns, key = self.shared_table.columns, self.shared_table.key
        canonicalizer = RowCanonicalizer({name: columns[name] for name in key})
        indexes = [list(columns).index(name) for name in key]
        changed_keys = {tuple(old[index] for index in indexes) for old, _ in changes if old}
        bindings = [self.statement.bind_parameters(old, new) for old, new in changes if new]
        return all(
            canonicalizer.canonicalize_row(row) in changed_keys
            for values in {tuple(values.values()): values for values in bindings}.values()
            for row in execute(self.statement.sql, values)
        )


class DeltaProgram(Protocol):
    """A set-oriented putback: it evaluates every delta on the old state before its first write."""

    @property
    def constrained_tables(self) -> frozenset[str]: ...

    @property
    def has_request_constraints(self) -> bool: ...

    def list_statements(self) -> list[RuleStatement]: ...

    def start_step(self) -> None: ...

    def check_request(
        self,
        request: OverlappedRequest,
        base_changes: Mapping[str, Sequence[Change]],
        execute: Execute,
    ) -> None: ...

    def apply_changes(self, changes: Sequence[Change], execute: Execute) -> None: ...

    def apply_deletions(self, changes: Sequence[Change], execute: Execute) -> bool: ...

    def check_constraints(self, base_changes: Mapping[str, Sequence[Change]], execute: Execute) -> None: ...


def get_execution_rank(change: Change) -> int:
    """Order deletes, then updates, then inserts, so that a unique value is released before it is claimed."""
    return 0 if change[1] is None else 2 if change[0] is None else 1


class Putback(Struct, frozen=True):
    """The putback of one share. An operation whose statements are None is rejected."""

    table_name: str
    """GROUP.TABLE"""
    on_insert: tuple[RuleStatement, ...] | None = None
    on_update: tuple[RuleStatement, ...] | None = None
    on_delete: tuple[RuleStatement, ...] | None = None
    reject_rules: tuple[RejectQuery, ...] = ()
    program: DeltaProgram | None = None
    """Replaces the three operations in a Datalog share."""
    derived_operations: tuple[str, ...] = ()
    """Of "on_insert", "on_update" and "on_delete". The PutGet check is part of their definition: it is what
    rejects a row that fails the view's filter or has no preimage."""
    narrow_update: Callable[[tuple[bool, ...]], tuple[RuleStatement, ...]] | None = None
    """Given whether each column changes, returns a derived `on_update` without needless assignments."""
    unique_columns: tuple[int, ...] = ()
    """The indexes of the columns that a derived `on_update` stores under a unique constraint."""
    updates_keys: bool = False
    """`narrow_update` or `program` also covers a change of the key."""
    replaces_updated_keys: bool = False
    """Any other key update runs as a deletion and an insertion even if that loses private data."""
    amended_columns: tuple[int, ...] = ()
    """The indexes of `Share.amends`."""
    agreement_checks: tuple[AgreementCheck, ...] = ()
    notes: tuple[str, ...] = ()
    """The defaults that derivation used, their alternatives, and the reason for each rejected operation."""
    rejections: tuple[str, ...] = ()
    """Those of `notes` that name a kind of change for which nothing could be derived."""

    @property
    def constrained_tables(self) -> frozenset[str]:
        """The base tables whose changes must be passed to `check_constraints`."""
        return frozenset() if self.program is None else self.program.constrained_tables

    @property
    def has_request_constraints(self) -> bool:
        """Whether a request can violate a Datalog constraint that its result satisfies."""
        return self.program is not None and self.program.has_request_constraints

    @property
    def is_row_wise(self) -> bool:
        """Whether one call of `apply_changes` equals one call for each change."""
        return self.program is None and not self.agreement_checks

    def list_statements(self) -> list[RuleStatement]:
        """Return the statements that the other methods execute. A `program` also runs variants of them."""
        return [
            *(self.on_insert or ()),
            *(self.on_update or ()),
            *(self.on_delete or ()),
            *(check.statement for check in self.agreement_checks),
            *(rule.statement for rule in self.reject_rules),
            *(() if self.program is None else self.program.list_statements()),
        ]

    def apply_changes(self, changes: Sequence[Change], execute: Execute) -> None:
        """Write `changes`, none of which the view shows yet, to the base tables, or raise `RefusalError`."""
        if self.program is not None:
            self.program.apply_changes(changes, execute)
            return
        for check in self.agreement_checks:
            if not check.is_satisfied(changes, execute):
                message = f"rows of {self.table_name} that have the same parent row must change together"
                raise create_rejection(PUTBACK_REJECTED, message)
        for old, new in changes if len(changes) == 1 else sorted(changes, key=get_execution_rank):
            for statement in self.select_statements(old, new):
                execute(statement.sql, statement.bind_parameters(old, new))

    def select_statements(self, old: Row | None, new: Row | None) -> tuple[RuleStatement, ...]:
        """Return the statements of one change, or raise `RefusalError`."""
        if old and new and self.narrow_update:
            return self.narrow_update(tuple(map(ne, old, new)))
        statements = self.on_insert if old is None else self.on_delete if new is None else self.on_update
        if statements is None:
            operation = "inserts into" if old is None else "deletes from" if new is None else "updates of"
            raise create_rejection(PUTBACK_REJECTED, f"the putback rejects {operation} {self.table_name}")
        return statements

    def check_reject_rules(
        self, changes: Sequence[Change], execute: Execute, *, are_preconditions: bool
    ) -> None:
        """Raise `RefusalError` with the message of the first rule that holds for one of `changes`."""
        for rule in self.reject_rules:
            for old, new in changes if rule.is_precondition == are_preconditions else ():
                if execute(rule.statement.sql, rule.statement.bind_parameters(old, new)):
                    raise create_rejection(RULE_REJECTED, rule.message)

    def check_constraints(self, base_changes: Mapping[str, Sequence[Change]], execute: Execute) -> None:
        """Raise `RefusalError` if `base_changes`, already executed in order, violate a Datalog constraint."""
        if self.program is not None:
            self.program.check_constraints(base_changes, execute)
