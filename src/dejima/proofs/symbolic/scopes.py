"""The state of a symbolic database, and the names that an expression can refer to."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from dejima.proofs.symbolic.logic import NotModelledError, Term
from dejima.proofs.symbolic.relations import Branch, Relation
from dejima.proofs.symbolic.semantics import Semantics
from dejima.proofs.symbolic.syntax import refuse_node
from dejima.proofs.symbolic.values import Value
from dejima.sql.catalog import Catalog
from dejima.sql.names import NameResolver, Reference
from dejima.sql.tree import exp

ColumnKey = tuple[int, int | None] | str
"""The `id` of a `Reference.source` and a column index, or the name of a column outside any statement."""


@dataclass(frozen=True, eq=False)
class State:
    semantics: Semantics
    catalog: Catalog
    tables: Mapping[str, Relation | str]
    """A string names the construct that has changed the table in an unknown way."""

    def get_table(self, name: str) -> Relation:
        table = self.tables.get(name, f"the relation {name}")
        if isinstance(table, str):
            raise NotModelledError(table)
        return table

    def replace_tables(self, tables: Mapping[str, Relation | str]) -> "State":
        return replace(self, tables={**self.tables, **tables})


@dataclass(frozen=True, eq=False)
class Scope:
    state: State
    parameters: Mapping[str, Value]
    translate_query: Callable[[exp.Expr, "Scope"], Relation]
    names: NameResolver
    common_tables: Mapping[int, Relation] = field(default_factory=dict)
    """By the `id` of their definitions."""
    variables: tuple[Term, ...] = ()
    """The row identifiers of this scope and of all outer ones."""
    columns: Mapping[ColumnKey, Value] = field(default_factory=dict)

    @property
    def semantics(self) -> Semantics:
        return self.state.semantics

    def enter_row(self, keys: Sequence[ColumnKey], branch: Branch) -> "Scope":
        columns = {**self.columns, **dict(zip(keys, branch.values, strict=True))}
        return replace(self, variables=self.variables + branch.variables, columns=columns)

    def resolve_column(self, node: exp.Column) -> Value:
        if (reference := self.names.resolve_column(node)) is None:
            refuse_node(node)
        return self.get_value(reference)

    def get_value(self, reference: Reference) -> Value:
        key = reference.name if reference.source is None else (id(reference.source), reference.column_index)
        if key not in self.columns:
            raise NotModelledError(f"`{reference.name}`")
        return self.columns[key]


def list_column_keys(source: exp.Expr, relation: Relation) -> list[ColumnKey]:
    return [(id(source), index) for index in range(len(relation.names))]
