"""A direct read of a replica's SQLite file is exempt from freshness only while that replica is no primary."""

import time

from dejima.verification.history.databases import create_database_readers
from tests.support.clusters import wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync
from tests.verification.history.item_history import COLUMNS


def test_only_a_file_of_a_standby_is_exempt(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    reader = create_database_readers(cluster.directory, dict.fromkeys("ab", COLUMNS))["a"]

    def read_file():
        return wait_until(lambda: reader.read_checksum("test", time.monotonic))

    while (primary := wait_until_in_sync(cluster)) != "a":
        cluster.stop_node(primary)
        find_primary(cluster, [name for name in REPLICAS if name != primary])
        cluster.start_node(primary, wait=False)
    read = read_file()
    assert (read.is_serving, read.may_be_standby) == (True, False)

    cluster.stop_node("a")
    find_primary(cluster, REPLICAS[1:])
    cluster.start_node("a", wait=False)
    assert wait_until_in_sync(cluster) != "a"
    assert read_file().may_be_standby
