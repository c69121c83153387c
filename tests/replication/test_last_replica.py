"""A primary that has lost data leaves the best remaining replica alone."""

import itertools
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path

from tests.operations.test_archives import WITHOUT_ARCHIVE_REPAIR, low_disk_space  # noqa: F401
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync
from tests.support.storage import list_storage_parts

SELECT_NOTES = "SELECT body FROM note"


def test_empty_replicas_keep_the_files_of_a_standby_that_was_out_of_sync(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    directories = {name: Path(cluster.manifest.nodes[name].data_directory) for name in REPLICAS}
    primary = wait_until_in_sync(cluster)
    other, survivor = (name for name in REPLICAS if name != primary)
    cluster.commit_transaction(primary, "INSERT INTO note VALUES (1, 'private')")
    cluster.commit_transaction(primary, "UPDATE item SET value = 1")
    wait_until(lambda: cluster.query_database(survivor, SELECT_NOTES))
    cluster.stop_node(survivor)
    cluster.commit_when_available(primary, "UPDATE item SET value = 2")
    for name in (other, primary):
        cluster.kill_node(name)
        shutil.rmtree(directories[name])

    for name in REPLICAS:
        cluster.start_node(name, wait=False)

    def has_logged(text):
        return any(text in str(entry) for name in REPLICAS for entry in cluster.read_log(name))

    def has_log_record():
        return any(b"private" in path.read_bytes() for path in directories[survivor].glob("log/*.log"))

    wait_until(lambda: (has_logged("keeps its log") and has_logged("'fenced'")) or not has_log_record())
    assert has_log_record()
    assert cluster.query_database(survivor, SELECT_NOTES) == [("private",)]


def test_standby_deletes_its_replaced_file_after_the_retention(start_alliance):
    cluster = start_alliance(create_replicated_alliance(1, min_log_copies=1, log_retention_seconds=2))
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    cluster.stop_node(standby)
    cluster.query_database(primary, "CREATE INDEX by_body ON note (body)")
    cluster.start_node(standby)

    wait_until(lambda: "database_replaced" in [entry["event"] for entry in cluster.read_log(standby)])
    wait_until(lambda: not any(Path(cluster.manifest.nodes[standby].data_directory).glob("*.replaced*")))


def test_former_primary_keeps_the_direct_rows_that_it_had_not_copied(start_alliance):
    cluster = start_alliance(create_replicated_alliance(exempt_tables=["note"]))
    primary = wait_until_in_sync(cluster)
    cluster.kill_node(primary)
    cluster.query_database(primary, "INSERT INTO note VALUES (1, 'not copied')")
    find_primary(cluster)

    cluster.start_node(primary)
    wait_until_in_sync(cluster)

    assert cluster.query_database(primary, SELECT_NOTES) == []
    directory = Path(cluster.manifest.nodes[primary].data_directory)
    assert [path for path in directory.glob("*.replaced*") if b"not copied" in path.read_bytes()]


@WITHOUT_ARCHIVE_REPAIR
def test_rebuilt_replica_replays_a_backup_from_the_archive_of_another(
    start_alliance, postgresql_url, tmp_path
):
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url, feed_retention_seconds=1))
    directories = {name: Path(cluster.manifest.nodes[name].data_directory) for name in REPLICAS}
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    primary = wait_until_in_sync(cluster)
    cluster.commit_transaction(primary, "INSERT INTO note VALUES (1, 'archived')")

    def is_archived():
        with suppress(FileNotFoundError):
            paths = [path for directory in directories.values() for path in directory.glob("log/*.log")]
            return not any(b"archived" in path.read_bytes() for path in paths)

    wait_until(is_archived)
    for name in set(REPLICAS) - {primary}:
        cluster.stop_node(name)
        shutil.rmtree(directories[name])
        cluster.start_node(name)
        wait_until_in_sync(cluster)
    invoke_command("peer", "switchover", cluster.directory, "a")
    wait_until_in_sync(cluster)
    for stop_node, name in itertools.product((cluster.pause_node, cluster.kill_node), REPLICAS):
        stop_node(name)

    database.restore_copy(dump)
    cluster.start_all_nodes()

    assert cluster.query_rows(find_primary(cluster), SELECT_NOTES) == [("archived",)]


@WITHOUT_ARCHIVE_REPAIR
def test_backup_is_replayed_after_a_rolling_restart(start_alliance, postgresql_url, tmp_path):
    keys = {"database": postgresql_url, "feed_retention_seconds": 1, "min_log_copies": 1}
    cluster, replicas = start_alliance(create_replicated_alliance(1, **keys)), REPLICAS[:2]
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    wait_until_in_sync(cluster, replicas)

    def is_archived(name):
        with suppress(FileNotFoundError):
            paths = Path(cluster.manifest.nodes[name].data_directory).glob("log/*.log")
            return not any(b"archived" in path.read_bytes() for path in paths)

    for stopped, running in itertools.permutations(replicas):
        cluster.stop_node(stopped)
        find_primary(cluster, [running])
        cluster.commit_when_available(running, "INSERT INTO note SELECT count(*), 'archived' FROM note")
        wait_until(partial(is_archived, running))
        cluster.start_node(stopped)
        wait_until_in_sync(cluster, replicas)
    for stop_node, name in itertools.product((cluster.pause_node, cluster.kill_node), replicas):
        stop_node(name)

    database.restore_copy(dump)
    cluster.start_all_nodes()

    assert cluster.query_rows(find_primary(cluster, replicas), SELECT_NOTES) == [("archived",)] * 2


def test_standby_keeps_its_direct_rows_before_a_copy_overwrites_them(start_alliance):
    cluster = start_alliance(create_replicated_alliance(exempt_tables=["note"]))
    primary = wait_until_in_sync(cluster)
    standby = next(name for name in REPLICAS if name != primary)

    def copy_note(note_id):
        cluster.query_database(primary, f"INSERT INTO note VALUES ({note_id}, 'copied')")
        wait_until(lambda: cluster.query_database(standby, f"SELECT 1 FROM note WHERE id = {note_id}"))

    copy_note(1)
    cluster.query_database(standby, "INSERT INTO note VALUES (0, 'written at the standby')")
    copy_note(2)
    copy_note(3)

    paths = list(cluster.directory.rglob("*.replaced*"))
    assert [b"written at the standby" in path.read_bytes() for path in paths] == [True]
