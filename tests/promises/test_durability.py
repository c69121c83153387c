"""P1, P4 and idempotency keys on real processes."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.alliances import ON_ALL_DATABASES, create_note_alliance

pytestmark = ON_ALL_DATABASES

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1 RETURNING value, random()"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    return start_module_alliance(create_note_alliance("ab", "bc"))


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start_all_nodes()
    module_cluster.commit_when_available("a", "UPDATE item SET value = value + 1")
    module_cluster.commit_transaction("a", "UPDATE item SET value = 0", "DELETE FROM note")
    return module_cluster


@pytest.fixture
def increment(mysql_peers):
    """A MySQL member returns only columns."""
    return INCREMENT.removesuffix(", random()") if mysql_peers else INCREMENT


def get_stored_values(cluster):
    return [cluster.query_database(peer, SELECT_VALUE)[0][0] for peer in "cba"]


def test_p1_acknowledged_write_is_already_in_every_database(cluster, increment):
    for expected_value in range(1, 31):
        cluster.commit_transaction("a", increment)
        assert get_stored_values(cluster) == [expected_value] * 3


def test_p1_acknowledged_writes_and_their_keys_survive_killing_every_node(cluster, increment):
    outcomes = [cluster.commit_transaction(peer, increment, idempotency_key="before-kill") for peer in "abc"]
    cluster.commit_transaction("a", "INSERT INTO note (body) VALUES ('local')")

    cluster.stop_all_nodes(signal.SIGKILL)
    cluster.start_all_nodes()

    repeats = [cluster.submit_transaction(peer, increment, idempotency_key="before-kill") for peer in "abc"]
    assert repeats == outcomes
    assert get_stored_values(cluster) == [3, 3, 3]
    assert cluster.query_rows("a", "SELECT body FROM note") == [("local",)]


@pytest.mark.parametrize("stopped_nodes", [["c"], ["b", "c", "witness_1", "witness_2", "witness_3"]])
def test_p4_write_to_an_unreachable_peer_is_refused_while_local_writes_continue(
    cluster, increment, stopped_nodes
):
    key = f"unavailable-{len(stopped_nodes)}"
    for name in stopped_nodes:
        cluster.kill_node(name)

    outcome = cluster.submit_transaction("a", increment, idempotency_key=key)

    assert outcome["status"] == "unavailable"
    cluster.commit_transaction("a", "INSERT INTO note (body) SELECT value FROM item WHERE id = 1")
    assert cluster.query_rows("a", "SELECT body FROM note") == [("0",)]
    cluster.start_all_nodes()
    assert get_stored_values(cluster) == [0, 0, 0]
    cluster.commit_when_available("a", increment, idempotency_key=key)
    assert get_stored_values(cluster) == [1, 1, 1]


def test_concurrent_requests_with_one_key_apply_once_and_get_the_same_results(cluster, increment):
    with ThreadPoolExecutor(8) as pool:
        outcomes = list(
            pool.map(
                lambda peer: cluster.commit_transaction(peer, increment, idempotency_key="a/b c"), "a" * 16
            )
        )

    assert outcomes == [outcomes[0]] * 16
    assert cluster.send_request("a", "GET", "/v1/transactions/a%2Fb%20c").json() == outcomes[0]
    assert get_stored_values(cluster) == [1, 1, 1]


def test_key_reused_with_another_body_is_invalid(cluster, increment):
    cluster.commit_transaction("a", increment, idempotency_key="reused")
    outcome = cluster.submit_transaction(
        "a", "UPDATE item SET value = 50 WHERE id = 1", idempotency_key="reused"
    )
    assert outcome["status"] == "invalid"
    assert get_stored_values(cluster) == [1, 1, 1]


def test_repeated_local_write_applies_once(cluster):
    sql = "INSERT INTO note (body) VALUES ('once') RETURNING id"
    first, second = (cluster.commit_transaction("a", sql, idempotency_key="local") for _ in range(2))
    assert first == second
    assert cluster.query_rows("a", "SELECT count(*) FROM note") == [(1,)]


def test_retry_after_a_timeout_applies_once(cluster, increment):
    for timeout_ms in range(1, 21):
        key = f"timeout-{timeout_ms}"
        outcome = cluster.submit_transaction("a", increment, idempotency_key=key, timeout_ms=timeout_ms)
        assert outcome["status"] in ("committed", "pending", "overloaded")
        assert (
            cluster.commit_transaction("a", increment, idempotency_key=key)["results"][0]["rows"][0][0]
            == timeout_ms
        )
    assert get_stored_values(cluster) == [20, 20, 20]
