"""An update of one shared row, in the form in which it travels to another member."""

from collections.abc import Callable, Mapping
from typing import Any

import msgspec

from dejima.config.model import ColumnType, SharedTable
from dejima.model.changes import Row
from dejima.rules.views.syntax import split_conjuncts
from dejima.sql.dialect import Dialect
from dejima.sql.expressions.conversion import TermConverter, TypedTerm
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import Term, compile_term, find_columns
from dejima.sql.tree import exp

MAX_PROGRAM_LENGTH = 8192

READABLE_TYPES = (ColumnType.INTEGER, ColumnType.FLOAT, ColumnType.TEXT, ColumnType.BOOLEAN)
"""The types whose canonical values behave as the stored ones do."""


class Update(msgspec.Struct, array_like=True):
    """Assigns terms over the old row to some columns of each row that satisfies all `conditions`."""

    assignments: dict[str, Term]
    conditions: list[Term]

    def map_terms(self, transform: Callable[[Term], Term]) -> "Update":
        assignments = {name: transform(term) for name, term in self.assignments.items()}
        return Update(assignments, list(map(transform, self.conditions)))


def create_converter(dialect: Dialect, get_column_name: Callable[[exp.Column], str]) -> TermConverter:
    """Return a converter that assumes no column types. The origin's real SQL checks every prediction."""

    def resolve_input(node: exp.Expr) -> TypedTerm | None:
        if isinstance(node, exp.Column):
            return TypedTerm(("column", get_column_name(node)))
        return TypedTerm(("parameter", node.name)) if isinstance(node, exp.Placeholder) else None

    return TermConverter(dialect, resolve_input)


def convert_update(tree: exp.Expr, dialect: Dialect) -> Update:
    """Convert a plain single-table UPDATE, or raise `UndefinedResultError`."""
    clauses = {name for name, value in tree.args.items() if value}
    if not isinstance(tree, exp.Update) or not clauses <= {"this", "expressions", "where", "returning"}:
        raise UndefinedResultError
    if not all(isinstance(item, exp.EQ) and isinstance(item.this, exp.Column) for item in tree.expressions):
        raise UndefinedResultError
    convert_node = create_converter(dialect, lambda column: column.name).convert_node
    return Update(
        {item.this.name: convert_node(item.expression) for item in tree.expressions},
        list(map(convert_node, split_conjuncts(tree.args.get("where")))),
    )


def encode_program(update: Update) -> tuple[str, list[Term]]:
    """Return the text of `update` and its arguments: the largest subterms that read no column.

    The sender evaluates the arguments, so the receiver learns their values but not how they were computed.
    """
    arguments: list[Term] = []

    def extract_arguments(term: Term) -> Term:
        if not find_columns(term):
            arguments.append(term)
            return ("parameter", len(arguments) - 1)
        return term if term[0] == "column" else (term[0], *map(extract_arguments, term[1:]))

    return msgspec.json.encode(update.map_terms(extract_arguments)).decode(), arguments


class Program:
    """A validated update of one row of `table`, from untrusted `text`."""

    def __init__(self, text: str, table: SharedTable) -> None:
        if len(text) > MAX_PROGRAM_LENGTH:
            raise UndefinedResultError
        try:
            self.update = update = msgspec.json.decode(text, type=Update)
        except (msgspec.DecodeError, RecursionError):
            raise UndefinedResultError from None
        if not update.assignments.keys() <= table.columns.keys() - table.key:
            raise UndefinedResultError
        names = list(table.columns)
        indexes = {name: names.index(name) for name in names if table.columns[name] in READABLE_TYPES}
        self._conditions = [compile_term(("boolean", term), indexes) for term in update.conditions]
        self._assignments = [
            (names.index(name), compile_term(term, indexes)) for name, term in update.assignments.items()
        ]

    def is_applicable(self, row: Row, arguments: Mapping[int, Any]) -> bool:
        return all(condition(row, arguments) for condition in self._conditions)

    def update_row(self, row: Row, arguments: Mapping[int, Any]) -> Row:
        if self._conditions and not self.is_applicable(row, arguments):
            return row
        values = list(row)
        for index, evaluate in self._assignments:
            values[index] = evaluate(row, arguments)
        return tuple(values)
