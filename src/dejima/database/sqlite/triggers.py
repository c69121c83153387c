"""Switchable copies of the member's triggers, and the triggers of shared tables.

The peer's connection runs with stored triggers disabled (see `guards`), which leaves TEMP triggers working.
"""

from collections.abc import Collection

import apsw

from dejima.database.sqlite.rowids import rewrite_inserts
from dejima.database.sqlite.schema import StoredTable
from dejima.sql.catalog import Catalog, Trigger
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import Tokens, fold_name

SharedViews = dict[str, tuple[list[str], str]]
"""The columns and the SELECT of each shared table."""

IS_CAPTURING_FUNCTION = "dejima_internal_is_capturing"
VIEW_WRITE_FUNCTION = "dejima_internal_write_view"
_EVENT_ROWS = {"insert": ("new",), "update": ("old", "new"), "delete": ("old",)}


def create_trigger_copies(
    connection: apsw.Connection, catalog: Catalog, tables: dict[str, StoredTable]
) -> None:
    """Create or replace the TEMP copy of each trigger.

    Stored triggers fire from the newest to the oldest, and TEMP ones in the order of a hash table. Names that
    differ only in "[" and "{" share a bucket, in which the oldest fires first. Growth of the hash table
    reorders a bucket, so there are two passes, and this must be called again after any new TEMP trigger.
    """
    trigger_lists = [*(table.triggers for table in catalog.tables.values()), *catalog.view_triggers.values()]
    for triggers in trigger_lists * 2:
        for index, trigger in enumerate(reversed(triggers)):
            suffix = f"{index:016b}".replace("0", "[").replace("1", "{")
            name = quote_name(f"dejima_copy_{triggers[0].name}_{suffix}")
            connection.execute(f"DROP TRIGGER IF EXISTS temp.{name}", can_cache=False)
            connection.execute(_build_trigger_copy(trigger, name, tables), can_cache=False)


def _build_trigger_copy(trigger: Trigger, name: str, tables: dict[str, StoredTable]) -> str:
    """Return the SQL of a TEMP copy of `trigger` that allocates rowids and does not fire during replay."""
    tokens = Tokens(trigger.sql)
    table = tokens.find_token(0, "on") + 1
    body = tokens.find_token(table + 1, "begin")
    while tokens[body - 1] == ".":
        body = tokens.find_token(body + 1, "begin")
    header_end = min(tokens.find_token(table, "when"), body)
    condition = f" AND ({tokens.get_text(header_end + 1, body)})" if header_end < body else ""
    return rewrite_inserts(
        f"CREATE TEMP TRIGGER {name} {tokens.get_text(3, header_end)} "
        f"WHEN {IS_CAPTURING_FUNCTION}(){condition} " + tokens.get_text(body, len(tokens.items) - 1),
        tables,
    )


def list_named_views(sql: str, views: SharedViews) -> list[str]:
    """Return the `views` that `sql` may name. Each is created on first use, since most are never named."""
    folded_sql = fold_name(sql)
    return [name for name in views if name in folded_sql]


def create_shared_view(connection: apsw.Connection, name: str, columns: Collection[str], sql: str) -> None:
    """Create a view whose written rows each call VIEW_WRITE_FUNCTION(event, old values, new values)."""
    connection.execute(
        f"CREATE TEMP VIEW {quote_name(name)} ({quote_names(columns)}) AS {sql}", can_cache=False
    )
    for event, rows in _EVENT_ROWS.items():
        values = ", ".join(f"{row}.{quote_name(column)}" for row in rows for column in columns)
        connection.execute(
            f"CREATE TEMP TRIGGER {quote_name(f'dejima_{event}_{name}')} INSTEAD OF {event} "
            f"ON {quote_name(name)} BEGIN SELECT {VIEW_WRITE_FUNCTION}('{event}', {values}); END",
            can_cache=False,
        )
