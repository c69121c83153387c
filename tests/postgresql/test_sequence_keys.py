"""The sequence of a shared key never makes a write fail on a key that another member has inserted."""

from contextlib import closing

import psycopg
import pytest

from tests.sessions.member import get_result
from tests.support.alliances import ITEM_VIEW, AllianceBuilder

INSERT = "INSERT INTO item (value) SELECT generate_series(1, {})"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = AllianceBuilder()
    alliance.add_peer("a", "CREATE TABLE item (id serial PRIMARY KEY, value bigint)", database="postgresql")
    alliance.add_peer("b", "CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT)")
    alliance.add_group("ab", dict.fromkeys("ab", ITEM_VIEW))
    return start_module_alliance(alliance)


@pytest.fixture
def connection(cluster):
    with closing(psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True)) as connection:
        yield connection


def generate_key(cluster):
    return cluster.commit_transaction("a", f"{INSERT.format(1)} RETURNING id")["results"][0]["rows"][0][0]


def insert_distant_keys(cluster, distances):
    """Have b insert keys at `distances` from the sequence of a, which must keep to its own range."""
    last_key = generate_key(cluster)
    cluster.commit_transaction(
        "b", f"INSERT INTO item (id) VALUES ({'), ('.join(str(last_key + each) for each in distances)})"
    )
    assert generate_key(cluster) == last_key + 1


@pytest.mark.parametrize("distances", [[300], [*range(300, 700), 1000]], ids=["one_key", "two_runs"])
@pytest.mark.parametrize(("port", "row_count"), [("http", 700), ("sql", 700), ("http", 12_000)])
def test_one_statement_passes_distant_keys(cluster, connection, port, row_count, distances):
    insert_distant_keys(cluster, [each + row_count - 700 for each in distances])
    [(old_count,)] = cluster.query_rows("b", "SELECT count(*) FROM item")

    if port == "http":
        cluster.commit_transaction("a", INSERT.format(row_count))
    else:
        connection.execute(INSERT.format(row_count))

    assert cluster.query_rows("b", "SELECT count(*) FROM item") == [(old_count + row_count,)]


def test_interactive_transactions_pass_distant_keys(cluster, connection):
    insert_distant_keys(cluster, range(400, 900, 7))
    for _ in range(20):
        with connection.transaction():
            assert get_result(connection, f"{INSERT.format(50)} ON CONFLICT DO NOTHING") == "INSERT 0 50"


def test_explicit_duplicate_is_still_refused(cluster, connection):
    sql = f"INSERT INTO item VALUES ({generate_key(cluster)}, 0)"
    assert cluster.submit_transaction("a", sql)["error"]["code"] == "unique_violation"
    assert get_result(connection, sql) == "23505"
    connection.execute("BEGIN")
    assert get_result(connection, sql) == "23505"


def test_insert_under_a_table_lock_commits(connection):
    with connection.transaction():
        connection.execute("LOCK item")
        assert get_result(connection, INSERT.format(100)) == "INSERT 0 100"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an interactive transaction cannot run again")
def test_large_interactive_transaction_passes_a_distant_key(cluster, connection):
    insert_distant_keys(cluster, [300])
    connection.execute("BEGIN")
    assert get_result(connection, INSERT.format(700)) == "INSERT 0 700"
