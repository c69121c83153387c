"""What SQL means in one kind of database, for the compilers in `dejima.sql` and `dejima.rules`."""

import re
from abc import abstractmethod
from collections.abc import Collection, Container, Mapping, Sequence
from re import Pattern
from typing import TYPE_CHECKING, NamedTuple, Protocol

from dejima.config.model import ColumnType, SharedTable
from dejima.sql.definitions import Column, Table, Trigger
from dejima.sql.domains import Domain
from dejima.sql.orderings import Ordering
from dejima.sql.syntax import Syntax

if TYPE_CHECKING:
    from dejima.sql.tree import exp

TEXT_TYPE_PATTERN = r"text|(varchar|character varying)(\(\d+\))?"

_MAX_COPIED_TEXT_LENGTH = 4096
INTEGER_STORAGE_TEST = "type({0}) is int and {0}.bit_length() < 64"
TEXT_STORAGE_TEST = f"type({{0}}) is str and len({{0}}) <= {_MAX_COPIED_TEXT_LENGTH}"
"""Results of `Dialect.get_storage_test`."""

ParameterReference = tuple[int, str]
"""The index of a token that is a parameter, and the shared column that it stands for."""


class NameScoping(NamedTuple):
    """The rules by which a statement's names are resolved."""

    default_schemas: tuple[str, ...]
    """The schemas that a catalog name omits."""
    system_columns: tuple[str, ...]
    """The columns that a table has without declaring them."""
    has_forward_ctes: bool
    """Without RECURSIVE, a common table expression can still name itself and the later ones."""
    has_inlined_ctes: bool
    """A common table expression can name the columns of each query that uses it."""
    has_aliases_in_conditions: bool
    """Every clause after the select list can name its aliases. Otherwise only a whole GROUP BY item can."""
    has_scoped_join_conditions: bool
    """An ON clause can name only the operands of its own join."""
    has_attribute_calls: bool
    """`t.f` calls the function `f(t)` if `t` has no such column."""
    renames_repeated_columns: bool
    """A subquery's first column of a name keeps it, and the others are renamed. Otherwise it is ambiguous."""
    lists_merged_columns_first: bool
    """`*` starts with the columns of USING or NATURAL. Otherwise they stay in the left operand."""


class ParsedTrigger(NamedTuple):
    event: str
    """One of "insert", "update" and "delete"."""
    is_after: bool
    can_skip_row: bool
    """The body can cancel the write of its row without an error."""
    statements: "list[exp.Expr]"
    """The WHEN condition as a query, then the body."""


class Dialect(Syntax, Protocol):
    """Stateless. Each back end has one instance, which `Catalog.dialect` hands to the compilers."""

    @abstractmethod
    def __reduce__(self) -> str:
        """Return the instance's name in its module, so that another process unpickles its own instance."""

    # Names

    scoping: NameScoping
    has_row_ids: bool
    """Whether a table without a primary key has a hidden column that identifies its rows."""
    calls_virtual_tables: bool
    """Whether a call in FROM names a table with arguments, instead of a function."""

    @abstractmethod
    def get_output_name(self, item: "exp.Expr") -> str | None:
        """Return the name of a result column without an alias: "" for its text, and None if unknown."""

    @abstractmethod
    def is_system_table(self, name: str) -> bool:
        """Return whether `name` is in a system schema, whose tables need no locks."""

    @abstractmethod
    def is_temporary_table(self, name: str) -> bool:
        """Return whether `name`, for which `is_system_table` holds, is one of a session's own tables."""

    @abstractmethod
    def find_rowid_column(self, table: Table, image_columns: Collection[str]) -> str | None:
        """Return the integer column that identifies rows and is generated although it has no default."""

    # Types

    value_type_patterns: Mapping[str, str]
    """By type of the term language, a regular expression for the declared types that store it exactly."""
    enforces_column_types: bool
    """Whether a column can hold only values of its declared type."""
    has_boolean_type: bool
    """If False, a condition yields 0 or 1, and any number counts as true or false."""
    has_decimal_type: bool
    """If True, a literal with a fraction is exact. Otherwise it is a float, and decimals are text."""
    has_blob_literals: bool
    """Whether x'00' is a byte string."""
    infers_parameter_types: bool
    """Whether a parameter needs a context that gives it one type, where a string literal needs none."""
    literal_scaling_types: tuple[str, ...]
    """The types, in lower case, whose modifiers change the value of a string literal but not a parameter."""
    numeric_text_types: tuple[ColumnType, ...]
    """The shared types whose values the driver may return as the text of a decimal."""
    clock_text_pattern: Pattern[str]
    """Finds stored text, or a JSON string in it, that a conversion to a time reads as the current time."""

    @abstractmethod
    def get_integer_literal_type(self, value: int) -> str:
        """Return the type in the term language of the literal `value`."""

    @abstractmethod
    def get_term_type(self, column: Column, is_integer: bool) -> str | None:
        """Return the type in the term language of a column that does not compare as a Python string.

        `is_integer` says that its values compare as Python's integers do.
        """

    @abstractmethod
    def stores_floats(self, column: Column) -> bool:
        """Return whether `column`, which has a comparison class, converts integers to floats."""

    @abstractmethod
    def get_storage_test(self, declared_type: str) -> str:
        """Return a Python condition on `{0}` for values that are stored without a conversion, or ""."""

    def list_sample_values(self, column: Column) -> Sequence[object]:
        """Return values for a randomized test, if `column` refuses those of its shared type."""
        return ()

    @abstractmethod
    def can_store(self, column: Column, value_type: ColumnType) -> bool:
        """Return whether a Datalog source may declare `column` as `value_type`."""

    @abstractmethod
    def can_maintain_sum(self, declared_type: str | None) -> bool:
        """Return whether a running total can replace sum() of a column, or of an expression for None."""

    # Comparisons and lock keys

    has_common_key_encoding: bool
    """Whether all domains encode equal values alike, and an integer as itself."""
    converts_compared_values: bool
    """Whether a comparison converts an operand to the type of a column, but not to that of a parameter."""
    compares_keys_as_text: bool
    """Whether a lookup of a shared key finds stored text only if that is in its canonical form."""

    @abstractmethod
    def get_domain(self, column: Column) -> Domain | None:
        """Return the domain of `column`, or None if its values cannot be part of a lock key."""

    @abstractmethod
    def get_ordering(self, column: Column, ordered_collations: Container[str | None]) -> Ordering | None:
        """Return the ordering of `column`, or None if a range of its values cannot be locked."""

    @abstractmethod
    def get_comparison_class(self, column: Column) -> str | None:
        """Return "number", "text" or another name for columns whose values compare without a conversion."""

    @abstractmethod
    def compares_text_as_number(self, column: Column) -> bool:
        """Return whether a comparison with `column` reads text such as '2020' as a number."""

    @abstractmethod
    def is_sorted_by_rank(self, column: Column) -> bool:
        """Return whether the column's type sorts in the order of `dejima.rules.locks.orders.compute_rank`."""

    # Constraints and triggers

    may_replace_null: bool
    """Whether a write of NULL to a NOT NULL column can store the column's default."""
    foreign_keys_lock_unique_keys: bool
    """Whether a child row blocks a change of every unique key of its parent, and not only of its own."""
    inherited_conflict_policies: frozenset[str]
    """The policies, such as "IGNORE", that a trigger's writes may take over from an unknown statement."""
    allows_trigger_lookups: bool
    """Whether the locks of triggers are always planned in their own transaction, where a lookup can run."""

    @abstractmethod
    def parse_trigger(self, trigger: Trigger) -> ParsedTrigger:
        """Parse a trigger without `Trigger.tables`, or raise a `StatementError` that names it."""

    # Generated SQL

    null_safe_equality: str
    """The operator under which NULL equals NULL."""
    bytewise_collation_clause: str
    """Follows text without a declared collation, to order it by its bytes."""
    identity_override_clause: str
    """Follows the columns of an INSERT, to store the given values even in identity columns."""
    integer_division_operator: str
    """It truncates. If it is not "/", that operator yields a rounded decimal, which no term computes."""
    fails_on_division_by_zero: bool
    """If False, the result is NULL."""

    @abstractmethod
    def format_typed_value(self, sql: str, declared_type: str) -> str:
        """Return `sql` with the static type of a column, where the database has static types."""

    @abstractmethod
    def format_shared_value(self, sql: str, shared_type: ColumnType) -> str:
        """Like `format_typed_value`, for the database's type that holds every value of `shared_type`."""

    @abstractmethod
    def format_image_value(self, parameter: str, column: Column) -> str:
        """Return SQL for a value from a row image that behaves as `column` does in an expression."""

    @abstractmethod
    def format_key_value(self, parameter: str, declared_type: str) -> str:
        """Return SQL for `parameter` that equals the stored value of `declared_type` from which it came."""

    @abstractmethod
    def needs_assignment_cast(self, column: Column, shared_type: ColumnType) -> bool:
        """Return whether `column` would refuse a value of `shared_type`, or compare with it inexactly."""

    @abstractmethod
    def get_parameter_type(self, column: Column) -> str | None:
        """Return the type to which a Datalog value for `column` is cast, if any. "text" converts nothing."""

    @abstractmethod
    def widen_type(self, type_name: str) -> str:
        """Return a type for a number that matches no row of `type_name`, but fits, if it is out of range."""

    @abstractmethod
    def build_loss_test(self, parameter: str, column: Column, value_type: ColumnType) -> str | None:
        """Return a condition under which `column` would round or truncate `parameter`, if it can."""

    @abstractmethod
    def build_key_filter(
        self, columns: Sequence[tuple[str, Column]], parameter: str, *, uses_lock_keys: bool
    ) -> str:
        """Return a test that the (SQL, definition) `columns` are a key in the JSON array `parameter`.

        A key of several columns is an array. It has stored values, unless `uses_lock_keys`.
        """

    @abstractmethod
    def format_shared_column(self, name: str, shared_type: ColumnType) -> str:
        """Return a select item for the column `name` that compares as `shared_type`, even if it is text."""

    @abstractmethod
    def name_parameters(self, sql: str) -> str:
        """Return the result of `prepare_rule` in a form to which `:name` parameters can be added."""

    # Putbacks and `reject` rules

    @abstractmethod
    def add_parameter_types(
        self,
        tokens: list[str],
        references: Sequence[ParameterReference],
        table: SharedTable,
        is_condition: bool,
    ) -> None:
        """Give the `references` among `tokens` the types of their shared columns.

        The tokens form a statement unless `is_condition`. With `has_typed_casts`, each gets one cast.
        """

    @abstractmethod
    def prepare_rule(self, sql: str, parameter_types: Mapping[str, ColumnType]) -> tuple[str, bool]:
        """Return the text to run for a rule, and whether it binds a tuple in the order of the mapping."""


def compile_clock_pattern(words: str) -> Pattern[str]:
    """Return a `Dialect.clock_text_pattern` for the regular expression `words`."""
    return re.compile(rf'(\A|")\s*+({words})\s*+(\Z|"(?!\s*:))', re.IGNORECASE)
