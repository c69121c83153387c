"""The peer respects the position that RESTART or `setval` gives a sequence."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest

from dejima.database.postgresql.sequences import SEQUENCE_TABLE
from tests.postgresql.test_member_code import open_member  # noqa: F401
from tests.postgresql.test_sequence_recovery import INSERT, generate_key
from tests.support.alliances import create_item_alliance
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TABLE cab (id serial PRIMARY KEY, fare int);
CREATE TABLE private_cab (id serial PRIMARY KEY);"""


@pytest.fixture
def member(open_member):  # noqa: F811
    return open_member(SCHEMA)[0]


@pytest.fixture
def connection(postgresql_url):
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        yield connection


def receive_keys(member, keys):
    member.apply_trial(member.run_incoming(("pool", [("cab", (key,), None, (key, 0)) for key in keys])))


def reconnect_writer(member, connection):
    connection.execute(
        "SELECT pg_terminate_backend(%s, 5000)", [member.database.apply_connection.backend_pid]
    )
    member.database.check_server()


@pytest.mark.parametrize("is_used", [False, True])
def test_even_sequence_skips_only_even_keys(member, connection, is_used):
    connection.execute("ALTER SEQUENCE cab_id_seq INCREMENT BY 2 RESTART WITH 6")
    member.restart()
    if is_used:
        assert generate_key(member) == 6
    receive_keys(member, [5, 7, 8, 9, 11, 13, 601])
    assert [generate_key(member) for _ in range(70)] == list(range(10, 150, 2))


def test_reconnection_keeps_a_sequence_that_was_set_back(member, connection):
    member.commit_statements(INSERT.format(50), "DELETE FROM cab")
    connection.execute("SELECT setval('cab_id_seq', 1, false)")
    assert generate_key(member) == 1
    reconnect_writer(member, connection)
    assert generate_key(member) == 2


@pytest.mark.parametrize("is_unlogged", [False, True])
def test_reconnection_restores_the_values_that_a_crash_can_lose(member, connection, is_unlogged):
    if is_unlogged:
        connection.execute("ALTER SEQUENCE cab_id_seq SET UNLOGGED")
        member.restart()
    trial = member.run_statements(INSERT.format(50))
    if is_unlogged:
        member.apply_trial(trial)
        member.commit_statements("DELETE FROM cab")
    connection.execute("SELECT setval('cab_id_seq', 1, false)")
    reconnect_writer(member, connection)
    assert generate_key(member) == 51


def test_duplicate_key_of_a_private_table_is_refused(member):
    member.commit_statements(INSERT.format(5), "INSERT INTO private_cab VALUES (1)")
    assert member.get_refusal("INSERT INTO private_cab DEFAULT VALUES").code == "unique_violation"


def test_advance_does_not_rewind_concurrent_draws(member, connection):
    keys, is_finished = [1], Event()

    def draw_keys():
        while not is_finished.is_set():
            sql = "SELECT array_agg(nextval('cab_id_seq')) FROM generate_series(1, 20000)"
            keys.extend(connection.execute(sql, binary=True).fetchone()[0])

    generate_key(member)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(draw_keys)
        try:
            for distance in range(1500):
                [(value,)] = member.database.apply_connection.fetch_rows("SELECT last_value FROM cab_id_seq")
                member.database.reserve_keys(
                    [(SEQUENCE_TABLE, None, ("public.cab_id_seq", value + distance))]
                )
        finally:
            is_finished.set()
        future.result()
    assert len(keys) - len(set(keys)) == 0


def restore_after_requests(start_alliance, tmp_path, requests):
    """Run each of `requests` on its own table, restore an earlier dump, and return the next keys."""
    alliance = create_item_alliance("ab")
    alliance.peers["a"].update(database="postgresql")
    tables = [f"note_{index}" for index in range(len(requests))]
    for table in tables:
        alliance.schemas["a"] += f"""CREATE TABLE {table} (id serial PRIMARY KEY);
            CREATE VIEW {table}_key AS SELECT nextval('{table}_id_seq');"""
    cluster = start_alliance(alliance)
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        for table, sql in zip(tables, requests, strict=True):
            for statement in sql.format(table).split(";"):
                connection.execute(statement)
    cluster.stop_node("a")
    database.restore_copy(dump)
    cluster.start_node("a")
    return [cluster.query_database("a", f"TABLE {table}_key")[0][0] for table in tables]


@pytest.mark.xfail(strict=True, reason="setval")
def test_restore_repeats_setval_and_nextval_in_a_view(start_alliance, tmp_path):
    fixture_sql = """BEGIN; INSERT INTO {0} SELECT generate_series(1, 30);
        SELECT setval(pg_get_serial_sequence('{0}', 'id'), max(id)) FROM {0}; COMMIT"""
    requests = [
        fixture_sql,  # It logs all sequences, so it must precede the others.
        "SELECT setval('{}_id_seq', 1000000)",
        "SELECT setval('{}_id_seq', 500, false)",
        "UPDATE item SET value = (TABLE {}_key) + 7 WHERE id = 1",
    ]
    assert restore_after_requests(start_alliance, tmp_path, requests) == [31, 1000001, 500, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replay only advances sequences")
def test_restore_repeats_a_backward_setval(start_alliance, tmp_path):
    sql = "SELECT setval('{0}_id_seq', 50); INSERT INTO {0} DEFAULT VALUES; SELECT setval('{0}_id_seq', 1)"
    assert restore_after_requests(start_alliance, tmp_path, [sql]) == [2]
