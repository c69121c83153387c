"""Translates integer and text expressions to Python source, so that most rows need no SQL statement.

A translation is exact under its guard, which checks the type and the range of each input. The database
evaluates every other expression and every other input.
"""

from collections.abc import Callable
from typing import NamedTuple

from dejima.sql.tree import exp

Input = tuple[str, type]
"""The Python source of a column or a parameter, and its expected type: int or str."""
ResolveInput = Callable[[exp.Expr], Input | None]

_INTEGER_LIMIT = 2**63
_OPERAND_LIMIT = 2**31
"""No sum or product of two smaller operands overflows."""
_MAX_NESTING_DEPTH = 150
"""Below the limit of Python's parser."""
_COMPARISONS = {"eq": "==", "neq": "!=", "lt": "<", "lte": "<=", "gt": ">", "gte": ">="}
_ARITHMETIC = {"add": "+", "sub": "-", "mul": "*"}


class Translation(NamedTuple):
    guard: str
    source: str


class _UntranslatableError(Exception):
    pass


class _Term(NamedTuple):
    source: str
    kind: type
    magnitude: int | None = None
    """A bound of the absolute value, if one is known."""


def translate_expression(
    node: exp.Expr, resolve_input: ResolveInput, dialect: str, *, is_condition: bool
) -> Translation | None:
    translator, node = _Translator(resolve_input, dialect), _strip_parentheses(node)
    try:
        if isinstance(node, exp.Case) and not is_condition:
            source = translator.translate_case(node).source
        else:
            source = translator.translate_operand(node, *([bool] if is_condition else [int, str])).source
    except (_UntranslatableError, RecursionError):
        return None
    if source.count("(") + source.count(" else ") > _MAX_NESTING_DEPTH:
        return None
    return Translation(" and ".join(translator.guards) or "True", source)


def translate_refutation(condition: exp.Expr, resolve_input: ResolveInput, dialect: str) -> str:
    """Return a Python condition that holds only if `condition` is false or NULL, whatever the tables hold."""
    condition = _strip_parentheses(condition)
    if isinstance(condition, exp.And | exp.Or):
        parts = (translate_refutation(each, resolve_input, dialect) for each in condition.flatten(False))
        return f"({(' or ' if isinstance(condition, exp.And) else ' and ').join(parts)})"
    translation = translate_expression(condition, resolve_input, dialect, is_condition=True)
    cases = [f"{translation.guard} and not {translation.source}" if translation else "False"]
    if translation and condition.key in _COMPARISONS:
        inputs = filter(None, map(resolve_input, condition.iter_expressions()))
        cases += [f"{source} is None" for source, _ in inputs]
    return f"({' or '.join(cases)})"


def _strip_parentheses(node: exp.Expr) -> exp.Expr:
    return _strip_parentheses(node.this) if isinstance(node, exp.Paren) else node


class _Translator:
    """No operand is NULL, so the logic has two values."""

    def __init__(self, resolve_input: ResolveInput, dialect: str) -> None:
        self.guards: dict[str, None] = {}
        self._resolve_input = resolve_input
        self._dialect = dialect

    def translate_operand(self, node: exp.Expr, *kinds: type) -> _Term:
        term = self._translate_node(_strip_parentheses(node))
        if term.kind not in kinds:
            raise _UntranslatableError
        return term

    def translate_case(self, node: exp.Case) -> _Term:
        subject = node.this and self.translate_operand(node.this, int, str)
        kind = self.translate_operand(node.args["ifs"][0].args["true"], int, str).kind
        source = ""
        for branch in node.args["ifs"]:
            test = self.translate_operand(branch.this, subject.kind if subject else bool).source
            result = self.translate_operand(branch.args["true"], kind).source
            source += (
                f"{result} if {subject.source} == {test} else " if subject else f"{result} if {test} else "
            )
        default = node.args.get("default")
        return _Term(f"({source}{self.translate_operand(default, kind).source if default else None})", kind)

    def _translate_node(self, node: exp.Expr) -> _Term:
        if resolved := self._resolve_input(node):
            self.guards[f"type({resolved[0]}) is {resolved[1].__name__}"] = None
            return _Term(*resolved)
        match node:
            case exp.Literal() if node.is_string:
                return _Term(repr(node.name), str)
            case exp.Literal() if node.name.isdecimal() and int(node.name) < _INTEGER_LIMIT:
                return _Term(repr(int(node.name)), int, int(node.name))
            case exp.Neg(this=exp.Literal()):
                operand = self.translate_operand(node.this, int)
                return operand._replace(source=f"(-{operand.source})")
            case exp.And() | exp.Or():
                operands = [self.translate_operand(each, bool).source for each in node.flatten(False)]
                return _Term(f"({f' {node.key} '.join(operands)})", bool)
            case exp.Not():
                return _Term(f"(not {self.translate_operand(node.this, bool).source})", bool)
            case exp.Is(expression=exp.Null()) if resolved := self._resolve_input(node.this):
                return _Term(f"({resolved[0]} {'is not' if node.args.get('negate') else 'is'} None)", bool)
            case exp.In() if node.expressions:
                left = self.translate_operand(node.this, int, str)
                items = (self.translate_operand(each, left.kind).source for each in node.expressions)
                return _Term(f"({left.source} in {{{', '.join(items)}}})", bool)
            case exp.Case() if node.args.get("default"):
                return self.translate_case(node)
            case exp.Div(expression=exp.Literal()):
                return self._translate_division(node)
            case _ if node.key in _COMPARISONS:
                kinds = (int, str) if isinstance(node, exp.EQ | exp.NEQ) else (int,)
                left = self.translate_operand(node.this, *kinds)
                right = self.translate_operand(node.expression, left.kind)
                return _Term(f"({left.source} {_COMPARISONS[node.key]} {right.source})", bool)
            case _ if node.key in _ARITHMETIC and self._dialect == "sqlite":  # PostgreSQL has narrower types.
                return self._translate_arithmetic(node)
        raise _UntranslatableError

    def _translate_division(self, node: exp.Expr) -> _Term:
        """SQL rounds toward zero."""
        dividend, divisor = (self.translate_operand(each, int) for each in (node.this, node.expression))
        if not divisor.magnitude or "//" in dividend.source:
            raise _UntranslatableError
        left, right = dividend.source, divisor.source
        source = f"({left} // {right} if {left} >= 0 else -(-{left} // {right}))"
        return dividend._replace(source=source)

    def _translate_arithmetic(self, node: exp.Expr) -> _Term:
        operands = [self.translate_operand(each, int) for each in (node.this, node.expression)]
        for operand in operands:
            if operand.magnitude is None:
                self.guards[f"{-_OPERAND_LIMIT} < {operand.source} < {_OPERAND_LIMIT}"] = None
        left, right = (operand.magnitude or _OPERAND_LIMIT for operand in operands)
        magnitude = left * right if isinstance(node, exp.Mul) else left + right
        if magnitude >= _INTEGER_LIMIT:
            raise _UntranslatableError
        return _Term(f"({operands[0].source} {_ARITHMETIC[node.key]} {operands[1].source})", int, magnitude)
