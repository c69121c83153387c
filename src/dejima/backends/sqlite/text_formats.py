"""The text formats of UUID and TIME columns. A column has one, so SQLite's text comparison is by value.

Some values fit several formats, such as a UUID without letters. What is known of a column is therefore the
tuple of its candidates: the formats that fit all of its values, with the preferred one first.
"""

import re
from collections.abc import Callable, Iterable
from itertools import product
from typing import Any, NamedTuple, NoReturn

from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.text import quote_name

REFUSAL_FUNCTION = "dejima_refuse_format"
UUID_PATTERN = re.compile(r"(\{)?[0-9a-f]{8}(-?)(?:[0-9a-f]{4}\2){3}[0-9a-f]{12}(?(1)\})", re.IGNORECASE)
_TIME_PATTERN = re.compile(r"([0-9]{2}:[0-9]{2})(?::([0-9]{2})(?:\.([0-9]{1,9}))?)?")
_NUMBER_PATTERN = re.compile("[0-9]+(e[0-9]+)?", re.IGNORECASE)
_MINUTE_LENGTH, _SECOND_LENGTH, _MILLISECOND_LENGTH, _MICROSECOND_LENGTH, _NANOSECOND_LENGTH = (
    5,
    8,
    12,
    15,
    18,
)
_SAMPLE_VALUE_COUNT = 32

ColumnName = tuple[str, str]
"""The table and the column."""
RunQuery = Callable[[str], Iterable[Any]]


class UuidFormat(NamedTuple):
    has_braces: bool
    lacks_hyphens: bool
    is_upper_case: bool
    has_text_affinity: bool = False

    def format_value(self, canonical_text: str) -> str:
        """A column declared UUID has numeric affinity, so a text that it would round remains canonical."""
        text = canonical_text.replace("-", "") if self.lacks_hyphens else canonical_text
        text = text.upper() if self.is_upper_case else text
        if self.has_braces:
            return f"{{{text}}}"
        is_rounded = self.lacks_hyphens and not self.has_text_affinity and _NUMBER_PATTERN.fullmatch(text)
        return canonical_text if is_rounded else text

    def build_test(self, column: str) -> str:
        """Return SQL that is true only if the UUID in `column` has this format."""
        length = 36 + 2 * self.has_braces - 4 * self.lacks_hyphens
        function = "upper" if self.is_upper_case else "lower"
        return f"length({column}) = {length} AND {column} COLLATE BINARY = {function}({column})"


class TimeFormat(NamedTuple):
    min_length: int
    has_microseconds: bool = True
    """A fraction that exceeds `min_length` has at least six digits, instead of no trailing zeros."""

    def format_value(self, canonical_text: str) -> str:
        is_padded = self.has_microseconds and len(canonical_text) > max(self.min_length, _SECOND_LENGTH)
        length = max(self.min_length, _MICROSECOND_LENGTH if is_padded else 0)
        if length == _MINUTE_LENGTH and len(canonical_text) == _SECOND_LENGTH:
            return canonical_text.removesuffix(":00")
        if length <= _SECOND_LENGTH:
            return canonical_text
        return (canonical_text if "." in canonical_text else f"{canonical_text}.").ljust(length, "0")

    def build_test(self, column: str) -> str:
        """Return SQL that is true only if the time in `column` has this format."""
        return f"length({column}) = {self.min_length}"


Formats = tuple[UuidFormat | TimeFormat, ...]
FORMATS: dict[str, Formats] = {
    "uuid": tuple(UuidFormat(*flags) for flags in product((False, True), repeat=3)),
    "time": (
        TimeFormat(_SECOND_LENGTH),
        TimeFormat(_SECOND_LENGTH, has_microseconds=False),
        *map(TimeFormat, (_MINUTE_LENGTH, _MILLISECOND_LENGTH, _MICROSECOND_LENGTH, _NANOSECOND_LENGTH)),
    ),
}
"""By type name, the candidates of an empty column."""


def refuse_format(*arguments: object) -> NoReturn:
    """The SQL function that reports a failed binding when its statement is executed."""
    [message] = arguments
    raise StepError("unsupported_feature", str(message), status=Status.INVALID)


def get_canonical_text(value: object, type_name: str) -> str | None:
    """Return None unless `value` is the text of a UUID or a time, as `type_name` says."""
    if type(value) is not str:
        return None
    if type_name == "uuid" and UUID_PATTERN.fullmatch(value):
        digits = value.strip("{}").replace("-", "").lower()
        return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
    if type_name == "time" and (match := _TIME_PATTERN.fullmatch(value)):
        return f"{match[1]}:{match[2] or '00'}.{(match[3] or '').rstrip('0')}".removesuffix(".")
    return None


def narrow_formats(formats: Formats, value: object, type_name: str) -> Formats:
    """Return those of `formats` that fit `value`. Any format fits a value of another type."""
    if (canonical_text := get_canonical_text(value, type_name)) is None:
        return formats
    return tuple([each for each in formats if each.format_value(canonical_text) == value])


def sample_formats(
    run_query: RunQuery, column: ColumnName, type_name: str, formats: Formats | None = None
) -> Formats:
    """Return those of `formats` that fit the first values of `column`."""
    table, name = map(quote_name, column)
    formats = formats or FORMATS[type_name]
    for (value,) in run_query(f"SELECT {name} FROM {table} WHERE {name} NOTNULL LIMIT {_SAMPLE_VALUE_COUNT}"):
        if len(formats := narrow_formats(formats, value, type_name)) <= 1:
            break
    return formats


def scan_formats(run_query: RunQuery, column: ColumnName, type_name: str) -> Formats:
    """Return the formats that fit all values of `column`."""
    table, name = map(quote_name, column)
    formats = sample_formats(run_query, column, type_name)
    if formats:
        test = " AND ".join(each.build_test(name) for each in formats)
        for (value,) in run_query(f"SELECT {name} FROM {table} WHERE NOT ({test})"):
            if not (formats := narrow_formats(formats, value, type_name)):
                break
    return formats
