"""Removes what a migration script leaves on its connection, which a replay goes on using."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import apsw

from dejima.sql.text import quote_name

_PRAGMAS = (
    "automatic_index",
    "ignore_check_constraints",
    "legacy_alter_table",
    "recursive_triggers",
    "reverse_unordered_selects",
    "trusted_schema",
    "writable_schema",
)
"""These can change the result of a later statement."""
_TEMPORARY_OBJECTS_SQL = """SELECT type, name FROM temp.sqlite_schema
WHERE type IN ('table', 'view', 'trigger') AND name NOT GLOB 'sqlite_*' ORDER BY rowid"""


@contextmanager
def discard_script_state(connection: apsw.Connection) -> Iterator[None]:
    """Restore the pragmas and, unless the block fails, drop the temporary objects that it has created."""
    values = {name: connection.pragma(name) for name in _PRAGMAS}
    old_objects = set(connection.execute(_TEMPORARY_OBJECTS_SQL))
    try:
        yield
    finally:
        for name, value in values.items():
            connection.pragma(name, value)
    objects: list[Any] = connection.execute(_TEMPORARY_OBJECTS_SQL).fetchall()
    for object_type, name in objects:
        if (object_type, name) not in old_objects:
            connection.execute(f"DROP {object_type} IF EXISTS temp.{quote_name(name)}", can_cache=False)
