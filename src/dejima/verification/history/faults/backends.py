"""Ends the connections to one member's database, on a server of this machine."""

import os
import signal
import time
from contextlib import suppress
from random import Random

from dejima.errors import StorageError
from dejima.tools import mysql

BACKENDS_SQL = """
SELECT pid, xact_start IS NOT NULL FROM pg_stat_activity
WHERE datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid()"""
SWEEP_COUNT = 20
SWEEP_INTERVAL_SECONDS = 0.01
IDLE_TERMINATION_PROBABILITY = 0.01


def terminate_backends(url: str, random: Random) -> None:
    """In each of `SWEEP_COUNT` sweeps, end every backend with an open transaction and a few idle ones."""
    import psycopg

    with psycopg.connect(url, autocommit=True) as connection:
        for _ in range(SWEEP_COUNT):
            for pid, has_transaction in connection.execute(BACKENDS_SQL).fetchall():
                if has_transaction or random.random() < IDLE_TERMINATION_PROBABILITY:
                    connection.execute("SELECT pg_terminate_backend(%s)", [pid])
            time.sleep(SWEEP_INTERVAL_SECONDS)


def kill_mysql_connections(url: str, random: Random) -> None:
    """Like `terminate_backends`. An account sees no transactions, so a sweep ends a random third."""
    sql = "SELECT id FROM information_schema.processlist WHERE db = DATABASE() AND id <> CONNECTION_ID()"
    for _ in range(SWEEP_COUNT):
        for (connection_id,) in mysql.run_sql(url, sql):
            with suppress(StorageError):  # The connection may have ended by itself.
                if random.random() < 1 / 3:
                    mysql.run_sql(url, f"KILL {connection_id}")
        time.sleep(SWEEP_INTERVAL_SECONDS)


def kill_backend(url: str, random: Random) -> None:
    """Send SIGKILL to one backend. The server then ends all others and runs its crash recovery."""
    import psycopg

    with psycopg.connect(url, autocommit=True) as connection, suppress(ProcessLookupError):
        pid, _ = random.choice(connection.execute(BACKENDS_SQL).fetchall())
        os.kill(pid, signal.SIGKILL)
