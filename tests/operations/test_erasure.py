"""Old row values leave every store, and the log covers a backup until then."""

import gzip
import time
from contextlib import closing, suppress
from pathlib import Path

import apsw
import psycopg
import pytest

from dejima.backends.sqlite.direct_changes import export_tables, import_tables
from dejima.backends.sqlite.snapshots import copy_database
from dejima.server.sweeps import remove_database_copies
from dejima.tools.endpoints import find_peer_launch
from tests.engine.test_derived_values import ERASED_WORD, SEARCH_SCHEMA
from tests.support.alliances import AllianceBuilder, create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import allocate_address
from tests.support.storage import list_storage_parts

RIDER_NAME = "Philippa Quarrington"
RIDER_SCHEMA = "CREATE TABLE rider (id INTEGER PRIMARY KEY, name TEXT); CREATE INDEX by_name ON rider (name);"


def list_files_with_name(directory, name=RIDER_NAME):
    paths = []
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError):
            data = path.read_bytes()
            if name.encode() in (gzip.decompress(data) if path.suffix == ".gz" else data):
                paths.append(path)
    return paths


def test_erased_value_leaves_all_files_of_an_idle_alliance(start_alliance, postgresql_url, tmp_path):
    alliance = AllianceBuilder(idempotency_retention_seconds=3)
    peers = {
        "mirrored": {},
        "remote": {"mirror": allocate_address()},
        "unmirrored": {"mirror": "none"},
        "replicated": {},
        "server": {"database": postgresql_url},
    }
    for name, keys in peers.items():
        alliance.add_peer(name, RIDER_SCHEMA, log_retention_seconds=3, feed_retention_seconds=3, **keys)
    alliance.document["peers"]["replicated"]["standby_count"] = 2
    views = dict.fromkeys(peers, "SELECT id, name FROM rider")
    alliance.add_group("riders", views, table="rider", columns={"id": "integer", "name": "text"})
    cluster = start_alliance(alliance, debug=False)

    for index, name in enumerate(peers):  # The longer names fill overflow pages.
        sql = f"INSERT INTO rider VALUES ({index}, '{RIDER_NAME * 3**index}') RETURNING name"
        cluster.commit_when_available(name, sql, idempotency_key=name)
    run_command("peer", "backup", cluster.directory, "mirrored", tmp_path / "before")
    cluster.stop_node("mirrored")
    assert run_command("peer", "restore", cluster.directory, "mirrored", tmp_path / "before").returncode == 0
    suffixes = {path.suffix for path in list_files_with_name(cluster.directory)}
    assert ".replaced" in suffixes
    cluster.start_node("mirrored")
    with psycopg.connect(cluster.manifest.peers["server"].sql_url) as connection:
        connection.execute(f"CREATE TABLE note (body text); INSERT INTO note VALUES ('{RIDER_NAME}')")
    cluster.commit_when_available("server", "DELETE FROM note", "UPDATE rider SET name = NULL WHERE id < 3")
    cluster.commit_transaction("remote", "DELETE FROM rider RETURNING name", idempotency_key="erasure")
    assert any(path.suffix == ".log" for path in list_files_with_name(cluster.directory))

    with suppress(AssertionError):  # A scan can miss a file that is being renamed, so two must agree.
        wait_until(lambda: not any(list_files_with_name(cluster.directory) for _ in range(2)))
    list_storage_parts(cluster, "server")["database"].save_copy(cluster.directory / "dump.sql")
    assert run_command("peer", "backup", cluster.directory, "remote", cluster.directory / "b").returncode == 0
    assert list_files_with_name(cluster.directory) == []
    cluster.commit_transaction("mirrored", "INSERT INTO rider VALUES (9, 'another rider')")
    cluster.assert_copies_equal()


def test_erased_word_leaves_the_indexes_and_the_statistics_of_all_copies(start_alliance):
    alliance = AllianceBuilder(idempotency_retention_seconds=3)
    for name in ("mirrored", "replicated"):
        alliance.add_peer(name, SEARCH_SCHEMA, log_retention_seconds=3, feed_retention_seconds=3)
    alliance.document["peers"]["replicated"]["standby_count"] = 2
    cluster = start_alliance(alliance, debug=False)

    def list_database_files():
        paths = list_files_with_name(cluster.directory, ERASED_WORD)
        return [path for path in paths if path.suffix not in (".sql", ".json")]  # Those have the schema.

    assert len(list_database_files()) >= 4
    for name in alliance.peers:
        cluster.commit_when_available(name, "DELETE FROM post WHERE id = 1")

    with suppress(AssertionError):
        wait_until(lambda: not any(list_database_files() for _ in range(2)))
    assert list_database_files() == []


def test_snapshot_has_no_samples_of_analyze(tmp_path):
    with closing(apsw.Connection(str(source := tmp_path / "source.db"))) as connection:
        connection.execute(f"""PRAGMA secure_delete = on; {RIDER_SCHEMA}
            INSERT INTO rider VALUES (1, '{RIDER_NAME}'); ANALYZE; DELETE FROM rider""").fetchall()
    copy_database(source, tmp_path / "snapshot.db")
    assert list_files_with_name(tmp_path) == [source]


@pytest.mark.parametrize("mirror", ["directory", "process", "none"])
def test_backup_is_replayed_from_archived_segments(start_alliance, postgresql_url, tmp_path, mirror):
    mirror = allocate_address() if mirror == "process" else mirror
    keys = {"database": postgresql_url, "mirror": mirror, "feed_retention_seconds": 1}
    cluster = start_alliance(create_note_alliance("ab", **keys))
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump.sql")
    cluster.commit_transaction("a", f"INSERT INTO note VALUES (1, '{RIDER_NAME}')")
    wait_until(lambda: {path.suffix for path in list_files_with_name(cluster.directory)} == {".gz"})
    cluster.commit_transaction("b", "UPDATE item SET value = 7")

    cluster.stop_node("a")
    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT body FROM note") == [(RIDER_NAME,)]
    cluster.assert_copies_equal()


def test_import_overwrites_the_rows_that_it_deletes(tmp_path):
    for name, row_count in (("source.db", 0), ("target.db", 500)):
        with closing(apsw.Connection(str(tmp_path / name))) as connection, connection:
            connection.execute(f"PRAGMA secure_delete = on; {RIDER_SCHEMA}").fetchall()
            connection.executemany("INSERT INTO rider (name) VALUES (?)", [(RIDER_NAME,)] * row_count)
    export_tables(tmp_path / "source.db", ["rider"], tmp_path / "export.db")

    import_tables(tmp_path / "target.db", tmp_path / "export.db")

    assert list_files_with_name(tmp_path) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the retention of a .replaced file starts at the restore"
)
def test_replaced_file_loses_a_value_within_the_retention_after_its_erasure(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab"))
    cluster.commit_transaction("a", f"INSERT INTO note VALUES (1, '{RIDER_NAME}')")
    run_command("peer", "backup", cluster.directory, "a", tmp_path / "backup").check_returncode()
    cluster.commit_transaction("a", "DELETE FROM note")
    cluster.stop_node("a")
    erasure_time = time.time()
    run_command("peer", "restore", cluster.directory, "a", tmp_path / "backup").check_returncode()

    remove_database_copies(find_peer_launch(cluster.directory, "a"), erasure_time)

    assert ".replaced" not in {path.suffix for path in list_files_with_name(cluster.directory)}
