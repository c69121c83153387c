"""Propagates equalities between columns, and chooses the narrowest lock for each table access.

A constraint bounds a column by a set of terms: rows whose column equals none of the terms cannot affect the
statement. Constraints are directed, since an outer join or a subquery restricts only one of its operands.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, NamedTuple

from dejima.model.changes import READ
from dejima.rules.locks.schema import Prefix, TableSchema
from dejima.sql.dialect import Dialect
from dejima.sql.errors import StatementError
from dejima.sql.orderings import Ordering
from dejima.sql.tree import exp

MAX_RELATION_COUNT = 2000
UNKNOWN_DOMAIN = "unknown"


class Parameter(NamedTuple):
    key: str | int
    is_list: bool = False
    """It stands for the elements of a list or of a PostgreSQL array."""
    is_negated: bool = False


class Constant(NamedTuple):
    value: Any


class Lookup(NamedTuple):
    """The values of `column` in the rows that `access` locks."""

    access: Access
    column: str


class Bound(NamedTuple):
    """A set of values that is computable at run time."""

    values: tuple[Parameter | Constant | Lookup, ...]
    domains: frozenset[str] = frozenset()
    """The domains of the columns through which the values were propagated."""
    matches_null: bool = False

    def estimate_cost(self) -> tuple[bool, bool, int]:
        """Constants come last: all executions of the statement would share their locks."""
        types = set(map(type, self.values))
        return types == {Constant}, Lookup in types, len(self.values)


class Limit(NamedTuple):
    """Rows in which a column is beyond `operand`, or NULL, cannot affect the statement."""

    operand: exp.Expr | Parameter
    """An expression without columns, or a value of a trigger's row."""
    is_upper: bool
    is_strict: bool


NULL = Bound((Constant(None),))


@dataclass(eq=False, slots=True)
class Variable:
    """One column of one occurrence of a table or a subquery."""

    domains: frozenset[str]
    bound: Bound | None = None
    ordering: Ordering | None = None
    limits: tuple[Limit, ...] = ()


Term = Variable | Bound | None
"""What is known about an expression. None is nothing."""


@dataclass(eq=False, slots=True)
class Access:
    """One occurrence of a base table. Without a `prefix` after solving, it locks the table."""

    table: TableSchema
    variables: dict[str, Variable]
    source: object = None
    """The node of the table reference."""
    mode: int = READ
    has_locking_clause: bool = False
    prefix: Prefix | None = None
    bounds: list[Bound] = field(default_factory=list)
    limits: Sequence[tuple[str, Limit]] = ()
    """With their indexed columns. A box of them can replace the lock of the table or of the prefix."""

    def needs_lookup(self) -> bool:
        return any(isinstance(value, Lookup) for bound in self.bounds for value in bound.values)


def get_parameter_key(placeholder: exp.Expr) -> str | int:
    """Return the name of a `:name` parameter, or the index of a positional one."""
    return int(placeholder.name[1:]) - 1 if placeholder.name[0] == "?" else placeholder.name


def create_row_variables(table: TableSchema) -> dict[str, Variable]:
    return {
        name: Variable(
            frozenset([table.domains[name].name if name in table.domains else UNKNOWN_DOMAIN]),
            ordering=table.orderings.get(name),
        )
        for name in table.columns
    }


def _get_ordering_name(term: Term) -> str | None:
    return term.ordering.name if isinstance(term, Variable) and term.ordering else None


class ConstraintGraph:
    def __init__(self, dialect: Dialect) -> None:
        self.accesses: list[Access] = []
        self._dialect = dialect
        self._constraints: list[tuple[Variable, Sequence[Term], bool]] = []
        self._equal_variables: dict[Variable, list[Variable]] = {}
        self._relation_count = 0

    def count_relation(self) -> None:
        """Limit the expansion of views, common table expressions and triggers, which can be exponential."""
        self._relation_count += 1
        if self._relation_count > MAX_RELATION_COUNT:
            raise StatementError(
                "statement_too_complex", f"the statement exceeds max_relation_count={MAX_RELATION_COUNT}"
            )

    def add_access(self, table: TableSchema, source: object = None) -> Access:
        self.accesses.append(Access(table, create_row_variables(table), source))
        return self.accesses[-1]

    def add_constraint(self, variable: Variable, terms: Sequence[Term], matches_null: bool = False) -> None:
        if None not in terms:
            self._constraints.append((variable, terms, matches_null))
        if len(terms) == 1 and isinstance(terms[0], Variable):
            self._equal_variables.setdefault(variable, []).append(terms[0])

    def create_union(self, terms: Sequence[Term]) -> Variable:
        """Return a variable whose value is always NULL or that of one of `terms`."""
        domains = (term.domains if term else [UNKNOWN_DOMAIN] for term in terms)
        variable = Variable(frozenset[str]().union(*domains))
        if len(set(map(_get_ordering_name, terms))) == 1 and isinstance(terms[0], Variable):
            variable.ordering = terms[0].ordering
        self.add_constraint(variable, terms)
        return variable

    def solve_accesses(self, allows_lookup: Callable[[Access], bool]) -> list[Access]:
        """Choose the prefix of each access, and return those whose rows no other access covers.

        The narrowest come first, so that their rows can bound the next ones.
        """
        pending = list(self.accesses)
        while pending:
            self._propagate_bounds()
            ranks = [self._choose_prefix(access) for access in pending]
            best_rank = max(ranks)
            for access, rank in zip(pending, ranks, strict=True):
                if rank == best_rank and _is_lookup_exact(access) and allows_lookup(access):
                    for name, variable in access.variables.items():
                        _tighten_bound(variable, Bound((Lookup(access, name),), variable.domains))
            pending = [access for access, rank in zip(pending, ranks, strict=True) if rank != best_rank]
        remaining = dict.fromkeys(self.accesses)
        for access in self.accesses:
            access.limits = self._list_limits(access)
            if (access.prefix is None or access.needs_lookup()) and not access.has_locking_clause:
                sources = self._find_row_sources(access)
                if any(source in remaining and not source.needs_lookup() for source in sources):
                    del remaining[access]
        return list(remaining)

    def _find_row_sources(self, access: Access) -> list[Access]:
        """Return the other accesses that supply a unique key of `access`, which reads only their rows."""
        table = access.table
        others = [other for other in self.accesses if other.table is table and other is not access]
        sources = []
        for name in table.list_identifying_columns() if others else ():
            variables = self._list_equal_variables(access.variables[name], attrgetter("domains"))
            sources += [other for other in others if other.variables[name] in variables]
        return sources

    def _list_equal_variables(
        self, start: Variable, get_type: Callable[[Variable], object]
    ) -> list[Variable]:
        """Return variables of the same type whose values include all those of `start` that matter."""
        variables = [start]
        for variable in variables:
            for term in self._equal_variables.get(variable, ()):
                if get_type(term) == get_type(start) and term not in variables:
                    variables.append(term)
        return variables

    def _list_limits(self, access: Access) -> list[tuple[str, Limit]]:
        """A locking clause with a box conflicts with those that name keys only as one on the table does."""
        prefix = access.prefix
        if (prefix and prefix.is_unique) or (access.has_locking_clause and (prefix or access.mode == READ)):
            return []
        return [
            (name, limit)
            for name in access.table.rank_indexes
            for variable in self._list_equal_variables(access.variables[name], _get_ordering_name)
            for limit in variable.limits
        ]

    def _propagate_bounds(self) -> None:
        has_changed = True
        while has_changed:
            has_changed = False
            for variable, terms, matches_null in self._constraints:
                candidates = (term.bound if isinstance(term, Variable) else term for term in terms)
                bounds = [bound for bound in candidates if bound]
                if len(bounds) < len(terms):
                    continue
                domains = variable.domains.union(*(bound.domains for bound in bounds))
                if self._are_comparable(domains):
                    values = {id(value): value for bound in bounds for value in bound.values}
                    has_null = matches_null or any(bound.matches_null for bound in bounds)
                    has_changed |= _tighten_bound(variable, Bound(tuple(values.values()), domains, has_null))

    def _are_comparable(self, domains: frozenset[str]) -> bool:
        return UNKNOWN_DOMAIN not in domains and (self._dialect.has_common_key_encoding or len(domains) <= 1)

    def _choose_prefix(self, access: Access) -> tuple[bool, int, int]:
        """Set the best bounded prefix of `access`, and return its rank."""
        best_rank = (False, 0, 0)
        for prefix in access.table.prefixes:
            bounds = [bound for name in prefix.columns if (bound := access.variables[name].bound)]
            varying_count = sum(not bound.estimate_cost()[0] for bound in bounds)
            rank = (prefix.is_unique, varying_count, len(bounds))
            if len(bounds) == len(prefix.columns) and rank > best_rank:
                best_rank, access.prefix, access.bounds = rank, prefix, bounds
        return best_rank


def _tighten_bound(variable: Variable, bound: Bound) -> bool:
    is_tighter = variable.bound is None or bound.estimate_cost() < variable.bound.estimate_cost()
    if is_tighter:
        variable.bound = bound
    return is_tighter


def _is_lookup_exact(access: Access) -> bool:
    """A lookup compares in the column's own domain, so it may miss rows that match in another one."""
    return access.prefix is not None and all(len(bound.domains) == 1 for bound in access.bounds)
