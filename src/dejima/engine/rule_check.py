"""Compiles a member's rules against the schema of its database, without changing that."""

from contextlib import closing, suppress

from msgspec.structs import replace

from dejima.backends.connect import MEMORY_URL, get_sqlite_path, open_database
from dejima.backends.sqlite.schema import DEFINITIONS_SQL
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.errors import DatabaseUnavailableError


def check_rules(database_url: str, alliance: Alliance, config: PeerConfig) -> None:
    """Raise `ConfigurationError` if the shares of `config` do not compile. Its migration does not run.

    A database that is absent or unreachable has no schema to check against.
    """
    if (path := get_sqlite_path(database_url)) is None:
        from dejima.backends.postgresql.schema.migration_check import check_current_rules

        with suppress(DatabaseUnavailableError):
            check_current_rules(database_url, alliance, config)
        return
    if not path.exists():
        return
    with closing(ReadSnapshot(database_url, {})) as snapshot:
        schema_sql = "\n;".join(sql for (sql,) in snapshot.stream_rows(DEFINITIONS_SQL))
    open_database(alliance, replace(config, schema_sql=schema_sql), MEMORY_URL, durable=False).close()
