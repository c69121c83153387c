"""Keeps the unmanaged tables of a mirror's snapshot, which no log updates, from passing as current."""

from collections.abc import Collection
from contextlib import closing
from pathlib import Path

import apsw

from dejima.backends.sqlite.connection import open_connection
from dejima.backends.sqlite.direct_changes import list_unmanaged_tables
from dejima.backends.sqlite.guards import drop_guards, list_guarded_tables
from dejima.backends.sqlite.indexes import run_migration
from dejima.backends.sqlite.schema import list_table_names, read_definitions
from dejima.config.model import PeerConfig
from dejima.errors import DejimaError
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name

OUTDATED_SUFFIX = "_dejima_outdated"


def mark_outdated_tables(
    config: PeerConfig, snapshot_path: Path, logged_tables: Collection[str] | None
) -> None:
    """Append `OUTDATED_SUFFIX` to the name of each table of a replayed snapshot that the log did not update.

    `logged_tables` are those that were managed at the end of the log, or None if it does not say.
    """
    with closing(open_connection(str(snapshot_path), apsw.SQLITE_OPEN_READWRITE)) as connection, connection:
        if logged_tables is None:  # The release that wrote such a log managed all but the exempt tables.
            logged_tables = list(map(fold_name, list_table_names(connection, "table")))
        managed = set(logged_tables).difference(map(fold_name, config.exempt_tables))
        for name in list_unmanaged_tables(connection, managed):
            drop_guards(connection, fold_name(name))
            sql = f"ALTER TABLE {quote_name(name)} RENAME TO {quote_name(name + OUTDATED_SUFFIX)}"
            run_migration(connection, sql, is_first_apply=False)


def has_unmanaged_tables(database_path: Path) -> bool:
    """Return whether the file may have rows that were never logged. So may one that cannot be read."""
    try:
        with closing(apsw.Connection(str(database_path), apsw.SQLITE_OPEN_READWRITE)) as connection:
            return bool(list_unmanaged_tables(connection, list_guarded_tables(connection)))
    except apsw.Error:
        return database_path.exists()


def refuse_outdated_tables(database_path: Path) -> None:
    """Raise `DejimaError` while the database has a table that `mark_outdated_tables` renamed."""
    names = [name for name, _ in read_definitions(database_path) if name.endswith(OUTDATED_SUFFIX)]
    if tables := ", ".join(name.removesuffix(OUTDATED_SUFFIX) for name in names):
        raise DejimaError(
            "the database came from the mirror, which has only old rows of the unmanaged tables "
            f"{tables}; their names now end in {OUTDATED_SUFFIX}: restore their rows from your own backup or "
            "accept them, rename the tables back, and start the peer again"
        )
