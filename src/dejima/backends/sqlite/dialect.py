"""What SQL means in SQLite."""

from collections.abc import Collection, Mapping, Sequence
from types import MappingProxyType

from dejima.backends.sqlite import domains, orderings, parameter_types, trigger_parsing
from dejima.backends.sqlite.affinity import get_affinity
from dejima.backends.sqlite.decimal_arithmetic import rewrite_decimal_arithmetic
from dejima.backends.sqlite.decimal_comparisons import rewrite_decimal_comparisons
from dejima.backends.sqlite.syntax import SqliteSyntax
from dejima.backends.sqlite.timestamp_comparisons import rewrite_timestamp_comparisons
from dejima.config.model import ColumnType
from dejima.model.values import COLLATIONS, get_collation_name
from dejima.sql.definitions import ROWID_NAMES, Column, Table
from dejima.sql.dialect import (
    INTEGER_STORAGE_TEST,
    TEXT_STORAGE_TEST,
    TEXT_TYPE_PATTERN,
    Dialect,
    NameScoping,
    compile_clock_pattern,
)
from dejima.sql.expressions.conversion import OPAQUE
from dejima.sql.functions import CLOCK_ARGUMENTS
from dejima.sql.text import quote_name
from dejima.sql.tokens import replace_parameters
from dejima.sql.tree import exp

_PLANNER_HINTS = ("likelihood", "likely", "unlikely")
_STORAGE_TESTS = {"integer": INTEGER_STORAGE_TEST, "text": TEXT_STORAGE_TEST}
"""By affinity, for a UTF-8 database."""


class SqliteDialect(SqliteSyntax, Dialect):
    scoping = NameScoping(
        default_schemas=("main", "temp"),
        system_columns=ROWID_NAMES,
        has_forward_ctes=True,
        has_inlined_ctes=True,
        has_aliases_in_conditions=True,
        has_scoped_join_conditions=False,
        has_attribute_calls=False,
        renames_repeated_columns=True,
        lists_merged_columns_first=False,
    )
    has_row_ids = True
    calls_virtual_tables = True
    value_type_patterns = MappingProxyType(
        {
            "integer": r"(small|big)?int(eger|[248])?",
            "text": TEXT_TYPE_PATTERN,
            "boolean": "bool(ean)?",
            "float": "real|float|double( precision)?",
        }
    )
    enforces_column_types = False
    has_boolean_type = False
    has_decimal_type = False
    has_blob_literals = True
    infers_parameter_types = False
    literal_scaling_types = ()
    numeric_text_types = ()
    clock_text_pattern = compile_clock_pattern("|".join([*sorted(CLOCK_ARGUMENTS), "subsecond", "subsec"]))
    has_common_key_encoding = True
    converts_compared_values = True
    compares_keys_as_text = True
    may_replace_null = True
    foreign_keys_lock_unique_keys = False
    inherited_conflict_policies = frozenset(["IGNORE"])
    allows_trigger_lookups = True
    null_safe_equality = "IS"
    bytewise_collation_clause = ""
    identity_override_clause = ""
    integer_division_operator = "/"
    fails_on_division_by_zero = False

    get_domain = staticmethod(domains.get_domain)
    get_ordering = staticmethod(orderings.get_ordering)
    parse_trigger = staticmethod(trigger_parsing.parse_trigger)
    add_parameter_types = staticmethod(parameter_types.add_parameter_types)

    def __reduce__(self) -> str:
        return "SQLITE_DIALECT"

    def get_output_name(self, item: exp.Expr) -> str | None:
        if isinstance(item, exp.Column):
            return None if item.name in ROWID_NAMES else item.name
        if isinstance(item, exp.Anonymous):
            return None if item.name.lower() in _PLANNER_HINTS else ""
        is_computed = isinstance(item, exp.Binary | exp.Case | exp.Literal | exp.Placeholder | exp.Subquery)
        return "" if is_computed and not isinstance(item, exp.Collate | exp.Dot) else None

    def is_system_table(self, name: str) -> bool:
        return False

    def is_temporary_table(self, name: str) -> bool:
        return False

    def find_rowid_column(self, table: Table, image_columns: Collection[str]) -> str | None:
        types = {column.name: column.declared_type for column in table.columns}
        if hidden_names := [name for name in ROWID_NAMES if name in image_columns and name not in types]:
            return hidden_names[0]
        key = table.primary_key
        return key[0] if len(key) == 1 and types[key[0]].upper() == "INTEGER" else None

    def get_integer_literal_type(self, value: int) -> str:
        return "integer"

    def get_term_type(self, column: Column, is_integer: bool) -> str | None:
        return "integer" if is_integer else OPAQUE

    def stores_floats(self, column: Column) -> bool:
        return get_affinity(column.declared_type) == "real"

    def get_storage_test(self, declared_type: str) -> str:
        return _STORAGE_TESTS.get(get_affinity(declared_type), "")

    def can_store(self, column: Column, value_type: ColumnType) -> bool:
        conflicts = ("integer", "real") if value_type is ColumnType.TEXT else ("text",)
        return get_affinity(column.declared_type) not in conflicts

    def can_maintain_sum(self, declared_type: str | None) -> bool:
        return True

    def get_comparison_class(self, column: Column) -> str | None:
        if column.declared_type.lower() == "any":
            return None
        return {"text": "text", "blob": None}.get(get_affinity(column.declared_type), "number")

    def compares_text_as_number(self, column: Column) -> bool:
        return get_affinity(column.declared_type) == "numeric"

    def is_sorted_by_rank(self, column: Column) -> bool:
        return True

    def format_typed_value(self, sql: str, declared_type: str) -> str:
        return sql

    def format_shared_value(self, sql: str, shared_type: ColumnType) -> str:
        return sql

    def format_image_value(self, parameter: str, column: Column) -> str:
        if self.stores_floats(column):  # An image can have the default of such a column as an integer.
            return f"iif(typeof({parameter}) = 'integer', {parameter} + 0.0, {parameter})"
        return parameter

    def format_key_value(self, parameter: str, declared_type: str) -> str:
        return parameter

    def format_shared_column(self, name: str, shared_type: ColumnType) -> str:
        sql, collation = quote_name(name), get_collation_name(shared_type)
        return f"{sql} COLLATE {collation} AS {sql}" if collation in COLLATIONS else sql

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
        collation = "NOCASE" if uses_lock_keys else "BINARY"  # A lock key has its text in lower case.
        key = ", ".join(f"{sql} COLLATE {collation}" for sql, _ in columns)
        values = [f"value ->> {index}" for index in range(len(columns))] if len(columns) > 1 else ["value"]
        # Without an affinity of its own, a value gets that of the key column.
        return (
            f"({key}) IN (SELECT {', '.join(f'+({value})' for value in values)} FROM json_each({parameter}))"
        )

    def name_parameters(self, sql: str) -> str:
        """An added `:name` would take the number of a later `?N`."""
        return "".join(f":{token[1:]}" if token[0] == "?" else token for token in self.split_tokens(sql))

    def prepare_rule(self, sql: str, parameter_types: Mapping[str, ColumnType]) -> tuple[str, bool]:
        names = list(parameter_types)
        decimals = [name for name in names if parameter_types[name] is ColumnType.DECIMAL]
        sql = rewrite_decimal_arithmetic(rewrite_timestamp_comparisons(sql), decimals)
        sql = rewrite_decimal_comparisons(sql, decimals)
        return replace_parameters(sql, self, lambda name: f"?{names.index(name) + 1}"), True


SQLITE_DIALECT = SqliteDialect()
