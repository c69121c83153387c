"""The SQL functions that refuse arithmetic whose result in SQLite would be wrong."""

import re
from typing import Any

from dejima.database.refusals import StepError
from dejima.transactions import Status

OPERAND_FUNCTION = "dejima_check_operand"
QUOTIENT_FUNCTION = "dejima_check_quotient"
ARITHMETIC_REMEDY = "compute it in the client, or with datetime(value, '+30 days') or unixepoch(value)"
_TEMPORAL_PATTERN = re.compile("[0-9]{4}-[0-9]{2}-|[0-9]{2}:[0-9]{2}")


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
