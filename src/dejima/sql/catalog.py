"""A member's schema, as a database adapter describes it to the rule compiler."""

from msgspec import Struct

from dejima.sql.definitions import Table, Trigger
from dejima.sql.dialect import Dialect

KEPT_REASON = "it was managed before"
"""The value in `Catalog.management_reasons` of a table that only `keeps_managed_tables` selects."""
INDEX_STATEMENT_TABLE = "sqlite_index_statement"
"""An operation on it has the SQL and the parameters with which a SQLite trigger wrote a virtual table."""
NOTIFICATION_TABLE = "pg_catalog.pg_notify"
"""Is in no catalog. An operation that inserts a channel and a payload there stands for a notification."""


class VirtualTable(Struct, frozen=True):
    rowid_names: tuple[str, ...]
    """The columns through which a write sets the rowid. For an R-tree, that is its first column."""
    is_rtree: bool


class Catalog(Struct, frozen=True):
    """Names are normalized by `normalize_name`."""

    dialect: Dialect
    tables: dict[str, Table]
    views: dict[str, str] = {}
    """The SELECT of each SQL view, including each shared table under its GROUP_TABLE name."""
    view_triggers: dict[str, tuple[Trigger, ...]] = {}
    """The INSTEAD OF triggers of each view."""
    function_tables: dict[str, tuple[str, ...]] = {}
    """The tables that each user-defined function may read or write, by unqualified lower-case name."""
    qualified_names: dict[str, str] = {}
    """The full name of each table or view that PostgreSQL's search_path finds outside schema public."""
    virtual_tables: dict[str, VirtualTable] = {}
    """SQLite's full-text and spatial indexes. Only triggers use them, in apply order."""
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
    ordered_collations: frozenset[str | None] = frozenset()
    """The values of `Column.collation` under which text is certain to sort by code point."""
