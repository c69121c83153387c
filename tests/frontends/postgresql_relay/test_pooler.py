"""Member a reaches its server through PgBouncer in session mode."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.connection import Connection
from dejima.errors import DatabaseUnavailableError
from tests.frontends.postgresql_relay.member import (
    create_session_alliance,
    get_result,
    get_values,
    pause_witnesses,
)
from tests.support.clusters import wait_until
from tests.support.poolers import run_pooler

UPDATE = "UPDATE item SET value = 1 WHERE id = 1"


@pytest.fixture(scope="module")
def alliance_directory(worker_count, create_postgresql_database, tmp_path_factory):
    alliance = create_session_alliance()
    with run_pooler(create_postgresql_database(), pooled_clerk="password") as url:
        alliance.peers["a"].update(database=url, http_workers=worker_count)
        yield alliance.write_directory(tmp_path_factory.mktemp("pooler"))


def test_reader_that_blocks_a_decided_commit_is_terminated(cluster):
    with cluster.connect_database("a") as reader:
        with pause_witnesses(cluster):
            assert cluster.submit_transaction("a", UPDATE, timeout_ms=1000)["status"] == "pending"
            reader.execute("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE")
        wait_until(lambda: get_values(cluster) == (1, 1, 1), 20)
        with pytest.raises(psycopg.OperationalError):
            reader.execute("SELECT 1")


@pytest.mark.parametrize(
    "reset_sql",
    [
        "SELECT 1",
        "RESET ALL",
        "DISCARD ALL",
        "BEGIN; RESET ALL; COMMIT",
        "BEGIN; RESET ALL; ROLLBACK",
        "SET TIME ZONE 'UTC'; RESET TIME ZONE; SET search_path TO DEFAULT; RESET dejima.is_trial",
        "SET TIME ZONE LOCAL; SET NAMES DEFAULT",
    ],
)
def test_reset_restores_the_startup_settings(cluster, connect, reset_sql):
    settings = {"TimeZone": "Asia/Tokyo", "search_path": "public,archive", "app.tenant": "é'"}
    options = " ".join(f"-c {name}={value}" for name, value in settings.items())
    connection = connect(options=options, client_encoding="LATIN1")

    connection.execute(reset_sql)

    for name, value in (settings | {"client_encoding": "LATIN1"}).items():
        assert get_result(connection, f"SHOW {name}") == [(value,)]
    assert connection.info.parameter_status("TimeZone") == "Asia/Tokyo"
    connection.execute(UPDATE)
    connection.execute("UPDATE forward_item SET value = value + 1 WHERE id = 1")
    assert get_values(cluster) == (2, 2, 2)


def test_write_is_captured_after_code_has_reset_all_settings(cluster, connect):
    connection = connect()
    connection.execute("DO 'BEGIN RESET ALL; END'")
    connection.execute(UPDATE)
    assert get_values(cluster) == (1, 1, 1)


def test_local_reset_lasts_for_its_transaction(connect):
    connection = connect(application_name="first")
    connection.execute("SET application_name = second")
    connection.execute(
        "BEGIN; SET LOCAL application_name = DEFAULT; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"
    )
    assert get_result(connection, "SHOW application_name") == [("first",)]
    connection.execute("COMMIT")
    assert get_result(connection, "SHOW application_name") == [("second",)]


def test_read_only_token_stays_read_only(connect, read_token):
    connection = connect(password=read_token, options="-c default_transaction_read_only=off")
    for sql in ("SELECT 1", "RESET default_transaction_read_only", "RESET ALL", "DISCARD ALL"):
        connection.execute(sql)
        assert get_result(connection, "SHOW default_transaction_read_only") == [("on",)]
        assert get_result(connection, "INSERT INTO cache VALUES (1)") == "25006"


def test_session_has_its_backends_process_id_and_can_be_canceled(cluster, connect):
    connection = connect()
    query = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, connection, "SELECT pg_sleep(60)")
        wait_until(lambda: cluster.query_database("a", query) == [("PgSleep",)])
        connection.cancel_safe()
    assert result.result() == "57014"


def test_invalid_startup_setting_fails_the_login(connect):
    with pytest.raises(psycopg.OperationalError, match='invalid value for parameter "work_mem"'):
        connect(options="-c work_mem=invalid")


@pytest.mark.xfail(strict=True, reason="PgBouncer does not pass on the start-up parameter role")
def test_database_role_logs_in(cluster, connect):
    with cluster.connect_database("a") as administrator:
        administrator.execute("CREATE USER pooled_clerk PASSWORD 'password'")
        administrator.execute(f"REVOKE TEMP ON DATABASE {administrator.info.dbname} FROM PUBLIC")
    connection = connect(user="pooled_clerk", password="password")
    assert get_result(connection, "SELECT current_user::text") == [("pooled_clerk",)]


def test_connection_fails_if_the_pool_is_full(create_postgresql_database):
    def check_timeout(elapsed_seconds):
        assert elapsed_seconds < 10

    with run_pooler(create_postgresql_database(), pool_size=1) as url:
        with closing(Connection(url)), pytest.raises(DatabaseUnavailableError, match="has not answered"):
            Connection(url, on_wait=check_timeout)
        Connection(url).close()
