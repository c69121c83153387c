"""The entry point of the PostgreSQL back end. Its driver is an optional dependency."""

import asyncio
from collections.abc import Callable
from contextlib import closing
from importlib import import_module
from importlib.util import find_spec
from typing import TYPE_CHECKING

from dejima.backends.postgresql.pinned_url import PinnedUrl
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import Reader
from dejima.engine.system import DatabaseSystem, ReadPipeline
from dejima.errors import ConfigurationError
from dejima.sql.dialect import Dialect

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter
    from dejima.engine.copies.read_snapshots import SnapshotConnection
    from dejima.engine.migrations.inspection import SchemaInspector


class PostgresqlSystem(DatabaseSystem):
    url_prefixes = ("postgresql://", "postgres://")
    is_embedded = False
    sql_url_scheme = "postgresql"
    has_parallel_queries = True  # One that starts while another has all workers stays on one core.
    has_session_relay = True

    @staticmethod
    def create_read_pipeline(reader: Reader, loop: asyncio.AbstractEventLoop) -> ReadPipeline:
        from dejima.backends.postgresql.query_pipeline import QueryPipeline

        return QueryPipeline(reader, loop)

    def load_dialect(self) -> Dialect:
        from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT

        return POSTGRESQL_DIALECT

    def import_adapter(self) -> None:
        import_module("dejima.backends.postgresql.database")

    def open_adapter(
        self, alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_standby: bool
    ) -> "Adapter":
        if find_spec("psycopg") is None:
            cause, fix = "the PostgreSQL driver is not installed", "pip install 'dejima-peer[postgres]'"
            raise ConfigurationError(config.file, "database", cause, fix)
        from dejima.backends.postgresql.database import open_postgresql_database

        return open_postgresql_database(alliance, config, url, durable=durable, is_standby=is_standby)

    def open_stopped_database(self, alliance: Alliance, config: PeerConfig, url: str) -> "Adapter":
        return self.open_adapter(alliance, config, url, durable=True, is_standby=True)

    def connect_snapshot(self, url: str, script: str) -> "SnapshotConnection":
        from dejima.backends.postgresql.snapshot_connection import PostgresqlSnapshotConnection

        return PostgresqlSnapshotConnection(url, script)

    def create_schema_inspector(self, url: str) -> "SchemaInspector":
        from dejima.backends.postgresql.schema.inspector import PostgresqlSchemaInspector

        return PostgresqlSchemaInspector(url)

    def is_uninstalled(self, url: str) -> bool:
        from dejima.backends.postgresql.schema.installation import is_installed

        return not is_installed(url)

    def uninstall_objects(self, url: str, peer_name: str) -> None:
        from dejima.backends.postgresql.schema.installation import uninstall_objects

        uninstall_objects(url)

    def check_prerequisites(self, config: PeerConfig) -> tuple[list[str], list[str]]:
        from dejima.backends.postgresql.catalog import prerequisites

        errors = list(map(str, prerequisites.list_prerequisite_errors(config)))
        return errors, [] if errors else list(
            prerequisites.list_unmanaged_table_warnings(config.database or "")
        )

    def select_server(
        self, url: str, read_history: Callable[[], TimelineHistory], config: PeerConfig
    ) -> str | None:
        from dejima.backends.postgresql.server_selection import select_server

        selected_url = select_server(url, read_history, config)
        return selected_url if isinstance(selected_url, PinnedUrl) else None

    def probe_server(self, url: str) -> None:
        from dejima.backends.postgresql.connection import probe_server

        probe_server(url)

    def end_other_writers(self, url: str) -> None:
        from dejima.backends.postgresql.connection import Connection
        from dejima.backends.postgresql.takeover import end_other_writers

        with closing(Connection(url)) as connection:
            end_other_writers(connection)

    def unblock_standby(self, url: str) -> None:
        from dejima.backends.postgresql.apply.prepared import cancel_waiting_ddl
        from dejima.backends.postgresql.connection import Connection
        from dejima.backends.postgresql.takeover import end_blocking_writers

        with closing(Connection(url)) as connection:
            end_blocking_writers(connection)
            cancel_waiting_ddl(connection)
