"""P2 and P3 on real processes: atomic visibility, racing writes and one order for all readers."""

import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import pairwise

import pytest

from tests.support.alliances import WITH_AND_WITHOUT_MYSQL, AllianceBuilder, create_item_alliance

pytestmark = WITH_AND_WITHOUT_MYSQL


@contextmanager
def record_reads(cluster, peers, sql):
    """Yield a set that collects each result of `sql`, read over HTTP and directly from the databases."""
    results, finished = set(), threading.Event()

    def read_repeatedly(peer):
        with cluster.connect_database(peer) as connection:
            while not finished.is_set():
                results.add(tuple(cluster.query_rows(peer, sql)))
                for _ in range(20):
                    results.add(tuple(connection.execute(sql)))
                    finished.wait(0.0005)

    with ThreadPoolExecutor(len(peers)) as pool:
        readers = pool.map(read_repeatedly, peers)
        try:
            yield results
        finally:
            finished.set()
        list(readers)


def run_concurrently(function, arguments):
    with ThreadPoolExecutor(12) as pool:
        return list(pool.map(function, arguments))


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    return start_module_alliance(create_item_alliance("ab", "bc", "cd", "db"))


@pytest.fixture
def cluster(module_cluster):
    module_cluster.commit_transaction("a", "DELETE FROM item WHERE id > 10", "UPDATE item SET value = 0")
    yield module_cluster
    module_cluster.assert_copies_equal()


def test_p2_no_reader_sees_part_of_a_transfer(cluster):
    generator = random.Random(1)
    transfers = [(generator.choice("abcd"), *generator.sample(range(1, 11), 2)) for _ in range(80)]

    def commit_transfer(transfer):
        origin, source_id, target_id = transfer
        cluster.commit_transaction(
            origin,
            f"UPDATE item SET value = value - 1 WHERE id = {source_id}",
            f"UPDATE item SET value = value + 1 WHERE id = {target_id}",
        )

    with record_reads(cluster, "abcd", "SELECT value FROM item ORDER BY id") as results:
        run_concurrently(commit_transfer, transfers)

    assert len(results) > 1
    assert {sum(value for (value,) in rows) for rows in results} == {0}
    expected_values = Counter(target_id for _, _, target_id in transfers)
    expected_values.subtract(source_id for _, source_id, _ in transfers)
    assert Counter(dict(cluster.query_rows("d", "SELECT id, value FROM item"))) == expected_values


def test_p3_racing_bookings_have_exactly_one_winner(cluster):
    bookings = [
        (vehicle, rider, origin) for vehicle in range(1, 11) for rider, origin in enumerate("abcdad", 1)
    ]

    def book_vehicle(booking):
        vehicle, rider, origin = booking
        sql = "UPDATE item SET value = :rider WHERE id = :vehicle AND value = 0"
        statement = {"sql": sql, "parameters": {"rider": rider, "vehicle": vehicle}, "expected_row_count": 1}
        return cluster.submit_transaction(origin, statement)["status"]

    statuses = run_concurrently(book_vehicle, bookings)

    assert Counter(statuses) == {"committed": 10, "rejected": 50}
    winners = [
        booking[:2] for booking, status in zip(bookings, statuses, strict=True) if status == "committed"
    ]
    assert cluster.query_all_peers("SELECT * FROM item ORDER BY id") == dict.fromkeys("abcd", winners)


def test_p3_increments_of_one_row_return_consecutive_values(cluster):
    sql = "UPDATE item SET value = value + 1 WHERE id = 1 RETURNING value"
    outcomes = run_concurrently(lambda origin: cluster.commit_transaction(origin, sql), "abcd" * 30)
    assert sorted(outcome["results"][0]["rows"][0][0] for outcome in outcomes) == list(range(1, 121))


def test_p3_claims_of_the_first_free_row_get_distinct_rows(cluster):
    sql = "UPDATE item SET value = 1 WHERE id = (SELECT min(id) FROM item WHERE value = 0) RETURNING id"
    outcomes = run_concurrently(lambda origin: cluster.commit_transaction(origin, sql), "abcd" * 4)
    assert sorted(row[0] for outcome in outcomes for row in outcome["results"][0]["rows"]) == list(
        range(1, 11)
    )


def test_p3_predicate_reads_prevent_write_skew(cluster):
    def insert_below_limit(item_id):
        sql = f"INSERT INTO item SELECT {item_id}, 1 WHERE (SELECT sum(value) FROM item) < 3"
        return cluster.commit_transaction("abcd"[item_id % 4], sql)["results"][0]["row_count"]

    assert sum(run_concurrently(insert_below_limit, range(20, 44))) == 3
    assert cluster.query_rows("c", "SELECT sum(value) FROM item") == [(3,)]


def test_p3_readers_at_different_peers_see_unrelated_commits_in_one_order(start_alliance):
    writers, readers = "abc", "xy"
    schemas = {
        name: f"CREATE TABLE {name} (id INTEGER PRIMARY KEY, value BIGINT); INSERT INTO {name} VALUES (1, 0);"
        for name in writers
    }
    alliance = AllianceBuilder()
    for name in readers:
        alliance.add_peer(name, "".join(schemas.values()))
    for name in writers:
        alliance.add_peer(name, schemas[name])
        alliance.add_group(name + readers, dict.fromkeys(name + readers, f"SELECT id, value FROM {name}"))
    cluster = start_alliance(alliance)

    def increment_repeatedly(name):
        for _ in range(60):
            cluster.commit_transaction(name, f"UPDATE {name} SET value = value + 1 WHERE id = 1")

    with record_reads(cluster, readers, "SELECT a.value, b.value, c.value FROM a, b, c") as results:
        run_concurrently(increment_repeatedly, writers)

    # Of two prefixes of one order, one contains the other.
    states = sorted(state for (state,) in results)
    assert len(states) > 1
    assert [pair for pair in pairwise(states) if any(map(int.__gt__, *pair))] == []
