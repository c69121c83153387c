"""Everything that an earlier release stored opens whole. Each release runs from this repository's history."""

import os
import re
import shutil
import signal
import subprocess
import sys
from itertools import islice
from pathlib import Path

import pytest

from dejima.client import Client
from dejima.errors import DejimaError
from dejima.tools.cluster import stop_cluster
from tests.support.alliances import create_note_alliance
from tests.support.clusters import RunningCluster, wait_until
from tests.support.deployments import allocate_address, invoke_command
from tests.support.replicas import REPLICAS, find_primary, wait_until_in_sync
from tests.support.storage import PostgresqlPart, list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {}"
RETURNING_INCREMENT = INCREMENT.format("1 RETURNING value")
MIGRATION = """ALTER TABLE note ADD COLUMN author TEXT DEFAULT 'x';
INSERT INTO note (id, body) SELECT -1, 'migrated' FROM item WHERE value = 1"""
SELECT_VALUES = "SELECT value FROM item WHERE id <= 3 ORDER BY id"
FIRST_CURSORS = {"befe0ab": r"1", "683fc72": r"1\.[0-9a-f]+", "b4dd146": r"1\.[0-9a-f]+"}
"""By release, the pattern of the cursor at position 1."""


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


def read_feed(cluster, cursor, event_count, node="a"):
    with Client(cluster.manifest.nodes[node].http_url, cluster.manifest.peers["a"].token) as client:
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


class ReleaseData:
    """An alliance that a release has run until a kill. Peer a has a backup from before a logged migration."""

    def __init__(self, run_release, request, alliance, database="sqlite"):
        directory = request.getfixturevalue("tmp_path")
        if database == "postgresql":
            alliance.peers["a"]["database"] = request.getfixturevalue("postgresql_url")
        self.backup, directory = directory / "backup", alliance.write_directory(directory / "alliance")
        request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
        run_release("cluster", "up", directory)
        self.cluster = cluster = RunningCluster(directory)
        if "a.standby1" in cluster.manifest.nodes:
            assert wait_until_in_sync(cluster) == "a"
        self.outcome = cluster.commit_transaction("a", RETURNING_INCREMENT, idempotency_key="item-1")
        if database == "postgresql":
            PostgresqlPart(alliance.peers["a"]["database"]).save_copy(self.backup)
        else:
            run_release("peer", "backup", directory, "a", self.backup)
        self.cursor = read_feed(cluster, 0, 1)[0].cursor
        self._release = request.node.callspec.params["run_release"]
        assert re.fullmatch(FIRST_CURSORS[self._release], self.cursor)
        (directory / "peers/a/migration.sql").write_text(MIGRATION)
        run_release("reconfigure", directory)
        for note_id in range(3):  # The log gets a second segment.
            sql = f"INSERT INTO note (id, body) VALUES ({note_id}, :body)"
            cluster.commit_transaction("a", {"sql": sql, "parameters": {"body": "x" * 200_000}})
        kill_with_unfinished_attempts(cluster)

    def check_replica(self, node="a"):
        cluster = self.cluster
        for origin, item_id in (("b", 2), (node, 3)):
            cluster.commit_when_available(
                origin, INCREMENT.format(item_id), idempotency_key=f"item-{item_id}"
            )
        assert cluster.commit_transaction(node, RETURNING_INCREMENT, idempotency_key="item-1") == self.outcome
        assert [cluster.query_rows(name, SELECT_VALUES) for name in (node, "b")] == [[(1,), (1,), (1,)]] * 2
        assert cluster.query_rows(node, "SELECT id, length(body), author FROM note ORDER BY id") == [
            (-1, 8, "x"),
            *((note_id, 200_000, "x") for note_id in range(3)),
        ]
        note_count = 4 if self._release == "b4dd146" else 3  # It has an event for the row of `MIGRATION`.
        changes = [event.changes[0] for event in read_feed(cluster, self.cursor, note_count + 2, node)]
        assert [change.table for change in changes] == ["note"] * note_count + ["item"] * 2


@pytest.mark.parametrize(
    ("run_release", "database", "ordering"),
    [
        ("befe0ab", "sqlite", "timestamps"),
        ("befe0ab", "postgresql", "timestamps"),
        ("befe0ab", "sqlite", "single_log"),
        ("683fc72", "sqlite", None),
        ("683fc72", "postgresql", None),
        ("b4dd146", "sqlite", None),
        ("b4dd146", "postgresql", None),
    ],
    indirect=["run_release"],
)
def test_data_of_the_release_opens_after_a_kill(run_release, request, database, ordering):
    alliance = create_note_alliance("ab")
    if ordering:
        alliance.document["settings"]["ordering"] = ordering
    if database == "postgresql":  # Peer b has a mirror directory in the other cases.
        alliance.peers["b"]["mirror"] = allocate_address()
    data = ReleaseData(run_release, request, alliance, database)
    cluster = data.cluster
    alliance.document["settings"].pop("ordering", None)
    alliance.write_directory(cluster.directory)
    shutil.rmtree(cluster.manifest.peers["b"].data_directory)  # Peer b has only its mirror.

    cluster.start_all_nodes()
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 2") == [(1,)]
    data.check_replica()

    cluster.kill_node("a")
    if database == "postgresql":
        PostgresqlPart(alliance.peers["a"]["database"]).restore_copy(data.backup)
    else:
        invoke_command("peer", "restore", cluster.directory, "a", data.backup)
    cluster.start_node("a")
    data.check_replica()
    assert "database_restored" not in [entry["event"] for entry in cluster.read_log("a")]
    for name in "ab":
        assert cluster.query_rows(name, "SELECT * FROM dejima_absent_member WHERE reason = 'evicted'") == []


@pytest.mark.parametrize("run_release", FIRST_CURSORS, indirect=True)
def test_mirror_of_the_release_replays_its_migration(run_release, request):
    data = ReleaseData(run_release, request, create_note_alliance("ab"))
    shutil.rmtree(data.cluster.manifest.peers["a"].data_directory)

    data.cluster.start_all_nodes()

    data.check_replica()


@pytest.mark.parametrize("run_release", ["683fc72", "b4dd146"], indirect=True)  # befe0ab has no standbys.
@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
def test_standbys_of_the_release_take_over_after_a_kill(run_release, request, database):
    alliance = create_note_alliance("ab")
    alliance.document["peers"]["a"]["standby_count"] = 2
    data = ReleaseData(run_release, request, alliance, database)
    cluster = data.cluster

    cluster.start_all_nodes()
    primary = wait_until_in_sync(cluster)
    data.check_replica(primary)

    cluster.kill_node(primary)
    data.check_replica(find_primary(cluster, [name for name in REPLICAS if name != primary]))


@pytest.mark.parametrize("run_release", ["683fc72"], indirect=True)
def test_resynchronization_of_a_backup_of_the_release_needs_match_keys(run_release, request, tmp_path):
    alliance = create_note_alliance("ab", mirror="none")
    alliance.schemas["a"] += "ALTER TABLE item ADD label TEXT; UPDATE item SET label = 'of ' || id;"
    directory = alliance.write_directory(tmp_path / "alliance")
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    cluster.commit_transaction("a", INCREMENT.format(1))
    run_release("peer", "backup", directory, "a", tmp_path / "backup")
    cluster.commit_transaction("a", "UPDATE item SET id = 21 WHERE id = 1")
    cluster.stop_all_nodes()
    cluster.start_all_nodes()
    cluster.kill_node("a")
    invoke_command("peer", "restore", directory, "a", tmp_path / "backup")
    list_storage_parts(cluster, "a")["log"].restore_copy(None)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    cluster.stop_node("a")

    invoke_command("peer", "resynchronize", directory, "a")

    with pytest.raises(DejimaError, match=r"no member remembers.*--match-keys"):
        cluster.start_node("a")
    assert cluster.query_database("a", "SELECT id FROM item WHERE label = 'of 1'") == [(1,)]
