"""Keeps a migration script from leaving state on its connection, which a replay goes on using."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import apsw

from dejima.errors import DejimaError
from dejima.sql.text import quote_name
from dejima.sql.tokens import Tokens

_RESTORED_PRAGMAS = (
    "automatic_index",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "secure_delete",
    "trusted_schema",
    "writable_schema",
)
"""These can change the result of a later statement."""
_PERMITTED_PRAGMAS = (
    *_RESTORED_PRAGMAS,
    # `run_script` ignores these.
    *("journal_mode", "locking_mode", "synchronous", "temp_store"),
    # These have no effect in a transaction on an existing database, or none after it.
    *("defer_foreign_keys", "encoding", "foreign_keys", "page_size"),
    # The database file stores these.
    *("application_id", "auto_vacuum", "user_version"),
    # These affect only performance.
    *("analysis_limit", "busy_timeout", "cache_size", "cache_spill", "mmap_size", "threads"),
    # The argument of these is not a setting.
    *("foreign_key_check", "foreign_key_list", "incremental_vacuum", "integrity_check", "optimize"),
    *("index_info", "index_list", "index_xinfo", "quick_check", "table_info", "table_list", "table_xinfo"),
)
_IS_LIKE_CASE_SENSITIVE_SQL = "SELECT 'a' NOT LIKE 'A'"
_TEMPORARY_OBJECTS_SQL = """SELECT type, name FROM temp.sqlite_schema
WHERE type IN ('table', 'view', 'trigger') AND name NOT GLOB 'sqlite_*' ORDER BY rowid"""


def check_pragma(tokens: Tokens) -> None:
    """Raise `DejimaError` if `tokens` passes an argument to a pragma that is not in `_PERMITTED_PRAGMAS`."""
    index = tokens.find_token(0, "pragma")
    if tokens[0] in ("explain", "pragma") and tokens[index] == "pragma":
        index = tokens.find_token(index, "=", "(")
        if tokens[index] in ("=", "(") and (name := tokens.get_name(index - 1)) not in _PERMITTED_PRAGMAS:
            raise DejimaError(
                f"a migration cannot set PRAGMA {name}, which could affect the replay of later commits"
            )


@contextmanager
def discard_script_state(connection: apsw.Connection) -> Iterator[None]:
    """Restore the pragmas and, unless the block fails, reload the schema and drop new temporary objects."""
    values = {name: connection.pragma(name) for name in _RESTORED_PRAGMAS}
    old_objects = set(connection.execute(_TEMPORARY_OBJECTS_SQL))
    try:
        yield
    finally:
        for name, value in values.items():
            connection.pragma(name, value)
        # The log of an earlier release may have this pragma, which SQLite cannot read back.
        if connection.execute(_IS_LIKE_CASE_SENSITIVE_SQL, can_cache=False).get:
            connection.pragma("case_sensitive_like", False)
    connection.pragma("writable_schema", "RESET")  # The script may have edited sqlite_schema.
    objects: list[Any] = connection.execute(_TEMPORARY_OBJECTS_SQL).fetchall()
    for object_type, name in objects:
        if (object_type, name) not in old_objects:
            connection.execute(f"DROP {object_type} IF EXISTS temp.{quote_name(name)}", can_cache=False)
