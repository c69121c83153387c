"""Keeps the unmanaged tables of a mirror's snapshot, which no log updates, from passing as current."""

from contextlib import closing
from pathlib import Path

import apsw

from dejima.config.model import PeerConfig
from dejima.database.sqlite.guards import list_guarded_tables
from dejima.database.sqlite.schema import list_table_names
from dejima.errors import DejimaError
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name
from dejima.storage.mirror import read_definitions

OUTDATED_SUFFIX = "_dejima_outdated"


def mark_outdated_tables(config: PeerConfig, snapshot_path: Path) -> None:
    """Append `OUTDATED_SUFFIX` to the name of each table of the snapshot that the peer does not manage."""
    with closing(apsw.Connection(str(snapshot_path))) as connection, connection:
        names = {fold_name(name): name for name in list_table_names(connection, "table")}
        managed = set(names if config.managed_tables == "all" else list_guarded_tables(connection))
        for key in sorted(names.keys() - managed.difference(map(fold_name, config.exempt_tables))):
            new_name = quote_name(names[key] + OUTDATED_SUFFIX)
            connection.execute(f"ALTER TABLE {quote_name(key)} RENAME TO {new_name}")


def has_unmanaged_tables(database_path: Path) -> bool:
    """Return whether the file may have rows that were never logged. So may one that cannot be read."""
    try:
        with closing(apsw.Connection(str(database_path), apsw.SQLITE_OPEN_READWRITE)) as connection:
            names = set(map(fold_name, list_table_names(connection, "table", "virtual")))
            return not names.issubset(list_guarded_tables(connection))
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
