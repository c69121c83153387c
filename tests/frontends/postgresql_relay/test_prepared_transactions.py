"""Transactions that write both managed and unmanaged tables."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import (
    REJECTED_VALUE,
    get_result,
    get_values,
    pause_witnesses,
    wait_until_locked,
)
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import create_replicated_alliance, open_client, wait_until_in_sync

WRITE_BOTH = "INSERT INTO cache VALUES (1); UPDATE item SET value = value + {} WHERE id = 1"
DELETE_LAST_POSITION = """DELETE FROM dejima_internal.commits
WHERE position = (SELECT max(position) FROM dejima_internal.commits)"""
TRIGGERS_QUERY = "SELECT tgname FROM pg_trigger WHERE tgrelid = 'note'::regclass AND tgname ~ '^dejima_'"
PREPARED_QUERY = "SELECT owner::text FROM pg_prepared_xacts WHERE database = current_database()"


@pytest.fixture
def cluster(cluster):
    cluster.query_database("a", "DELETE FROM cache RETURNING id")
    yield cluster
    assert cluster.query_database("a", f"{PREPARED_QUERY} UNION TABLE dejima_internal.prepared_commits") == []


def get_state(cluster):
    return cluster.query_database("a", "TABLE cache"), get_values(cluster)


@pytest.mark.parametrize("write", ["INSERT INTO cache VALUES (1)", "SELECT add_cache(1)"])
@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_both_kinds_of_table_commit_or_are_rejected_together(cluster, connect, write, level):
    connection = connect()
    for value, expected in ((REJECTED_VALUE, ("23000", [], (0, 0, 0))), (5, ("COMMIT", [(1,)], (5, 5, 5)))):
        connection.execute(
            f"BEGIN ISOLATION LEVEL {level}; {write}; UPDATE item SET value = {value} WHERE id = 1"
        )
        assert (get_result(connection, "COMMIT"), *get_state(cluster)) == expected
    versions_query = "SELECT xmin::text FROM cache UNION SELECT xmin::text FROM item WHERE id = 1"
    assert len(get_result(connection, versions_query)) == 1


@pytest.mark.parametrize(
    "other_write", ["", "INSERT INTO note VALUES (1)", "INSERT INTO note SELECT generate_series(1, 5000)"]
)
def test_idempotency_key_covers_unmanaged_rows(connect, other_write):
    connection = connect()
    for _ in range(2):
        connection.execute(f"SET dejima.idempotency_key = 'key {other_write}'")
        connection.execute(f"INSERT INTO cache SELECT count(*) FROM cache; {other_write}")
    assert get_result(connection, "TABLE cache") == [(0,)]


def test_new_table_with_the_name_of_a_managed_one_keeps_its_row(cluster, connect):
    connection = connect()
    with cluster.connect_database("a") as direct:
        direct.execute("CREATE SCHEMA tenant CREATE TABLE note (id int) GRANT ALL ON note TO PUBLIC")
        direct.execute("GRANT USAGE ON SCHEMA tenant TO PUBLIC")
        connection.execute("INSERT INTO tenant.note VALUES (1); UPDATE item SET value = 1 WHERE id = 1")
        rows = get_result(direct, "TABLE tenant.note")
        direct.execute("DROP SCHEMA tenant CASCADE")
    assert (rows, get_values(cluster)) == ([(1,)], (1, 1, 1))


@pytest.mark.parametrize("effect", ["INSERT INTO cache VALUES (1)", "NOTIFY events"])
def test_large_serializable_transaction_commits_in_its_backend(connect, effect):
    connection, insertion = connect(), "INSERT INTO note SELECT generate_series(1, 5000)"
    connection.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {insertion}; {effect}")
    assert get_result(connection, "COMMIT") == "COMMIT"
    assert get_result(connection, "SELECT count(*) FROM note") == [(5000,)]


@pytest.mark.parametrize("effect", ["NOTIFY events", "CREATE TEMP TABLE staging ()"])
def test_refusal_names_the_table_and_both_remedies(cluster, connect, effect):
    with pytest.raises(
        psycopg.errors.FeatureNotSupported, match=r"table cache.* cannot PREPARE.*managed_tables.* or"
    ):
        connect().execute(f"{WRITE_BOTH.format(1)}; {effect}")
    assert get_state(cluster) == ([], (0, 0, 0))


@pytest.mark.parametrize("lock", ["LOCK note IN SHARE MODE", "LOCK archive.first_items", "TRUNCATE cache"])
def test_lock_that_would_block_a_restart_is_not_prepared(cluster, connect, lock):
    result = get_result(connect(), f"BEGIN; {lock}; {WRITE_BOTH.format(1)}; COMMIT")
    assert (result, *get_state(cluster)) == ("0A000", [], (0, 0, 0))


def test_serializable_read_of_an_unmanaged_table_cannot_lose_a_setting(cluster, connect):
    connection, begin = connect(), "BEGIN ISOLATION LEVEL SERIALIZABLE"
    connection.execute(f"{begin}; TABLE cache; UPDATE item SET value = 1 WHERE id = 1; SET app.level = 2")
    with ThreadPoolExecutor() as pool, pause_witnesses(cluster), cluster.connect_database("a") as direct:
        result = pool.submit(get_result, connection, "COMMIT")
        wait_until(lambda: cluster.query_database("a", PREPARED_QUERY))
        assert get_result(direct, f"{begin}; TABLE item; INSERT INTO cache VALUES (1); COMMIT") == "40001"
    assert (result.result(), get_result(connection, "SHOW app.level")) == ("COMMIT", [("2",)])


@pytest.mark.parametrize("clause", ["OFFSET 1 FOR UPDATE", "FOR UPDATE SKIP LOCKED"])
def test_hazard_45_peer_locks_cover_the_rows_that_a_prepared_transaction_did_not_return(
    cluster, connect, clause
):
    query = f"SELECT id FROM driver WHERE rating IS NULL ORDER BY id LIMIT 1 {clause}"
    other = connect(options="-c lock_timeout=20ms")
    with ThreadPoolExecutor() as pool, pause_witnesses(cluster):
        earlier = pool.submit(
            cluster.commit_transaction,
            "a",
            "UPDATE driver SET license = 3 WHERE id = 1",
            "INSERT INTO task VALUES (1, 1)",
        )
        wait_until_locked(connect, "task")
        wait([later := pool.submit(connect().execute, f"{query}; {WRITE_BOTH.format(1)}")], timeout=0.2)
        assert cluster.query_database("a", PREPARED_QUERY) == []
    earlier.result(), later.result()
    with ThreadPoolExecutor() as pool, pause_witnesses(cluster):
        pool.submit(connect().execute, f"{query}; DELETE FROM cache; {WRITE_BOTH.format(1)}")
        wait_until(lambda: cluster.query_database("a", PREPARED_QUERY))
        assert get_result(other, "INSERT INTO driver VALUES (9)") == "55P03"
    assert get_state(cluster) == ([(1,)], (2, 2, 2))


def test_hazard_46_transaction_of_a_clients_role_commits_without_its_backend(cluster, connect):
    [(peer_role,)] = get_result(connect(), "SELECT current_user")
    with cluster.connect_database("a") as direct:
        direct.execute(f"CREATE USER clerk PASSWORD 'secret' ROLE {peer_role}")
        direct.execute("GRANT ALL ON cache, item TO clerk; GRANT CONNECT ON DATABASE a TO clerk")
        connection = connect(user="clerk", password="secret")
        with ThreadPoolExecutor() as pool, pause_witnesses(cluster):
            pool.submit(get_result, connection, WRITE_BOTH.format(1))
            wait_until(lambda: cluster.query_database("a", PREPARED_QUERY))
            direct.execute(
                f"SELECT pg_terminate_backend({connection.info.backend_pid}); REVOKE clerk FROM {peer_role}"
            )
    wait_until(lambda: get_state(cluster) == ([(1,)], (1, 1, 1)))


@pytest.mark.parametrize("change", [None, "trigger", "table", "exemption"])
@pytest.mark.parametrize(("is_decided", "expected"), [(True, ([(1,)], (1, 1, 1))), (False, ([], (0, 0, 0)))])
def test_restart_resolves_a_prepared_transaction_as_the_witnesses_decide(
    cluster, connect, is_decided, expected, change
):
    with ThreadPoolExecutor() as pool:
        for name in cluster.manifest.witnesses:
            cluster.pause_node(name)
        pool.submit(get_result, connect(), WRITE_BOTH.format(1))
        wait_until(lambda: cluster.query_database("a", PREPARED_QUERY))
        cluster.commit_transaction("a", "INSERT INTO note VALUES (1)")  # The commit record has left by now.
        cluster.pause_node("a")
        for name in cluster.manifest.witnesses:
            cluster.resume_node(name) if is_decided else cluster.kill_node(name)
        wait_until(lambda: cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(is_decided,)])
        cluster.kill_node("a")
    assert "still prepared" in run_command("peer", "uninstall", cluster.directory, "a").stderr
    file = cluster.directory / "peers/a/peer.toml"
    file.write_text((text := file.read_text()).replace('"cache"', '"cache", "note"'))
    start = run_command("cluster", "up", cluster.directory)
    file.write_text(text)
    assert "managed tables cannot change" in start.stderr
    if change == "exemption":
        assert not cluster.query_database("a", TRIGGERS_QUERY.replace("note", "cache"))
        file.write_text(text.replace('"cache",', "").replace('"cache"', ""))
        cluster.start_all_nodes()
        wait_until(lambda: cluster.query_database("a", TRIGGERS_QUERY.replace("note", "cache")))
        cluster.kill_node("a")
        file.write_text(text)
    if change == "table":
        with cluster.connect_database("a") as direct:
            [owner] = direct.execute(PREPARED_QUERY).fetchone()
            direct.execute(
                f"CREATE TABLE added_{is_decided} (id int); ALTER TABLE added_{is_decided} OWNER TO {owner}"
            )
        cluster.start_all_nodes()
        wait_until(lambda: cluster.query_database("a", TRIGGERS_QUERY.replace("note", f"added_{is_decided}")))
    if change == "trigger":  # As after an upgrade. Replacing it locks all managed tables.
        with cluster.connect_database("a") as direct:
            [name] = direct.execute(f"{TRIGGERS_QUERY} LIMIT 1").fetchone()
            direct.execute(f"ALTER TRIGGER {name} ON note RENAME TO dejima_outdated")
    cluster.start_all_nodes()
    wait_until(lambda: ("dejima_outdated",) not in cluster.query_database("a", TRIGGERS_QUERY))
    cluster.start_all_nodes()
    cluster.commit_when_available("a", "UPDATE item SET value = value + 0")
    assert get_state(cluster) == expected


def test_server_without_prepared_transactions_refuses_with_the_setting(start_alliance, postgresql_url):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url, managed_tables="shared"))
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        with pytest.raises(
            psycopg.errors.FeatureNotSupported, match=r"note.*managed_tables.*max_prepared_transactions"
        ):
            connection.execute("INSERT INTO note VALUES (1); UPDATE item SET value = 1")
        assert get_result(connection, "SELECT id FROM note UNION SELECT value FROM item") == [(0,)]


def test_promoted_standby_resolves_the_prepared_transaction(start_alliance):
    cluster = start_alliance(create_replicated_alliance(database="postgresql", managed_tables="shared"))
    primary = wait_until_in_sync(cluster)
    with cluster.connect_database("a") as direct, ThreadPoolExecutor() as pool:
        connection = psycopg.connect(cluster.manifest.nodes[primary].sql_url, autocommit=True)
        with closing(connection), pause_witnesses(cluster):
            write = pool.submit(
                get_result, connection, "INSERT INTO note VALUES (1); UPDATE item SET value = value + 1"
            )
            wait_until(lambda: get_result(direct, PREPARED_QUERY))
            cluster.get_status(primary)
            cluster.kill_node(primary)
            write.result()
        with open_client(cluster) as client:
            client.execute_statement("UPDATE item SET value = value + 10")
        query = "SELECT DISTINCT value, (SELECT count(*) FROM note) FROM item"
        assert (get_result(direct, query), get_result(direct, PREPARED_QUERY)) in [
            ([(11, 1)], []),
            ([(10, 0)], []),
        ]
        assert cluster.query_rows("b", "SELECT DISTINCT value FROM item") == get_result(
            direct, "SELECT max(value) FROM item"
        )


def test_restart_rolls_back_an_aborted_transaction_before_it_replays(cluster, connect):
    connection = connect()
    connection.execute("INSERT INTO note VALUES (1)")
    [(role, database_oid)] = get_result(
        connection, "SELECT current_user, oid FROM pg_database WHERE datname = 'a'"
    )
    cluster.kill_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(f"GRANT {role} TO SESSION_USER; SET ROLE {role}")
        direct.execute("SET session_replication_role = replica; SET dejima.is_replay = on")
        direct.execute(f"DELETE FROM note; {DELETE_LAST_POSITION}")
        direct.execute(
            f"BEGIN; INSERT INTO note VALUES (1, 'x'); PREPARE TRANSACTION 'dejima:{database_oid}:a-0-1'"
        )
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT id, body FROM note") == [(1, None)]


def test_restart_between_commit_prepared_and_its_position_replays_no_row(cluster, connect):
    connection = connect()
    connection.execute("INSERT INTO note VALUES (1); INSERT INTO cache VALUES (1)")
    [transaction_id] = get_result(connection, "SHOW dejima.last_transaction_id")
    cluster.kill_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(DELETE_LAST_POSITION)
        direct.execute("INSERT INTO dejima_internal.prepared_commits VALUES (%s)", transaction_id)
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT note.id, cache.id FROM note, cache") == [(1, 1)]
