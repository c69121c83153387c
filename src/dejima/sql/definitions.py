"""The definitions of tables. They are a stored format."""

import re

from msgspec import Struct

ROWID_NAMES = ("rowid", "_rowid_", "oid")
"""The names of the hidden column that identifies the rows of a table with `Table.has_rowid`."""


class Column(Struct, frozen=True):
    name: str
    declared_type: str
    is_nullable: bool = True
    default_sql: str | None = None
    is_generated: bool = False
    collation: str | None = None
    """None when equal values are identical."""
    is_enum: bool = False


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


def is_integer_column(column: Column) -> bool:
    return bool(re.search(r"int(eger|[248])?\b", column.declared_type.lower()))
