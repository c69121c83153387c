"""Lock plans for statements that a relayed session runs unchanged. No text is refused."""

from collections.abc import Mapping
from functools import lru_cache
from typing import Any, NamedTuple

from dejima.model.changes import EXCLUSIVE, LockSet
from dejima.rules.locks.claims import Claim, find_claim
from dejima.rules.locks.constraints import Access, Bound, Parameter
from dejima.rules.locks.reads import NO_LOOKUPS, ReadPlan, RowSource
from dejima.rules.locks.schema import Schema
from dejima.rules.locks.statements import solve_without_claim
from dejima.rules.locks.writes import StatementAnalyzer
from dejima.sql.errors import StatementError
from dejima.sql.literals import LiteralLifter
from dejima.sql.parsing import parse_statement
from dejima.sql.templates import CACHE_SIZE, LONG_SQL_CACHE_SIZE, LONG_SQL_LENGTH
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp, list_writes


class SessionPlan(NamedTuple):
    reads: ReadPlan
    tables: frozenset[str]
    """The managed tables that the statement may read or write, apart from those of constraint checks."""
    parameter_names: frozenset[str] = frozenset()
    claim: Claim | None = None
    """`reads` omits its rows. Unless `claim.is_written`, the statement returns them."""
    has_unknown_tables: bool = True
    """It may name a relation outside the catalog, such as a partition, and so read more than `reads`."""

    def add_locks(self, parameters: Mapping[Any, Any], locks: LockSet, source: RowSource) -> None:
        """Add the locks that the statement needs before it runs, without the intention locks.

        `parameters` has the lifted literals, and the value of `$N` under the key N - 1. A value other than
        None, an int, a str or a list of these locks the table, unless it is the limit of a range.
        """
        self.reads.add_locks(parameters, locks, source)


class SessionPlanner:
    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        self._lift_literals = LiteralLifter(schema.catalog).lift_literals
        self._plan_short_text = lru_cache(CACHE_SIZE)(self._plan_text)
        self._get_short_plan = lru_cache(CACHE_SIZE)(self._compile_plan)
        self._get_long_plan = lru_cache(LONG_SQL_CACHE_SIZE * 8)(self._compile_plan)
        self._get_row_plan = lru_cache(CACHE_SIZE)(self._compile_row_plan)

    def plan_statement(self, sql: str) -> tuple[SessionPlan, dict[str, Any]]:
        """Return the plan of `sql`, which has `$N` parameters, and the values of its lifted literals."""
        return self._plan_short_text(sql) if len(sql) < LONG_SQL_LENGTH else self._plan_text(sql)

    def plan_opaque_text(self, sql: str) -> SessionPlan:
        """Return a plan that locks every table which `sql` may name, in any schema, or reach from there."""
        words = split_words(sql, self._schema.dialect)
        functions = self._schema.catalog.function_tables
        relations = self._schema.list_named_relations(words)
        relations += [table for word in words for table in functions.get(word.lower(), ())]
        analyzer = StatementAnalyzer(self._schema, covers_failure=False, ignores_unknown_tables=True)
        try:
            analyzer.analyze_opaque_accesses(self._schema.tables if 'u&"' in sql.lower() else relations)
            names = {access.table.name for access in analyzer.graph.accesses}
        except (StatementError, RecursionError):
            names = set(self._schema.tables)
        accesses = [Access(self._schema.tables[name], {}) for name in sorted(names)]
        return SessionPlan(ReadPlan(accesses, self._schema.dialect, NO_LOOKUPS), frozenset(names))

    def add_claimed_row_locks(self, claim: Claim, row: Mapping[str, Any], locks: LockSet) -> None:
        """Lock one row that `claim` has returned, or its table if the columns in `row` hold no unique key."""
        columns = frozenset(name for name, value in row.items() if value is not None)
        self._get_row_plan(claim.table.name, columns).add_locks(row, locks)

    def _compile_row_plan(self, name: str, columns: frozenset[str]) -> ReadPlan:
        access = Access(self._schema.tables[name], {})
        for prefix in access.table.prefixes:
            if prefix.is_unique and columns.issuperset(prefix.columns):
                access.prefix, access.mode, access.has_locking_clause = prefix, EXCLUSIVE, True
                access.bounds = [Bound((Parameter(column),)) for column in prefix.columns]
                break
        return ReadPlan([access], self._schema.dialect, NO_LOOKUPS)

    def _plan_text(self, sql: str) -> tuple[SessionPlan, dict[str, Any]]:
        text, literals = self._lift_literals(sql)
        plan = self._get_short_plan(text) if len(text) < LONG_SQL_LENGTH else self._get_long_plan(text)
        # In the session's own text, `:name` is the end of an array slice.
        return (
            (plan, literals) if plan.parameter_names <= literals.keys() else (self.plan_opaque_text(sql), {})
        )

    def _compile_plan(self, sql: str) -> SessionPlan:
        analyzer = StatementAnalyzer(self._schema, covers_failure=False, ignores_unknown_tables=True)
        try:
            tree = parse_statement(sql, self._schema.dialect)
            analyzer.analyze_statement(tree)
            claim = find_claim(tree, self._schema)
        except (StatementError, RecursionError):
            return self.plan_opaque_text(sql)
        if claim and (claim.is_written or claim.select is tree):
            accesses = solve_without_claim(analyzer, claim)
        else:
            accesses, claim = analyzer.graph.solve_accesses(analyzer.is_stable), None
        targets = {id(write.this) for write in list_writes(tree)}
        for access in accesses:
            if id(access.source) in targets:  # Two writers that both took READ first would deadlock.
                access.mode = EXCLUSIVE
        reads = ReadPlan(accesses, self._schema.dialect, NO_LOOKUPS)
        names = frozenset(node.name for node in tree.find_all(exp.Placeholder) if node.name[0] != "?")
        return SessionPlan(
            reads,
            reads.tables | (analyzer.written_tables & self._schema.tables.keys()),
            names,
            claim,
            analyzer.has_unknown_tables(),
        )
