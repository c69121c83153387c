"""A read-only block reads one snapshot and takes no locks, at both kinds of member."""

import asyncio
from contextlib import ExitStack, closing
from types import SimpleNamespace

import psycopg
import pytest

from dejima.frontends import snapshots
from dejima.model.transactions import RefusalError, Statement
from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command
from tests.support.members import Member

INCREMENT = "UPDATE item SET value = value + 1 WHERE id IN (1, 2)"
FIRST_QUERY = "SELECT value FROM item WHERE id = 1"
SECOND_QUERY = "SELECT value FROM ab_item WHERE id = 2"
SLOW_QUERY = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {})
SELECT value FROM item WHERE id = 2 AND 0 < (SELECT count(*) FROM n)"""


@pytest.fixture(scope="module")
def alliance_directory(tmp_path_factory):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = "postgresql"
    return alliance.write_directory(tmp_path_factory.mktemp("snapshots"))


@pytest.fixture(scope="module")
def read_tokens(alliance_directory):
    return {
        peer: run_command("token", "create", alliance_directory, peer, "--read-only").stdout.strip()
        for peer in "ab"
    }


@pytest.fixture(scope="module")
def cluster(start_module_alliance, alliance_directory, read_tokens):
    return start_module_alliance(alliance_directory)


@pytest.fixture(params="ab", ids=["sqlite", "postgresql"])
def connect(request, cluster, read_tokens):
    with ExitStack() as stack:

        def open_connection(*, is_read_token):
            options = {"password": read_tokens[request.param]} if is_read_token else {}
            url = cluster.manifest.peers[request.param].sql_url
            return stack.enter_context(closing(psycopg.connect(url, autocommit=True, **options)))

        yield open_connection


@pytest.mark.parametrize(
    ("is_read_token", "opening"),
    [
        (False, ["BEGIN READ ONLY"]),
        (False, ["BEGIN", "SET TRANSACTION READ ONLY"]),
        (False, ["BEGIN; SET transaction_read_only = on; SAVEPOINT s"]),
        (False, ["SET default_transaction_read_only = on", "BEGIN"]),
        (True, ["BEGIN"]),
        (True, ["SET application_name = 'report'; START TRANSACTION"]),
        (True, ["BEGIN ISOLATION LEVEL REPEATABLE READ"]),
    ],
)
def test_read_only_block_sees_all_or_none_of_a_cascade(cluster, connect, is_read_token, opening):
    connection = connect(is_read_token=is_read_token)
    for sql in opening:
        connection.execute(sql)
    [(value,)] = get_result(connection, FIRST_QUERY)

    cluster.commit_transaction("a", INCREMENT)

    assert get_result(connection, SECOND_QUERY) == [(value,)]
    assert get_result(connection, SLOW_QUERY.format(100_000)) == [(value,)]
    assert get_result(connection, "SHOW transaction_isolation") == [("repeatable read",)]
    assert get_result(connection, "COMMIT") == "COMMIT"
    assert get_result(connection, SECOND_QUERY) == [(value + 1,)]
    assert get_result(connection, f"BEGIN READ ONLY; {FIRST_QUERY}") == "BEGIN"
    assert get_result(connection, SECOND_QUERY) == [(value + 1,)]


@pytest.mark.parametrize(
    ("is_read_token", "opening"),
    [
        (False, ["BEGIN", "SELECT set_config('application.tenant', '7', true)", "SET TRANSACTION READ ONLY"]),
        (False, ["BEGIN", "SAVEPOINT s", "RELEASE s", "SET TRANSACTION READ ONLY"]),
        (False, ["SELECT 1; BEGIN READ ONLY"]),
        (True, ["SELECT 1; BEGIN"]),
        (True, ["BEGIN", "SELECT 1", "SET TRANSACTION READ ONLY"]),
        (True, [f"SET application_name = 'report'; {SECOND_QUERY}; BEGIN READ ONLY"]),
        (True, ["BEGIN; COMMIT; SELECT 1; BEGIN"]),
    ],
)
def test_late_read_only_block_never_sees_half_a_cascade(cluster, read_tokens, is_read_token, opening):
    options = {"password": read_tokens["b"]} if is_read_token else {}
    url = cluster.manifest.peers["b"].sql_url
    with closing(psycopg.connect(url, autocommit=True, **options)) as connection:
        for has_conflict in (False, True):
            for sql in opening:
                connection.execute(sql)
            rows = get_result(connection, FIRST_QUERY)
            if has_conflict:
                cluster.commit_transaction("a", INCREMENT)
                assert get_result(connection, SECOND_QUERY) in (rows, "40001")
            else:
                assert get_result(connection, SECOND_QUERY) == rows
                assert get_result(connection, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("connect", ["b"], indirect=True)
def test_pipeline_of_a_read_only_token_begins_no_block_without_one_snapshot(connect):
    connection = connect(is_read_token=True)
    with connection.pipeline():
        connection.execute(FIRST_QUERY)
        connection.execute("BEGIN")
    assert get_result(connection, "SHOW transaction_isolation") == [("repeatable read",)]
    connection.execute("COMMIT")

    with pytest.raises(psycopg.errors.FeatureNotSupported, match="send Sync"), connection.pipeline():
        connection.execute(FIRST_QUERY).fetchall()  # This sends Flush.
        connection.execute("BEGIN")


@pytest.mark.parametrize("connect", ["b"], indirect=True)
def test_default_access_mode_does_not_apply_within_its_query_string(cluster, connect):
    with cluster.connect_database("b") as direct_connection:
        direct_connection.autocommit = True
        for connection in (direct_connection, connect(is_read_token=False)):
            connection.execute("SET default_transaction_read_only = on; BEGIN")
            assert get_result(connection, "SHOW transaction_read_only") == [("off",)]


@pytest.mark.parametrize("is_read_token", [False, True])
def test_block_that_names_read_committed_sees_later_commits(cluster, connect, is_read_token):
    connection = connect(is_read_token=is_read_token)
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
    [(value,)] = get_result(connection, FIRST_QUERY)
    cluster.commit_transaction("a", INCREMENT)
    assert get_result(connection, SECOND_QUERY) == [(value + 1,)]


def test_read_only_token_keeps_a_serializable_default_and_takes_no_locks(connect):
    connection = connect(is_read_token=True)
    connection.execute("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE")
    connection.execute("BEGIN")
    rows = get_result(connection, FIRST_QUERY)
    assert get_result(connection, "SHOW transaction_isolation") == [("serializable",)]
    assert get_result(connect(is_read_token=False), f"{FIRST_QUERY} FOR UPDATE NOWAIT") == rows


def test_snapshot_survives_a_canceled_query(cluster, connect):
    connection = connect(is_read_token=True)
    connection.execute("SET statement_timeout = 200")
    connection.execute("BEGIN")
    rows = get_result(connection, FIRST_QUERY)
    connection.execute("SAVEPOINT s")
    cluster.commit_transaction("a", INCREMENT)
    assert get_result(connection, SLOW_QUERY.format(10**9)) == "57014"
    connection.execute("ROLLBACK TO s")
    assert get_result(connection, SECOND_QUERY) == rows


def test_query_before_begin_does_not_fail_the_block(connect):
    connection = connect(is_read_token=True)
    connection.execute(f"{FIRST_QUERY}; BEGIN")
    assert get_result(connection, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("limit_name", ["MAX_WAL_BYTES", "MAX_SNAPSHOT_SECONDS"])
def test_expired_snapshot_is_valid_until_the_next_commit(tmp_path, monkeypatch, limit_name):
    monkeypatch.setattr(snapshots, limit_name, 0)
    monkeypatch.setattr(snapshots, "CHECK_INTERVAL_SECONDS", 0)
    count_query = Statement("SELECT count(*) FROM note")

    async def read_snapshot(member):
        service = SimpleNamespace(name="a", rules_version=0, open_reader=member.database.open_reader)
        with closing(snapshots.SnapshotPool(service, 1)) as pool:
            snapshot = pool.open_snapshot()
            for _ in range(2):
                assert snapshot.execute_query(count_query, 5).rows == [(0,)]
                await asyncio.sleep(0.01)
            member.commit_statements("INSERT INTO note VALUES (1)")
            with pytest.raises(RefusalError, match="snapshot has expired"):
                snapshot.execute_query(count_query, 5)

    with closing(
        Member(f"sqlite:///{tmp_path}/member.db", "CREATE TABLE note (id INTEGER PRIMARY KEY)")
    ) as member:
        asyncio.run(read_snapshot(member))


@pytest.mark.parametrize("connect", ["b"], indirect=True)
@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_chained_block_that_becomes_read_only_sees_none_of_a_later_cascade(cluster, connect, ending):
    connection = connect(is_read_token=False)
    for sql in ("BEGIN", f"{ending} AND CHAIN", "SET TRANSACTION READ ONLY"):
        connection.execute(sql)
    rows = get_result(connection, FIRST_QUERY)
    cluster.commit_transaction("a", INCREMENT)
    assert get_result(connection, SECOND_QUERY) == rows
