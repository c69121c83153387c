"""A copy of the log receives the archived segments that it missed, so that it can outlast the other copy."""

import gzip
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync
from tests.support.storage import list_storage_parts, wait_until_archived

INSERT_NOTE = "INSERT INTO note VALUES (1, 'acknowledged')"


def list_note_archives(directory):
    with suppress(FileNotFoundError):
        paths = sorted(Path(directory).rglob("log/*.gz"))
        return [path for path in paths if b"acknowledged" in gzip.decompress(path.read_bytes())]
    return []


@pytest.mark.parametrize("has_process", [False, True])
def test_backup_is_replayed_after_each_copy_was_rebuilt(start_alliance, tmp_path, has_process):
    mirror = allocate_address() if has_process else "directory"
    cluster = start_alliance(
        create_note_alliance("ab", database="postgresql", mirror=mirror, feed_retention_seconds=1)
    )
    parts, nodes = list_storage_parts(cluster, "a"), ["a", "a.mirror"] if has_process else ["a"]
    dump = parts["database"].save_copy(tmp_path / "dump")
    cluster.commit_transaction("a", INSERT_NOTE)
    wait_until_archived(cluster.directory, "acknowledged")
    expected_paths = list_note_archives(cluster.directory)  # A name has the start of the retention.
    assert len({path.parent for path in expected_paths}) == 2

    for part in ("mirror", "log"):
        for name in nodes:
            cluster.stop_node(name)
        parts[part].restore_copy(None)
        for name in reversed(nodes):
            cluster.start_node(name)
        wait_until(lambda: list_note_archives(cluster.directory) == expected_paths)
    cluster.stop_node("a")
    parts["database"].restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM note") == [(1,)]


def test_backup_is_replayed_from_a_standby_that_missed_the_segment(start_alliance, postgresql_url, tmp_path):
    keys = {"database": postgresql_url, "feed_retention_seconds": 1, "min_log_copies": 1}
    cluster, replicas = start_alliance(create_replicated_alliance(1, **keys)), REPLICAS[:2]
    directories = {name: cluster.manifest.nodes[name].data_directory for name in replicas}
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    primary = wait_until_in_sync(cluster, replicas)
    [standby] = set(replicas) - {primary}
    cluster.stop_node(standby)
    cluster.commit_when_available(primary, INSERT_NOTE)
    wait_until_archived(directories[primary], "acknowledged")
    paths = list_note_archives(directories[primary])
    assert paths

    cluster.start_node(standby)
    wait_until_in_sync(cluster, replicas)
    wait_until(lambda: len(list_note_archives(directories[standby])) == len(paths))
    for stop_node in (cluster.pause_node, cluster.kill_node):
        for name in replicas:
            stop_node(name)
    for path in paths:
        path.unlink()
    database.restore_copy(dump)
    cluster.start_all_nodes()

    assert cluster.query_rows(find_primary(cluster, replicas), "SELECT id FROM note") == [(1,)]
