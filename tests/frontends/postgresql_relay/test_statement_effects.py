"""A successful COMMIT keeps every effect of its statements, and an error keeps none."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import (
    create_session_alliance,
    get_result,
    get_values,
    make_contended,
)
from tests.support.clusters import wait_until

INCREMENT = "UPDATE item SET value = value + 100 WHERE id = 1"
FUNCTION = "CREATE OR REPLACE FUNCTION {}() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {}; END $$;"
SCHEMA = f"""CREATE TABLE tick (); {FUNCTION.format("credit", INCREMENT)}
{FUNCTION.format("add_bonus", INCREMENT)}
CREATE TABLE counter (id int PRIMARY KEY, count int); INSERT INTO counter VALUES (1, 0);
CREATE TABLE audit (count int PRIMARY KEY, source text);
CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit VALUES (NEW.count, current_setting('application_name')); RETURN NULL; END $$;
CREATE TRIGGER add_audit AFTER UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION add_audit();
CREATE TABLE meter (id int PRIMARY KEY, count int UNIQUE); INSERT INTO meter VALUES (1, 100);
CREATE TABLE reading (count int REFERENCES meter (count) ON UPDATE CASCADE); INSERT INTO reading VALUES (100);
CREATE TRIGGER add_audit AFTER UPDATE ON reading FOR EACH ROW EXECUTE FUNCTION add_audit();
CREATE FUNCTION set_level() RETURNS text STABLE LANGUAGE sql
    AS $$ SELECT set_config('app.level', '2', false) $$;
CREATE FUNCTION lock_job() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(1)';
CREATE TABLE fleet (id int PRIMARY KEY); INSERT INTO fleet VALUES (1), (2);
CREATE TABLE car (id int PRIMARY KEY, fleet_id int REFERENCES fleet ON DELETE CASCADE);
INSERT INTO car VALUES (1, 2);
CREATE TABLE seat (car_id int REFERENCES car ON DELETE CASCADE);
CREATE FUNCTION announce_seats() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY seats; RETURN NULL; END';
CREATE TRIGGER announce_seats AFTER DELETE ON seat EXECUTE FUNCTION announce_seats();
"""


@pytest.fixture(scope="module")
def alliance_directory(worker_count, tmp_path_factory):
    return create_session_alliance(SCHEMA).write_directory(tmp_path_factory.mktemp("effects"))


@pytest.mark.parametrize("clause", ["CYCLE id SET is_cycle USING path", "SEARCH DEPTH FIRST BY id SET rank"])
@pytest.mark.parametrize(
    ("write", "expected"),
    [
        ("UPDATE cache SET id = 2", [(2,)]),
        ("DELETE FROM cache", []),
        ("INSERT INTO cache VALUES (2)", [(1,), (2,)]),
    ],
)
def test_unmanaged_write_after_a_recursive_query_commits(cluster, connect, clause, write, expected):
    connection = connect()
    connection.execute("DELETE FROM cache; INSERT INTO cache VALUES (1)")
    query = "WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 3)"
    connection.execute(f"{query} {clause} {write}; {INCREMENT}")
    assert (get_result(connection, "TABLE cache ORDER BY 1"), get_values(cluster)) == (expected, (100,) * 3)


def test_call_follows_a_function_that_has_just_changed(cluster, connect):
    connection = connect()
    connection.execute("LISTEN credits; SELECT add_bonus()")
    with cluster.connect_database("a") as direct:
        direct.execute(FUNCTION.format("add_bonus", f"{INCREMENT}; NOTIFY credits"))
    connection.execute("SELECT add_bonus()")
    assert len(list(connection.notifies(timeout=10, stop_after=1))) == 1


def test_prepared_call_follows_a_changed_function(cluster, connect):
    def receive_notification():
        connection.execute("SELECT credit()", prepare=True)
        return list(connection.notifies(timeout=0.1, stop_after=1))

    connection = connect()
    connection.execute("LISTEN credits")
    assert not receive_notification()
    with cluster.connect_database("a") as direct:
        direct.execute(FUNCTION.format("credit", f"{INCREMENT}; NOTIFY credits"))
    wait_until(receive_notification)


def test_setting_of_a_stable_function_commits_with_a_write(connect):
    connection = connect()
    connection.execute(f"SELECT set_level(); {INCREMENT}")
    assert get_result(connection, "SHOW app.level") == [("2",)]


def test_session_lock_of_a_function_is_taken_once_despite_a_conflict(cluster, connect):
    connection = connect()
    query = (
        f"SELECT 1 FROM pg_stat_activity WHERE pid = {connection.info.backend_pid} AND wait_event = 'PgSleep'"
    )
    with ThreadPoolExecutor() as pool:
        pool.submit(get_result, connection, f"SELECT lock_job(); {INCREMENT}; SELECT pg_sleep(2)")
        wait_until(lambda: cluster.query_database("a", query))
        cluster.commit_transaction("b", INCREMENT)
    assert get_result(connection, "SELECT pg_advisory_unlock(1), pg_advisory_unlock(1)") == [(True, False)]


def test_query_string_can_define_a_function_with_an_atomic_body(connect):
    connection = connect()
    connection.execute(
        "CREATE FUNCTION pg_temp.get_sign(x int) RETURNS int BEGIN ATOMIC SELECT 1; "
        "SELECT CASE WHEN x < 0 THEN -1 END; END; INSERT INTO note VALUES (pg_temp.get_sign(-5))"
    )
    assert get_result(connection, "SELECT id FROM note") == [(-1,)]


@pytest.mark.parametrize(
    ("script", "status"),
    [
        (f"BEGIN; {INCREMENT}; DO 'BEGIN PERFORM 1 +; END'", "INERROR"),
        (f"BEGIN; {INCREMENT}; SELECT 1 +", "IDLE"),
        (f"{INCREMENT};\rCOMMIT; SELECT 1 +", "IDLE"),
        (f"{INCREMENT}; -- text\rCOMMIT; SELECT 1 +", "IDLE"),
    ],
)
def test_syntax_error_leaves_the_status_of_the_server(cluster, connect, script, status):
    connection = connect()
    assert (get_result(connection, script), connection.info.transaction_status.name) == ("42601", status)
    assert get_values(cluster) == (0, 0, 0)


def test_syntax_error_keeps_the_savepoint_that_its_query_would_release(cluster, connect):
    connection = connect()
    connection.execute(f"BEGIN; {INCREMENT}; SAVEPOINT one")
    assert get_result(connection, "RELEASE one; SELECT 1 +") == "42601"
    connection.execute("ROLLBACK TO one; COMMIT")
    assert get_values(cluster) == (100, 100, 100)


def test_deferred_constraint_of_a_temporary_table_prevents_the_commit(cluster, connect):
    connection = connect()
    connection.execute("CREATE TEMP TABLE staging (id int UNIQUE INITIALLY DEFERRED)")
    assert get_result(connection, f"INSERT INTO staging VALUES (1), (1); {INCREMENT}") == "23505"
    assert get_result(connection, f"{INCREMENT}; INSERT INTO staging VALUES (1)") == "UPDATE 1"
    assert (get_result(connection, "TABLE staging"), get_values(cluster)) == ([(1,)], (100, 100, 100))


def test_write_to_a_table_without_columns_is_refused(connect):
    assert get_result(connect(), "INSERT INTO tick DEFAULT VALUES") == "0A000"


def test_cascade_that_changes_no_row_delivers_its_notification(connect):
    connection = connect()
    connection.execute("LISTEN seats")
    connection.execute("DELETE FROM fleet WHERE id = 2")
    assert [each.channel for each in connection.notifies(timeout=10, stop_after=1)] == ["seats"]


@pytest.mark.parametrize(("table", "count"), [("counter", 3), ("meter", 103)])
def test_contended_write_sees_the_application_name_of_its_session(connect, table, count):
    connection, sql = (
        connect(application_name="billing"),
        f"UPDATE {table} SET count = count + 1 WHERE id = 1",
    )
    make_contended(connect, connection, sql)
    connection.execute(sql)
    assert get_result(connection, f"SELECT source FROM audit WHERE count = {count}") == [("billing",)]


def test_contended_write_sees_the_float_precision_of_its_session(connect):
    sql = "UPDATE item SET value = length((1 / 3::float8)::text) WHERE id = 1 RETURNING value"
    make_contended(connect, connection := connect(options="-c extra_float_digits=-12"), sql)
    assert get_result(connection, sql) == [(len("0.333"),)]


def test_contended_write_has_the_parameter_type_that_prepare_declared(connect):
    connection, sql = connect(), "UPDATE item SET value = {} WHERE id = 1 RETURNING value"
    connection.execute(f"PREPARE assign(real) AS {sql.format('$1')}")
    make_contended(connect, connection, sql.format(1))
    assert connection.pgconn.exec_prepared(b"assign", [b"16777217"]).get_value(0, 0) == b"16777216"


def test_default_isolation_that_changes_unnoticed_cannot_commit_a_stale_read(cluster, connect):
    connection = connect()
    connection.execute(INCREMENT)
    with cluster.connect_database("a") as direct:
        direct.execute(
            "CREATE FUNCTION use_snapshots() RETURNS text STABLE LANGUAGE sql "
            "AS $$ SELECT set_config('default_transaction_isolation', 'repeatable read', false) $$"
        )
    connection.execute("SELECT use_snapshots()")
    connection.execute("BEGIN; TABLE job")
    cluster.commit_transaction("b", "UPDATE item SET value = 7 WHERE id = 2")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("INSERT INTO note SELECT value FROM item WHERE id = 2; COMMIT")
