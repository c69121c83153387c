"""The SQLite files of real replicas: direct changes, corruption and offline commands."""

import itertools
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from dejima.backends.sqlite.direct_changes import export_tables, import_tables
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
)


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    alliance = create_replicated_alliance(exempt_tables=["login"])
    alliance.schemas["a"] += "CREATE TABLE login (name TEXT);"
    return start_module_alliance(alliance)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start_all_nodes()
    return module_cluster


def get_path(cluster, replica):
    return Path(cluster.manifest.nodes[replica].data_directory, "database.db")


def run_script(path, script):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def kill_all_replicas(cluster):
    for stop_node, name in itertools.product((cluster.pause_node, cluster.kill_node), REPLICAS):
        stop_node(name)


def switch_to_standby(cluster):
    """Return a primary that is not the first replica."""
    if wait_until_in_sync(cluster) == "a":
        assert run_command("peer", "switchover", cluster.directory, "a").returncode == 0
    return wait_until_in_sync(cluster)


def test_exempt_table_follows_a_failover_and_a_stop(cluster):
    primary, query = wait_until_in_sync(cluster), "SELECT name FROM login"
    run_script(get_path(cluster, primary), "INSERT INTO login VALUES ('first')")
    wait_until(lambda: all(cluster.query_database(name, query) for name in REPLICAS))
    cluster.kill_node(primary)
    cluster.start_node(primary)
    primary = wait_until_in_sync(cluster)

    run_script(get_path(cluster, primary), "INSERT INTO login VALUES ('second')")
    cluster.stop_node(primary)

    assert cluster.query_database(find_primary(cluster), query) == [("first",), ("second",)]


def test_unique_index_and_column_that_were_added_directly_survive_the_restart(cluster):
    primary = wait_until_in_sync(cluster)
    script = "ALTER TABLE note ADD COLUMN code TEXT; CREATE UNIQUE INDEX by_code ON note (code)"
    run_script(get_path(cluster, primary), script)

    cluster.stop_node(primary)

    successor, insert = find_primary(cluster), "INSERT INTO note (code) VALUES ('x')"
    cluster.commit_when_available(successor, insert)
    assert cluster.submit_transaction(successor, insert)["error"]["code"] == "unique_violation"


def test_replica_with_the_longest_log_and_a_corrupt_database_restores_that_of_a_standby(cluster):
    primary = wait_until_in_sync(cluster)
    cluster.commit_transaction(primary, "INSERT INTO note (id, body) VALUES (-1, 'kept')")
    for name in set(REPLICAS) - {primary}:
        cluster.pause_node(name)
    cluster.submit_transaction(primary, "INSERT INTO note (id) VALUES (-2)", timeout_ms=300)
    kill_all_replicas(cluster)
    for path in get_path(cluster, primary).parent.glob("database.db*"):
        path.write_bytes(b"\xff" * path.stat().st_size)

    cluster.start_all_nodes()

    assert wait_until_in_sync(cluster) == primary
    assert cluster.query_rows(primary, "SELECT body FROM note WHERE id = -1") == [("kept",)]


def test_standby_replaces_a_database_with_a_corrupt_page_that_no_write_touches(cluster):
    primary = wait_until_in_sync(cluster)
    standby = next(name for name in REPLICAS if name != primary)
    cluster.stop_node(standby)
    [(page,)] = cluster.query_database(standby, "SELECT rootpage FROM sqlite_schema WHERE name = 'item'")
    with (path := get_path(cluster, standby)).open("r+b") as file:
        file.seek((page - 1) * 1024 + 8)
        file.write(b"\xff" * 4)

    cluster.start_node(standby)

    wait_until(
        lambda: any(entry["event"] == "standby_database_failed" for entry in cluster.read_log(standby))
    )
    wait_until(lambda: not Path(f"{path}-corrupt").exists())
    wait_until_in_sync(cluster)
    assert cluster.query_database(standby, "PRAGMA integrity_check") == [("ok",)]


def test_offline_commands_act_on_the_last_primary(cluster, tmp_path):
    def run_peer_command(verb, *arguments):
        return run_command("peer", verb, cluster.directory, "a", *arguments)

    primary = switch_to_standby(cluster)
    cluster.commit_transaction(primary, INCREMENT.format(2))
    assert run_peer_command("backup", tmp_path / "backup").returncode == 0
    cluster.commit_transaction(primary, INCREMENT.format(1))
    assert "stop all replicas" in run_peer_command("restore", tmp_path / "backup").stderr
    kill_all_replicas(cluster)
    for name in REPLICAS:
        shutil.rmtree(get_path(cluster, name).with_name("log"))

    assert str(get_path(cluster, primary)) in run_peer_command("restore", tmp_path / "backup").stdout
    assert run_peer_command("resynchronize").returncode == 0
    cluster.start_all_nodes()
    assert wait_until_in_sync(cluster) == primary
    assert cluster.query_rows(primary, "SELECT value FROM item WHERE id = 1") == [(1,)]

    cluster.stop_all_nodes()
    assert str(get_path(cluster, primary).parent) in run_peer_command("uninstall").stdout
    run_script(get_path(cluster, primary), INCREMENT.format(1))
    assert "uninstalled" in run_command("cluster", "up", cluster.directory).stderr
    assert cluster.query_database(primary, "SELECT value FROM item WHERE id = 1") == [(2,)]


def test_copy_of_exempt_tables_keeps_rowids_types_sequences_and_full_text_indexes(tmp_path):
    schema = """
        CREATE TABLE "Plain one" (value, twice AS (value * 2));
        CREATE TABLE keyed (name TEXT PRIMARY KEY, value ANY) STRICT, WITHOUT ROWID;
        CREATE TABLE post (id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
        CREATE VIRTUAL TABLE post_search USING fts5 (body);
        CREATE TRIGGER add_post AFTER INSERT ON post BEGIN INSERT INTO post_search VALUES (new.body); END;
        CREATE TABLE managed (id INTEGER PRIMARY KEY AUTOINCREMENT);
        INSERT INTO managed VALUES (7);"""
    source, target, export = (tmp_path / name for name in ("source", "target", "export"))
    run_script(target, schema + "INSERT INTO post (body) VALUES ('outdated')")
    rows = """INSERT INTO "Plain one" (rowid, value) VALUES (5, 1.0), (9, x'00');
        INSERT INTO keyed VALUES ('a', '01');
        INSERT INTO post VALUES (3, 'first'), (8, 'last'); DELETE FROM post WHERE id = 8"""
    run_script(source, schema + rows)
    tables = ("plain ONE", "keyed", "post")

    assert export_tables(source, tables, export) == export_tables(source, tables, export)
    import_tables(target, export)

    sources = ('"Plain one"', "keyed", "post", "post_search('first OR outdated')", "sqlite_sequence")
    with closing(sqlite3.connect(source)) as expected, closing(sqlite3.connect(target)) as actual:
        for query in (
            'SELECT rowid FROM "Plain one"',
            *(f"SELECT * FROM {each} ORDER BY 1" for each in sources),
        ):
            assert repr(actual.execute(query).fetchall()) == repr(expected.execute(query).fetchall())
