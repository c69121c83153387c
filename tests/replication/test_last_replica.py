"""A primary that has lost data leaves the best remaining replica alone."""

import shutil
from pathlib import Path

from tests.support.clusters import wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync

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
