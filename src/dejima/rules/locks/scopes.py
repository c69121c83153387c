"""The terms that column references stand for."""

from dataclasses import dataclass, field

from dejima.rules.locks.constraints import Term
from dejima.rules.locks.schema import TableSchema
from dejima.sql.names import Reference


@dataclass(slots=True)
class Relation:
    """One occurrence of a table or a subquery, or a trigger's OLD or NEW row."""

    columns: list[tuple[str, Term]] = field(default_factory=list)
    """In the order of `NameResolver.list_columns`. No columns means that they are unknown."""
    table: TableSchema | None = None

    def get_term(self, name: str) -> Term:
        """Return the term of the only column called `name`."""
        name = self.table.resolve_column(name) if self.table else name
        terms = [term for column, term in self.columns if column == name]
        return terms[0] if len(terms) == 1 else None


Scope = dict[int | str, Relation]
"""By the `id` of a `Reference.source`, or by "old" and "new". Nothing is known about any other source."""


def get_referenced_term(reference: Reference, scope: Scope) -> Term:
    relation = scope.get(id(reference.source))
    if relation is None or not relation.columns:
        return None
    if reference.column_index is None:
        return relation.get_term(reference.name)
    return relation.columns[reference.column_index][1]
