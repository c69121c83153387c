"""Direct DDL waits for a prepared transaction of a stopped peer."""

from contextlib import contextmanager

import psycopg
import pytest

from dejima.tools.endpoints import find_peer_launch
from dejima.tools.readiness import wait_until_ready
from tests.operations.test_replaced_primary import PREPARED_QUERY, prepare_marker
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
)

WAITING_QUERY = "SELECT 1 FROM pg_locks WHERE pid = %s AND NOT granted"


def start_and_stop_peer(start_alliance):
    """Return the cluster, the peer's URL and the operator's URL."""
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    cluster.stop_node("a")
    return (
        cluster,
        find_peer_launch(cluster.directory, "a").database_url,
        cluster.manifest.peers["a"].database_url,
    )


@contextmanager
def send_waiting_statement(url, sql):
    """Yield a monitoring connection, and the process id of the backend in which `sql` waits for a lock."""
    with (
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url, autocommit=True) as connection,
    ):
        pid = connection.info.backend_pid
        connection.pgconn.send_query(sql.encode())
        try:
            wait_until(lambda: monitor.execute(WAITING_QUERY, [pid]).fetchall())
            yield monitor, pid
        finally:
            identifier_query = "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"
            for (identifier,) in monitor.execute(identifier_query).fetchall():
                monitor.execute(f"ROLLBACK PREPARED '{identifier}'")
            while connection.pgconn.get_result() is not None:
                pass


@pytest.mark.parametrize(
    ("sql", "is_operator"),
    [("CREATE INDEX ON item (value)", False), ("VACUUM FULL item", True)],
)
def test_start_rolls_back_a_prepared_transaction_that_blocks_ddl(start_alliance, sql, is_operator):
    cluster, url, operator_url = start_and_stop_peer(start_alliance)
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE")

    with send_waiting_statement(operator_url if is_operator else url, sql) as (monitor, _):
        cluster.start_node("a")

        wait_until(lambda: not monitor.execute(PREPARED_QUERY).fetchall())


def test_takeover_rolls_back_a_prepared_transaction_that_blocks_ddl(start_alliance):
    cluster = start_alliance(create_replicated_alliance(1, database="postgresql", min_log_copies=1))
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    cluster.pause_node(standby)
    cluster.kill_node(primary)
    url = find_peer_launch(cluster.directory, "a").database_url
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE")

    with send_waiting_statement(cluster.manifest.peers["a"].database_url, "VACUUM FULL item"):
        cluster.resume_node(standby)

        cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))


def test_start_keeps_ddl_that_waits_for_another_prepared_transaction(start_alliance):
    cluster, url, _ = start_and_stop_peer(start_alliance)
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE MATERIALIZED VIEW report AS SELECT 1 AS id")
        connection.execute("BEGIN; ANALYZE report; PREPARE TRANSACTION 'other'")

    with send_waiting_statement(url, "CREATE INDEX ON report (id)") as (monitor, pid):
        cluster.start_node("a")

        assert monitor.execute(WAITING_QUERY, [pid]).fetchall()


@pytest.mark.xfail(strict=True, reason="The peer's role cannot cancel the statement of a superuser")
def test_start_rolls_back_a_prepared_transaction_that_blocks_a_superuser(start_alliance):
    cluster, url, operator_url = start_and_stop_peer(start_alliance)
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE")
    with psycopg.connect(operator_url, autocommit=True) as connection:
        connection.execute("ALTER ROLE SESSION_USER SUPERUSER")

    with send_waiting_statement(operator_url, "CREATE INDEX ON item (value)") as (monitor, _):
        cluster.start_node("a", wait=False)

        wait_until(lambda: not monitor.execute(PREPARED_QUERY).fetchall(), timeout_seconds=30)
        wait_until_ready(cluster.directory, ["a"])


def test_start_cancels_a_transaction_that_waits_for_a_row_after_ddl(start_alliance):
    alliance = create_note_alliance("ab", database="postgresql", exempt_tables=["note", "report"])
    alliance.schemas["a"] += "CREATE TABLE report (id serial PRIMARY KEY);"
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    url, insert = find_peer_launch(cluster.directory, "a").database_url, "INSERT INTO note VALUES (1)"
    prepare_marker(url, "aborted", insert)

    with send_waiting_statement(url, f"ALTER TABLE report ADD body text; {insert}") as (monitor, _):
        cluster.start_node("a")

        wait_until(lambda: not monitor.execute(PREPARED_QUERY).fetchall())


def test_start_keeps_a_transaction_that_waits_for_a_row_without_ddl(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql", exempt_tables=["note"]))
    cluster.stop_node("a")
    url = find_peer_launch(cluster.directory, "a").database_url
    prepare_marker(url, "aborted", "INSERT INTO note VALUES (1, 'aborted')")
    sql = "CREATE TEMP TABLE draft (id int); INSERT INTO note VALUES (1, 'direct')"

    with send_waiting_statement(url, sql) as (monitor, _):
        cluster.start_node("a")

        wait_until(lambda: monitor.execute("SELECT body FROM note").fetchall() == [("direct",)])
