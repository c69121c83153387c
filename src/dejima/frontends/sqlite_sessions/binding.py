"""Gives typed parameters the form in which SQLite compares them by value.

SQLite has no decimal, date, time, timestamp or UUID type. It orders all text after numbers, and compares
the other types as text.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from functools import cache
from typing import TYPE_CHECKING, Any, NamedTuple, cast

from msgspec import Struct, msgpack

from dejima.backends.sqlite.collations import TIME_COLLATION, UUID_COLLATION
from dejima.backends.sqlite.column_formats import TARGETS_PARAMETER, Target
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.backends.sqlite.text_formats import (
    FORMATS,
    REFUSAL_FUNCTION,
    ColumnName,
    Formats,
    TimestampFormat,
    get_canonical_text,
)
from dejima.backends.sqlite.timestamp_comparisons import rewrite_timestamp_comparisons
from dejima.backends.sqlite.timestamp_formats import NATIVE_FORMAT
from dejima.config.model import ColumnType
from dejima.engine.interface import Reader
from dejima.frontends.sqlite_sessions.arithmetic import rewrite_arithmetic
from dejima.frontends.sqlite_sessions.assignments import INTEGER_TYPES, round_assignments
from dejima.frontends.sqlite_sessions.inference import Description, describe_statement
from dejima.frontends.sqlite_sessions.lookup_texts import LookupResolver
from dejima.frontends.sqlite_sessions.type_resolver import DATETIME_RESULT, ParameterTypes, StoredColumn
from dejima.model.transactions import RefusalError, Statement, attach_original
from dejima.model.values import InvalidValueError, canonicalize_value, get_collation_name
from dejima.sql.tokens import Tokens, replace_parameters, split_words

if TYPE_CHECKING:
    from dejima.backends.sqlite.reader import SqliteReader

TEMPORAL_TYPES = ("date", "timestamp", "timestamptz")
_COLLATION = get_collation_name(ColumnType.TIMESTAMP)
_TEXT_COLLATIONS = {"time": TIME_COLLATION, "uuid": UUID_COLLATION}
_MAX_EXPANDED_VALUE_COUNT = 1000
"""Per statement and type. Each of them may become eight parameters."""
_ALTERNATIVE_INFIX = "_text_"
_FIRST_ALTERNATIVE_PATTERN = re.compile(rf":\w+{_ALTERNATIVE_INFIX}0")
_LONG_DECIMAL_REFUSAL = (
    f"{REFUSAL_FUNCTION}('SQLite cannot compare a column of a derived table that has a decimal parameter "
    "with more digits than a float: round it, or compare the parameter itself')"
)
_BRANCH_WORDS = {"case", "coalesce", "if", "ifnull", "iif", "union"}
_MIDNIGHT_SUFFIX = "T00:00:00+00:00"
_FRACTION_PATTERN = re.compile(r"(?<=:[0-9]{2})\.([0-9]{1,6})(?![0-9])")


def convert_numeric(text: str) -> int | float | str:
    """Return the number that `text` denotes, if SQLite can hold it. SQLite orders all text after numbers."""
    with suppress(ArithmeticError):
        number = Decimal(text)
        if text.lstrip("+-").isdigit() and abs(number) < 2**63:
            return int(number)
        if Decimal(repr(float(text))) == number:
            return float(text)
    return text


def _round_numeric(text: str) -> int | float | str:
    """Return the nearest number that SQLite can hold, as a NUMERIC column does. NaN remains text."""
    if type(converted := convert_numeric(text)) is str:
        with suppress(ArithmeticError):
            if (number := Decimal(text)).is_finite():
                return int(number) if abs(number) < 2**63 and number == int(number) else float(number)
    return converted


def _is_long_decimal(value: Any) -> bool:
    return (
        type(value) is str and type(convert_numeric(value)) is str and type(_round_numeric(value)) is not str
    )


def _format_fraction(match: re.Match[str]) -> str:
    """Return six digits or none, so that one `TimestampFormat` spells all the first values of a column."""
    return f".{match[1]:0<6}" if int(match[1]) else ""


class Use(NamedTuple):
    """The context of one occurrence of a parameter."""

    type_name: str | None = None
    formats: Formats = ()
    """Of the timestamps in `columns`, if known. A comparison has each padding that they may have."""
    is_compared: bool = False
    needs_collation: bool = False
    """No spelling of a timestamp compares by value here."""
    is_in_range: bool = False
    is_in_division: bool = False
    columns: frozenset[ColumnName] = frozenset()
    """Those in which the parameter is stored, or with which it is compared."""
    is_in_untyped_division: bool = False
    is_listed: bool = False
    is_in_equality: bool = False
    is_derived_output: bool = False
    target: ColumnName | None = None
    """The column that stores the parameter, also through a derived table."""
    needs_number: bool = False
    """SQLite would order the text of a decimal after every number here."""
    is_compared_output: bool = False
    """It would do so with the column of a derived table, which may also be stored with all its digits."""
    precedes_equal_values: bool | None = None
    """See `Description.range_boundaries`."""

    def bind_value(self, value: Any, type_name: str, *, may_expand: bool) -> "Binding":
        """A compared timestamp may have several texts, which differ in their trailing zeros."""
        binding = Binding(self.convert_value(value, type_name), self.get_collation(type_name))
        if (
            binding.collation
            or not self.is_compared
            or type_name not in TEMPORAL_TYPES
            or self.type_name == "date"
        ):
            return binding
        with suppress(InvalidValueError):
            instant = canonicalize_value(value, ColumnType.TIMESTAMP) if type(value) is str else None
            if instant and len(texts := sorted({each.format_value(instant) for each in self.formats})) > 1:
                if self.precedes_equal_values is not None:
                    return Binding(texts[0 if self.precedes_equal_values else -1])
                if may_expand and (self.is_listed or self.is_in_equality):
                    return Binding(binding.value, alternatives=texts)
                return Binding(binding.value, _COLLATION)
        return binding

    def get_collation(self, type_name: str) -> str | None:
        """Return the collation that a value of `type_name` needs here. No index serves it."""
        if not self.needs_collation or type_name == "decimal":
            return None
        return None if type_name in FORMATS else _COLLATION

    def has_type(self, type_name: str) -> bool:
        """A use with a column of another type, such as TEXT, keeps the text that the client sent."""
        return self.type_name == type_name or not self.columns

    def needs_float(self, type_name: str) -> bool:
        """Return whether a number of `type_name` is in a division that must not truncate."""
        if type_name == "decimal":
            return self.is_in_division or self.is_in_untyped_division
        return type_name == "integer" and self.is_in_division

    def convert_value(self, value: Any, type_name: str) -> Any:
        """Return what to bind for `value`, which has `type_name`."""
        if type_name == "integer":
            return float(value) if self.needs_float(type_name) and type(value) is int else value
        if type(value) is not str or type_name == "time":
            return value
        if type_name == "uuid":
            return (self.has_type(type_name) and get_canonical_text(value, type_name)) or value
        if type_name == "decimal":
            if self.type_name in ("text", "varchar"):
                return value
            number = _round_numeric(value) if self.needs_number else convert_numeric(value)
            return float(number) if self.needs_float(type_name) and type(number) is int else number
        with suppress(InvalidValueError):
            instant: str = canonicalize_value(value, ColumnType.TIMESTAMP)
            if self.type_name == "date" and (instant.endswith(_MIDNIGHT_SUFFIX) or not self.is_compared):
                return instant.partition("T")[0]
            if self.formats:
                return self.formats[0].format_value(instant)
            if value.endswith("Z") and self.type_name in TEMPORAL_TYPES:
                return instant  # A whole second with Z would sort after its fractions.
            if self.type_name in TEMPORAL_TYPES:
                return _FRACTION_PATTERN.sub(_format_fraction, value)
        return value


class Binding(NamedTuple):
    """What replaces one occurrence of a parameter."""

    value: Any
    collation: str | None = None
    alternatives: Collection[str] = ()
    """If not empty, the occurrence becomes an IN list of these."""


class ParameterBinder(Struct, frozen=True):
    description: Description
    uses: dict[str, list[Use]] = {}
    """By parameter name, in the order of the text."""
    ambiguous_names: set[str] = set()
    """The parameters that have no type, and are compared with a value to which SQLite converts nothing."""
    split_sql: str = ""
    """The statement with one parameter per use. If empty, it has that form already."""

    def has_decimal_division(self, type_names: Mapping[str, str]) -> bool:
        """Return whether a division makes a float of one of the parameters of `type_names`."""
        return any(
            use.needs_float(kind) for name, kind in type_names.items() for use in self.uses.get(name, ())
        )

    def is_stored_as_integer(self, names: Collection[str]) -> bool:
        """Return whether an integer column may receive one of the parameters `names`."""
        uses = (use for name in names for use in self.uses.get(name, ()))
        return any(use.is_derived_output or (use.target and use.type_name in INTEGER_TYPES) for use in uses)

    def has_lookups(self, type_names: Mapping[str, str]) -> bool:
        """Return whether one of the parameters of `type_names` needs `resolve_lookups`."""
        names = (name for name, kind in type_names.items() if kind in FORMATS)
        return any(use.needs_collation for name in names for use in self.uses.get(name, ()))

    def resolve_lookups(
        self, reader: Reader, statement: Statement, type_names: Mapping[str, str]
    ) -> dict[tuple[str, Use], Binding]:
        """Return the bindings of the UUIDs and times that are compared, by parameter name and use."""
        bindings: dict[tuple[str, Use], Binding] = {}
        for type_name in FORMATS:
            items = [
                (name, use)
                for name, kind in type_names.items()
                if kind == type_name and type(statement.parameters[name]) is str
                for use in self.uses.get(name, ())
                if use.needs_collation and (type_name == "time" or use.has_type(type_name))
            ]
            if items:
                bindings |= self._bind_lookups(reader, statement, items, type_name)
        return bindings

    def _bind_lookups(
        self, reader: Reader, statement: Statement, items: list[tuple[str, Use]], type_name: str
    ) -> dict[tuple[str, Use], Binding]:
        resolver, words = LookupResolver(reader, type_name), set(split_words(statement.sql, SQLITE_SYNTAX))
        # `use.columns` has only the first branch of a compound query or a conditional expression.
        has_branches = not words.isdisjoint(_BRANCH_WORDS)
        is_sorted = not self.description.sort_types.isdisjoint((type_name, None))
        list_named_columns = cache(lambda: resolver.list_columns(words))
        bindings = {}
        for name, use in items:
            value = get_canonical_text(statement.parameters[name], type_name)
            if value is None or not use.has_type(type_name):
                bindings[name, use] = Binding(statement.parameters[name], _TEXT_COLLATIONS[type_name])
                continue
            is_direct = bool(use.columns) and not has_branches
            columns = resolver.resolve_views(use.columns) | (
                frozenset() if is_direct else list_named_columns()
            )
            if use.is_in_range and is_sorted and type_name == "uuid":
                texts = resolver.list_sorted_texts(value, resolver.resolve_views(use.columns) or columns)
            else:
                texts = resolver.list_texts(value, columns) if is_direct or type_name == "uuid" else []
            if not use.columns and type_name == "uuid":  # It may be compared with a literal.
                texts = sorted({value, *texts})
            is_lookup = use.columns and (use.is_listed or use.is_in_equality)
            if len(texts) == 1:
                bindings[name, use] = Binding(texts[0])
            elif texts and is_lookup and len(items) <= _MAX_EXPANDED_VALUE_COUNT:
                bindings[name, use] = Binding(value, alternatives=texts)
            else:  # USING ignores the collation of a derived table.
                text = resolver.choose_text(value, columns) if use.is_derived_output else value
                bindings[name, use] = Binding(text, _TEXT_COLLATIONS[type_name])
        return bindings

    def convert_statement(
        self, statement: Statement, type_names: Mapping[str, str], resolved: Mapping[tuple[str, Use], Binding]
    ) -> Statement:
        """Return `statement` with its parameters of `type_names` converted for each of their uses.

        `resolved` is the result of `resolve_lookups`.
        """
        parameters, texts = statement.parameters.copy(), dict[str, list[str]]()
        collations, targets = set[str](), list[Target]()
        may_expand, has_alternatives = len(type_names) <= _MAX_EXPANDED_VALUE_COUNT, False
        for name, type_name in type_names.items():
            uses = self.uses.get(name) or [Use()]
            bindings = [
                resolved.get((name, use))
                or use.bind_value(parameters[name], type_name, may_expand=may_expand)
                for use in uses
            ]
            has_column_format = type_name in FORMATS or type_name in TEMPORAL_TYPES
            parameters[name] = bindings[0].value
            for index, (use, (value, collation, alternatives)) in enumerate(zip(uses, bindings, strict=True)):
                has_first_target = not has_column_format or use.target == uses[0].target
                is_first_value = has_first_target and repr(value) == repr(bindings[0].value)
                parameters[own_name := name if is_first_value else _get_use_name(name, index)] = value
                if use.target and has_column_format:
                    targets.append((own_name, *use.target))
                if use.is_compared_output and type_name == "decimal" and _is_long_decimal(value):
                    texts.setdefault(name, []).append(_LONG_DECIMAL_REFUSAL)
                    continue
                if alternatives:
                    has_alternatives = True
                    prefix = _get_use_name(name, index) + _ALTERNATIVE_INFIX
                    names = [f"{prefix}{number}" for number in range(len(alternatives))]
                    parameters.update(zip(names, alternatives, strict=True))
                    text = ", ".join(f":{each}" for each in names)
                    texts.setdefault(name, []).append(text if use.is_listed else f"({text})")
                    continue
                if collation:
                    collations.add(collation)
                texts.setdefault(name, []).append(
                    f"(:{own_name} COLLATE {collation})" if collation else f":{own_name}"
                )
        if targets:  # Only the writer knows the format of a column whose values are all uncommitted.
            parameters[TARGETS_PARAMETER] = msgpack.encode(targets)
        sql = statement.sql
        if any(text != f":{name}" for name in texts for text in texts[name]):
            remaining = {name: iter(each) for name, each in texts.items()}
            sql = replace_parameters(
                sql, SQLITE_SYNTAX, lambda name: next(remaining.get(name, iter(())), f":{name}")
            )
            sql = _replace_list_equalities(sql) if has_alternatives else sql
            for collation in sorted(collations):
                sql = rewrite_timestamp_comparisons(sql, collation)
        return Statement(sql, parameters, statement.expected_row_count)


def _replace_list_equalities(sql: str) -> str:
    """Return `sql` with IN in place of each `=` that precedes a list of alternative texts."""
    tokens, pieces, offset = Tokens(sql, SQLITE_SYNTAX), [], 0
    for index, (text, start, end) in enumerate(tokens.items):
        if (
            text == "="
            and tokens[index + 1] == "("
            and _FIRST_ALTERNATIVE_PATTERN.fullmatch(tokens[index + 2])
        ):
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
    split_sql = replace_parameters(sql, SQLITE_SYNTAX, rename_use)
    split_types = tuple((each, kind) for name, kind in parameter_types for each in use_names.get(name, ()))
    split = description if split_sql == sql else describe_statement(reader, split_sql, split_types)
    sqlite_reader = cast("SqliteReader", reader)

    @cache
    def find_formats(column: StoredColumn) -> Formats:
        return (NATIVE_FORMAT,) if column == DATETIME_RESULT else sqlite_reader.find_timestamp_formats(column)

    def describe_use(name: str, is_temporal: bool) -> Use:
        type_name, is_compared = split.parameter_types.get(name), name in split.compared_parameters
        columns = split.parameter_columns.get(name) or split.derived_target_columns.get(name, set())
        candidates = list(map(find_formats, sorted(columns))) if is_temporal else []
        found = candidates[0][:1] if candidates else ()
        if not all(candidates) or len({each[0][:2] for each in candidates}) > 1:
            found = ()
        is_ordered = bool(found) and cast(TimestampFormat, found[0]).is_ordered
        if is_compared and found:
            found = tuple(cast(TimestampFormat, found[0]).list_paddings())
        needs_collation = name in split.derived_parameters or (is_compared and not is_ordered)
        return Use(
            type_name,
            found,
            is_compared,
            needs_collation and type_name != "date",
            name in split.range_parameters,
            name in split.division_parameters,
            frozenset(split.parameter_columns.get(name, ())) - {DATETIME_RESULT},
            name in split.untyped_division_parameters,
            name in split.listed_parameters,
            name in split.equality_parameters,
            name in split.derived_output_parameters,
            min(columns) if columns and not is_compared else None,
            name in split.unconverted_parameters or (is_compared and not columns),
            name in split.unconverted_output_parameters,
            split.range_boundaries.get(name),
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
    return ParameterBinder(description, uses, ambiguous_names - description.parameter_types.keys(), split_sql)


def bind_statements(
    reader: Reader, statements: Sequence[Statement], types: Sequence[Mapping[str, str]]
) -> Sequence[Statement]:
    """Convert the `statements` of one transaction. Each has its parameters' type names in `types`."""
    return [
        _bind_statement(reader, statement, type_names) if type_names else statement
        for statement, type_names in zip(statements, types, strict=True)
    ]


def _bind_statement(reader: Reader, statement: Statement, type_names: Mapping[str, str]) -> Statement:
    """Return `statement` with its parameters of `type_names` converted."""
    try:
        reader.describe_statement(statement.sql)
    except RefusalError:  # Its execution reports that.
        return statement
    temporal_names = [name for name in type_names if type_names[name] in TEMPORAL_TYPES]
    decimal_types = tuple((name, kind) for name, kind in type_names.items() if kind == "decimal")
    binder = create_binder(reader, statement.sql, temporal_names, decimal_types)
    try:
        resolved = binder.resolve_lookups(reader, statement, type_names)
    except RefusalError as error:
        if error.refusal.code != "unsupported_feature":
            raise
        # It depends on stored rows, so it must follow the lookup of the idempotency key.
        parameters = statement.parameters | {"dejima_message": error.refusal.message}
        refusing = Statement(
            f"SELECT {REFUSAL_FUNCTION}(:dejima_message)", parameters, statement.expected_row_count
        )
        return attach_original(refusing, statement)
    sql = statement.sql
    if binder.has_decimal_division(type_names):
        sql = round_assignments(reader, sql, decimal_types)
        sql = rewrite_arithmetic(reader, sql, (), decimal_types, checks_only_quotients=True)
    rewritten = Statement(sql, statement.parameters, statement.expected_row_count)
    return attach_original(binder.convert_statement(rewritten, type_names, resolved), statement)
