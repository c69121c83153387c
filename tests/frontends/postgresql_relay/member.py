"""Member a on PostgreSQL and b on SQLite. A change of item.value returns to a as a change of item.echo."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import psycopg

from tests.support.alliances import ITEM_VIEW, AllianceBuilder, create_item_schema
from tests.support.clusters import wait_until

REJECTED_VALUE = 13
SCHEMA = """
CREATE TABLE item (id int PRIMARY KEY, value bigint, echo bigint);
INSERT INTO item SELECT generate_series(1, 10), 0, 0;
CREATE TABLE note (id int PRIMARY KEY, body text, written_at timestamptz,
    parent_id int REFERENCES note INITIALLY DEFERRED);
CREATE TABLE job (id int PRIMARY KEY, worker int);
CREATE TABLE task (id int PRIMARY KEY, worker int NOT NULL);
CREATE TABLE event (id int PRIMARY KEY);
CREATE TABLE driver (id int PRIMARY KEY, license int UNIQUE, rating int);
INSERT INTO driver VALUES (1, 1), (2, 2);
CREATE TABLE shift (id int PRIMARY KEY, driver_id int REFERENCES driver, hours int);
INSERT INTO shift VALUES (1, 1);
CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, author text DEFAULT current_user);
ALTER TABLE ticket ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_tickets ON ticket USING (author = current_user);
CREATE TABLE cache (id int PRIMARY KEY);
CREATE FUNCTION announce_event() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN PERFORM pg_notify('events', NEW.id::text); RETURN NULL; END $$;
CREATE TRIGGER announce_event AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION announce_event();
CREATE FUNCTION add_note(int) RETURNS int LANGUAGE sql AS 'INSERT INTO note VALUES ($1) RETURNING id';
CREATE FUNCTION add_cache(int) RETURNS void LANGUAGE sql AS 'INSERT INTO cache VALUES ($1)';
CREATE FUNCTION get_value(int) RETURNS bigint STABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT value FROM item WHERE id = $1); END';
CREATE FUNCTION hold_cursor(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE 'DECLARE held CURSOR WITH HOLD FOR ' || $1; END $$;
CREATE PROCEDURE commit_note() LANGUAGE plpgsql AS 'BEGIN INSERT INTO note VALUES (99); COMMIT; END';
CREATE SCHEMA archive;
CREATE TABLE archive.item (id int PRIMARY KEY, value bigint) PARTITION BY RANGE (id);
CREATE TABLE archive.first_items PARTITION OF archive.item DEFAULT;
INSERT INTO archive.item VALUES (1, 0), (2, 0);
"""
RESET_STATEMENTS = [
    *(f"UPDATE {table} SET value = 0" for table in ("item", "archive.item")),
    *(f"DELETE FROM {table}" for table in ("note", "job", "event", "task")),
    "UPDATE driver SET license = id, rating = NULL",
    "DELETE FROM shift WHERE id > 1",
]


def create_session_alliance(extra_schema=""):
    alliance = AllianceBuilder()
    alliance.add_peer("a", SCHEMA + extra_schema, database="postgresql", exempt_tables=["cache"])
    alliance.add_peer(
        "b", create_item_schema() + "CREATE TABLE last_task (id INTEGER PRIMARY KEY, value BIGINT);"
    )
    last_tasks = "SELECT worker AS id, max(id) AS value FROM task GROUP BY worker"
    rejections = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    alliance.add_group(
        "totals", {"a": {"view": last_tasks, **rejections}, "b": "SELECT id, value FROM last_task"}
    )
    alliance.add_group("forward", dict.fromkeys("ab", ITEM_VIEW))
    alliance.add_group("back", {"a": "SELECT id, echo AS value FROM item", "b": ITEM_VIEW})
    alliance.get_share("b", "forward")["reject"] = [
        {"when": f"new.value = {REJECTED_VALUE}", "message": "refused"}
    ]
    return alliance


def get_result(connection, sql, parameters=None):
    """Return the rows of `sql`, or its command tag if it has none, or its SQLSTATE if it fails."""
    try:
        cursor = connection.execute(sql, parameters)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.statusmessage if cursor.description is None else cursor.fetchall()


def wait_until_locked(connect, table):
    """Wait until a transaction holds the peer's write lock on a row of `table`."""
    with connect(options="-c lock_timeout=1ms") as connection:
        wait_until(lambda: get_result(connection, f"BEGIN; TABLE {table}; END") == "55P03")


def make_contended(connect, connection, sql):
    """Commit the write `sql` twice, so that its run on `connection` waits for a lock."""
    with connect() as holder, ThreadPoolExecutor() as pool:
        holder.execute(f"BEGIN; {sql}")
        result = pool.submit(connection.execute, sql)
        assert not wait([result], timeout=0.5).done
        holder.execute("COMMIT")
    result.result()


@contextmanager
def pause_witnesses(cluster):
    """Keep every shared transaction undecided after its vote."""
    with ExitStack() as cleanup:
        for name in cluster.manifest.witnesses:
            cluster.pause_node(name)
            cleanup.callback(cluster.resume_node, name)
        yield


def get_values(cluster, item_id=1):
    """Return an item's value at a and at b, and its echo at a."""
    [(value, echo)] = cluster.query_rows("a", f"SELECT value, echo FROM item WHERE id = {item_id}")
    return value, cluster.query_rows("b", f"SELECT value FROM item WHERE id = {item_id}")[0][0], echo
