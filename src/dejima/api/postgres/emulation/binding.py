"""Gives typed parameters the form in which SQLite compares them by value.

SQLite has no decimal, date or timestamp type. It orders all text after numbers, and timestamps as text.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress
from decimal import Decimal
from typing import TYPE_CHECKING, Any, cast

from msgspec import Struct

from dejima.api.postgres.emulation.inference import Description, describe_statement
from dejima.api.postgres.emulation.type_resolver import DATETIME_RESULT
from dejima.config.model import ColumnType
from dejima.database.interface import Reader
from dejima.database.timestamp_formats import NATIVE_FORMAT, TimestampFormat
from dejima.transactions import Refusal, RefusalError, Statement, Status
from dejima.values import InvalidValueError, canonicalize_value

if TYPE_CHECKING:
    from dejima.database.sqlite.reader import SqliteReader

TEMPORAL_TYPES = ("date", "timestamp", "timestamptz")
_MIDNIGHT_SUFFIX = "T00:00:00+00:00"


def convert_numeric(text: str) -> int | float | str:
    """Return the number that `text` denotes, if SQLite can hold it. SQLite orders all text after numbers."""
    with suppress(ArithmeticError):
        number = Decimal(text)
        if text.lstrip("+-").isdigit() and abs(number) < 2**63:
            return int(number)
        if Decimal(repr(float(text))) == number:
            return float(text)
    return text


class ParameterBinder(Struct, frozen=True):
    description: Description
    formats: dict[str, TimestampFormat] = {}
    """By name, the format of the timestamps that a date or a timestamp meets."""

    def convert_value(self, name: str, value: Any, type_name: str) -> Any:
        """Return what to bind for the parameter `name`, whose `value` has `type_name`."""
        context_type = self.description.parameter_types.get(name)
        if type(value) is not str:
            return value
        if type_name == "decimal":
            return value if context_type in ("text", "varchar") else convert_numeric(value)
        if type_name in TEMPORAL_TYPES:
            with suppress(InvalidValueError):
                instant: str = canonicalize_value(value, ColumnType.TIMESTAMP)
                is_compared = name in self.description.compared_parameters
                if context_type == "date" and (instant.endswith(_MIDNIGHT_SUFFIX) or not is_compared):
                    return instant.partition("T")[0]
                if name in self.formats:
                    return self.formats[name].format_value(instant)
        return value


def create_binder(reader: Reader, sql: str, temporal_names: Collection[str]) -> ParameterBinder:
    """Describe `sql`, whose parameters `temporal_names` are dates or timestamps whatever their context."""
    description, formats = describe_statement(reader, sql), {}
    columns_by_name = {
        name: columns
        for name, columns in description.parameter_columns.items()
        if name in temporal_names or description.parameter_types.get(name) in TEMPORAL_TYPES
    }
    sqlite_reader = cast("SqliteReader", reader)
    column_formats = {
        column: NATIVE_FORMAT if column == DATETIME_RESULT else sqlite_reader.find_timestamp_format(*column)
        for column in set().union(*columns_by_name.values())
    }
    for name, columns in columns_by_name.items():
        if len(found := set(filter(None, map(column_formats.get, columns)))) > 1:
            message = (
                f"parameter {name} is used with timestamps of different formats: "
                "pass it once for each column, or compare by julianday()"
            )
            raise RefusalError(Refusal(Status.INVALID, "unsupported_feature", message, ""))
        if found:
            formats[name] = found.pop()
    return ParameterBinder(description, formats)


def bind_statement(reader: Reader, statement: Statement, type_names: Mapping[str, str]) -> Statement:
    """Return `statement` with its parameters of `type_names` converted."""
    try:
        reader.describe_statement(statement.sql)
    except RefusalError:  # Its execution reports that.
        return statement
    binder = create_binder(
        reader, statement.sql, [name for name in type_names if type_names[name] != "decimal"]
    )
    parameters = {
        name: binder.convert_value(name, value, type_names.get(name, ""))
        for name, value in statement.parameters.items()
    }
    return Statement(statement.sql, parameters, statement.expected_row_count)
