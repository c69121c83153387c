"""The lock plan of one statement that runs in a trial."""

from collections.abc import Collection
from dataclasses import replace
from functools import cached_property
from typing import Any, NamedTuple

from dejima.model.changes import READ, LockSet
from dejima.rules.locks.claims import KEYS_PARAMETER, Claim, find_claim, find_ordered_claim
from dejima.rules.locks.constraints import Access, Bound, Parameter
from dejima.rules.locks.orders import RowOrder, has_ranks, list_filters
from dejima.rules.locks.reads import ReadPlan, RowSource
from dejima.rules.locks.schema import Schema
from dejima.rules.locks.writes import StatementAnalyzer
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver, get_table_name
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp, get_target, list_writes


def solve_without_claim(analyzer: StatementAnalyzer, claim: Claim) -> list[Access]:
    """Return the accesses of an analyzed statement, except those to the rows that `claim` returns."""
    accesses = analyzer.graph.solve_accesses(
        lambda access: access.source is not claim.source and analyzer.is_stable(access)
    )
    return [access for access in accesses if access.source is not claim.source]


def format_key_parameter(column: str) -> str:
    """Return the parameter of `StatementPlan.claimed_plan` that lists the values of a key column."""
    return f"{KEYS_PARAMETER}.{column}"


class OrderedClaimPlan(NamedTuple):
    claim: Claim
    order: RowOrder
    is_descending: bool
    range_reads: ReadPlan
    """The whole range that the claim searches."""
    other_reads: ReadPlan


class StatementPlan:
    """Parameters are a mapping for `:name` and a sequence for `?N`."""

    def __init__(self, sql: str, schema: Schema, rows: RowSource, reported_tables: Collection[str]) -> None:
        self.sql = sql
        self._schema = schema
        self._rows = rows
        self._missed_tables: Collection[str] = ()
        self._failure_plan: ReadPlan | None = None
        tree = parse_statement(sql, schema.dialect)
        self.writes = [
            (get_table_name(get_target(each), schema.catalog), each.key) for each in list_writes(tree)
        ]
        """The target and the kind, such as "insert", of each write in the text."""
        self.is_query = not self.writes
        self.claim = find_claim(tree, schema)
        analyzer = self._analyze_tree(tree)
        self.read_plan = self._solve_reads(analyzer)
        self.written_tables = analyzer.written_tables & schema.tables.keys()
        """The base tables that the statement, its triggers and its foreign-key actions may write."""
        self._writes_unique_value = analyzer.writes_unique_value
        unplanned_tables = (schema.tables.keys() & reported_tables) - self.read_plan.tables
        # Triggers and constraint checks are locked by row operation, so only the failure plan has them.
        if unplanned_tables and (missed_tables := unplanned_tables - self.tables):
            self._missed_tables = sorted(missed_tables)
            self.read_plan = self._solve_reads(self._analyze_tree(tree))
        self.add_read_locks = self.read_plan.add_locks
        """Call with (parameters, locks) directly before the statement runs. A claim locks its range."""

    def add_failure_locks(self, parameters: Any, locks: LockSet) -> None:
        """Lock whatever can have made the statement fail. This does not access the database."""
        self.get_failure_plan().add_locks(parameters, locks)

    @property
    def tables(self) -> frozenset[str]:
        """The base tables that the statement, its constraint checks and its triggers can access."""
        return self.get_failure_plan().tables

    @cached_property
    def has_implicit_reads(self) -> bool:
        """Whether a trigger or a constraint can read rows that `read_plan` omits."""
        tables = [self._schema.tables[name].definition for name in self.tables]
        return self._writes_unique_value or any(
            table.triggers or table.foreign_keys or table.has_conflict_clause for table in tables
        )

    @cached_property
    def target_plan(self) -> ReadPlan:
        """The reads of a write's target, or of a target view's tables, by a unique key that the SQL names."""
        targets = {name for name, _ in self.writes}
        writes_view = not self._schema.tables.keys() >= targets
        accesses = [
            access
            for access in self.read_plan.accesses
            if (access.table.name in targets or writes_view)
            and access.prefix
            and access.prefix.is_unique
            and not access.needs_lookup()
        ]
        return self._build_plan(accesses)

    @cached_property
    def claimed_plan(self) -> ReadPlan:
        """Like `read_plan`, once the claim is restricted to the keys in `format_key_parameter` parameters."""
        assert self.claim
        analyzer = self._analyze_tree(self.claim.select.root())
        for access in analyzer.graph.accesses:
            for name in self.claim.identity.columns if access.source is self.claim.source else ():
                keys = Bound((Parameter(format_key_parameter(name), is_list=True),))
                analyzer.graph.add_constraint(access.variables[name], [keys])
        return self._solve_reads(analyzer)

    @cached_property
    def unclaimed_plan(self) -> ReadPlan:
        """Like `read_plan`, without the rows that the claim returns."""
        assert self.claim
        return self._build_plan(solve_without_claim(self._analyze_tree(self.claim.select.root()), self.claim))

    def plan_ordered_claim(self) -> OrderedClaimPlan | None:
        """Return narrower locks than `read_plan` if the statement writes the first rows of a range."""
        if "order" not in split_words(self.sql, self._schema.dialect):
            return None
        tree = parse_statement(self.sql, self._schema.dialect)
        if (claim := find_ordered_claim(tree, self._schema)) is None:
            return None
        term = claim.select.args["order"].expressions[0]
        reference = (
            NameResolver(self._schema.catalog).resolve_column(term.this)
            if isinstance(term.this, exp.Column)
            else None
        )
        if reference is None or reference.source is not claim.source:
            return None
        analyzer = self._analyze_tree(tree)
        other_reads = self._build_plan(solve_without_claim(analyzer, claim))
        access = next(each for each in analyzer.graph.accesses if each.source is claim.source)
        column = claim.table.resolve_column(reference.name)
        if access.needs_lookup() or not has_ranks(claim.table, column, self._schema.dialect):
            return None
        if other_reads.count_table_locks() + (access.prefix is None) > self.read_plan.count_table_locks():
            return None
        filters = tuple(list_filters(claim.select, access, self._schema.catalog))
        order = RowOrder(claim.table, access.prefix.columns if access.prefix else (), column, filters)
        return OrderedClaimPlan(
            claim,
            order,
            bool(term.args.get("desc")),
            self._build_plan([replace(access, mode=READ, limits=())]),
            other_reads,
        )

    def get_failure_plan(self) -> ReadPlan:
        """A `cached_property` would block other threads, for all instances, in Python 3.11."""
        if self._failure_plan is None:
            tree = parse_statement(self.sql, self._schema.dialect)
            analyzer = self._analyze_tree(tree, covers_failure=True)
            plan = self._build_plan(analyzer.graph.solve_accesses(lambda _: False))
            plan.tables |= analyzer.written_tables & self._schema.tables.keys()
            self._failure_plan = plan
        return self._failure_plan

    def _analyze_tree(self, tree: exp.Expr, *, covers_failure: bool = False) -> StatementAnalyzer:
        analyzer = StatementAnalyzer(self._schema, covers_failure=covers_failure)
        try:
            analyzer.analyze_statement(tree)
        except RecursionError:
            raise StatementError("statement_too_complex", "the statement is nested too deeply") from None
        for access in analyzer.graph.accesses if self.writes else ():
            access.has_locking_clause = False  # The rows that it writes are locked under all their keys.
        for name in self._missed_tables:
            analyzer.graph.add_access(self._schema.tables[name])
        return analyzer

    def _solve_reads(self, analyzer: StatementAnalyzer) -> ReadPlan:
        return self._build_plan(analyzer.graph.solve_accesses(analyzer.is_stable))

    def _build_plan(self, accesses: list[Access]) -> ReadPlan:
        return ReadPlan(accesses, self._schema.dialect, self._rows)
