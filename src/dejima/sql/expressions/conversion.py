"""Converts SQL syntax trees to terms. Whatever is outside the closed list becomes `UNKNOWN`."""

import re
from collections.abc import Callable, Iterable
from functools import reduce
from typing import NamedTuple

from dejima.sql.dialect import Dialect
from dejima.sql.expressions.terms import NULL, UNKNOWN, Term
from dejima.sql.tree import exp

OPAQUE = "opaque"
"""The type of a scalar value about which Python knows only whether it is NULL."""
INTEGER_TYPES = ("int2", "int4", "integer")
"""By increasing width."""

_MAX_NODE_DEPTH = 100
_VARIADIC_FUNCTIONS = {
    **{name: name for name in ("coalesce", "least", "greatest")},
    "ifnull": "coalesce",
    "min": "least",
    "max": "greatest",
}
_ARITHMETIC = ("add", "sub", "mul", "div", "intdiv", "mod")
_PREDICATES = ("eq", "neq", "lt", "lte", "gt", "gte", "nullsafeeq", "and", "or", "not")


class TypedTerm(NamedTuple):
    term: Term
    value_type: str | None = None
    """`OPAQUE`, or the unary operator that accepts exactly the values of the type. None if undeclared."""


_UNKNOWN = TypedTerm(UNKNOWN)


def find_value_type(declared_type: str, dialect: Dialect) -> str | None:
    """Return the type of the term language whose values `declared_type` stores exactly, if there is one."""
    patterns = dialect.value_type_patterns.items()
    return next((name for name, pattern in patterns if re.fullmatch(pattern, declared_type.lower())), None)


def cast_term(term: Term, value_type: str | None) -> Term:
    """Return a term that is undefined unless `value_type` holds the value of `term`."""
    return UNKNOWN if value_type is None else term if term[0] == value_type else (value_type, term)


def read_column(name: str, value_type: str | None) -> TypedTerm:
    """Return the term of a column. It checks the type, because SQLite stores any value in any column."""
    column = ("column", name)
    return TypedTerm(column if value_type == OPAQUE else cast_term(column, value_type), value_type)


def has_ambiguous_precedence(node: exp.Expr) -> bool:
    """Whether sqlglot, SQLite and PostgreSQL may group `node` and its parent in different ways."""
    parent = node.parent
    if parent is None:
        return False
    if "dpipe" in (node.key, parent.key):
        return _is_infix_predicate(node) or node.key in _ARITHMETIC or parent.key in _ARITHMETIC
    is_operand = _is_infix_predicate(parent) or parent.key in (*_ARITHMETIC, "neg")
    is_assigned = isinstance(parent.parent, exp.Update | exp.OnConflict) and node.arg_key == "expression"
    return is_operand and (_is_infix_predicate(node) or isinstance(node, exp.Not)) and not is_assigned


def _is_infix_predicate(node: exp.Expr) -> bool:
    return isinstance(node, exp.Predicate) and not isinstance(node, exp.SubqueryPredicate)


def _combine_operands(term: Term, operands: Iterable[TypedTerm]) -> TypedTerm:
    """Give `term` the common type of `operands`. Without one, PostgreSQL would convert some of them."""
    types = {operand.value_type for operand in operands if operand.term != NULL}
    if None in types or not types:
        return TypedTerm(term)
    if types.issubset(INTEGER_TYPES):
        return TypedTerm(term, next(name for name in reversed(INTEGER_TYPES) if name in types))
    return TypedTerm(term, types.pop()) if len(types) == 1 else _UNKNOWN


class TermConverter:
    def __init__(self, dialect: Dialect, resolve_input: Callable[[exp.Expr], TypedTerm | None]) -> None:
        """`resolve_input` returns the term of a node that is a column or a parameter."""
        self._dialect = dialect
        self._resolve_input = resolve_input

    def convert_node(self, node: exp.Expr) -> Term:
        """Return the term of `node`, in which a truth value is a bool."""
        return self._convert_operand(node).term

    def convert_output(self, node: exp.Expr) -> Term:
        """Return the term of the value that the database returns for `node`."""
        term, value_type = self._convert_operand(node)
        return ("bit", term) if value_type == "boolean" and not self._dialect.has_boolean_type else term

    def _convert_operand(self, node: exp.Expr) -> TypedTerm:
        converted = self._convert_value(node)
        return _UNKNOWN if converted.value_type == OPAQUE else converted

    def _convert_value(self, node: exp.Expr) -> TypedTerm:
        if resolved := self._resolve_input(node):
            return resolved
        if node.depth > _MAX_NODE_DEPTH or has_ambiguous_precedence(node):
            return _UNKNOWN
        match node:
            case exp.Paren():
                return self._convert_value(node.this)
            case exp.Literal() | exp.Boolean() | exp.Null() | exp.Neg(this=exp.Literal(is_number=True)):
                return self._convert_literal(node)
            case exp.Case():
                return self._convert_case(node)
            case exp.Cast() if self._dialect.has_typed_casts and not node.to.expressions:
                return self._convert_cast(node)
            case exp.Anonymous(expressions=[argument]) if node.name.lower() == "round":
                term, value_type = self._convert_operand(argument)
                return (
                    TypedTerm(("numeric", ("round", term)), value_type)
                    if value_type == "numeric"
                    else _UNKNOWN
                )
            case exp.Is() | exp.NullSafeEQ() | exp.NullSafeNEQ():
                return self._convert_identity_test(node)
            case exp.In() if node.expressions:
                return TypedTerm(("in", *map(self.convert_node, (node.this, *node.expressions))), "boolean")
        return self._convert_operator(node)

    def _convert_literal(self, node: exp.Expr) -> TypedTerm:
        if isinstance(node, exp.Null):
            return TypedTerm(NULL)
        if not node.is_number:
            return TypedTerm(("constant", node.to_py()), "text" if node.is_string else "boolean")
        text = f"-{node.this.name}" if isinstance(node, exp.Neg) else node.name
        if re.fullmatch(r"-?[0-9]{1,18}", text):
            return TypedTerm(("constant", int(text)), self._dialect.get_integer_literal_type(int(text)))
        if not re.fullmatch(r"-?[0-9]{1,7}\.[0-9]{1,8}", text):
            return _UNKNOWN
        if not self._dialect.has_decimal_type:
            return TypedTerm(("constant", float(text)), "float")
        return TypedTerm(("numeric", ("constant", text)), "numeric")

    def _convert_cast(self, node: exp.Cast) -> TypedTerm:
        term, operand_type = self._convert_operand(node.this)
        type_name = node.to.sql(self._dialect.grammar_name)
        value_type = "numeric" if node.is_type("decimal") else find_value_type(type_name, self._dialect)
        is_rounded = operand_type == "numeric" and value_type in INTEGER_TYPES
        return TypedTerm(cast_term(("round", term) if is_rounded else term, value_type), value_type)

    def _convert_case(self, node: exp.Case) -> TypedTerm:
        result = self._convert_operand(node.args.get("default") or exp.null())
        for branch in reversed(node.args["ifs"]):
            condition = self.convert_node(branch.this)
            if node.this is not None:
                condition = ("eq", self.convert_node(node.this), condition)
            value = self._convert_operand(branch.args["true"])
            result = _combine_operands(("if", condition, value.term, result.term), [value, result])
        return result

    def _convert_identity_test(self, node: exp.Expr) -> TypedTerm:
        right = self.convert_node(node.expression)
        left = self._convert_value(node.this).term if right == NULL else self.convert_node(node.this)
        if isinstance(node.expression.unnest(), exp.Boolean):
            left = ("boolean", left)
        is_negated = isinstance(node, exp.NullSafeNEQ) or node.args.get("negate")
        test = ("nullsafeeq", left, right)
        return TypedTerm(("not", test) if is_negated else test, "boolean")

    def _convert_operator(self, node: exp.Expr) -> TypedTerm:
        name = node.name.lower() if isinstance(node, exp.Anonymous) else node.key
        if isinstance(node, exp.Anonymous) and name not in _VARIADIC_FUNCTIONS:
            return _UNKNOWN
        if name == "div" and self._dialect.integer_division_operator != "/":
            return _UNKNOWN
        children = (node.this, node.expression) if isinstance(node, exp.Binary) else node.iter_expressions()
        operands = list(map(self._convert_operand, children))
        if name == "neg":
            name, operands = "sub", [operands[0]._replace(term=("constant", 0)), operands[0]]
        terms = [operand.term for operand in operands]
        if name in _VARIADIC_FUNCTIONS and len(terms) > 1:
            term = reduce(lambda left, right: (_VARIADIC_FUNCTIONS[name], left, right), terms)
            return _combine_operands(term, operands)
        types = {operand.value_type for operand in operands}
        if name == "intdiv":
            if not types <= {None, *INTEGER_TYPES}:
                return _UNKNOWN
            name = "div"
        if "numeric" in types and types <= {"numeric", *INTEGER_TYPES}:
            if name in ("add", "sub", "mul", "div"):
                return TypedTerm((f"numeric_{name}", *terms), "numeric")
            terms = [cast_term(term, "numeric") for term in terms]
        if name in _PREDICATES or name == "dpipe":
            return TypedTerm((name, *terms), "text" if name == "dpipe" else "boolean")
        if name not in _ARITHMETIC:
            return _UNKNOWN
        if "float" in types:
            return TypedTerm((name, *terms), "float")
        term, value_type = _combine_operands((name, *terms), operands)
        return TypedTerm((value_type, term) if value_type in ("int2", "int4") else term, value_type)
