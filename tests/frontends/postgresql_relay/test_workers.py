"""Sessions that two worker processes own."""

from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values
from tests.support.clusters import wait_until


@pytest.fixture
def cluster(module_cluster):
    """Unlike in the other modules, the log may report errors."""
    module_cluster.commit_when_available("a", "UPDATE item SET value = 0")
    return module_cluster


def find_worker(cluster, connection):
    [address] = [each.laddr for each in psutil.Process().net_connections() if each.fd == connection.fileno()]
    workers = psutil.Process(cluster.manifest.peers["a"].pid).children()
    return next(
        worker for worker in workers if any(each.raddr == address for each in worker.net_connections())
    )


def connect_to_both_workers(cluster, connect):
    connections = {}

    def add_connection():
        connection = connect()
        if connections.setdefault(find_worker(cluster, connection), connection) is not connection:
            connection.close()
        return len(connections) == 2

    wait_until(add_connection)
    return connections


def wait_until_sleeping(cluster):
    wait_until(
        lambda: cluster.query_database("a", "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
    )


def test_query_sees_every_commit_without_the_peer(cluster, connect):
    connection = connect()
    for expected_value in (1, 2):
        cluster.commit_transaction("b", "UPDATE item SET value = value + 1 WHERE id = 1")
        cluster.pause_node("a")
        result = get_result(connection, "SELECT value FROM forward_item WHERE id = 1")
        cluster.resume_node("a")
        assert result == [(expected_value,)]


def test_cancel_request_reaches_the_session_through_any_worker(cluster, connect):
    connections = [*connect_to_both_workers(cluster, connect).values(), connect()]
    with ThreadPoolExecutor() as pool:
        for connection in connections:
            result = pool.submit(get_result, connection, "SELECT pg_sleep(20)")
            wait_until_sleeping(cluster)
            connection.cancel_safe()
            assert (result.result(), get_result(connection, "SELECT 1")) == ("57014", [(1,)])


def test_killed_worker_loses_its_locks_and_leaves_other_sessions(cluster, connect):
    (worker, connection), (_, other) = connect_to_both_workers(cluster, connect).items()
    connection.execute("BEGIN; UPDATE item SET value = 10 WHERE id = 1")
    other.execute("BEGIN; UPDATE item SET value = 2 WHERE id = 2")

    worker.kill()

    other.execute("UPDATE item SET value = value + 1 WHERE id = 1; COMMIT")
    assert (get_values(cluster, 1), get_values(cluster, 2)) == ((1, 1, 1), (2, 2, 2))


@pytest.mark.parametrize("fault", ["kill", "suspend"])
def test_decided_commit_of_a_lost_worker_is_applied_once(cluster, connect, fault):
    connection = connect()
    worker = find_worker(cluster, connection)
    connection.execute("BEGIN; UPDATE item SET value = value + 1 WHERE id = 1")
    connection.execute("SELECT hold_cursor('SELECT pg_sleep(0.9)')")
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(connection.execute, "COMMIT")
        wait_until_sleeping(cluster)
        getattr(worker, fault)()

    assert isinstance(commit.exception(), psycopg.OperationalError) and commit.exception().sqlstate is None
    wait_until(lambda: get_values(cluster) == (1, 1, 1))
