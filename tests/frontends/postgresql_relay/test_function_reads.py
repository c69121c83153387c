"""What the member's functions and policies read in a session fits the serial order."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from tests.backends.postgresql.test_hidden_reads import CLAIM_SCHEMA
from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import AllianceBuilder
from tests.support.clusters import wait_until

SCHEMA = f"""{CLAIM_SCHEMA}
CREATE FUNCTION read_fare_twice() RETURNS int[] LANGUAGE plpgsql AS $$
    DECLARE first int := (SELECT fare FROM cab);
    BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN ARRAY[first, (SELECT fare FROM cab)]; END $$;
CREATE TABLE driver (id int PRIMARY KEY, is_on_duty bool); INSERT INTO driver VALUES (1, true);
CREATE TABLE shift (id int PRIMARY KEY, driver_id int); INSERT INTO shift VALUES (7, 1);
CREATE TABLE booking (driver_id int);
ALTER TABLE shift ENABLE ROW LEVEL SECURITY;
CREATE POLICY active ON shift USING (driver_id IN (SELECT id FROM driver WHERE is_on_duty));
GRANT SELECT, INSERT ON driver, shift, booking TO PUBLIC;"""
ADVISORY_LOCKS = (
    "SELECT mode, granted FROM pg_locks WHERE locktype = 'advisory' AND objsubid = {} AND objid < 2"
)


@pytest.fixture(scope="module")
def alliance_directory(tmp_path_factory):
    alliance = AllianceBuilder().add_peer("a", SCHEMA, database="postgresql")
    return alliance.write_directory(tmp_path_factory.mktemp("functions"))


@pytest.fixture
def cluster(module_cluster):
    module_cluster.commit_when_available("a", "UPDATE cab SET ride_id = NULL, fare = 0")
    return module_cluster


def test_volatile_function_of_a_read_only_token_sees_one_snapshot(cluster, connect, read_token):
    with cluster.connect_database("a") as direct, ThreadPoolExecutor(1) as pool, ExitStack() as cleanup:
        direct.execute("SELECT pg_advisory_lock(1)")
        cleanup.callback(direct.execute, "SELECT pg_advisory_unlock(1)")
        result = pool.submit(get_result, connect(password=read_token), "SELECT read_fare_twice()")
        wait_until(lambda: ("ShareLock", False) in direct.execute(ADVISORY_LOCKS.format(1)).fetchall())
        cluster.commit_transaction("a", "UPDATE cab SET fare = 5")
    assert result.result() == [([0, 0],)]


@pytest.mark.parametrize(
    ("sql", "mode"),
    [("UPDATE cab SET fare = 1", "ShareLock"), ("INSERT INTO ride VALUES (1)", "ExclusiveLock")],
)
def test_session_keeps_the_claims_of_triggers_from_skipping_its_rows(cluster, connect, sql, mode):
    connection = connect()
    connection.execute(f"BEGIN; SET LOCAL lock_timeout = '7s'; {sql}")
    assert cluster.query_database("a", ADVISORY_LOCKS.format(2)) == [(mode, True)]
    assert get_result(connection, "SHOW lock_timeout") == [("7s",)]


def test_tables_of_a_policy_are_locked(cluster, connect):
    with cluster.connect_database("a") as direct:
        [(peer_role,)] = direct.execute("SELECT rolname FROM pg_roles WHERE rolname ~ '^peer_a'")
        direct.execute(f"CREATE ROLE clerk LOGIN PASSWORD 'example'; GRANT clerk TO {peer_role}")
        direct.execute("GRANT CONNECT ON DATABASE a TO clerk")
    connection = connect(user="clerk", password="example")
    connection.execute("BEGIN")
    assert get_result(connection, "SELECT driver_id FROM shift WHERE id = 7") == [(1,)]
    cluster.commit_transaction("a", "UPDATE driver SET is_on_duty = false WHERE NOT EXISTS (TABLE booking)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("INSERT INTO booking VALUES (1); COMMIT")
