"""The text formats of UUIDs, times and timestamps. A column has one, so SQLite compares its text by value.

Some values fit several formats, such as a UUID without letters. What is known of a column is therefore the
tuple of its candidates: the formats that fit all of its values, with the preferred one first.
"""

import re
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from functools import lru_cache
from itertools import product
from typing import Any, NamedTuple, NoReturn

from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.text import quote_name

REFUSAL_FUNCTION = "dejima_refuse_format"
UUID_PATTERN = re.compile(r"(\{)?[0-9a-f]{8}(-?)(?:[0-9a-f]{4}\2){3}[0-9a-f]{12}(?(1)\})", re.IGNORECASE)
_TIME_PATTERN = re.compile(r"([0-9]{2}:[0-9]{2})(?::([0-9]{2})(?:\.([0-9]{1,9}))?)?")
_TIMESTAMP_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\d([ T])(\d\d:\d\d(?::\d\d(?:\.\d{1,9})?)?)(|Z| ?[+-](?:[01]\d|2[0-3])(?::?[0-5]\d)?)",
    re.ASCII,
)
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


_USUAL_TIME_FORMATS = (
    *map(TimeFormat, (_SECOND_LENGTH, _MILLISECOND_LENGTH, _MICROSECOND_LENGTH)),
    TimeFormat(_SECOND_LENGTH, has_microseconds=False),
)


class TimestampFormat(NamedTuple):
    """A column has one separator and suffix. Its `time_format` is only a preference."""

    separator: str
    """Empty while the column has no value, which leaves `suffix` open too."""
    suffix: str
    time_format: TimeFormat = TimeFormat(_SECOND_LENGTH)

    @property
    def is_ordered(self) -> bool:
        """A `Z` would sort after the further digits of a later value."""
        return self.suffix != "Z" or self.time_format.min_length > _SECOND_LENGTH

    def list_paddings(self) -> list["TimestampFormat"]:
        """Return the usual formats that may occur in a column beside this one, and sort like it."""
        if self.suffix == "Z":
            return [self]
        return [self, *(self._replace(time_format=each) for each in _USUAL_TIME_FORMATS)]

    def format_value(self, canonical_text: str) -> str:
        """Return the same instant in this format. `canonical_text` is that of a shared timestamp."""
        zone = datetime.fromisoformat(f"2000-01-01T00:00{self.suffix.strip()}").tzinfo or UTC
        try:
            instant = datetime.fromisoformat(canonical_text).astimezone(zone)
        except OverflowError:
            return canonical_text
        time_text = instant.time().isoformat("microseconds").rstrip("0").removesuffix(".")
        return f"{instant.date()}{self.separator}{self.time_format.format_value(time_text)}{self.suffix}"

    def build_test(self, column: str) -> str:
        """Return SQL that is true only if the timestamp in `column` has these delimiters.

        It is false for a fraction of zeros, which is the only sign that a column pads to microseconds.
        """
        suffix = "" if self.time_format.min_length >= _MICROSECOND_LENGTH else " AND {0} NOT GLOB '*.000000*'"
        return (
            f"substr({column}, 11, 1) = '{self.separator}' "
            f"AND ltrim(substr({column}, 17), ':.0123456789') = '{self.suffix}'{suffix.format(column)}"
        )


Formats = tuple[UuidFormat | TimeFormat | TimestampFormat, ...]
FORMATS: dict[str, Formats] = {
    "uuid": tuple(UuidFormat(*flags) for flags in product((False, True), repeat=3)),
    "time": (
        TimeFormat(_SECOND_LENGTH),
        TimeFormat(_SECOND_LENGTH, has_microseconds=False),
        *map(TimeFormat, (_MINUTE_LENGTH, _MILLISECOND_LENGTH, _MICROSECOND_LENGTH, _NANOSECOND_LENGTH)),
    ),
}
"""By type name, the candidates of an empty column."""
TIMESTAMP_FORMATS: Formats = tuple(
    TimestampFormat("", "", each)
    for each in (*_USUAL_TIME_FORMATS, TimeFormat(_NANOSECOND_LENGTH), TimeFormat(_MINUTE_LENGTH))
)
"""The candidates of an empty timestamp column."""
CANDIDATES = FORMATS | {"timestamp": TIMESTAMP_FORMATS}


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
    if type_name == "timestamp":
        if type(value) is not str or not (match := _TIMESTAMP_PATTERN.fullmatch(value)):
            return formats
        separator, time_text, suffix = match.groups()
        return _narrow_timestamp_formats(
            formats, separator, suffix, len(time_text), len(time_text.rstrip("0."))
        )
    if (canonical_text := get_canonical_text(value, type_name)) is None:
        return formats
    return tuple([each for each in formats if each.format_value(canonical_text) == value])


@lru_cache(1024)
def _narrow_timestamp_formats(
    formats: tuple[TimestampFormat, ...], separator: str, suffix: str, length: int, trimmed_length: int
) -> Formats:
    """The time has `length` characters, and `trimmed_length` without its trailing zeros."""
    text = "11:11:11.111111111"[:trimmed_length] + "00:00:00.000000000"[trimmed_length:length]
    time_formats = [each.time_format for each in formats if each[:2] in (("", ""), (separator, suffix))]
    fitting = [each for each in time_formats if narrow_formats((each,), text, "time")]
    return tuple(TimestampFormat(separator, suffix, each) for each in fitting or time_formats)


def sample_formats(
    run_query: RunQuery, column: ColumnName, type_name: str, formats: Formats | None = None
) -> Formats:
    """Return those of `formats` that fit the first values of `column`."""
    table, name = map(quote_name, column)
    formats = formats or CANDIDATES[type_name]
    for (value,) in run_query(f"SELECT {name} FROM {table} WHERE {name} NOTNULL LIMIT {_SAMPLE_VALUE_COUNT}"):
        if len(formats := narrow_formats(formats, value, type_name)) <= 1:
            break
    return formats


def scan_formats(
    run_query: RunQuery, column: ColumnName, type_name: str, formats: Formats | None = None
) -> Formats:
    """Return those of `formats` that fit all values of `column`."""
    table, name = map(quote_name, column)
    formats = sample_formats(run_query, column, type_name, formats)
    if formats:
        test = " AND ".join(dict.fromkeys(each.build_test(name) for each in formats))
        if formats == TIMESTAMP_FORMATS:  # No value of the sample is a timestamp.
            test = f"typeof({name}) <> 'text'"
        for (value,) in run_query(f"SELECT {name} FROM {table} WHERE NOT ({test})"):
            if not (formats := narrow_formats(formats, value, type_name)):
                break
    return formats
