"""DDL through the SQL port."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values
from tests.support.clusters import wait_until

STATE_QUERY = """SELECT ARRAY(SELECT promotion::text FROM promotion ORDER BY 1),
    ARRAY(SELECT tag::text FROM tag ORDER BY 1), ARRAY(SELECT note::text FROM note ORDER BY 1)"""
MIGRATION = """
INSERT INTO note VALUES (1, 'before', now()), (2, 'deleted', NULL);
CREATE TABLE promotion (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text, rate float8,
    doubled_id int GENERATED ALWAYS AS (2 * id) STORED);
DROP TABLE IF EXISTS tag;
CREATE TABLE tag (name text);
CREATE FUNCTION add_tag() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO tag VALUES (NEW.code); RETURN NULL; END $$;
CREATE TRIGGER add_tag AFTER INSERT ON promotion FOR EACH ROW EXECUTE FUNCTION add_tag();
INSERT INTO promotion (code, rate) VALUES ('it''s "a"\\', random()), ('b', NULL), ('b', 1);
SAVEPOINT one; DROP TABLE tag; DELETE FROM note; ROLLBACK TO one;
SET CONSTRAINTS note_parent_id_fkey IMMEDIATE;
SET LOCAL app.tenant = 'north';
ALTER TABLE note ADD rank int, ADD created_at timestamptz NOT NULL DEFAULT now(),
    ADD seen_at timestamp DEFAULT CURRENT_TIMESTAMP(3),
    ADD tenant text DEFAULT current_setting('app.tenant', true);
UPDATE note SET rank = 1000 * random(), written_at = clock_timestamp();
DELETE FROM note WHERE id = 2;
DELETE FROM tag WHERE ctid = (SELECT min(ctid) FROM tag WHERE name = 'b');
SET CONSTRAINTS ALL IMMEDIATE;
ALTER TABLE note RENAME rank TO priority
"""


def test_migration_commits_exactly_what_its_session_saw(cluster, connect):
    connection, other = connect(), connect()
    other.execute("SELECT count(*) FROM forward_item")
    with connection.transaction():
        connection.execute(MIGRATION)
        expected = get_result(connection, STATE_QUERY)

    assert get_result(other, STATE_QUERY) == expected
    assert [len(rows) for rows in expected[0]] == [3, 2, 1]
    assert get_result(other, "INSERT INTO promotion (code) VALUES ('c') RETURNING id") == [(4,)]
    assert get_result(other, "INSERT INTO note VALUES (3) RETURNING created_at = now()") == [(True,)]
    assert (
        get_result(other, "CREATE TABLE moved AS WITH d AS (DELETE FROM note RETURNING id) TABLE d")
        == "0A000"
    )
    assert get_result(other, "UPDATE forward_item SET value = 5 WHERE id = 1") == "UPDATE 1"
    assert get_values(cluster) == (5, 5, 5)
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="promotion is managed"):
        cluster.query_database("a", "DELETE FROM promotion")


@pytest.mark.parametrize("sql", ["UPDATE item SET value = 1", "ALTER TABLE item RENAME value TO amount"])
def test_migration_that_changes_a_shared_table_is_refused(cluster, connect, sql):
    connection = connect()
    with pytest.raises(psycopg.Error, match="migration_refused"):
        connection.execute(f"CREATE TABLE refused (id int); {sql}")
    assert (get_result(connection, "TABLE refused"), get_values(cluster)) == ("42P01", (0, 0, 0))


def test_ddl_without_effect_logs_nothing(cluster, connect):
    position = cluster.get_status("a")["position"]
    connect().execute("CREATE TABLE IF NOT EXISTS job (id int); DROP TABLE IF EXISTS missing")
    assert cluster.get_status("a")["position"] == position


def test_migration_precedes_a_write_that_waited_for_it(cluster, connect):
    connection = connect()
    connection.execute("INSERT INTO job VALUES (1, 0)")
    connection.execute("BEGIN; CREATE TABLE stale (id int); UPDATE job SET worker = worker + 1")
    with ThreadPoolExecutor() as pool:
        write = pool.submit(cluster.commit_transaction, "a", "UPDATE job SET worker = worker * 10")
        wait_until(lambda: cluster.get_status("a")["lock_waits"])
        connection.execute("SELECT pg_sleep(0.4)")
        assert get_result(connection, "COMMIT") == "COMMIT"
        write.result()
    assert (get_result(connection, "TABLE job"), get_result(connection, "TABLE stale")) == ([(1, 10)], [])


def test_idle_reader_does_not_block_a_migration(cluster, connect):
    connection, reader = connect(), connect()
    connection.execute("BEGIN; ALTER TABLE event ADD label text")
    with ThreadPoolExecutor() as pool:
        read = pool.submit(reader.execute, "BEGIN READ ONLY; TABLE event")
        wait_until(lambda: cluster.query_database("a", "SELECT 1 FROM pg_locks WHERE NOT granted"))
        commit = pool.submit(get_result, connection, "COMMIT")
        is_finished = bool(wait([commit], timeout=20).done)
        read.result()
        reader_result = get_result(reader, "COMMIT")
    assert (is_finished, commit.result(), reader_result) == (True, "COMMIT", "40001")
