"""The orders of PostgreSQL's types.

The rank of a time counts microseconds since 1970. The server evaluates an operand that is computed or
depends on the time zone, so the peer knows nothing about calendars.
"""

import math
import re
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import Any
from uuid import UUID

from dejima.backends.postgresql.domains import encode_text, encode_uuid
from dejima.sql.definitions import Column
from dejima.sql.domains import UnboundedReadError
from dejima.sql.grammar import INTERVAL_TEXT
from dejima.sql.orderings import (
    UNKNOWN_RANK,
    Bounds,
    GetValue,
    Ordering,
    RunQuery,
    is_short_text,
    merge_bounds,
    widen_number,
)
from dejima.sql.text import quote_text
from dejima.sql.tree import exp

UTC_NAMES = ("UTC", "GMT", "Etc/UTC", "Etc/GMT")
_EPOCH = datetime(1970, 1, 1)
_UTC_EPOCH = _EPOCH.replace(tzinfo=UTC)
_MICROSECOND = timedelta(microseconds=1)
_MINUTE = 60_000_000
_DAY = 1440 * _MINUTE
_MAX_ZONE_SHIFT = _DAY + 60 * _MINUTE
"""The local time of a zone jumps by at most this much."""
_TIME_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\d(?:[ T]\d\d:\d\d(?::\d\d(?:\.\d{1,6}(?P<nanoseconds>\d{0,3}))?)?"
    r" ?(?P<zone>Z|UTC|[+-](?:0\d|1[0-5])(?::?[0-5]\d)?)?)?",
    re.ASCII,
)
_NUMBER_PATTERN = re.compile(r"[+-]?(\d{1,100}\.?\d{0,100}|\.\d{1,100})(e[+-]?\d{1,2})?", re.ASCII | re.I)
_AMBIGUOUS_INTERVAL_PATTERN = re.compile(r"[^\d-]*+-\s*+[\d.:-]++[a-z\s]++[\d.]", re.I)
"""`IntervalStyle` decides whether a leading minus sign also applies to the later fields."""
_CONTROL_CHARACTER_PATTERN = re.compile(r"[\0-\x1f]")
_INTEGER_TYPES = ("smallint", "integer", "bigint")
_TYPE = exp.DataType.Type
_CAST_NAMES = {
    _TYPE.SMALLINT: "smallint",
    _TYPE.INT: "integer",
    _TYPE.BIGINT: "bigint",
    _TYPE.DECIMAL: "numeric",
    _TYPE.DOUBLE: "double precision",
    _TYPE.DATE: "date",
    _TYPE.TIMESTAMP: "timestamp",
    _TYPE.TIMESTAMPTZ: "timestamptz",
    _TYPE.INTERVAL: "interval",
    _TYPE.TEXT: "text",
    _TYPE.VARCHAR: "text",
    _TYPE.UUID: "uuid",
}
_TIME_TYPES = {
    "date": "date",
    "timestamp without time zone": "timestamp",
    "timestamp with time zone": "timestamptz",
}
_OPERATORS: dict[type, str] = {exp.Add: "+", exp.Sub: "-", exp.Mul: "*"}
_CLOCK_KEYWORDS: dict[type, str] = {
    exp.CurrentTimestamp: "CURRENT_TIMESTAMP",
    exp.CurrentDate: "CURRENT_DATE",
    exp.Localtimestamp: "LOCALTIMESTAMP",
}
_CLOCK_FUNCTIONS = ("now", "transaction_timestamp")
_TIME_FUNCTIONS = ("date_trunc", "to_timestamp")


@dataclass(frozen=True)
class TypedValue:
    """A parameter of a session whose type the client or the server has chosen. No key can hold it."""

    type_name: str
    text: str


class _UnsupportedOperandError(Exception):
    pass


def get_ordering(column: Column, ordered_collations: Container[str | None]) -> Ordering | None:
    """An ordering's name includes the type's modifiers, because an assignment rounds to them."""
    name = column.declared_type
    type_name = "" if column.is_enum else re.sub(r"\([-\d,]+\)", "", name)
    if type_name in _INTEGER_TYPES:
        return _NumberOrdering("integer")
    if type_name in ("numeric", "real", "double precision"):
        return _NumberOrdering(name)
    if type_name in _TIME_TYPES:
        return _TimeOrdering(name, _TIME_TYPES[type_name])
    if type_name in ("text", "character varying") and column.collation in ordered_collations:
        return _TextOrdering(f"{name} {column.collation}")
    return _UuidOrdering() if type_name == "uuid" else None


class _TypeOrdering(Ordering):
    """An operand is a value, possibly under casts that keep its rank, or an expression for the server."""

    neutral_casts: tuple[str, ...]

    def find_bounds(
        self, operand: exp.Expr, get_value: GetValue, run_query: RunQuery | None
    ) -> Bounds | None:
        node = operand
        while isinstance(node, exp.Paren) or _get_cast_name(node) in self.neutral_casts:
            node = node.this
        try:
            if isinstance(node, exp.Placeholder | exp.Literal):
                value = _read_value(node, get_value)
                if bounds := self.find_value_bounds(value):
                    return bounds
            return self._query_bounds(operand, get_value, run_query) if run_query else None
        except _UnsupportedOperandError:
            return None

    def _query_bounds(self, operand: exp.Expr, get_value: GetValue, run_query: RunQuery) -> Bounds | None:
        return None


class _NumberOrdering(_TypeOrdering):
    def __init__(self, name: str) -> None:
        self.name = name
        self.encode_stored = int if name == "integer" else _rank_number
        self.neutral_casts = ("numeric", *(_INTEGER_TYPES if name == "integer" else ()))

    def find_value_bounds(self, value: Any) -> Bounds | None:
        text = value.text if isinstance(value, TypedValue) else value
        if type(text) not in (int, float, Decimal, str) or not _NUMBER_PATTERN.fullmatch(text := str(text)):
            return None
        # A cast to numeric keeps 6 digits of a real, and 15 of a double.
        error = 1e-5 if _is_real(value) else 1e-6 if self.name == "real" else 1e-12
        if self.name != "integer":
            return widen_number(float(text), error)
        if text.lstrip("+-").isdecimal() and (number := int(text)).bit_length() < 53:
            return number, number
        low, high = widen_number(float(text), error)
        return low - 0.5, high + 0.5  # A cast rounds it.

    def _query_bounds(self, operand: exp.Expr, get_value: GetValue, run_query: RunQuery) -> Bounds | None:
        formatter = _OperandFormatter(get_value, "numeric")
        # The text of a float would depend on extra_float_digits.
        sql = f"SELECT CAST(CAST({formatter.format_node(operand)} AS numeric) AS text)"
        rows = run_query(sql, tuple(formatter.arguments))
        return merge_bounds(self.find_value_bounds(row[0]) for row in rows)


class _TimeOrdering(_TypeOrdering):
    def __init__(self, name: str, type_name: str) -> None:
        self.name, self.neutral_casts = name, (type_name,)
        self._type_name = type_name
        self._has_zone = type_name == "timestamptz"
        self.encode_stored = _rank_instant if self._has_zone else _rank_local_time

    def find_value_bounds(self, value: Any) -> Bounds | None:
        if isinstance(value, TypedValue) and value.type_name == self._type_name:
            value = value.text
        elif type(value) is date:
            value = str(value)
        match = _TIME_PATTERN.fullmatch(value) if type(value) is str else None
        if match is None or (self._has_zone and not match["zone"]):
            return None
        local_text = value[: match.start("zone") if match["zone"] else None].rstrip()
        zone = match["zone"].replace("UTC", "Z") if self._has_zone else "Z"
        rank = _rank_instant(f"{local_text}{'' if len(local_text) > 10 else ' 00:00'}{zone}")
        if type(rank) is not int:
            return None
        return self._include_date(rank, rank + bool(match["nanoseconds"]))

    def _include_date(self, low: int, high: int) -> Bounds:
        """An operand of a date column may lose its time of day."""
        return low - low % _DAY if self._type_name == "date" else low, high

    def _query_bounds(self, operand: exp.Expr, get_value: GetValue, run_query: RunQuery) -> Bounds | None:
        formatter = _OperandFormatter(get_value, "integer")
        text = formatter.format_node(operand, self._type_name)
        time_sql = f"CAST({text} AS {'timestamptz' if self._has_zone else 'timestamp'})"
        sql = f"SELECT CAST(extract(epoch FROM {time_sql}) AS text), current_setting('TimeZone')"
        rows = run_query(sql, tuple(formatter.arguments))
        return merge_bounds(self._convert_epoch(row[0], row[1], formatter.reads_clock) for row in rows)

    def _convert_epoch(self, seconds: str | None, time_zone: str, reads_clock: bool) -> Bounds | None:
        """The bounds of the clock are whole minutes, so that a repeated trial needs the same lock."""
        if seconds is None or not _NUMBER_PATTERN.fullmatch(seconds):
            return None
        low = high = int(Decimal(seconds) * 1_000_000)
        if not (self._has_zone or time_zone in UTC_NAMES):  # The server may convert the column instead.
            low, high = low - _MAX_ZONE_SHIFT, high + _MAX_ZONE_SHIFT
        if reads_clock:
            low, high = low - low % _MINUTE, high - high % _MINUTE + _MINUTE
        return self._include_date(low, high) if max(-low, high) < 2**62 else None


class _TextOrdering(_TypeOrdering):
    """A rank is the text without trailing spaces, as in a lock key."""

    neutral_casts = ("text",)

    def __init__(self, name: str) -> None:
        self.name, self.encode_stored = name, encode_text

    def find_value_bounds(self, value: Any) -> Bounds | None:
        if type(value) is not str or not is_short_text(value):
            return None
        # "a " sorts above "a\t", but its rank does not.
        return _CONTROL_CHARACTER_PATTERN.split(value)[0].rstrip(" "), value


class _UuidOrdering(_TypeOrdering):
    name, neutral_casts = "uuid", ("uuid",)

    def __init__(self) -> None:
        self.encode_stored = encode_uuid

    def find_value_bounds(self, value: Any) -> Bounds | None:
        with suppress(UnboundedReadError):
            return (rank := encode_uuid(value), rank) if isinstance(value, str | UUID) else None
        return None


class _OperandFormatter:
    """Formats an operand as SQL that has the same value, and fails only if the statement does."""

    def __init__(self, get_value: GetValue, integer_type: str) -> None:
        self.arguments: list[str] = []
        self.reads_clock = False
        self._get_value = get_value
        self._integer_type = integer_type

    def format_node(self, node: exp.Expr, text_type: str = "") -> str:
        """`text_type` is the type that the context gives to a string, if that is certain."""
        match node:
            case exp.Placeholder() | exp.Literal():
                return self._format_value(_read_value(node, self._get_value), text_type)
            case exp.Paren():
                return f"({self.format_node(node.this, text_type)})"
            case exp.Neg():
                return f"-({self.format_node(node.this)})"
            case exp.Cast() if (name := _get_cast_name(node)) not in (None, "text", "uuid"):
                return f"CAST({self.format_node(node.this, name or '')} AS {name})"
            case exp.AtTimeZone() if (zone := node.args["zone"]).is_string:
                return f"{self.format_node(node.this)} AT TIME ZONE {quote_text(zone.name)}"
            case exp.Interval(this=exp.Literal()) if INTERVAL_TEXT in node.meta:
                if _is_plain_input(text := str(node.meta[INTERVAL_TEXT]), "interval"):
                    return text
            case exp.Anonymous() if node.name.lower() in (*_CLOCK_FUNCTIONS, *_TIME_FUNCTIONS):
                self.reads_clock |= node.name.lower() in _CLOCK_FUNCTIONS
                return f"{node.name.lower()}({', '.join(map(self._format_argument, node.expressions))})"
        if type(node) in _CLOCK_KEYWORDS and not node.this:
            self.reads_clock = True
            return _CLOCK_KEYWORDS[type(node)]
        if type(node) in _OPERATORS:
            return (
                f"{self.format_node(node.this)} {_OPERATORS[type(node)]} {self.format_node(node.expression)}"
            )
        raise _UnsupportedOperandError

    def _format_argument(self, node: exp.Expr) -> str:
        is_unit = node.is_string and node.name.isalpha() and node.index == 0
        return quote_text(node.name) if is_unit else self.format_node(node)

    def _format_value(self, value: Any, text_type: str) -> str:
        if isinstance(value, TypedValue) and not _is_real(value):
            value, text_type = value.text, value.type_name
        elif type(value) is date:
            value, text_type = str(value), "date"
        elif type(value) is int:
            value, text_type = str(value), self._integer_type if abs(value) < 2**31 else "numeric"
        elif type(value) in (float, Decimal):
            value, text_type = str(value), "numeric"
        if type(value) is not str or not (is_short_text(value) and _is_plain_input(value, text_type)):
            raise _UnsupportedOperandError
        self.arguments.append(value)
        return f"CAST(${len(self.arguments)} AS {text_type})"


def _is_plain_input(text: str, type_name: str) -> bool:
    """The server reads 'now' and 'today' when it parses a statement, which may have been long ago."""
    if type_name in _TIME_TYPES.values():
        return bool(_TIME_PATTERN.fullmatch(text))
    if type_name in _INTEGER_TYPES:
        return text.removeprefix("-").isdecimal()
    if type_name == "interval":
        return not _AMBIGUOUS_INTERVAL_PATTERN.match(text)
    return bool(type_name and _NUMBER_PATTERN.fullmatch(text))


def _is_real(value: Any) -> bool:
    return isinstance(value, TypedValue) and value.type_name == "float4"


def _get_cast_name(node: exp.Expr) -> str | None:
    return _CAST_NAMES.get(node.to.this) if type(node) is exp.Cast and not node.to.expressions else None


def _read_value(node: exp.Expr, get_value: GetValue) -> Any:
    """A string parameter has one type for all its uses, so another use may change its value."""
    if isinstance(node, exp.Placeholder):
        value = get_value(node)
        uses = (each for each in node.root().find_all(exp.Placeholder) if each.name == node.name)
        if type(value) is str and any(each is not node for each in uses):
            raise _UnsupportedOperandError
        return value
    if node.is_string:
        return node.name
    if not _NUMBER_PATTERN.fullmatch(node.name):
        raise _UnsupportedOperandError
    return int(node.name) if node.name.isdecimal() else Decimal(node.name)


def _rank_number(value: Any) -> float:
    """NaN sorts above all other numbers."""
    return math.inf if math.isnan(number := float(value)) else number


@lru_cache(256)
def _rank_instant(text: str) -> Any:
    try:
        return (datetime.fromisoformat(text) - _UTC_EPOCH) // _MICROSECOND
    except (TypeError, ValueError):
        return _rank_special_time(text)


@lru_cache(256)
def _rank_local_time(text: str) -> Any:
    try:
        return (datetime.fromisoformat(text) - _EPOCH) // _MICROSECOND
    except (TypeError, ValueError):
        return _rank_special_time(text)


def _rank_special_time(text: str) -> Any:
    return {"infinity": math.inf, "-infinity": -math.inf}.get(text, UNKNOWN_RANK)
