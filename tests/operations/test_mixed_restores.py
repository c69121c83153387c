"""A PostgreSQL server that lacks a transaction's unmanaged rows gets its managed rows only on request."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.frontends.postgresql_relay.member import get_result, pause_witnesses
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.storage import list_storage_parts

WRITE_BOTH = "UPDATE item SET value = 1 WHERE id = 2; INSERT INTO note VALUES (1, 'unmanaged')"
STATE_QUERY = "SELECT array_agg(value ORDER BY id), (SELECT count(*) FROM note) FROM item WHERE id <= 3"
ACCEPT_SQL = "INSERT INTO dejima_internal.metadata VALUES ('accepts_partial_commits', '') RETURNING name"


@pytest.fixture
def cluster(start_alliance):
    return start_alliance(create_note_alliance("ab", database="postgresql", exempt_tables=["note"]))


def write_both(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        return get_result(connection, WRITE_BOTH)


def test_replay_stops_before_a_transaction_with_unmanaged_rows(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    old_dump = database.save_copy(tmp_path / "old")
    cluster.commit_transaction("a", "UPDATE item SET value = 1 WHERE id = 1")
    write_both(cluster)
    new_dump = database.save_copy(tmp_path / "new")
    cluster.commit_transaction("b", "UPDATE item SET value = 1 WHERE id = 3")
    cluster.stop_node("a")

    database.restore_copy(old_dump)
    with pytest.raises(DejimaError, match="lacks the unmanaged rows of transaction"):
        cluster.start_node("a")
    assert cluster.query_database("a", STATE_QUERY) == [([1, 0, 0], 0)]

    cluster.query_database("a", ACCEPT_SQL)
    cluster.start_node("a")
    assert cluster.query_database("a", STATE_QUERY) == [([1, 1, 1], 0)]

    cluster.stop_node("a")
    database.restore_copy(new_dump)
    cluster.start_node("a")
    assert cluster.query_database("a", STATE_QUERY) == [([1, 1, 1], 1)]


def test_running_peer_waits_if_the_server_has_lost_a_prepared_transaction(cluster):
    with ThreadPoolExecutor() as pool, cluster.connect_database("a") as direct:
        with pause_witnesses(cluster):
            write = pool.submit(write_both, cluster)
            [(identifier,)] = wait_until(lambda: get_result(direct, "SELECT gid FROM pg_prepared_xacts"))
            direct.execute(f"ROLLBACK PREPARED '{identifier}'")
        wait_until(lambda: "lacks the unmanaged rows" in str(cluster.read_log("a")))
        state = get_result(direct, STATE_QUERY)

        direct.execute(ACCEPT_SQL)
        write.result()

    assert state == [([0, 0, 0], 0)]
    wait_until(lambda: cluster.query_database("a", STATE_QUERY) == [([0, 1, 0], 0)])


def test_transaction_that_only_read_an_unmanaged_table_is_replayed(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SET app.clerk = 'ann'; TABLE note")
        connection.execute("UPDATE item SET value = 1 WHERE id = 2; COMMIT")
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_database("a", STATE_QUERY) == [([0, 1, 0], 0)]
