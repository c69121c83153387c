"""The SQL functions that refuse or round arithmetic whose result in SQLite would be wrong."""

import math
import re
from typing import Any

from dejima.engine.refusals import StepError
from dejima.model.transactions import Status

OPERAND_FUNCTION = "dejima_check_operand"
QUOTIENT_FUNCTION = "dejima_check_quotient"
ROUND_DECIMAL_FUNCTION = "dejima_round_decimal"
ROUND_FLOAT_FUNCTION = "dejima_round_float"
ARITHMETIC_REMEDY = "compute it in the client, or with datetime(value, '+30 days') or unixepoch(value)"
_TEMPORAL_PATTERN = re.compile("[0-9]{4}-[0-9]{2}-|[0-9]{2}:[0-9]{2}")
_FRACTIONAL_TEXT_PATTERN = re.compile(r"\s*[+-]?(\d+\.\d*|\.\d+|\d+(?=e))(e[+-]?\d+)?\s*", re.ASCII | re.I)
"""An integer column would store such text as a float."""


def check_operand(*arguments: Any) -> Any:
    """Refuse a date or a time, of which SQLite would use only the year or the hour."""
    [value] = arguments
    if type(value) is str and _TEMPORAL_PATTERN.match(value):
        message = f"SQLite has no arithmetic on dates and times: {ARITHMETIC_REMEDY}"
        raise StepError("unsupported_feature", message, status=Status.INVALID)
    return value


def check_quotient(*arguments: Any) -> Any:
    """Refuse the result of a decimal division if a float may have rounded its integer part."""
    [value] = arguments
    if type(value) is float and abs(value) >= 2**53:
        message = (
            "SQLite cannot hold a decimal quotient of 2^53 or more exactly: "
            "compute it in the client, or cast the operands to BIGINT or REAL"
        )
        raise StepError("unsupported_feature", message, status=Status.INVALID)
    return value


def round_float(*arguments: Any) -> Any:
    """Round a float to an integer, and a tie to the even one, as PostgreSQL does for a `float8`."""
    [value] = arguments
    if type(value) is str and _FRACTIONAL_TEXT_PATTERN.fullmatch(value) and float(value) % 1:
        raise StepError("invalid_value", f"the text {value!r:.40} is not an integer")
    if type(value) is not float:
        return value
    if abs(value) >= 2**63:
        raise StepError(
            "invalid_value", f"{value} is out of range for an integer column", status=Status.INVALID
        )
    return round(value)


def round_decimal(*arguments: Any) -> Any:
    """Round a float to an integer, and a tie away from zero, as PostgreSQL does for a `numeric`."""
    [value] = arguments
    # A float misses a decimal tie by its rounding error: 100 * 1.005 is 100.49999999999999.
    if type(value) is float and abs(value % 1 - 0.5) <= min(2 * math.ulp(value), 1e-4):
        return math.ceil(value) if value > 0 else math.floor(value)
    return round_float(value)
