"""The state of a symbolic database, and the names that an expression can refer to."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from dejima.proofs.symbolic.logic import NotModelledError, Term
from dejima.proofs.symbolic.relations import Branch, Relation
from dejima.proofs.symbolic.semantics import Semantics
from dejima.proofs.symbolic.syntax import check_clauses, refuse_node
from dejima.proofs.symbolic.values import Value
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp

QualifiedName = tuple[str, str]
"""(table alias, column name)"""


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
    common_tables: Mapping[str, Relation] = field(default_factory=dict)
    variables: tuple[Term, ...] = ()
    """The row identifiers of this scope and of all outer ones."""
    columns: Sequence[tuple[QualifiedName, Value]] = ()
    output_names: Sequence[str] = ()
    """The aliases of the select list, which in SQLite hide the columns of outer scopes."""
    parent: "Scope | None" = None

    @property
    def semantics(self) -> Semantics:
        return self.state.semantics

    def enter_row(
        self, names: Sequence[QualifiedName], branch: Branch, output_names: Sequence[str] = ()
    ) -> "Scope":
        columns = list(zip(names, branch.values, strict=True))
        variables = self.variables + branch.variables
        return replace(self, variables=variables, columns=columns, output_names=output_names, parent=self)

    def resolve_column(self, node: exp.Column) -> Value:
        """Return the first match. The database has accepted the SQL, so only USING can give a second one."""
        check_clauses(node, "this", "table")
        node_table, node_name = node.table, node.name
        for (table, name), value in self.columns:
            if name == node_name and node_table in ("", table):
                return value
        if self.parent is None or (not node_table and node_name in self.output_names):
            refuse_node(node)
        return self.parent.resolve_column(node)


def qualify_names(alias: str, names: Sequence[str]) -> list[QualifiedName]:
    return [(alias, name) for name in names]
