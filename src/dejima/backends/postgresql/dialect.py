"""What SQL means in PostgreSQL."""

import re
from collections.abc import Collection, Mapping, Sequence
from types import MappingProxyType

from dejima.backends.postgresql import domains, orderings
from dejima.backends.postgresql.syntax import NUMERIC_TEXT_TYPES, PostgresqlSyntax
from dejima.config.model import ColumnType, SharedTable
from dejima.sql.definitions import Column, Table, Trigger, is_integer_column
from dejima.sql.dialect import (
    INTEGER_STORAGE_TEST,
    TEXT_STORAGE_TEST,
    TEXT_TYPE_PATTERN,
    Dialect,
    NameScoping,
    ParameterReference,
    ParsedTrigger,
    compile_clock_pattern,
)
from dejima.sql.expressions.conversion import OPAQUE, find_value_type
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

SHARED_TYPE_NAMES = {
    **{column_type: column_type.value for column_type in ColumnType},
    ColumnType.INTEGER: "bigint",
    ColumnType.FLOAT: "double precision",
    ColumnType.DECIMAL: "numeric",
    ColumnType.BYTES: "bytea",
    ColumnType.TIMESTAMP: "timestamptz",
    ColumnType.JSON: "jsonb",
}
_NUMBER_PATTERN = re.compile(r"smallint|integer|bigint|real|double precision|numeric(\(.*\))?")
_INTEGER_TYPES = ("smallint", "integer", "bigint")
_FLOAT_TYPES = ("real", "double precision")
_MODIFIER_PATTERN = re.compile(r"\(.*\)")
_WIDER_TYPES = {"character": "bpchar", "bit": "varbit", "date": "timestamp"}
_COMPARISON_CLASSES = {
    "number": re.compile(r"smallint|integer|bigint|int[248]?"),
    "text": re.compile(r"text|(character varying|varchar)(\(\d+\))?"),
    "uuid": re.compile("uuid"),
}
_SCALAR_PATTERN = re.compile(r"(time|timestamp|character|double|jsonb?|uuid|date|real|bytea)([ (].*)?")
_RANKED_TYPES = (*_INTEGER_TYPES, *_FLOAT_TYPES, "date", "timestamp")
_STORAGE_TESTS = {
    "smallint": "type({0}) is int and {0}.bit_length() < 16",
    "integer": "type({0}) is int and {0}.bit_length() < 32",
    "bigint": INTEGER_STORAGE_TEST,
    "text": TEXT_STORAGE_TEST + r" and '\0' not in {0}",
}


class PostgresqlDialect(PostgresqlSyntax, Dialect):
    scoping = NameScoping(
        default_schemas=("public",),
        system_columns=("cmax", "cmin", "ctid", "tableoid", "xmax", "xmin"),
        has_forward_ctes=False,
        has_inlined_ctes=False,
        has_aliases_in_conditions=False,
        has_scoped_join_conditions=True,
        has_attribute_calls=True,
        renames_repeated_columns=False,
        lists_merged_columns_first=True,
    )
    has_row_ids = False
    calls_virtual_tables = False
    value_type_patterns = MappingProxyType(
        {
            "int2": "smallint|int2",
            "int4": "int(eger|4)?",
            "integer": "bigint|int8",
            "text": TEXT_TYPE_PATTERN,
            "boolean": "bool(ean)?",
            "float": "float8|double precision",
        }
    )
    enforces_column_types = True
    has_boolean_type = True
    has_decimal_type = True
    has_blob_literals = False
    infers_parameter_types = True
    literal_scaling_types = ("interval",)
    numeric_text_types = NUMERIC_TEXT_TYPES
    clock_text_pattern = compile_clock_pattern(
        r"[\d:. ]*+(now|today|tomorrow|yesterday)[-+\d:., ]*+(am|pm|z|utc|allballs)?"
    )
    has_common_key_encoding = False
    converts_compared_values = False
    compares_keys_as_text = False
    may_replace_null = False
    foreign_keys_lock_unique_keys = True
    inherited_conflict_policies = frozenset[str]()
    allows_trigger_lookups = False  # The operations of a relayed session are locked outside its transaction.
    null_safe_equality = "IS NOT DISTINCT FROM"
    bytewise_collation_clause = ' COLLATE "C"'
    identity_override_clause = " OVERRIDING SYSTEM VALUE"
    integer_division_operator = "/"
    fails_on_division_by_zero = True

    get_domain = staticmethod(domains.get_domain)
    get_ordering = staticmethod(orderings.get_ordering)

    def __reduce__(self) -> str:
        return "POSTGRESQL_DIALECT"

    def get_output_name(self, item: exp.Expr) -> str | None:
        return item.name if isinstance(item, exp.Column) else None

    def is_system_table(self, name: str) -> bool:
        return name.startswith(("pg_", "information_schema."))

    def is_temporary_table(self, name: str) -> bool:
        return name.startswith("pg_temp")

    def find_rowid_column(self, table: Table, image_columns: Collection[str]) -> str | None:
        return None

    def get_integer_literal_type(self, value: int) -> str:
        return "int4" if -(2**31) <= value < 2**31 else "integer"

    def get_term_type(self, column: Column, is_integer: bool) -> str | None:
        if is_integer or column.declared_type == "boolean":
            return find_value_type(column.declared_type, self)
        if re.fullmatch(r"numeric(\(.*\))?", column.declared_type):
            return "numeric"
        return OPAQUE if _SCALAR_PATTERN.fullmatch(column.declared_type) else None

    def stores_floats(self, column: Column) -> bool:
        return column.declared_type in _FLOAT_TYPES

    def get_storage_test(self, declared_type: str) -> str:
        return _STORAGE_TESTS.get(declared_type, "")

    def can_store(self, column: Column, value_type: ColumnType) -> bool:
        if value_type is ColumnType.BOOLEAN:
            return column.declared_type == "boolean"
        return value_type is ColumnType.TEXT or bool(_NUMBER_PATTERN.fullmatch(column.declared_type))

    def can_maintain_sum(self, declared_type: str | None) -> bool:
        return declared_type in _INTEGER_TYPES

    def get_comparison_class(self, column: Column) -> str | None:
        declared_type = "text" if column.is_enum else column.declared_type.lower()
        return next(
            (name for name, types in _COMPARISON_CLASSES.items() if types.fullmatch(declared_type)), None
        )

    def compares_text_as_number(self, column: Column) -> bool:
        return False

    def is_sorted_by_rank(self, column: Column) -> bool:
        return column.declared_type.startswith(_RANKED_TYPES)

    def parse_trigger(self, trigger: Trigger) -> ParsedTrigger:
        raise AssertionError(f"trigger {trigger.name} runs a function, but has no `tables`")

    def format_typed_value(self, sql: str, declared_type: str) -> str:
        return f"CAST({sql} AS {declared_type})"

    def format_shared_value(self, sql: str, shared_type: ColumnType) -> str:
        return self.format_typed_value(sql, SHARED_TYPE_NAMES[shared_type])

    def format_image_value(self, parameter: str, column: Column) -> str:
        return self.format_typed_value(parameter, column.declared_type)

    def format_key_value(self, parameter: str, declared_type: str) -> str:
        """The server would compare a `real` with the parameter in double precision."""
        return self.format_typed_value(parameter, "real") if declared_type == "real" else parameter

    def format_shared_column(self, name: str, shared_type: ColumnType) -> str:
        return quote_name(name)

    def needs_assignment_cast(self, column: Column, shared_type: ColumnType) -> bool:
        if shared_type is ColumnType.TEXT:
            return not re.fullmatch(r"text|bpchar|character( varying)?(\(\d+\))?", column.declared_type)
        is_flag = shared_type is ColumnType.BOOLEAN and is_integer_column(column)
        return is_flag or column.declared_type == "real"

    def get_parameter_type(self, column: Column) -> str:
        """A cast to varchar(n) would truncate silently."""
        return "text" if re.fullmatch(TEXT_TYPE_PATTERN, column.declared_type) else column.declared_type

    def widen_type(self, type_name: str) -> str:
        return "bigint" if type_name in _INTEGER_TYPES else _MODIFIER_PATTERN.sub("", type_name)

    def build_loss_test(self, parameter: str, column: Column, value_type: ColumnType) -> str | None:
        type_name = self.get_parameter_type(column)
        base_name, bracket, _ = _MODIFIER_PATTERN.sub("", type_name).partition("[")
        wide_name = _WIDER_TYPES.get(base_name, base_name) + ("[]" if bracket else "")
        if type_name in _INTEGER_TYPES and value_type is ColumnType.FLOAT:
            wide_name = "numeric"
        if type_name in _FLOAT_TYPES and (type_name, value_type) != (
            "double precision",
            ColumnType.FLOAT,
        ):
            exact = f"CAST({parameter} AS numeric)"
            return f"CAST(CAST(CAST({exact} AS {type_name}) AS text) AS numeric) <> {exact}"
        exact = f"CAST({parameter} AS {wide_name})"
        return (
            None
            if wide_name == type_name
            else f"CAST(CAST({exact} AS {type_name}) AS {wide_name}) <> {exact}"
        )

    def build_key_filter(
        self, columns: Sequence[tuple[str, Column]], parameter: str, *, uses_lock_keys: bool
    ) -> str:
        values = [f"value ->> {index}" for index in range(len(columns))] if len(columns) > 1 else ["value"]
        casts = (self.format_image_value(value, each[1]) for value, each in zip(values, columns, strict=True))
        function = "json_array_elements" if len(columns) > 1 else "json_array_elements_text"
        key = ", ".join(sql for sql, _ in columns)
        return f"({key}) IN (SELECT {', '.join(casts)} FROM {function}({parameter}))"

    def name_parameters(self, sql: str) -> str:
        return sql

    def add_parameter_types(
        self,
        tokens: list[str],
        references: Sequence[ParameterReference],
        table: SharedTable,
        is_condition: bool,
    ) -> None:
        for index, column in references:
            tokens[index] = self.format_shared_value(tokens[index], table.columns[column])

    def prepare_rule(self, sql: str, parameter_types: Mapping[str, ColumnType]) -> tuple[str, bool]:
        return sql, False


POSTGRESQL_DIALECT = PostgresqlDialect()
