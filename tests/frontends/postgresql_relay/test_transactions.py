"""Isolation, commits and guards of the sessions of a PostgreSQL member."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import REJECTED_VALUE, get_result, get_values
from tests.support.clusters import run_command, wait_until

SET_KEY = "SELECT set_config('dejima.idempotency_key', %s, false)"
INCREMENT = "UPDATE item SET value = value + 100 WHERE id = 1 RETURNING value"


def list_payloads(connection):
    return [notification.payload for notification in connection.notifies(timeout=0.1)]


@pytest.mark.parametrize("effect", ["SELECT 1", "NOTIFY events"])
def test_hazard_43_change_that_returns_to_its_session_commits(cluster, connect, effect):
    connection = connect()
    with connection.transaction():
        connection.execute("SELECT value FROM item WHERE id = %s FOR UPDATE", [1])
        connection.execute(f"{INCREMENT}; {effect}")
    assert get_values(cluster) == (100, 100, 100)


def test_rejection_undoes_notifications_settings_and_temporary_rows(cluster, connect):
    connection = connect()
    connection.execute("LISTEN events; CREATE TEMP TABLE staging (id int); SET app.level = 1")
    connection.execute(
        "BEGIN; INSERT INTO event VALUES (1); INSERT INTO staging VALUES (1); SET app.level = 2"
    )
    connection.execute(f"UPDATE item SET value = {REJECTED_VALUE} WHERE id = 1")

    assert get_result(connection, "COMMIT") == "23000"
    assert get_result(connection, "SELECT count(*), current_setting('app.level') FROM staging") == [(0, "1")]
    assert (list_payloads(connection), get_values(cluster)) == ([], (0, 0, 0))


def test_read_from_an_outdated_snapshot_is_a_conflict(cluster, connect):
    connection = connect()
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connection.execute("SELECT 1")
    cluster.commit_transaction(
        "b", "UPDATE item SET value = 1 + (SELECT value FROM item WHERE id = 2) WHERE id = 1"
    )
    assert get_result(connection, "SELECT value FROM item WHERE id = 1") == "40001"


@pytest.mark.parametrize(
    ("setup", "read", "table"),
    [
        ("", "SELECT value FROM item WHERE id = {}", "item"),
        ("", "SELECT get_value({})", "item"),
        ("", "SELECT value FROM forward_item WHERE id = {}", "item"),
        ("", "SELECT item.value FROM archive.item AS link JOIN item USING (id) WHERE link.id = {}", "item"),
        ("", "DECLARE items CURSOR FOR SELECT get_value({}); FETCH items", "item"),
        ("", "DO 'BEGIN PERFORM value FROM item WHERE id = {}; END'", "item"),
        ("", "CREATE TEMP TABLE copy AS SELECT value FROM item WHERE id = {}", "item"),
        ("PREPARE query AS SELECT value FROM item WHERE id = $1", "EXECUTE query ({})", "item"),
        ("", "SELECT value FROM archive.first_items WHERE id = {}", "archive.item"),
        ("SET search_path = archive", "SELECT value FROM item WHERE id = {}", "archive.item"),
        ("CREATE TEMP VIEW job AS TABLE item", "SELECT * FROM job WHERE id = {}", "item"),
    ],
)
def test_write_skew_commits_once(connect, setup, read, table):
    def finish_transaction(item_id):
        get_result(connections[item_id], f"UPDATE {table} SET value = 1 WHERE id = {3 - item_id}")
        return get_result(connections[item_id], "COMMIT")

    connections = {1: connect(), 2: connect()}
    for item_id, connection in connections.items():
        connection.execute(setup)
        connection.execute(f"BEGIN; {read.format(item_id)}")
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(finish_transaction, connections)).count("COMMIT") == 1


def test_peer_repeats_one_shot_transactions_that_conflict(cluster, connect):
    def add_values(index):
        first, second = (1, 2) if index % 2 else (2, 1)
        statements = [f"UPDATE item SET value = value + 100 WHERE id = {each}" for each in (first, second)]
        connection = connect()
        for _ in range(10):
            connection.execute("; ".join(statements)) if index else cluster.commit_transaction(
                "b", *statements
            )

    with ThreadPoolExecutor(5) as pool:
        list(pool.map(add_values, range(5)))
    assert get_values(cluster, 1) == get_values(cluster, 2) == (5000, 5000, 5000)


def test_workers_claim_each_job_once_without_conflicts(connect):
    def claim_jobs(worker):
        connection, job_ids = connect(), []
        while True:
            with connection.transaction():
                query = "SELECT id FROM job WHERE worker IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
                if (row := connection.execute(query, binary=worker % 2).fetchone()) is None:
                    return job_ids
                connection.execute("UPDATE job SET worker = %s WHERE id = %s", [worker, *row])
            job_ids += row

    connect().execute("INSERT INTO job SELECT generate_series(0, 47)")
    with ThreadPoolExecutor(4) as pool:
        assert sorted(job_id for job_ids in pool.map(claim_jobs, range(4)) for job_id in job_ids) == list(
            range(48)
        )


def test_wait_for_a_row_lock_ends_by_timeout_cancellation_or_commit(connect):
    holder, waiter, query = connect(), connect(), "SELECT value FROM item WHERE id = 1 FOR UPDATE"
    holder.execute(f"BEGIN; {INCREMENT}")
    assert get_result(waiter, f"{query} NOWAIT") == "55P03"
    assert get_result(connect(options="-c lock_timeout=50ms"), query) == "55P03"
    with ThreadPoolExecutor() as pool:
        for end_wait, expected in ((waiter.cancel, "57014"), (holder.commit, [(100,)])):
            result = pool.submit(get_result, waiter, query)
            assert not wait([result], timeout=0.2).done
            end_wait()
            assert result.result() == expected


def test_deadlock_through_an_advisory_lock_is_resolved(connect):
    first, second = connect(), connect()
    first.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    second.execute(f"BEGIN; {INCREMENT}")
    with ThreadPoolExecutor() as pool:
        results = pool.map(get_result, (first, second), (INCREMENT, "SELECT pg_advisory_xact_lock(1)"))
        assert list(results) == ["40001", [("",)]]


@pytest.mark.parametrize("sql", ["SELECT 1", "SELECT pg_sleep(60)"])
def test_session_that_blocks_another_member_is_aborted(cluster, connect, sql):
    connection = connect()
    connection.execute(f"BEGIN; {INCREMENT}; SAVEPOINT one")
    with ThreadPoolExecutor() as pool:
        pool.submit(get_result, connection, sql)
        cluster.commit_transaction("b", "UPDATE item SET value = 7 WHERE id = 1")

    results = [get_result(connection, sql) for sql in ("ROLLBACK TO one", "SELECT 1", "COMMIT", INCREMENT)]
    assert results == ["ROLLBACK", "40001", "40001", [(107,)]]


def test_held_cursor_cannot_write_after_the_vote(cluster, connect):
    connection = connect()
    connection.execute(f"BEGIN; {INCREMENT}; SELECT hold_cursor('SELECT add_note(1)')")
    with pytest.raises(psycopg.errors.TransactionResolutionUnknown, match="rows are committed"):
        connection.execute("COMMIT")
    assert (get_values(cluster), get_result(connection, "TABLE note")) == ((100, 100, 100), [])


@pytest.mark.parametrize("phase", ["vote", "commit"])
def test_hazard_49_backend_that_ends_during_its_commit_leaves_the_change_once(cluster, connect, phase):
    connection = connect()
    process_id = connection.info.backend_pid
    connection.execute(f"BEGIN; {INCREMENT}; INSERT INTO note VALUES (1)")
    connection.execute("SELECT hold_cursor('SELECT pg_sleep(0.9)')")
    condition = "wait_event = 'PgSleep'" if phase == "commit" else "query LIKE 'RELEASE%'"
    terminate = (
        f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {process_id} AND {condition}"
    )
    if phase == "vote":
        cluster.pause_node("b")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, connection, "COMMIT")
        wait_until(lambda: cluster.query_database("a", terminate))
        cluster.resume_node("b")

    expected = ("08007", (100, 100, 100), [(1,)]) if phase == "commit" else ("40001", (0, 0, 0), [])
    assert (result.result(), get_values(cluster), cluster.query_rows("a", "SELECT id FROM note")) == expected


def test_shared_table_is_read_and_written_in_the_open_transaction(cluster, connect, read_token):
    connection = connect()
    with connection.transaction():
        connection.execute(f"SET LOCAL TimeZone = 'Asia/Tokyo'; {INCREMENT}")
        assert get_result(connection, "UPDATE forward_item SET value = value + 1 WHERE id = 1") == "UPDATE 1"
        query = "SELECT value, current_setting('TimeZone') FROM item WHERE id = 1"
        assert get_result(connection, query) == [(101, "Asia/Tokyo")]
    assert get_result(connection, "INSERT INTO forward_item VALUES (1, 0)").startswith("23")
    assert get_values(cluster) == (101, 101, 101)
    for reader in (connection, connect(), connect(password=read_token)):
        reader.execute("BEGIN; SET TRANSACTION READ ONLY")
        assert get_result(
            reader, "WITH one AS (SELECT 1 AS id) SELECT value FROM back_item NATURAL JOIN one"
        ) == [(101,)]


def test_repeated_key_returns_the_first_results_or_an_error(cluster, connect):
    connection, insert = connect(), "INSERT INTO note VALUES (%s) RETURNING id, random()"

    def run_with_key(key, sql, parameters=None):
        connection.execute(SET_KEY, [key])
        return get_result(connection, sql, parameters)

    assert run_with_key("insert", insert, [1]) == run_with_key("insert", insert, [1]) != "23505"
    assert run_with_key("insert", insert, [2]) == "42000"
    for key, sql, expected in (("count", INCREMENT[:-16], "COMMIT"), ("rows", INCREMENT, "42000")):
        for result in ("COMMIT", expected):
            run_with_key(key, f"BEGIN; {sql}")
            assert get_result(connection, "COMMIT") == result
    assert (get_values(cluster), get_result(connection, "SELECT id FROM note")) == ((200, 200, 200), [(1,)])


@pytest.mark.parametrize(
    "failure", ["INSERT INTO note VALUES (NULL)", "DROP TABLE note", "BEGIN; SELECT 1 / 0"]
)
def test_key_of_a_failed_transaction_does_not_reach_the_next(connect, failure):
    connection = connect()
    connection.execute(SET_KEY, [failure])
    get_result(connection, failure)
    connection.execute(f"ROLLBACK; {INCREMENT}")
    assert get_result(connection, "SELECT dejima_outcome(%s)", [failure]) == [(None,)]
    assert get_result(connection, "SHOW dejima.idempotency_key") == [("",)]
    assert get_result(connection, "SHOW dejima.last_transaction_id") != [("",)]


def test_session_cannot_bypass_the_peer(connect):
    connection, write = connect(), "INSERT INTO note VALUES (1)"
    expected_sqlstates = {
        "SET session_replication_role = replica": "42501",
        'SET LOCAL "Session_Replication_Role" TO replica': "42501",
        "SELECT set_config('session_replication_role', 'replica', true)": "42501",
        "SELECT set_config('session_' || 'replication_role', 'replica', true)": "0A000",
        "UPDATE pg_settings SET setting = 'replica' WHERE name LIKE 'session_rep%'": "42501",
        "DO 'BEGIN SET session_replication_role = replica; END'": "42501",
        "DO $$ BEGIN EXECUTE 'SET session_replication_role = replica'; END $$": "0A000",
        "SET dejima.is_replay = on": "42501",
        "SELECT count(*) FROM dejima_internal.commits": "42501",
        "SET search_path = 'dejima_internal'; SELECT count(*) FROM commits": "42501",
        "SELECT query_to_xml('TABLE note', true, true, '')": "42501",
        "COPY note TO PROGRAM 'true'": "42501",
        "CALL commit_note()": "2D000",
        "PREPARE TRANSACTION 'name'": "0A000",
        "ALTER TABLE note DISABLE TRIGGER USER": "0A000",
    }
    assert {
        sql: get_result(connection, f"{write}; {sql}") for sql in expected_sqlstates
    } == expected_sqlstates
    assert (
        get_result(connection, "SELECT set_config(%s, 'replica', false)", ["session_replication_role"])
        == "42501"
    )
    with pytest.raises(psycopg.OperationalError, match="cannot set session_replication_role"):
        connect(options="-c session_replication_role=replica")
    assert get_result(connection, "TABLE note") == []


def test_read_only_token_cannot_write_any_table(connect, read_token):
    connection = connect(password=read_token)
    can_reset = connection.info.server_version < 16_00_00  # Later servers refuse that themselves.
    for setup in (
        "",
        "SET default_transaction_read_only = off",
        "BEGIN READ WRITE",
        "BEGIN; RESET transaction_read_only" if can_reset else "BEGIN; SET transaction_read_only = off",
    ):
        for sql in ("INSERT INTO cache VALUES (5)", "SELECT add_note(1)", "NOTIFY events", "LOCK item"):
            connection.execute(setup)
            assert get_result(connection, sql) == "25006"
            connection.execute("ROLLBACK")


def test_contended_autocommit_writes_share_votes_and_keep_their_results(cluster, connect):
    sql = "UPDATE item SET value = value + 100 / %s WHERE id = %s RETURNING value, id, 'é'::text"

    def add_values(worker):
        connection, results = connect(), []
        for index in range(10):
            connection.execute(SET_KEY, [f"hot-{worker}-{index}"])
            row = connection.execute(sql, [1, 1], binary=worker % 2).fetchone()
            results.append((*row, *connection.execute("SHOW dejima.last_transaction_id").fetchone()))
        return results

    with ThreadPoolExecutor(6) as pool:
        first, repeated = (
            sorted(row for rows in pool.map(add_values, range(6)) for row in rows) for _ in range(2)
        )

    assert [row[:3] for row in first] == [(100 * (index + 1), 1, "é") for index in range(60)]
    assert repeated == first
    assert len({row[3].partition(".")[0] for row in first}) < 60
    assert (get_result(connect(), sql, [0, 1]), get_values(cluster)) == ("22012", (6000, 6000, 6000))


def test_commit_in_the_backend_compares_a_queried_view_with_its_state_before(cluster, connect):
    connection = connect()
    for index, (sql, expected) in enumerate(
        [
            ("INSERT INTO task VALUES (1, 1), (2, 1), (3, 2)", [(1, 2), (2, 3)]),
            (
                "UPDATE task SET id = 10 WHERE id = 1; UPDATE task SET id = 11 WHERE id = 10",
                [(1, 11), (2, 3)],
            ),
            ("DELETE FROM task WHERE id > 2", [(1, 2)]),
        ]
    ):
        connection.execute(f"{sql}; {INCREMENT}; NOTIFY events")
        assert cluster.query_rows("b", "SELECT * FROM last_task ORDER BY id") == expected
        assert get_values(cluster) == (100 * (index + 1),) * 3


def test_locking_clauses_respect_a_transaction_that_awaits_its_vote(cluster, connect):
    writer, claimer = connect(), connect()
    query = "SELECT id FROM item WHERE value = 0 ORDER BY id LIMIT 1 FOR UPDATE"
    cluster.pause_node("b")
    with ThreadPoolExecutor() as pool:
        write = pool.submit(get_result, writer, INCREMENT)
        wait_until(lambda: cluster.get_status("a")["undecided_attempts"])
        nowait_result = get_result(claimer, f"{query} NOWAIT")
        claimer.execute("BEGIN")
        claim = pool.submit(get_result, claimer, f"{query} SKIP LOCKED")
        wait([claim], timeout=0.1)
        cluster.resume_node("b")
    assert (nowait_result, write.result(), claim.result()) == ("55P03", [(100,)], [(2,)])


def test_revoked_token_ends_the_backend_of_a_client_that_has_stopped_reading(cluster, connect):
    token = run_command("token", "create", cluster.directory, "a", "--read-only").stdout.strip()
    run_command("reconfigure", cluster.directory)
    connection = connect(password=token)
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    connection.pgconn.send_query(b"SELECT generate_series(1, 1000000), repeat('x', 100000)")
    wait_until(lambda: cluster.query_database("a", query) == [("ClientWrite",)])

    [token_file] = (file for file in cluster.directory.rglob("read_tokens") if token in file.read_text())
    token_file.write_text(token_file.read_text().replace(token, ""))
    run_command("reconfigure", cluster.directory)

    wait_until(lambda: cluster.query_database("a", query) == [])
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        connect(password=token)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (f"SELECT 1; {INCREMENT}", f"SELECT 2; {INCREMENT}"),
        (
            f"BEGIN; SAVEPOINT a; {INCREMENT}; ROLLBACK TO a; COMMIT",
            f"BEGIN; SAVEPOINT a; {INCREMENT}; COMMIT",
        ),
    ],
)
def test_key_of_another_transaction_with_the_same_write_is_refused(connect, first, second):
    connection = connect()
    connection.execute(SET_KEY, [first])
    connection.execute(first)
    connection.execute(SET_KEY, [first])
    assert get_result(connection, second) == "42000"


def test_returned_row_version_is_the_committed_one(connect):
    connection = connect()
    returned = get_result(connection, "INSERT INTO note VALUES (1) RETURNING xmin")
    assert get_result(connection, "SELECT xmin FROM note") == returned
