"""A restored PostgreSQL server holds a prepared transaction whose commit is in a gap of the log."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from dejima.tools.endpoints import find_peer_launch
from tests.backends.postgresql.test_server_selection import INSERT_NOTE, UPDATE_ITEM, servers  # noqa: F401
from tests.frontends.postgresql_relay.test_prepared_transactions import DELETE_LAST_POSITION
from tests.operations.test_replaced_primary import prepare_marker
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until

PREPARED_QUERY = "SELECT gid FROM pg_prepared_xacts"


@pytest.fixture
def restore(servers, start_alliance, request):  # noqa: F811
    """Returns the cluster, the restored server, and the contents of the removed segments by path.

    The optional parameter is the number of commits before the backup.
    """
    restored, source, url = servers
    keys = {"database": url, "feed_retention_seconds": 1, "mirror": "none", "exempt_tables": ["note"]}
    alliance = create_note_alliance("ab", **keys)
    alliance.schemas["a"] += "CREATE TABLE label (name text PRIMARY KEY);"
    cluster = start_alliance(alliance)
    for _ in range(getattr(request, "param", 0)):
        cluster.commit_when_available("a", "UPDATE item SET value = value + 2")
    restored.copy_from(source)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute("INSERT INTO label VALUES ('in the gap')")
        connection.execute(INSERT_NOTE)
        [(xid,)] = connection.execute("SELECT txid_current()").fetchall()
    cluster.commit_when_available("a", UPDATE_ITEM)
    directory = Path(cluster.manifest.nodes["a"].data_directory)

    def is_archived():
        with suppress(FileNotFoundError):
            return not any(b"in the gap" in path.read_bytes() for path in directory.glob("log/*.log"))

    wait_until(is_archived)
    cluster.stop_node("a")
    source.stop()
    restored.recover_before_commit(source, xid)
    segments = {path: path.read_bytes() for path in directory.glob("log/*.gz")}
    for path in segments:
        path.unlink()
    return cluster, restored, segments


def test_commands_keep_a_prepared_transaction_that_may_have_committed(restore):
    cluster, server, segments = restore
    [prepared_row] = server.query_rows(PREPARED_QUERY)

    for verb in ("resynchronize", "uninstall"):
        process = run_command("peer", verb, cluster.directory, "a")
        assert server.query_rows(PREPARED_QUERY) == [prepared_row]
        assert "--discard-log" in process.stderr

    for path, content in segments.items():
        path.write_bytes(content)
    cluster.start_node("a")
    assert server.query_rows("SELECT name, body FROM label, note") == [("in the gap", "unmanaged")]


@pytest.mark.parametrize("verb", ["resynchronize", "uninstall"])
def test_discarding_the_log_rolls_back_the_prepared_transaction(restore, verb):
    cluster, server, _ = restore

    assert run_command("peer", verb, cluster.directory, "a", "--discard-log").returncode == 0

    assert server.query_rows(PREPARED_QUERY) == []


@pytest.mark.parametrize("restore", [0, 1], indirect=True)
def test_start_without_a_log_keeps_a_prepared_transaction(restore, tmp_path):
    cluster, server, segments = restore
    [prepared_row] = server.query_rows(PREPARED_QUERY)
    for path, content in segments.items():
        path.write_bytes(content)
    directory = Path(cluster.manifest.nodes["a"].data_directory, "log")
    saved_directory = shutil.move(directory, tmp_path / "saved_log")

    for _ in range(2):
        log_length = len(cluster.read_log("a"))
        cluster.start_node("a", wait=False)
        wait_until(lambda offset=log_length: "fenced" in str(cluster.read_log("a")[offset:]), 30)
        cluster.stop_node("a")
        assert server.query_rows(PREPARED_QUERY) == [prepared_row]

    shutil.rmtree(directory)
    shutil.move(saved_directory, directory)
    cluster.start_node("a", wait=False)
    wait_until(
        lambda: server.query_rows("SELECT name, body FROM label, note") == [("in the gap", "unmanaged")], 30
    )


def test_start_with_an_old_log_keeps_a_prepared_transaction(servers, start_alliance, tmp_path):  # noqa: F811
    restored, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url, mirror="none", exempt_tables=["note"]))
    directory = Path(cluster.manifest.nodes["a"].data_directory, "log")
    cluster.commit_when_available("a", "UPDATE item SET value = value + 2")
    cluster.stop_node("a")  # The log then has the outcome of that write.
    cluster.start_node("a")
    cluster.pause_node("a")
    old_directory = shutil.copytree(directory, tmp_path / "old_log")
    cluster.resume_node("a")
    restored.copy_from(source)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute(UPDATE_ITEM)
        connection.execute(INSERT_NOTE)
        [(xid,)] = connection.execute("SELECT txid_current()").fetchall()
    cluster.stop_node("a")
    source.stop()
    restored.recover_before_commit(source, xid)
    [prepared_row] = restored.query_rows(PREPARED_QUERY)
    complete_directory = shutil.move(directory, tmp_path / "complete_log")
    shutil.move(old_directory, directory)

    cluster.start_node("a", wait=False)
    wait_until(lambda: "fenced" in str(cluster.read_log("a")), 30)
    cluster.stop_node("a")

    assert restored.query_rows(PREPARED_QUERY) == [prepared_row]
    shutil.rmtree(directory)
    shutil.move(complete_directory, directory)
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT body FROM note") == [("unmanaged",)]


@pytest.mark.parametrize("has_new_table", [False, True])
def test_start_with_a_complete_log_rolls_back_an_unlogged_transaction(start_alliance, has_new_table):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql"))
    cluster.stop_node("a")
    url = find_peer_launch(cluster.directory, "a").database_url
    prepare_marker(url, "aborted", "LOCK item IN ROW EXCLUSIVE MODE; SELECT FROM item FOR UPDATE")
    if has_new_table:  # Its guards need the lock of `item`.
        with psycopg.connect(url) as connection:
            connection.execute("CREATE TABLE label (name text PRIMARY KEY)")

    cluster.start_node("a", wait=False)

    cluster.commit_when_available("b", UPDATE_ITEM)
    assert cluster.query_database("a", f"{PREPARED_QUERY} WHERE database = current_database()") == []


def test_unlogged_transaction_does_not_block_the_apply_of_a_recovered_vote(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql", managed_tables="all"))
    url = find_peer_launch(cluster.directory, "a").database_url
    for witness in cluster.manifest.witnesses:
        cluster.pause_node(witness)
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.commit_transaction, "b", "UPDATE item SET value = 7 WHERE id = 1")
        wait_until(lambda: cluster.get_status("a")["undecided_attempts"])
        cluster.commit_transaction("a", "INSERT INTO note VALUES (1)")  # Also syncs the vote.
        cluster.kill_node("a")
        prepare_marker(url, "aborted", "SELECT FROM item FOR UPDATE")
        for witness in cluster.manifest.witnesses:
            cluster.resume_node(witness)
        cluster.start_node("a")

    cluster.commit_when_available("b", UPDATE_ITEM)
    assert cluster.query_database("a", f"{PREPARED_QUERY} WHERE database = current_database()") == []


@pytest.mark.parametrize("needs_replay", [False, True])
def test_old_log_with_an_undecided_vote_keeps_a_prepared_transaction(
    servers,  # noqa: F811
    start_alliance,
    tmp_path,
    needs_replay,
):
    restored, source, url = servers
    cluster = start_alliance(create_note_alliance("ab", database=url, mirror="none", exempt_tables=["note"]))
    directory = Path(cluster.manifest.nodes["a"].data_directory, "log")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute("CREATE TABLE label (name text PRIMARY KEY)")
    restored.copy_from(source)
    for witness in cluster.manifest.witnesses:
        cluster.pause_node(witness)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.commit_transaction, "b", UPDATE_ITEM)
        wait_until(lambda: cluster.get_status("a")["undecided_attempts"])
        cluster.commit_transaction("a", "INSERT INTO label VALUES ('first')")  # Also syncs the vote.
        cluster.pause_node("a")
        old_directory = shutil.copytree(directory, tmp_path / "old_log")
        cluster.resume_node("a")
        with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
            connection.execute("INSERT INTO label VALUES ('second')")
            connection.execute(INSERT_NOTE)
            [(xid,)] = connection.execute("SELECT txid_current()").fetchall()
        for witness in cluster.manifest.witnesses:
            cluster.resume_node(witness)
        write.result()
    cluster.commit_when_available("a", "UPDATE item SET value = value + 2")  # The witnesses record it.
    cluster.stop_node("a")
    source.stop()
    restored.recover_before_commit(source, xid)
    [prepared_row] = restored.query_rows(PREPARED_QUERY)
    if needs_replay:  # As if the server had prepared the second write before it applied the first.
        with psycopg.connect(restored.url) as connection:
            connection.execute("SET session_replication_role = replica; SET dejima.is_replay = on")
            connection.execute(f"DELETE FROM label WHERE name = 'first'; {DELETE_LAST_POSITION}")
    shutil.rmtree(directory)
    shutil.move(old_directory, directory)

    cluster.start_node("a", wait=False)
    wait_until(lambda: "fenced" in str(cluster.read_log("a")), 30)

    assert restored.query_rows(PREPARED_QUERY) == [prepared_row]
