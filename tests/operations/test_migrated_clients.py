"""What clients and operators see of a migration.sql."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import psycopg
import pytest

from dejima.client import Client
from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import RunningCluster, run_command, wait_until
from tests.support.storage import list_storage_parts

both_databases = pytest.mark.parametrize(
    "postgresql_peers", [(), ("a",)], indirect=True, ids=["sqlite", "postgresql"]
)


def run_migration(cluster, script):
    (cluster.directory / "peers/a/migration.sql").write_text(script)
    return run_command("reconfigure", cluster.directory)


@both_databases
def test_feed_has_the_rows_that_a_migration_changes(start_alliance, postgresql_peers):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    entry, position = cluster.manifest.peers["a"], cluster.get_status("a")["position"]
    script = "ALTER TABLE note ADD title TEXT; UPDATE note SET title = body WHERE id = 1;"
    assert run_migration(cluster, f"{script} DELETE FROM note WHERE id = 2").returncode == 0
    cluster.commit_transaction("a", "DELETE FROM note WHERE id = 1", "DELETE FROM note WHERE id = 3")
    cluster.commit_transaction("a", "INSERT INTO note (id) VALUES (4)")

    with Client(entry.http_url, entry.token) as client:
        migration, deletion = islice(client.stream_changes(position, tables=["note"]), 2)
    assert [(change.old, change.new) for change in migration.changes] == [
        ({"id": 2, "body": "b", "title": None}, None),
        ({"id": 1, "body": "a", "title": None}, {"id": 1, "body": "a", "title": "a"}),
    ]
    assert deletion.changes[0].old == migration.changes[1].new


def test_sql_port_describes_statements_by_the_migrated_schema(start_alliance):
    alliance = create_note_alliance("ab")
    alliance.schemas["a"] += "CREATE TABLE zone (id INTEGER PRIMARY KEY, code INTEGER);"
    cluster = start_alliance(alliance)

    def insert_zone(zone_id, code):
        with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
            connection.execute("INSERT INTO zone (id, code) VALUES (%s, %s)", (zone_id, code))

    insert_zone(1, "7")
    script = "ALTER TABLE zone DROP code; ALTER TABLE zone ADD code TEXT"
    assert run_migration(cluster, script).returncode == 0
    insert_zone(2, "007")
    assert cluster.query_rows("a", "SELECT code FROM zone WHERE id = 2") == [("007",)]


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_log_has_no_value_of_a_refused_migration(start_alliance, postgresql_peers):
    cluster = start_alliance(create_note_alliance("ab"), debug=False)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'secret')")
    result = run_migration(cluster, "ALTER TABLE note ALTER body TYPE int USING body::int")
    assert result.returncode == 1
    assert "secret" in result.stdout + result.stderr
    assert "secret" not in str(cluster.read_log("a"))


def test_first_start_refuses_a_script_that_it_would_not_run(start_alliance, tmp_path):
    directory = create_note_alliance("ab").write_directory(tmp_path)
    (directory / "peers/a/migration.sql").write_text("INSERT INTO note VALUES (1, 'new')")
    with pytest.raises(DejimaError, match="no record of whether its database includes this script"):
        start_alliance(directory)


def test_resynchronization_runs_each_script_once_or_refuses(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="none"))
    parts, file = list_storage_parts(cluster, "a"), cluster.directory / "peers/a/migration.sql"
    cluster.commit_transaction("a", "UPDATE item SET value = 1")
    cluster.stop_node("a")
    old_database = parts["database"].save_copy(tmp_path / "old")
    cluster.start_node("a")
    first_script, second_script = (f"INSERT INTO note (body) VALUES ('{body}')" for body in "12")
    assert run_migration(cluster, first_script).returncode == 0

    def resynchronize_without_log():
        cluster.stop_node("a")
        parts["log"].restore_copy(None)
        return run_command("peer", "resynchronize", cluster.directory, "a")

    assert resynchronize_without_log().returncode == 0
    file.write_text(second_script)
    cluster.start_node("a")
    wait_until(lambda: len(cluster.query_rows("a", "SELECT body FROM note")) == 2)
    assert [run_migration(cluster, each).returncode for each in (first_script, second_script)] == [0, 0]
    assert cluster.query_rows("a", "SELECT body FROM note") == [("1",), ("2",)]

    cluster.stop_node("a")
    parts["database"].restore_copy(old_database)
    assert "migration.sql" in resynchronize_without_log().stderr
    file.unlink()
    assert resynchronize_without_log().returncode == 0


def test_scripts_are_equal_if_they_differ_only_in_blanks_outside_strings(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"))
    for values in ("('a b')", "\n  ('a b')", "('a  b')"):
        assert run_migration(cluster, f"INSERT INTO note (body) VALUES {values}").returncode == 0
    assert cluster.query_rows("a", "SELECT body FROM note") == [("a b",), ("a  b",)]


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_migration_is_refused_with_files_that_manage_a_locked_table(start_alliance, postgresql_peers):
    alliance = create_note_alliance("ab", exempt_tables=["login"])
    alliance.schemas["a"] += "CREATE TABLE login (name TEXT); INSERT INTO note VALUES (1, 'private');"
    cluster = start_alliance(alliance)
    del alliance.peers["a"]["exempt_tables"]
    alliance.write_directory(cluster.directory)
    with cluster.connect_database("a") as connection:
        connection.execute("BEGIN; INSERT INTO login VALUES ('ann')")
        assert run_migration(cluster, "DELETE FROM note").returncode == 1
        assert cluster.query_rows("a", "SELECT body FROM note") == [("private",)]
        connection.execute("COMMIT")
    assert run_migration(cluster, "DELETE FROM note").returncode == 0
    assert cluster.query_rows("a", "SELECT name, body FROM login LEFT JOIN note ON true") == [("ann", None)]


IS_RECORDED_RUN = "to_regclass('pg_temp.dejima_internal') > 0"
IS_SCAN = "current_setting('transaction_isolation') = 'repeatable read'"


def run_migration_during_queries(start_alliance, run_query, sleep_condition=IS_RECORDED_RUN):
    alliance = create_note_alliance("ab")
    alliance.schemas["a"] += "CREATE TABLE zone (id INTEGER PRIMARY KEY);"
    cluster = start_alliance(alliance)
    script = f"""ALTER TABLE note ADD title TEXT;
    SELECT pg_sleep(1.2) WHERE {sleep_condition};
    ALTER TABLE zone ADD title TEXT"""
    with ThreadPoolExecutor() as pool:
        migration = pool.submit(run_migration, cluster, script)
        while not migration.done():
            assert run_query(cluster, "a", "SELECT count(*) FROM zone, note") == [(0,)]
            time.sleep(0.01)
    return migration.result()


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_migration_does_not_deadlock_with_queries(start_alliance, postgresql_peers):
    result = run_migration_during_queries(start_alliance, RunningCluster.query_rows)
    assert result.returncode == 0, result


@both_databases
def test_migration_with_analyze_stores_statistics(start_alliance, postgresql_peers, tmp_path):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'a'), (2, 'b')")
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")
    query = "SELECT reltuples FROM pg_class WHERE relname = 'note'"
    if not postgresql_peers:
        query = "SELECT stat + 0 FROM sqlite_stat1 WHERE tbl = 'note' AND stat + 0 > 0"

    assert run_migration(cluster, "INSERT INTO note VALUES (3, 'c'); ANALYZE note").returncode == 0
    assert cluster.query_database("a", query) == [(3,)]
    cluster.commit_transaction("a", "INSERT INTO note VALUES (4, 'd')")
    assert run_migration(cluster, "ANALYZE").returncode == 0
    cluster.stop_node("a")
    database.restore_copy(backup)
    cluster.start_node("a")
    assert cluster.query_database("a", query) == [(4,)]


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_committed_migration_waits_for_a_lock_that_followed_its_check(start_alliance, postgresql_peers):
    alliance = create_note_alliance("ab", exempt_tables=["login"])
    alliance.schemas["a"] += "CREATE TABLE login (name TEXT); INSERT INTO note VALUES (1, 'private');"
    cluster = start_alliance(alliance)
    del alliance.peers["a"]["exempt_tables"]
    alliance.write_directory(cluster.directory)

    def list_waits(table):
        query = (
            f"SELECT waitstart FROM pg_locks WHERE relation = '{table}'::regclass AND waitstart IS NOT NULL"
        )
        return cluster.query_database("a", query)

    with (
        ThreadPoolExecutor() as pool,
        cluster.connect_database("a") as blocker,
        cluster.connect_database("a") as writer,
    ):
        blocker.execute("BEGIN; INSERT INTO dejima_internal.metadata VALUES ('feed_schemas', '')")
        migration = pool.submit(run_migration, cluster, "DELETE FROM note")
        query = f"SELECT FROM pg_locks WHERE {blocker.info.backend_pid} = ANY (pg_blocking_pids(pid))"
        wait_until(lambda: cluster.query_database("a", query))  # Only the apply writes that row.
        writer.execute("BEGIN; INSERT INTO login VALUES ('ann')")
        blocker.execute("ROLLBACK")
        first_waits = wait_until(lambda: list_waits("login"))
        wait_until(lambda: list_waits("login") not in ([], first_waits))
        writer.execute("COMMIT")
    assert migration.result().returncode == 0, migration.result()
    cluster.commit_when_available("a", "INSERT INTO note SELECT 2, name FROM login")
    assert cluster.query_rows("a", "SELECT body FROM note") == [("ann",)]


@both_databases
def test_migration_copies_each_row_that_it_marks_despite_direct_writes(start_alliance, postgresql_peers):
    alliance = create_note_alliance("ab", exempt_tables=["inbox"])
    alliance.schemas["a"] += "CREATE TABLE inbox (id INTEGER, is_copied INTEGER);"
    cluster = start_alliance(alliance)
    script = "UPDATE inbox SET is_copied = 1; INSERT INTO note (id) SELECT id FROM inbox"
    with ThreadPoolExecutor() as pool, cluster.connect_database("a") as connection:
        migration = pool.submit(run_migration, cluster, script)
        while not migration.done():
            connection.execute("INSERT INTO inbox SELECT count(*), 0 FROM inbox")
            time.sleep(0.002)
    cluster.commit_when_available("b", "UPDATE item SET value = 1")
    assert run_migration(cluster, script).returncode == 0
    marked_rows = cluster.query_rows("a", "SELECT id FROM inbox WHERE is_copied = 1 ORDER BY id")
    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == marked_rows != []
    cluster.assert_copies_equal()


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
@pytest.mark.parametrize("sleep_condition", [IS_RECORDED_RUN, IS_SCAN], ids=["recording", "scan"])
def test_deadlock_with_direct_queries_refuses_no_migration(start_alliance, postgresql_peers, sleep_condition):
    def repeat_aborted_query(*arguments):
        try:
            return RunningCluster.query_database(*arguments)
        except (psycopg.errors.AdminShutdown, psycopg.errors.DeadlockDetected):
            return repeat_aborted_query(*arguments)

    result = run_migration_during_queries(start_alliance, repeat_aborted_query, sleep_condition)
    assert result.returncode == 0, result


@pytest.mark.xfail(
    raises=psycopg.OperationalError, reason="the server may abort the query, as without a peer"
)
@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_migration_does_not_deadlock_with_direct_queries(start_alliance, postgresql_peers):
    result = run_migration_during_queries(start_alliance, RunningCluster.query_database)
    assert result.returncode == 0, result
