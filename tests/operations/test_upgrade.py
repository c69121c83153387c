"""Everything that an earlier release stored opens whole. Each release runs from this repository's history."""

import os
import shutil
import signal
import subprocess
import sys
from itertools import islice
from pathlib import Path

import pytest

from dejima.client import Client
from dejima.tools.cluster import stop_cluster
from tests.support.alliances import create_note_alliance
from tests.support.clusters import RunningCluster, wait_until
from tests.support.deployments import invoke_command
from tests.support.storage import list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {}"
SELECT_VALUES = "SELECT value FROM item WHERE id <= 3 ORDER BY id"


@pytest.fixture(scope="module")
def run_release(request, tmp_path_factory):
    """A function that runs a command of the release at the commit in the parameter."""
    directory = tmp_path_factory.mktemp("release")
    archive = subprocess.check_output(
        ["git", "archive", getattr(request, "param", "befe0ab"), "src"], cwd=Path(__file__).parents[2]
    )
    subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    environment = os.environ | {"PYTHONPATH": str(directory / "src")}
    return lambda *arguments: subprocess.run(
        [sys.executable, "-m", "dejima", *arguments], env=environment, check=True
    )


def read_feed(cluster, cursor, event_count):
    entry = cluster.manifest.peers["a"]
    with Client(entry.http_url, entry.token) as client:
        return list(islice(client.stream_changes(cursor), event_count))


def kill_with_unfinished_attempts(cluster):
    """Leave item 2 committed at b and only prepared at a, and item 3 prepared at both."""
    witnesses = list(cluster.manifest.witnesses)
    for witness in witnesses:
        cluster.pause_node(witness)
    for origin, item_id in (("b", 2), ("a", 3)):
        outcome = cluster.submit_transaction(
            origin, INCREMENT.format(item_id), idempotency_key=f"item-{item_id}", timeout_ms=500
        )
        assert outcome["status"] == "pending"
    wait_until(lambda: all(len(cluster.get_status(peer)["undecided_attempts"]) == 2 for peer in "ab"))
    cluster.pause_node("a")
    for witness in witnesses:
        cluster.resume_node(witness)
    wait_until(lambda: len(cluster.get_status("b")["undecided_attempts"]) < 2)
    cluster.stop_all_nodes(signal.SIGKILL)


@pytest.mark.parametrize(
    ("run_release", "database", "ordering"),
    [
        ("befe0ab", "sqlite", "timestamps"),
        ("befe0ab", "postgresql", "timestamps"),
        ("befe0ab", "sqlite", "single_log"),
        ("683fc72", "sqlite", None),
        ("683fc72", "postgresql", None),
    ],
    indirect=["run_release"],
)
def test_data_of_the_release_opens_after_a_kill(run_release, request, tmp_path, database, ordering):
    alliance = create_note_alliance("ab")
    if ordering:
        alliance.document["settings"]["ordering"] = ordering
    if database == "postgresql":
        alliance.peers["a"]["database"] = request.getfixturevalue("postgresql_url")
    directory, backup = alliance.write_directory(tmp_path / "alliance"), tmp_path / "backup"
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    parts = list_storage_parts(cluster, "a")
    outcome = cluster.commit_transaction("a", INCREMENT.format("1 RETURNING value"), idempotency_key="item-1")
    if database == "postgresql":
        parts["database"].save_copy(backup)
    else:
        run_release("peer", "backup", directory, "a", backup)
    [first_event] = read_feed(cluster, 0, 1)
    assert first_event.cursor.partition(".")[0] == "1"
    if not ordering:  # The log then has a migration in the form of that release.
        (directory / "peers/a/migration.sql").write_text(
            "ALTER TABLE note ADD COLUMN author TEXT DEFAULT 'x';"
        )
        run_release("reconfigure", directory)
    for note_id in range(3):  # The log gets a second segment.
        insert = {
            "sql": f"INSERT INTO note (id, body) VALUES ({note_id}, :body)",
            "parameters": {"body": "x" * 200_000},
        }
        cluster.commit_transaction("a", insert)
    kill_with_unfinished_attempts(cluster)
    alliance.document["settings"].pop("ordering", None)
    alliance.write_directory(directory)
    shutil.rmtree(cluster.manifest.peers["b"].data_directory)  # Peer b has only its mirror.

    def check_data():
        for origin, item_id in (("b", 2), ("a", 3)):
            cluster.commit_when_available(
                origin, INCREMENT.format(item_id), idempotency_key=f"item-{item_id}"
            )
        repeated = INCREMENT.format("1 RETURNING value")
        assert cluster.commit_transaction("a", repeated, idempotency_key="item-1") == outcome
        assert cluster.query_all_peers(SELECT_VALUES) == {peer: [(1,), (1,), (1,)] for peer in "ab"}
        assert cluster.query_rows("a", "SELECT sum(length(body)) FROM note") == [(600_000,)]
        assert ordering or cluster.query_rows("a", "SELECT DISTINCT author FROM note") == [("x",)]
        changes = [event.changes[0] for event in read_feed(cluster, first_event.cursor, 5)]
        assert [change.table for change in changes] == ["note"] * 3 + ["item"] * 2

    cluster.start_all_nodes()
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 2") == [(1,)]
    check_data()

    cluster.kill_node("a")
    if database == "postgresql":
        parts["database"].restore_copy(backup)
    else:
        invoke_command("peer", "restore", directory, "a", backup)
    cluster.start_node("a")
    check_data()
    assert "database_restored" not in [entry["event"] for entry in cluster.read_log("a")]
