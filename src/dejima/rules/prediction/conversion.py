"""Converts SQL syntax trees to terms."""

import re
from collections.abc import Callable
from functools import reduce

from dejima.rules.prediction.operators import BINARY_OPERATORS, UnpredictableError
from dejima.rules.prediction.terms import UNKNOWN, Term, Update
from dejima.rules.views.syntax import split_conjuncts
from dejima.sql.tree import exp

_COMMON_TYPE_PATTERNS = {
    "integer": r"(small|big)?int(eger|[248])?",
    "text": r"text|(varchar|character varying)(\(\d+\))?",
    "boolean": "bool(ean)?",
}
_TYPE_PATTERNS = {
    "sqlite": {**_COMMON_TYPE_PATTERNS, "float": "real|float|double( precision)?"},
    "postgres": {**_COMMON_TYPE_PATTERNS, "float": "float8|double precision"},
}
_VARIADIC_FUNCTIONS = {
    **{name: name for name in ("coalesce", "least", "greatest")},
    "ifnull": "coalesce",
    "min": "least",
    "max": "greatest",
}


def find_value_type(declared_type: str, dialect: str) -> str | None:
    """Return the type of the term language whose values `declared_type` stores exactly, if there is one."""
    patterns = _TYPE_PATTERNS[dialect].items()
    return next((name for name, pattern in patterns if re.fullmatch(pattern, declared_type.lower())), None)


def cast_term(term: Term, value_type: str | None) -> Term:
    return UNKNOWN if value_type is None else term if term[0] == value_type else (value_type, term)


class TermConverter:
    def __init__(self, dialect: str, get_column_name: Callable[[exp.Column], str]) -> None:
        self._dialect = dialect
        self._get_column_name = get_column_name

    def convert_node(self, node: exp.Expr) -> Term:
        match node:
            case exp.Paren():
                return self.convert_node(node.this)
            case exp.Column():
                return ("column", self._get_column_name(node))
            case exp.Placeholder():
                return ("parameter", node.name)
            case exp.Literal() | exp.Boolean() | exp.Null():
                return self._convert_literal(node)
            case exp.Case():
                return self._convert_case(node)
            case exp.Cast():
                value_type = find_value_type(node.to.sql(self._dialect), self._dialect)
                # sqlglot merges SQLite type names that have different affinities.
                is_exact = self._dialect == "postgres"
                return cast_term(self.convert_node(node.this), value_type) if is_exact else UNKNOWN
        return self._convert_operator(node)

    def _convert_literal(self, node: exp.Expr) -> Term:
        if not node.is_number:
            return ("constant", node.to_py())
        if re.fullmatch(r"[0-9]{1,18}", node.name):
            return ("constant", int(node.name))
        is_float = self._dialect == "sqlite" and re.fullmatch(r"[0-9]{1,7}\.[0-9]{1,8}", node.name)
        return ("constant", float(node.name)) if is_float else UNKNOWN

    def _convert_case(self, node: exp.Case) -> Term:
        term = self.convert_node(node.args.get("default") or exp.null())
        for branch in reversed(node.args["ifs"]):
            condition = self.convert_node(branch.this)
            if node.this is not None:
                condition = ("eq", self.convert_node(node.this), condition)
            term = ("if", condition, self.convert_node(branch.args["true"]), term)
        return term

    def _convert_operator(self, node: exp.Expr) -> Term:
        name = node.name.lower() if isinstance(node, exp.Anonymous) else node.key
        if isinstance(node, exp.Is) and not isinstance(node.expression, exp.Boolean):
            name = "nullsafeneq" if node.args.get("negate") else "nullsafeeq"
        if isinstance(node, exp.Binary):
            operands = [self.convert_node(node.this), self.convert_node(node.expression)]
            if name == "nullsafeneq":
                return ("not", ("nullsafeeq", *operands))
            return (name, *operands) if name in BINARY_OPERATORS else UNKNOWN
        operands = list(map(self.convert_node, node.iter_expressions()))
        if name in _VARIADIC_FUNCTIONS and len(operands) > 1:
            return reduce(lambda left, right: (_VARIADIC_FUNCTIONS[name], left, right), operands)
        if isinstance(node, exp.Neg):
            return ("mul", ("constant", -1), *operands)
        return ("not", *operands) if isinstance(node, exp.Not) else UNKNOWN


def convert_update(tree: exp.Expr, dialect: str) -> Update:
    """Convert a plain single-table UPDATE, or raise `UnpredictableError`."""
    clauses = {name for name, value in tree.args.items() if value}
    if not isinstance(tree, exp.Update) or not clauses <= {"this", "expressions", "where", "returning"}:
        raise UnpredictableError
    if not all(isinstance(item, exp.EQ) and isinstance(item.this, exp.Column) for item in tree.expressions):
        raise UnpredictableError
    convert_node = TermConverter(dialect, lambda column: column.name).convert_node
    return Update(
        {item.this.name: convert_node(item.expression) for item in tree.expressions},
        list(map(convert_node, split_conjuncts(tree.args.get("where")))),
    )
