"""A standby that is in sync has everything that was written directly to the primary's SQLite file."""

import sqlite3
from contextlib import closing

import pytest

from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.replicas import (
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
    write_continuously,
)


@pytest.fixture(scope="module")
def alliance():
    alliance = create_replicated_alliance(managed_tables="shared")
    alliance.schemas["a"] += "CREATE VIRTUAL TABLE article USING fts5 (body); CREATE TABLE login (name TEXT);"
    return alliance


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance, alliance):
    return start_module_alliance(alliance)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start_all_nodes()
    return module_cluster


def stop_standby(cluster):
    """Return the primary and the stopped standby."""
    primary = wait_until_in_sync(cluster)
    standby = next(name for name in REPLICAS if name != primary)
    cluster.stop_node(standby)
    cluster.commit_when_available(primary, "UPDATE item SET value = value + 1")
    return primary, standby


def switch_primary(cluster):
    wait_until_in_sync(cluster)
    invoke_command("peer", "switchover", cluster.directory, "a")
    return wait_until_in_sync(cluster)


@pytest.mark.parametrize(
    ("preparation_sql", "write_sql", "query"),
    [
        ("CREATE TABLE invoice (id)", "INSERT INTO invoice VALUES (1)", "SELECT count(*) FROM invoice"),
        ("CREATE TABLE bill (id)", "INSERT INTO article VALUES ('x')", "SELECT count(*) FROM article('x')"),
        ("CREATE TABLE fee (id)", "PRAGMA user_version = 1", "PRAGMA user_version"),
    ],
    ids=["new table", "virtual table", "user version"],
)
def test_switchover_keeps_a_direct_write(cluster, preparation_sql, write_sql, query):
    primary, table = wait_until_in_sync(cluster), preparation_sql.split()[2]
    cluster.query_database(primary, preparation_sql)
    table_query = f"SELECT 1 FROM sqlite_schema WHERE name = '{table}'"
    wait_until(lambda: all(cluster.query_database(name, table_query) for name in REPLICAS))
    cluster.query_database(primary, write_sql)

    assert cluster.query_database(switch_primary(cluster), query) == [(1,)]


def test_index_has_direct_and_logged_rows_once_at_each_replica(start_alliance):
    alliance = create_replicated_alliance(exempt_tables=["page"])
    alliance.schemas["a"] += """CREATE VIRTUAL TABLE search USING fts5 (body); CREATE TABLE page (body TEXT);
    CREATE TRIGGER index_note AFTER INSERT ON note BEGIN INSERT INTO search VALUES ('note'); END;
    CREATE TRIGGER index_page AFTER INSERT ON page BEGIN INSERT INTO search VALUES (new.body); END;"""
    cluster = start_alliance(alliance)
    primary, query = wait_until_in_sync(cluster), "SELECT count(*) FROM search('direct')"
    with write_continuously(cluster):
        for row_count, table in enumerate(("search", "page", "search"), 1):
            cluster.query_database(primary, f"INSERT INTO {table} VALUES ('direct')")
            for name in REPLICAS:
                wait_until(lambda: cluster.query_database(name, query) == [(row_count,)])  # noqa: B023
    query = "SELECT (SELECT count(*) FROM search('note')) - count(*) FROM note"
    assert [cluster.query_database(name, query) for name in REPLICAS] == [[(0,)]] * 3

    cluster.query_database(primary, "INSERT INTO search VALUES ('last')")
    assert cluster.query_database(switch_primary(cluster), "SELECT * FROM search('last')") == [("last",)]


def test_open_connection_to_a_standby_follows_a_copy_of_the_whole_file(cluster):
    primary = wait_until_in_sync(cluster)
    standby, query = next(name for name in REPLICAS if name != primary), "PRAGMA index_info(by_value)"
    with cluster.connect_database(standby) as connection:
        assert connection.execute(query).fetchall() == []
        cluster.query_database(primary, "CREATE INDEX by_value ON item (value)")
        wait_until(lambda: cluster.query_database(standby, query))

        assert connection.execute("SELECT name FROM sqlite_schema WHERE name = 'by_value'").fetchall()


def test_standby_that_missed_a_direct_table_and_a_migration_is_in_sync_only_with_all_rows(cluster):
    primary, standby = stop_standby(cluster)
    cluster.query_database(primary, "CREATE TABLE missed (id); INSERT INTO login VALUES ('while down')")
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE item ADD COLUMN owner TEXT")
    invoke_command("reconfigure", cluster.directory)
    cluster.start_all_nodes()

    wait_until_in_sync(cluster)

    assert cluster.query_database(standby, "SELECT name FROM login") == [("while down",)]


def test_standby_that_was_down_gets_the_rows_of_a_newly_managed_table(cluster, alliance):
    primary, standby = stop_standby(cluster)
    cluster.query_database(primary, "INSERT INTO note VALUES (1, 'direct')")
    alliance.peers["a"]["managed_tables"] = ["note"]
    alliance.write_directory(cluster.directory)
    invoke_command("reconfigure", cluster.directory)
    cluster.start_all_nodes()
    primary = wait_until_in_sync(cluster)

    for sql in ("INSERT INTO note VALUES (2, 'logged')", "UPDATE item SET value = 0"):
        cluster.commit_transaction(primary, sql)

    wait_until(lambda: cluster.query_database(standby, "SELECT 1 FROM note WHERE id = 2"))
    assert cluster.query_database(standby, "SELECT body FROM note ORDER BY id") == [("direct",), ("logged",)]


def test_former_primary_keeps_its_file_only_with_uncopied_index_rows(start_alliance):
    alliance = create_replicated_alliance()
    alliance.schemas["a"] += """CREATE VIRTUAL TABLE search USING fts5 (body);
    CREATE TRIGGER index_note AFTER INSERT ON note BEGIN INSERT INTO search VALUES (new.body); END;"""
    cluster = start_alliance(alliance)
    primary = wait_until_in_sync(cluster)
    for note_id in range(3):
        cluster.commit_when_available(primary, f"INSERT INTO note VALUES ({note_id}, 'logged')")
    primary = switch_primary(cluster)
    assert not list(cluster.directory.rglob("*.replaced"))

    cluster.kill_node(primary)
    cluster.query_database(primary, "INSERT INTO search VALUES ('uncopied')")
    cluster.commit_when_available(find_primary(cluster), "INSERT INTO note VALUES (3, 'logged')")
    cluster.start_node(primary)
    wait_until_in_sync(cluster)

    [path] = cluster.directory.rglob("*.replaced")
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("SELECT * FROM search('uncopied')").fetchall() == [("uncopied",)]
