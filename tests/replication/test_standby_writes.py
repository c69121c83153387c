"""A standby keeps its file before a copy overwrites a direct write, whenever that write was committed."""

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync

INDEX_SCHEMA = """CREATE VIRTUAL TABLE search USING fts5 (body);
CREATE TRIGGER index_note AFTER INSERT ON note BEGIN INSERT INTO search VALUES (new.body); END;"""
PADDING_SCHEMA = """CREATE TABLE attachment (id INTEGER PRIMARY KEY, content BLOB);
INSERT INTO attachment VALUES (1, zeroblob(8000000));"""
"""A standby reads this table before note, which leaves time for a concurrent write."""
NEW_INDEX_SQL = "CREATE INDEX by_value ON item (value)"


def count_kept_rows(cluster, sql):
    row_count = 0
    for path in cluster.directory.rglob("*.replaced*"):
        if "-" not in path.suffix:
            with closing(sqlite3.connect(path)) as connection:
                row_count += len(connection.execute(sql).fetchall())
    return row_count


def start_replicas(start_alliance, schema, **peer_keys):
    alliance = create_replicated_alliance(**peer_keys)
    alliance.schemas["a"] += schema
    cluster = start_alliance(alliance)
    primary = wait_until_in_sync(cluster)
    return cluster, primary, next(name for name in REPLICAS if name != primary)


@pytest.mark.parametrize(
    ("sql", "condition"),
    [
        ("INSERT INTO note (id) VALUES (1)", "SELECT 1 FROM note"),
        (NEW_INDEX_SQL, "SELECT 1 FROM sqlite_schema WHERE name = 'by_value'"),
        ("ALTER TABLE note ADD title TEXT", "SELECT 1 FROM sqlite_schema WHERE sql LIKE '%title%'"),
    ],
    ids=["import", "file", "migration"],
)
def test_write_that_directly_follows_a_commit_of_the_standby_is_kept(start_alliance, sql, condition):
    cluster, primary, standby = start_replicas(
        start_alliance, PADDING_SCHEMA, exempt_tables=["note", "attachment"]
    )

    def write_after_the_change():
        deadline = time.monotonic() + 60
        with cluster.connect_database(standby) as connection:
            while not connection.execute(condition).fetchall():
                assert time.monotonic() < deadline
                time.sleep(0.001)
            connection.execute("INSERT INTO note (id) VALUES (7)")

    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(write_after_the_change)
        if sql.startswith("ALTER"):
            (cluster.directory / "peers/a/migration.sql").write_text(sql)
            run_command("reconfigure", cluster.directory).check_returncode()
        else:
            cluster.query_database(primary, sql)
        write.result()
    cluster.query_database(primary, "INSERT INTO note (id) VALUES (2)")
    wait_until(lambda: cluster.query_database(standby, "SELECT 1 FROM note WHERE id = 2"))

    assert count_kept_rows(cluster, "SELECT 1 FROM note WHERE id = 7") == 1


@pytest.mark.parametrize("case", ["running", "stopped", "file"])
def test_write_to_a_logged_index_is_kept(start_alliance, case):
    cluster, primary, standby = start_replicas(start_alliance, INDEX_SCHEMA)

    def copy_change(sql):
        cluster.query_database(primary, sql)
        expected_rows = cluster.query_database(primary, "SELECT * FROM search")
        wait_until(lambda: cluster.query_database(standby, "SELECT * FROM search") == expected_rows)

    cluster.commit_when_available(primary, "INSERT INTO note VALUES (1, 'logged')")
    copy_change("INSERT INTO search VALUES ('copied')")
    copy_change("DELETE FROM search WHERE body = 'copied'")
    assert not any(cluster.directory.rglob("*.replaced*"))

    if case == "stopped":
        cluster.stop_node(standby)
    cluster.query_database(standby, "INSERT INTO search VALUES ('misdirected')")
    if case == "stopped":
        cluster.start_node(standby)
    copy_change(NEW_INDEX_SQL if case == "file" else "INSERT INTO search VALUES ('later')")

    assert count_kept_rows(cluster, "SELECT 1 FROM search('misdirected')") == 1


@pytest.mark.parametrize("has_direct_write", [False, True])
def test_restarted_standby_keeps_a_spatial_index_only_after_a_direct_write(start_alliance, has_direct_write):
    schema = """CREATE VIRTUAL TABLE area USING rtree (id, low, high);
    CREATE TRIGGER index_note AFTER INSERT ON note BEGIN INSERT INTO area VALUES (new.id, 0, new.id); END;"""
    cluster, primary, standby = start_replicas(start_alliance, schema)
    for start in (1, 101):
        values = ", ".join(f"({note_id})" for note_id in range(start, start + 100))
        cluster.commit_when_available(primary, f"INSERT INTO note (id) VALUES {values}")
    cluster.stop_node(standby)
    if has_direct_write:
        cluster.query_database(standby, "INSERT INTO area VALUES (999, 0, 1)")

    cluster.start_node(standby)
    wait_until_in_sync(cluster)

    assert any(cluster.directory.rglob("*.replaced*")) == has_direct_write
