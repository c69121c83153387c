"""Replaces the planner's samples, which hold deleted values until the next ANALYZE."""

import logging
from contextlib import closing
from threading import Thread

import psycopg

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.connection import Connection
from dejima.errors import StorageError

_TABLES_SQL = f"""SELECT relation.oid::regclass::text
FROM pg_class AS relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE (nspname, relname) IN (SELECT schemaname, tablename FROM pg_stats) AND (
    nspname = '{OWN_SCHEMA}' OR relation.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgname ~ '^dejima_'))"""

logger = logging.getLogger(__name__)


class StatisticsRefresher:
    """It uses its own thread and connection, because ANALYZE of a large table takes seconds."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._sweep_number: float | None = None
        self._thread: Thread | None = None

    def start_refresh(self, sweep_number: float) -> None:
        """Do nothing at the first call, for an unchanged `sweep_number`, or during the previous refresh."""
        previous_number, self._sweep_number = self._sweep_number, sweep_number
        if previous_number not in (None, sweep_number) and not (self._thread and self._thread.is_alive()):
            self._thread = Thread(target=self._analyze_tables, name="statistics", daemon=True)
            self._thread.start()

    def _analyze_tables(self) -> None:
        try:
            with closing(Connection(self._url)) as connection, connection.open_session() as session:
                for (sql_name,) in session.execute(_TABLES_SQL).fetchall():
                    session.execute(f"ANALYZE (SKIP_LOCKED) {sql_name}")
        except (StorageError, psycopg.Error) as error:  # Its text may quote a row.
            logger.warning("statistics_refresh_failed", extra={"cause": type(error).__name__})
