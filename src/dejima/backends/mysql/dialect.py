"""What SQL means in MySQL and MariaDB."""

import re
from collections.abc import Collection, Container, Mapping, Sequence
from types import MappingProxyType

from dejima.backends.mysql import domains
from dejima.backends.mysql.syntax import MysqlSyntax
from dejima.backends.mysql.values import INTEGER_TYPES, TEXT_TYPES, get_base_type
from dejima.config.model import ColumnType, SharedTable
from dejima.sql.definitions import Column, Table, Trigger
from dejima.sql.dialect import Dialect, NameScoping, ParameterReference, ParsedTrigger
from dejima.sql.expressions.conversion import OPAQUE
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

NUMERIC_TEXT_TYPES = (ColumnType.INTEGER, ColumnType.FLOAT)
_NUMBER_TYPES = (*INTEGER_TYPES, "decimal", "float", "double")
_CAST_TYPE_PATTERN = re.compile(r"(decimal|datetime|timestamp|date|time)(\([\d,]+\))?|float|double|json")
_SAMPLE_VALUES: dict[str, Sequence[object]] = {
    **dict.fromkeys(("datetime", "timestamp"), ("2000-01-01", "2000-01-02", "2000-01-03")),
    **dict.fromkeys(("time", "year"), (1, 2, 3)),
    "bit": (0, 1),
}
_SHARED_VALUE_FORMATS = {
    ColumnType.DECIMAL: "CAST({} AS DECIMAL(65, 30))",
    ColumnType.FLOAT: "CAST({} AS DOUBLE)",
    ColumnType.TIMESTAMP: "CAST(REPLACE({}, '+00:00', '') AS DATETIME(6))",  # MariaDB reads no offset.
}


def _is_integer(declared_type: str) -> bool:
    return get_base_type(declared_type) in INTEGER_TYPES


class MysqlDialect(MysqlSyntax, Dialect):
    scoping = NameScoping(
        default_schemas=(),
        system_columns=("_rowid",),
        has_forward_ctes=False,
        has_inlined_ctes=False,
        has_aliases_in_conditions=False,
        has_scoped_join_conditions=True,
        has_attribute_calls=False,
        renames_repeated_columns=False,
        lists_merged_columns_first=True,
    )
    has_row_ids = False
    calls_virtual_tables = False
    value_type_patterns = MappingProxyType(
        {"integer": r"bigint(\(\d+\))?", "int4": r"int(\(\d+\))?", "text": "longtext", "float": "double"}
    )
    enforces_column_types = True
    has_boolean_type = False
    has_decimal_type = True
    has_blob_literals = True
    infers_parameter_types = False
    literal_scaling_types = ()
    numeric_text_types = NUMERIC_TEXT_TYPES
    clock_text_pattern = re.compile("(?!)")
    has_common_key_encoding = False
    converts_compared_values = False
    compares_keys_as_text = True
    may_replace_null = True  # A TIMESTAMP column can, and so can a trigger without strict mode.
    foreign_keys_lock_unique_keys = False
    inherited_conflict_policies = frozenset[str]()
    allows_trigger_lookups = True
    null_safe_equality = "<=>"
    bytewise_collation_clause = ""
    identity_override_clause = ""
    fails_on_division_by_zero = True
    integer_division_operator = "DIV"

    get_domain = staticmethod(domains.get_domain)

    def __reduce__(self) -> str:
        return "MYSQL_DIALECT"

    def get_output_name(self, item: exp.Expr) -> str | None:
        return item.name if isinstance(item, exp.Column) else None

    def is_system_table(self, name: str) -> bool:
        return name == "dual" or name.startswith("information_schema.")

    def is_temporary_table(self, name: str) -> bool:
        return False

    def find_rowid_column(self, table: Table, image_columns: Collection[str]) -> str | None:
        return None

    def get_integer_literal_type(self, value: int) -> str:
        return "integer"

    def get_term_type(self, column: Column, is_integer: bool) -> str | None:
        """Unsigned arithmetic fails below zero."""
        return "integer" if is_integer and "unsigned" not in column.declared_type else OPAQUE

    def stores_floats(self, column: Column) -> bool:
        return get_base_type(column.declared_type) in ("float", "double")

    def get_storage_test(self, declared_type: str) -> str:
        return ""

    def list_sample_values(self, column: Column) -> Sequence[object]:
        if column.is_enum:
            return [each.replace("''", "'") for each in re.findall("'((?:[^']|'')*)'", column.declared_type)]
        return _SAMPLE_VALUES.get(get_base_type(column.declared_type), ())

    def can_store(self, column: Column, value_type: ColumnType) -> bool:
        base_types = (*TEXT_TYPES, "enum") if value_type is ColumnType.TEXT else _NUMBER_TYPES
        return get_base_type(column.declared_type) in base_types

    def can_maintain_sum(self, declared_type: str | None) -> bool:
        """The scale of an average would differ from the server's."""
        return False

    def get_ordering(self, column: Column, ordered_collations: Container[str | None]) -> None:
        return None

    def get_comparison_class(self, column: Column) -> str | None:
        if _is_integer(column.declared_type):
            return "number"
        return "text" if get_base_type(column.declared_type) in TEXT_TYPES else None

    def compares_text_as_number(self, column: Column) -> bool:
        return False

    def is_sorted_by_rank(self, column: Column) -> bool:
        return False

    def parse_trigger(self, trigger: Trigger) -> ParsedTrigger:
        raise AssertionError(f"trigger {trigger.name} is procedural, but has no `tables`")

    def format_typed_value(self, sql: str, declared_type: str) -> str:
        if _is_integer(declared_type):
            return f"CAST({sql} AS {'UNSIGNED' if 'unsigned' in declared_type else 'SIGNED'})"
        match = _CAST_TYPE_PATTERN.match(declared_type)
        return f"CAST({sql} AS {match[0].replace('timestamp', 'datetime')})" if match else sql

    def format_shared_value(self, sql: str, shared_type: ColumnType) -> str:
        return _SHARED_VALUE_FORMATS.get(shared_type, "{}").format(sql)

    def format_image_value(self, parameter: str, column: Column) -> str:
        return self.format_typed_value(parameter, column.declared_type)

    def format_key_value(self, parameter: str, declared_type: str) -> str:
        return parameter

    def format_shared_column(self, name: str, shared_type: ColumnType) -> str:
        return quote_name(name)

    def needs_assignment_cast(self, column: Column, shared_type: ColumnType) -> bool:
        return False

    def get_parameter_type(self, column: Column) -> str | None:
        return None

    def widen_type(self, type_name: str) -> str:
        return type_name

    def build_loss_test(self, parameter: str, column: Column, value_type: ColumnType) -> str | None:
        return None

    def build_key_filter(
        self, columns: Sequence[tuple[str, Column]], parameter: str, *, uses_lock_keys: bool
    ) -> str:
        """Only integers and text under a binary collation have comparable lock keys."""
        keys = [sql if _is_integer(each.declared_type) else f"RTRIM({sql})" for sql, each in columns]
        key = f"JSON_ARRAY({', '.join(keys)})" if len(keys) > 1 else keys[0]
        return f"JSON_OVERLAPS({parameter}, JSON_ARRAY({key}))"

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


MYSQL_DIALECT = MysqlDialect()
