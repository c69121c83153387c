"""Large transactions on real processes."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg

from tests.support.alliances import ON_MIXED_DATABASES, WITH_MYSQL_PARTNER, create_item_alliance
from tests.support.clusters import wait_until

ROW_COUNT = 12_000
INSERT = f"""INSERT INTO item
WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {ROW_COUNT}) SELECT n, 0 FROM s"""
UPDATE = "UPDATE item SET value = value + 1"
SELECT_VALUES = "SELECT value, count(*) FROM item GROUP BY value"


@WITH_MYSQL_PARTNER
def test_large_write_commits_once_although_a_peer_is_killed_in_the_middle(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc", row_count=0))
    cluster.commit_transaction("a", INSERT)
    assert [cluster.get_status(peer)["counters"]["large_trials"] for peer in "abc"] == [1] * 3

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.submit_transaction, "a", UPDATE, idempotency_key="update")
        wait_until(lambda: cluster.get_status("c")["counters"]["large_trials"] > 1)
        cluster.kill_node("b")
        assert cluster.query_database("b", SELECT_VALUES) in ([(0, ROW_COUNT)], [(1, ROW_COUNT)])
        cluster.start_node("b")
    cluster.commit_when_available("a", UPDATE, idempotency_key="update")

    assert [cluster.query_rows(peer, SELECT_VALUES) for peer in "abc"] == [[(1, ROW_COUNT)]] * 3
    cluster.assert_copies_equal()


@WITH_MYSQL_PARTNER
def test_large_interactive_transaction_commits_in_chunks(start_alliance):
    cluster = start_alliance(
        create_item_alliance("ab", row_count=100, large_transaction_rows=10, chunk_rows=7)
    )
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        assert connection.execute(UPDATE).rowcount == 100
        connection.execute("INSERT INTO item VALUES (0, 1)")
        assert cluster.query_rows("b", SELECT_VALUES) == [(0, 100)]
    assert cluster.query_rows("b", SELECT_VALUES) == [(1, 101)]
    assert cluster.get_status("b")["counters"]["large_trials"] == 1


@ON_MIXED_DATABASES
def test_member_stays_reachable_and_serves_during_a_statement_of_five_seconds(
    start_alliance, postgresql_peers
):
    cluster = start_alliance(create_item_alliance("ab"))
    query = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT max(n) FROM s"
    round_count = 0
    with ThreadPoolExecutor() as executor:
        slow = executor.submit(
            cluster.submit_transaction, "a", f"UPDATE item SET value = ({query}) WHERE id = 1"
        )
        while not wait([slow], timeout=0.1).done:
            assert cluster.get_status("b")["unreachable_nodes"] == []
            assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 1") == [(0,)]
            for peer in "ab" if postgresql_peers else ():
                cluster.commit_transaction(peer, f"{UPDATE} WHERE id = 2")
            round_count += 1
    assert slow.result()["error"]["code"] == "statement_timeout"
    assert round_count > 3
