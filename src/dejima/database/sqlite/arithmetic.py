"""The SQL function that refuses a date or a time as an operand. SQLite would use only its year or hour."""

import re
from typing import Any

from dejima.database.refusals import StepError
from dejima.transactions import Status

OPERAND_FUNCTION = "dejima_check_operand"
ARITHMETIC_REMEDY = "compute it in the client, or with datetime(value, '+30 days') or unixepoch(value)"
_TEMPORAL_PATTERN = re.compile("[0-9]{4}-[0-9]{2}-|[0-9]{2}:[0-9]{2}")


def check_operand(*arguments: Any) -> Any:
    [value] = arguments
    if type(value) is str and _TEMPORAL_PATTERN.match(value):
        message = f"SQLite has no arithmetic on dates and times: {ARITHMETIC_REMEDY}"
        raise StepError("unsupported_feature", message, status=Status.INVALID)
    return value
