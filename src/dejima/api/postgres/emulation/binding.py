"""Gives typed parameters the form in which SQLite compares them by value.

SQLite has no decimal, date, time, timestamp or UUID type. It orders all text after numbers, and compares
the other types as text.
"""

import re
from collections.abc import Collection, Mapping
from contextlib import suppress
from decimal import Decimal
from functools import cache
from itertools import chain
from typing import TYPE_CHECKING, Any, NamedTuple, cast

from msgspec import Struct

from dejima.api.postgres.emulation.inference import Description, describe_statement
from dejima.api.postgres.emulation.type_resolver import DATETIME_RESULT, ParameterTypes, StoredColumn
from dejima.config.model import ColumnType
from dejima.database.interface import Reader
from dejima.database.sqlite.collations import TIME_COLLATION, UUID_COLLATION
from dejima.database.timestamp_comparisons import rewrite_timestamp_comparisons
from dejima.database.timestamp_formats import NATIVE_FORMAT, TimestampFormat
from dejima.database.uuid_formats import UuidFormat, list_uuid_spellings
from dejima.sql.tokens import Tokens, replace_parameters
from dejima.transactions import RefusalError, Statement, attach_original
from dejima.values import InvalidValueError, canonicalize_value, get_collation_name

if TYPE_CHECKING:
    from dejima.database.sqlite.reader import SqliteReader

TEMPORAL_TYPES = ("date", "timestamp", "timestamptz")
_COLLATION = get_collation_name(ColumnType.TIMESTAMP)
_MAX_EXPANDED_UUID_COUNT = 1000
"""Per statement. Each of them becomes eight parameters."""
_FIRST_SPELLING_PATTERN = re.compile(r":\w+_spelling_0")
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


class Use(NamedTuple):
    """The context of one occurrence of a parameter."""

    type_name: str | None = None
    format: TimestampFormat | None = None
    is_compared: bool = False
    needs_collation: bool = False
    """No spelling of a timestamp compares by value here."""
    negation_collation: str | None = None
    """For a UUID in a negated comparison, which must not select a row that the sample has missed."""
    is_in_division: bool = False
    uuid_formats: frozenset[UuidFormat] | None = None
    """Those of the UUID columns that the parameter is used with, if there is such a column."""
    is_in_untyped_division: bool = False
    is_listed: bool = False
    is_in_equality: bool = False

    def get_collation(self, type_name: str) -> str | None:
        """Return the collation that a value of `type_name` needs here. No index serves it."""
        if type_name == "uuid":
            if self.is_compared and len(self.uuid_formats or ()) > 1:
                return UUID_COLLATION
            return self.negation_collation
        if not self.needs_collation or type_name == "decimal":
            return None
        return TIME_COLLATION if type_name == "time" else _COLLATION

    def convert_value(self, value: Any, type_name: str) -> Any:
        """Return what to bind for `value`, which has `type_name`."""
        if type_name == "integer":
            return float(value) if self.is_in_division and type(value) is int else value
        if type(value) is not str or type_name == "time":
            return value
        if type_name == "uuid":
            formats = list(self.uuid_formats or ())
            return formats[0].format_value(value) if len(formats) == 1 else value
        if type_name == "decimal":
            if self.type_name in ("text", "varchar"):
                return value
            number = convert_numeric(value)
            is_fractional = self.is_in_division or self.is_in_untyped_division
            return float(number) if is_fractional and type(number) is int else number
        with suppress(InvalidValueError):
            instant: str = canonicalize_value(value, ColumnType.TIMESTAMP)
            if self.type_name == "date" and (instant.endswith(_MIDNIGHT_SUFFIX) or not self.is_compared):
                return instant.partition("T")[0]
            if self.format:
                return self.format.format_value(instant)
            if value.endswith("Z") and self.type_name in TEMPORAL_TYPES:
                return instant  # A whole second with Z would sort after its fractions.
        return value


class ParameterBinder(Struct, frozen=True):
    description: Description
    uses: dict[str, list[Use]] = {}
    """By parameter name, in the order of the text."""
    ambiguous_names: set[str] = set()
    """The parameters that have no type, and are compared with a value to which SQLite converts nothing."""

    def lacks_uuid_formats(self) -> bool:
        """Return whether a parameter is used with a UUID column that had no values."""
        return any(use.uuid_formats == frozenset() for uses in self.uses.values() for use in uses)

    def convert_statement(self, statement: Statement, type_names: Mapping[str, str]) -> Statement:
        """Return `statement` with its parameters of `type_names` converted for each of their uses."""
        parameters, texts = statement.parameters.copy(), dict[str, list[str]]()
        collations = set[str]()
        uuid_count = sum(len(self.uses.get(name, ())) for name in type_names if type_names[name] == "uuid")
        for name, type_name in type_names.items():
            uses = self.uses.get(name) or [Use()]
            values = [use.convert_value(statement.parameters[name], type_name) for use in uses]
            parameters[name] = values[0]
            for index, (use, value) in enumerate(zip(uses, values, strict=True)):
                own_name = name if repr(value) == repr(values[0]) else _get_use_name(name, index)
                parameters[own_name] = value
                collation = use.get_collation(type_name)
                is_uuid_lookup = type_name == use.type_name == "uuid" and (
                    use.is_listed or use.is_in_equality
                )
                if is_uuid_lookup and value and not collation and uuid_count <= _MAX_EXPANDED_UUID_COUNT:
                    spellings = list_uuid_spellings(statement.parameters[name])
                    names = [f"{name}_spelling_{number}" for number in range(len(spellings))]
                    parameters.update(zip(names, spellings, strict=True))
                    text = ", ".join(f":{each}" for each in names)
                    texts.setdefault(name, []).append(text if use.is_listed else f"({text})")
                    continue
                if collation:
                    collations.add(collation)
                texts.setdefault(name, []).append(
                    f"(:{own_name} COLLATE {collation})" if collation else f":{own_name}"
                )
        sql = statement.sql
        if any(text != f":{name}" for name in texts for text in texts[name]):
            remaining = {name: iter(each) for name, each in texts.items()}
            sql = replace_parameters(
                sql, "sqlite", lambda name: next(remaining.get(name, iter(())), f":{name}")
            )
            sql = _replace_list_equalities(sql) if uuid_count else sql
            for collation in sorted(collations):
                sql = rewrite_timestamp_comparisons(sql, collation)
        return Statement(sql, parameters, statement.expected_row_count)


def _replace_list_equalities(sql: str) -> str:
    """Return `sql` with IN in place of each `=` that precedes a list of UUID spellings."""
    tokens, pieces, offset = Tokens(sql), [], 0
    for index, (text, start, end) in enumerate(tokens.items):
        if text == "=" and tokens[index + 1] == "(" and _FIRST_SPELLING_PATTERN.fullmatch(tokens[index + 2]):
            pieces += [sql[offset:start].removesuffix("="), " IN "]
            offset = end
    return "".join(pieces) + sql[offset:]


def _get_use_name(name: str, index: int) -> str:
    return f"{name}_use_{index}" if index else name


def create_binder(
    reader: Reader, sql: str, temporal_names: Collection[str], parameter_types: ParameterTypes = ()
) -> ParameterBinder:
    """Describe `sql`, whose parameters `temporal_names` are dates or timestamps whatever their context."""
    use_names: dict[str, list[str]] = {}

    def rename_use(name: str) -> str:
        names = use_names.setdefault(name, [])
        names.append(_get_use_name(name, len(names)))
        return f":{names[-1]}"

    description = describe_statement(reader, sql, parameter_types)
    split_sql = replace_parameters(sql, "sqlite", rename_use)
    split_types = tuple((each, kind) for name, kind in parameter_types for each in use_names.get(name, ()))
    split = description if split_sql == sql else describe_statement(reader, split_sql, split_types)
    sqlite_reader = cast("SqliteReader", reader)
    # The built-in collation is far faster, but the rewrite would also move the statement's own NOCASE.
    negation_collation = UUID_COLLATION if "nocase" in sql.lower() else "nocase"

    @cache
    def find_format(column: StoredColumn) -> TimestampFormat | None:
        return NATIVE_FORMAT if column == DATETIME_RESULT else sqlite_reader.find_timestamp_format(*column)

    @cache
    def find_uuid_formats(column: StoredColumn) -> set[UuidFormat]:
        return sqlite_reader.find_uuid_formats(*column) if column != DATETIME_RESULT else set()

    def describe_use(name: str, is_temporal: bool) -> Use:
        type_name, is_compared = split.parameter_types.get(name), name in split.compared_parameters
        formats = set(map(find_format, split.parameter_columns.get(name, ()))) if is_temporal else set()
        found = formats.pop() if len(formats) == 1 else None
        is_ordered = found is not None and (found.suffix != "Z" or found.min_fraction_digit_count > 0)
        needs_collation = is_compared or name in split.derived_parameters
        uuid_columns = split.parameter_columns[name] if type_name == "uuid" else ()
        return Use(
            type_name,
            found,
            is_compared,
            needs_collation and not is_ordered and type_name != "date",
            negation_collation if name in split.negated_parameters else None,
            name in split.division_parameters,
            frozenset(chain.from_iterable(map(find_uuid_formats, uuid_columns))) if uuid_columns else None,
            name in split.untyped_division_parameters,
            name in split.listed_parameters,
            name in split.equality_parameters,
        )

    uses = {
        name: [
            describe_use(
                each, name in temporal_names or description.parameter_types.get(name) in TEMPORAL_TYPES
            )
            for each in names
        ]
        for name, names in use_names.items()
    }
    ambiguous_names = description.ambiguous_parameters | {
        name
        for name in description.compared_parameters
        if any(each.table in sqlite_reader.get_views() for each in description.parameter_columns[name])
    }
    return ParameterBinder(description, uses, ambiguous_names - description.parameter_types.keys())


def bind_statement(reader: Reader, statement: Statement, type_names: Mapping[str, str]) -> Statement:
    """Return `statement` with its parameters of `type_names` converted."""
    try:
        reader.describe_statement(statement.sql)
    except RefusalError:  # Its execution reports that.
        return statement
    temporal_names = [name for name in type_names if type_names[name] != "decimal"]
    decimal_types = tuple((name, kind) for name, kind in type_names.items() if kind == "decimal")
    binder = create_binder(reader, statement.sql, temporal_names, decimal_types)
    return attach_original(binder.convert_statement(statement, type_names), statement)
