"""The closed list of operators. Each is defined only where SQLite and PostgreSQL agree on its result.

tests/engine/test_expressions.py compares them with both databases.
"""

import math
import operator
import re
from collections.abc import Callable
from decimal import ROUND_HALF_UP, Context, Decimal, DivisionByZero, Inexact, InvalidOperation
from typing import Any

MAX_TEXT_LENGTH = 1 << 24

_MAX_INTEGER = 2**63 - 1
_MAX_EXACT_FLOAT = 2**53
_NUMERIC_PATTERN = re.compile(r"-?[0-9]{1,30}(\.[0-9]{1,30})?")
_Binary = Callable[[Any, Any], Any]


class UndefinedResultError(Exception):
    """An expression is malformed, or only the database can determine its result."""


def _convert_float(value: Any) -> float | None:
    if value is None or type(value) is float:
        return value
    if type(value) is not int or abs(value) > _MAX_EXACT_FLOAT:
        raise UndefinedResultError
    return float(value)


def _convert_boolean(value: Any) -> bool | None:
    if value not in (None, 0, 1):
        raise UndefinedResultError
    return None if value is None else bool(value)


def _require_type(value_type: type) -> Callable[[Any], Any]:
    def check_value(value: Any) -> Any:
        if type(value) is not value_type and value is not None:
            raise UndefinedResultError
        return value

    return check_value


def _require_width(bit_count: int) -> Callable[[Any], Any]:
    limit = 2 ** (bit_count - 1)

    def check_value(value: Any) -> Any:
        if value is not None and not (type(value) is int and -limit <= value < limit):
            raise UndefinedResultError
        return value

    return check_value


def _require_value(value: Any) -> Any:
    if value is None:
        raise UndefinedResultError
    return value


def _divide_integers(left: int, right: int) -> int:
    return left // right if (left < 0) == (right < 0) else -(-left // right)


def _define_arithmetic(on_integers: _Binary, on_floats: _Binary | None) -> _Binary:
    def compute_result(left: Any, right: Any) -> Any:
        try:
            if type(left) is int and type(right) is int:
                if abs(result := on_integers(left, right)) <= _MAX_INTEGER:
                    return result
            elif left is None or right is None:
                return None
            elif on_floats and math.isfinite(
                result := on_floats(_convert_float(left), _convert_float(right))
            ):
                return result
        except ZeroDivisionError:
            pass
        raise UndefinedResultError

    return compute_result


def _convert_numeric(value: Any) -> Decimal | None:
    """PostgreSQL's numeric arrives as an integer or as text."""
    if value is None:
        return None
    if type(value) not in (int, Decimal) and not (type(value) is str and _NUMERIC_PATTERN.fullmatch(value)):
        raise UndefinedResultError
    return Decimal(value)


def _round_numeric(value: Any) -> int | None:
    number = _convert_numeric(value)
    return None if number is None else int(number.to_integral_value(ROUND_HALF_UP))


def _define_numeric(method_name: str, max_digit_count: int) -> _Binary:
    """The operator is defined where its exact result has at most `max_digit_count` significant digits."""
    compute = getattr(
        Context(max_digit_count, traps=[Inexact, DivisionByZero, InvalidOperation]), method_name
    )

    def compute_result(left: Any, right: Any) -> Any:
        try:
            return (
                None
                if None in (left, right)
                else compute(_convert_numeric(left), _convert_numeric(right)) or Decimal(0)
            )
        except ArithmeticError:
            raise UndefinedResultError from None

    return compute_result


def _define_comparison(compare: _Binary, types: tuple[type, ...]) -> _Binary:
    def compare_values(left: Any, right: Any) -> Any:
        if type(left) is type(right) and type(left) in types:
            return compare(left, right)
        if left is None or right is None:
            return None
        convert = _convert_boolean if bool in (type(left), type(right)) else _convert_float
        return compare(convert(left), convert(right))

    return compare_values


def _define_connective(dominant_value: bool) -> _Binary:
    def combine_values(left: Any, right: Any) -> bool | None:
        values = (_convert_boolean(left), _convert_boolean(right))
        return dominant_value if dominant_value in values else None if None in values else not dominant_value

    return combine_values


def _define_extremum(select: _Binary) -> _Binary:
    def select_value(left: Any, right: Any) -> Any:
        if type(left) is not type(right) or type(left) not in (int, float):
            raise UndefinedResultError
        return select(left, right)

    return select_value


def _concatenate_texts(left: Any, right: Any) -> str | None:
    if left is None or right is None:
        return None
    if type(left) is not str or type(right) is not str or len(left) + len(right) > MAX_TEXT_LENGTH:
        raise UndefinedResultError
    return left + right


_is_equal = _define_comparison(operator.eq, (int, str, bytes, Decimal))


def check_membership(value: Any, items: list[Any]) -> bool | None:
    results = [_is_equal(value, item) for item in items]
    return True if True in results else None if None in results else False


UNARY_OPERATORS: dict[str, Callable[[Any], Any]] = {
    "not": lambda value: None if value is None else not _convert_boolean(value),
    "required": _require_value,
    "nonzero": lambda value: value or None,
    "bit": lambda value: None if value is None else int(value),
    "digits": lambda value: str(value) if type(value) is int else value,
    "utf8": lambda value: value.encode() if type(value) is str else value,
    "int2": _require_width(16),
    "int4": _require_width(32),
    "integer": _require_type(int),
    "text": _require_type(str),
    "float": _convert_float,
    "numeric": _convert_numeric,
    "round": _round_numeric,
    "boolean": _convert_boolean,
}
BINARY_OPERATORS: dict[str, _Binary] = {
    "add": _define_arithmetic(operator.add, operator.add),
    "sub": _define_arithmetic(operator.sub, operator.sub),
    "mul": _define_arithmetic(operator.mul, operator.mul),
    "div": _define_arithmetic(_divide_integers, operator.truediv),
    "mod": _define_arithmetic(lambda left, right: left - right * _divide_integers(left, right), None),
    "numeric_add": _define_numeric("add", 60),
    "numeric_sub": _define_numeric("subtract", 60),
    "numeric_mul": _define_numeric("multiply", 60),
    "numeric_div": _define_numeric("divide", 15),  # PostgreSQL keeps at least 16 digits of a quotient.
    "eq": _is_equal,
    "neq": _define_comparison(operator.ne, (int, str, bytes, Decimal)),
    "nullsafeeq": lambda left, right: left is right or _is_equal(left, right) is True,
    # The order of texts depends on a collation.
    "lt": _define_comparison(operator.lt, (int, bytes, Decimal)),
    "lte": _define_comparison(operator.le, (int, bytes, Decimal)),
    "gt": _define_comparison(operator.gt, (int, bytes, Decimal)),
    "gte": _define_comparison(operator.ge, (int, bytes, Decimal)),
    "and": _define_connective(False),
    "or": _define_connective(True),
    "least": _define_extremum(min),
    "greatest": _define_extremum(max),
    "coalesce": lambda left, right: right if left is None else left,
    "dpipe": _concatenate_texts,
}
"""By the key of the equivalent sqlglot node."""
