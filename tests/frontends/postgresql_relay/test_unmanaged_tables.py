"""With managed_tables = "shared", the port only relays the work on other tables."""

import subprocess

import pytest

from dejima.tools.postgresql import get_program_path
from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_note_alliance

SCHEMA = """
CREATE TABLE request (id int PRIMARY KEY);
CREATE TABLE line (request_id int REFERENCES request ON DELETE CASCADE INITIALLY DEFERRED);
CREATE FUNCTION count_line() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN UPDATE item SET value = value + 1 WHERE id = 2; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER count_line AFTER INSERT OR DELETE ON line INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION count_line();
"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables="shared")
    alliance.schemas["a"] += SCHEMA
    return start_module_alliance(alliance)


def test_pgbench_creates_and_uses_its_tables_without_the_peers_log(cluster, connect):
    position = cluster.get_status("a")["position"]
    for options in (["--initialize"], ["--client=2", "--transactions=20", "--protocol=prepared"]):
        command = [get_program_path("pgbench"), *options, cluster.manifest.peers["a"].sql_url]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        assert (process.returncode, "error" in process.stderr.lower()) == (0, False), process.stderr
    query = "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history"
    assert (get_result(connect(), query), cluster.get_status("a")["position"]) == ([(40, True)], position)


def test_unmanaged_ddl_becomes_a_migration_once_it_names_a_managed_table(cluster, connect):
    connection, position = connect(), cluster.get_status("a")["position"]
    connection.execute("CREATE TABLE version (number int); INSERT INTO version VALUES (1)")
    assert cluster.query_database("a", "UPDATE version SET number = 2 RETURNING number") == [(2,)]
    assert cluster.get_status("a")["position"] == position
    connection.execute(
        "CREATE TABLE label (item_id int); INSERT INTO label VALUES (1); UPDATE version SET number = 3;"
        "ALTER TABLE label ADD FOREIGN KEY (item_id) REFERENCES item"
    )
    assert get_result(connection, "SELECT * FROM label, version") == [(1, 3)]
    with cluster.connect_database("a") as direct:
        assert get_result(direct, "DELETE FROM label") == "42501"


def test_deferred_trigger_of_an_unmanaged_table_writes_a_shared_row(cluster, connect):
    connection = connect()
    connection.execute("INSERT INTO request VALUES (1); INSERT INTO line VALUES (1)")
    connection.execute("DELETE FROM request")
    assert (
        get_result(connection, "UPDATE item SET value = 9 WHERE id = 2; INSERT INTO line VALUES (1)")
        == "23503"
    )
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 2") == [(2,)]


def test_truncate_works_only_on_unmanaged_tables(connect):
    connection = connect()
    connection.execute("INSERT INTO note VALUES (1)")
    assert get_result(connection, "TRUNCATE note; UPDATE item SET value = 1 WHERE id = 1") == "0A000"
    assert get_result(connection, "SELECT count(*) FROM note") == [(1,)]
    connection.execute("TRUNCATE note; TABLE item")
    assert (get_result(connection, "TABLE note"), get_result(connection, "TRUNCATE note, item")) == (
        [],
        "0A000",
    )


def test_concurrent_index_commands_cannot_change_the_keys_of_a_managed_table(connect):
    connection = connect()
    expected_results = {
        "CREATE UNIQUE INDEX CONCURRENTLY by_body ON note (body)": "CREATE INDEX",
        "DROP INDEX CONCURRENTLY by_body": "DROP INDEX",
        "CREATE INDEX CONCURRENTLY by_value ON item (value)": "CREATE INDEX",
        "DROP INDEX CONCURRENTLY IF EXISTS public.by_value": "DROP INDEX",
        "CREATE UNIQUE INDEX CONCURRENTLY by_id ON item (id)": "0A000",
        "DROP INDEX CONCURRENTLY IF EXISTS item_pkey": "0A000",
    }
    assert {sql: get_result(connection, sql) for sql in expected_results} == expected_results
