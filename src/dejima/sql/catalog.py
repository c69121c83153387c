"""A member's schema, as a database adapter describes it to the rule compiler."""

from typing import Literal

from msgspec import Struct

KEPT_REASON = "it was managed before"
"""The value in `Catalog.management_reasons` of a table that only `keeps_managed_tables` selects."""
INDEX_STATEMENT_TABLE = "sqlite_index_statement"
"""An operation on it has the SQL and the parameters with which a SQLite trigger wrote a virtual table."""
NOTIFICATION_TABLE = "pg_catalog.pg_notify"
"""Is in no catalog. An operation that inserts a channel and a payload there stands for a notification."""


class Column(Struct, frozen=True):
    name: str
    declared_type: str
    is_nullable: bool = True
    default_sql: str | None = None
    is_generated: bool = False
    collation: str | None = None
    """None when equal values are identical."""
    is_enum: bool = False


def format_parameter(parameter: str, declared_type: str, dialect: str) -> str:
    """Return SQL for `parameter` that equals the stored value of `declared_type` from which it was read.

    PostgreSQL would compare a `real` with it in double precision.
    """
    return f"CAST({parameter} AS real)" if (dialect, declared_type) == ("postgres", "real") else parameter


class Index(Struct, frozen=True):
    name: str
    columns: tuple[str | None, ...]
    """None stands for an expression."""
    is_unique: bool = False
    where_sql: str | None = None
    collations: tuple[str | None, ...] = ()
    sql: str | None = None
    """The CREATE INDEX statement. Without it, an expression is assumed to depend on every column."""


class ForeignKey(Struct, frozen=True):
    columns: tuple[str, ...]
    parent_table: str
    parent_columns: tuple[str, ...]
    on_update: str = "NO ACTION"
    on_delete: str = "NO ACTION"
    is_validated: bool = True
    """False if rows that are older than the key may violate it."""


class Trigger(Struct, frozen=True):
    name: str
    sql: str
    tables: tuple[str, ...] | None = None
    """The tables that a procedural trigger may read or write. None when `sql` is a SQLite trigger."""
    assigned_columns: tuple[str, ...] | None = None
    """The columns that a procedural trigger may change in its row. None if it may also skip it."""
    events: tuple[str, ...] = ("insert", "update", "delete")
    """The writes that can fire a procedural trigger."""
    statements: tuple[str, ...] = ()
    """SQL over OLD and NEW that covers the accesses of a procedural row trigger, in place of `tables`."""
    is_after: bool = False
    source: str = ""
    """The definition of a procedural BEFORE trigger for each row, and then the body of its function."""


class Table(Struct, frozen=True):
    name: str
    columns: tuple[Column, ...]
    primary_key: tuple[str, ...]
    indexes: tuple[Index, ...] = ()
    """Every index, the primary key's included."""
    foreign_keys: tuple[ForeignKey, ...] = ()
    triggers: tuple[Trigger, ...] = ()
    checks: tuple[str, ...] = ()
    """The SQL condition of each CHECK constraint."""
    has_conflict_clause: bool = False
    """A constraint has SQLite's ON CONFLICT clause, so a plain statement may skip or replace rows."""
    has_deferrable_index: bool = False
    """Until the end of a transaction, a unique index may hold duplicates."""
    has_rowid: bool = True
    """False for a SQLite table that is declared WITHOUT ROWID."""
    unvalidated_checks: tuple[str, ...] = ()
    """Those of `checks` that older rows may violate."""


class Catalog(Struct, frozen=True):
    """Names are normalized as sqlglot does for `dialect`: lower case for SQLite."""

    dialect: Literal["sqlite", "postgres"]
    tables: dict[str, Table]
    views: dict[str, str] = {}
    """The SELECT of each SQL view, including each shared table under its GROUP_TABLE name."""
    view_triggers: dict[str, tuple[Trigger, ...]] = {}
    """The INSTEAD OF triggers of each view."""
    function_tables: dict[str, tuple[str, ...]] = {}
    """The tables that each user-defined function may read or write, by unqualified lower-case name."""
    qualified_names: dict[str, str] = {}
    """The full name of each table or view that PostgreSQL's search_path finds outside schema public."""
    virtual_tables: frozenset[str] = frozenset()
    """SQLite's full-text and spatial indexes. Only triggers use them, in apply order and without locks."""
    partition_roots: dict[str, str] = {}
    """The partitioned table of each partition."""
    management_reasons: dict[str, str] = {}
    """Why the peer manages each of `tables`."""
    unmanaged_tables: frozenset[str] = frozenset()
    """The member's other ordinary tables."""
    warnings: tuple[str, ...] = ()
    """Each names an object that behaves differently under the peer, and the remedy."""
    former_defaults: dict[str, dict[str, str]] = {}
    """By table and required column, the default that a migration has dropped. Derived putbacks keep it."""
