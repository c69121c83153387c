"""Decides which comparisons can be evaluated away from their table.

A comparison with a column applies that column's collation and, in SQLite, its affinity. Neither has an effect
when there is no collation and all operands are numbers, or all are text.
"""

from collections.abc import Iterator

from dejima.rules.views.query import Source
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column
from dejima.sql.tree import exp

Equalities = list[tuple[str, str, int | str]]
"""(alias, column, constant) triples."""

_ARITHMETIC = (exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod, exp.Neg, exp.Boolean)


class Comparisons:
    """The comparisons among the base tables of `sources`."""

    def __init__(self, sources: list[Source], catalog: Catalog) -> None:
        self._dialect = catalog.dialect
        self._columns = {
            (source.alias, column.name): column
            for source in sources
            if isinstance(source.relation, str)
            for column in catalog.tables[source.relation].columns
        }

    def _get_class(self, node: exp.Expr) -> str | None:
        if isinstance(node, exp.Column):
            column = self._columns.get((node.table, node.name))
            return (
                None
                if column is None or column.collation is not None
                else self._dialect.get_comparison_class(column)
            )
        if isinstance(node, exp.Literal):
            return "text" if node.is_string else "number"
        return "number" if isinstance(node, _ARITHMETIC) else None

    def _are_comparable(self, operands: list[exp.Expr]) -> bool:
        classes = {self._get_class(operand) for operand in operands if not isinstance(operand, exp.Null)}
        return len(classes) == 1 and None not in classes

    def is_number(self, node: exp.Expr) -> bool:
        return self._get_class(node.unnest()) == "number"

    def is_portable(self, expression: exp.Expr) -> bool:
        """Whether `expression` has the same value when its columns are replaced with bound parameters."""
        if any(self._columns[node.table, node.name].collation for node in expression.find_all(exp.Column)):
            return False
        return not self._dialect.converts_compared_values or all(
            self._are_comparable(operands)
            for operands in _find_compared_operands(expression)
            if any(isinstance(operand, exp.Column | exp.Tuple | exp.Collate) for operand in operands)
        )

    def get_python_type(self, node: exp.Column) -> type | None:
        """Return int or str if the column's values of that type compare as they do in Python."""
        column_class = self._get_class(node)
        if column_class is None or self._dialect.stores_floats(self.get_column(node)):
            return None
        return {"text": str, "number": int}.get(column_class)

    def get_column(self, node: exp.Column) -> Column:
        return self._columns[node.table, node.name]

    def get_value_type(self, node: exp.Column) -> str | None:
        """Return the type of the term language under which Python may read the column."""
        if (python_type := self.get_python_type(node)) is str:
            return "text"
        return self._dialect.get_term_type(self.get_column(node), is_integer=python_type is int)

    def match_equality(self, condition: exp.Expr) -> list[tuple[str, str]]:
        """Return the two (alias, column) that `condition` equates as Python would, or none."""
        condition = condition.unnest()
        operands = _get_operands(condition) if isinstance(condition, exp.EQ) else []
        names = [(node.table, node.name) for node in operands if isinstance(node, exp.Column)]
        return names if len(names) == 2 and self._are_comparable(operands) else []

    def find_equal_columns(self, conditions: list[exp.Expr], alias: str) -> dict[tuple[str, str], str]:
        """Map each (alias, column) that `conditions` equate with a column of `alias` to that column."""
        pairs = []
        for names in filter(None, map(self.match_equality, conditions)):
            pairs += [names, names[::-1]]
        equal_columns = {name: name[1] for name in self._columns if name[0] == alias}
        for _ in pairs:
            for left, right in pairs:
                if left in equal_columns:
                    equal_columns.setdefault(right, equal_columns[left])
        return equal_columns

    def find_guard(self, condition: exp.Expr, aliases: list[str]) -> Equalities | None:
        """Return equalities on the columns of `aliases`, one of which holds whenever `condition` does."""
        condition = condition.unnest()
        if isinstance(condition, exp.And):
            return self.find_guard(condition.this, aliases) or self.find_guard(condition.expression, aliases)
        if isinstance(condition, exp.Or):
            guards = [self.find_guard(operand, aliases) for operand in condition.flatten()]
            return [pair for guard in guards for pair in guard or []] if all(guards) else None
        if not isinstance(condition, exp.EQ | exp.In):
            return None
        operands = _get_operands(condition)
        column, *constants = reversed(operands) if isinstance(operands[0], exp.Literal) else operands
        if isinstance(condition, exp.In) and column is not operands[0]:
            return None
        if (
            not isinstance(column, exp.Column)
            or column.table not in aliases
            or not self._are_comparable(operands)
        ):
            return None
        if not all(constant.is_string or _is_integer_literal(constant) for constant in constants):
            return None
        return [(column.table, column.name, constant.to_py()) for constant in constants]


def _is_integer_literal(node: exp.Expr) -> bool:
    return node.is_int and abs(node.to_py()) < 2**63


def _get_operands(predicate: exp.Expr) -> list[exp.Expr]:
    return [operand.unnest() for operand in predicate.iter_expressions()]


def _find_compared_operands(expression: exp.Expr) -> Iterator[list[exp.Expr]]:
    for node in expression.walk():
        if isinstance(node, exp.Case) and node.this:
            yield [node.this.unnest(), *(branch.this.unnest() for branch in node.args["ifs"])]
        elif isinstance(node, exp.Predicate) and not isinstance(node, exp.Like | exp.Glob):
            yield _get_operands(node)
