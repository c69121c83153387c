"""Known bugs of SQLite restores, standby files and the selection of a PostgreSQL server."""

import socket
import threading
from contextlib import ExitStack, suppress

import httpx
import psutil
import pytest

from tests.postgresql.test_server_selection import servers  # noqa: F401
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync
from tests.support.storage import list_storage_parts


def restore_after_offline_change(cluster, backup_path, sql):
    """Back up peer a, run `sql` while it is stopped, commit note 9, and restore the backup."""
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(backup_path)
    cluster.query_database("a", sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO note VALUES (9, 'later')")
    cluster.stop_node("a")
    database.restore_copy(backup)
    cluster.start_node("a")


def copy_stream(source, target):
    with suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connection(client, port):
    with client, socket.create_connection(("127.0.0.1", port)) as server:
        thread = threading.Thread(target=copy_stream, args=(server, client), daemon=True)
        thread.start()
        copy_stream(client, server)
        thread.join()


def accept_connections(listener, port):
    with suppress(OSError):
        while True:
            threading.Thread(target=relay_connection, args=(listener.accept()[0], port), daemon=True).start()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log records no views")
def test_restore_keeps_the_filter_that_a_view_got_offline(start_alliance, tmp_path):
    alliance = create_note_alliance("ab", mirror="directory")
    view_sql = "CREATE VIEW visible AS SELECT id, value FROM item"
    alliance.schemas["a"] += view_sql
    alliance.get_share("a", "ab")["view"] = "SELECT id, value FROM visible"
    cluster = start_alliance(alliance)
    restore_after_offline_change(cluster, tmp_path / "backup", f"DROP VIEW visible; {view_sql} WHERE id < 99")

    cluster.commit_when_available("a", "INSERT INTO item VALUES (100, 0)")

    assert cluster.query_rows("b", "SELECT id FROM item WHERE id = 100") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new table gets no table image")
def test_restore_keeps_a_table_that_took_the_name_of_another_offline(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="directory"))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'old')")
    sql = """ALTER TABLE note RENAME TO old_note; CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);
    INSERT INTO note VALUES (2, 'new')"""

    restore_after_offline_change(cluster, tmp_path / "backup", sql)

    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == [(2,), (9,)]


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a replayed migration counts as a direct write"
)
def test_standby_keeps_no_file_after_a_migration_of_an_unmanaged_table(start_alliance):
    cluster = start_alliance(create_replicated_alliance(exempt_tables=["note"]))
    primary = wait_until_in_sync(cluster)
    standby = next(name for name in REPLICAS if name != primary)

    def copy_note(note_id):
        cluster.query_database(primary, f"INSERT INTO note (id) VALUES ({note_id})")
        wait_until(lambda: cluster.query_database(standby, f"SELECT 1 FROM note WHERE id = {note_id}"))

    copy_note(1)
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note ADD title TEXT")
    run_command("reconfigure", cluster.directory)
    copy_note(2)

    assert list(cluster.directory.rglob("*.replaced*")) == []


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="connections stay pinned to the first address")
def test_query_uses_the_second_pooler_while_the_first_drains(servers, start_alliance):  # noqa: F811
    _, server, _ = servers
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        for listener in (first, second):
            threading.Thread(target=accept_connections, args=(listener, server.port), daemon=True).start()
        ports = f":{first.getsockname()[1]},127.0.0.1:{second.getsockname()[1]}/"
        url = server.url.replace(f":{server.port}/", ports)
        cluster = start_alliance(create_note_alliance("ab", database=url))
        query = {"sql": "SELECT count(*) FROM item, generate_series(1, 100000)"}

        first.shutdown(socket.SHUT_RDWR)

        try:
            wait_until(lambda: cluster.send_request("a", "POST", "/v1/query", json=query).is_success, 8)
        finally:
            second.shutdown(socket.SHUT_RDWR)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a migration's check detects no failover")
def test_peer_leaves_a_server_that_hangs_during_a_migration(servers, start_alliance):  # noqa: F811
    replica, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url))
    replica.copy_from(source)
    replica.start()
    postmaster = psutil.Process(int((source.directory / "data/postmaster.pid").read_text().split()[0]))
    (cluster.directory / "peers/a/migration.sql").write_text(
        "ALTER TABLE note ADD title text; SELECT pg_sleep(2)"
    )
    arguments = ("reconfigure", cluster.directory, "--timeout", "5")
    thread = threading.Thread(target=run_command, args=arguments)

    def insert_note():
        with suppress(httpx.TransportError):
            options = {"idempotency_key": "key", "timeout_ms": 500}
            outcome = cluster.submit_transaction("a", "INSERT INTO note (id) VALUES (1)", **options)
            return outcome["status"] == "committed"

    with ExitStack() as cleanup:
        thread.start()
        cleanup.callback(thread.join)
        wait_until(lambda: source.query_rows("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        for process in (postmaster, *postmaster.children()):
            with suppress(psutil.NoSuchProcess):
                process.suspend()
                cleanup.callback(process.resume)
        wait_until(insert_note, 45)
