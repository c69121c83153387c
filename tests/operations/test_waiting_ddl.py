"""Direct DDL waits for a prepared transaction of a stopped peer."""

import psycopg
import pytest

from dejima.tools.endpoints import find_peer_launch
from tests.operations.test_replaced_primary import PREPARED_QUERY, prepare_marker
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until


@pytest.mark.xfail(strict=True, reason="The start waits behind CREATE INDEX until its lock timeout")
def test_start_rolls_back_a_prepared_transaction_that_blocks_create_index(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    cluster.stop_node("a")
    url = find_peer_launch(cluster.directory, "a").database_url
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE")

    with (
        psycopg.connect(url, autocommit=True) as monitor,
        psycopg.connect(url, autocommit=True) as connection,
    ):
        connection.pgconn.send_query(b"CREATE INDEX ON item (value)")
        try:
            lock_query = "SELECT 1 FROM pg_locks WHERE pid = %s AND NOT granted"
            wait_until(lambda: monitor.execute(lock_query, [connection.info.backend_pid]).fetchall())

            cluster.start_node("a")

            wait_until(lambda: not monitor.execute(PREPARED_QUERY).fetchall())
        finally:
            identifier_query = "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()"
            for (identifier,) in monitor.execute(identifier_query).fetchall():
                monitor.execute(f"ROLLBACK PREPARED '{identifier}'")
            while connection.pgconn.get_result() is not None:
                pass
