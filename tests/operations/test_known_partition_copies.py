"""The replay of a direct `DETACH` duplicates the rows of a write that was undecided during it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from dejima.backends.postgresql.catalog.partition_layouts import SET_METADATA_SQL
from dejima.backends.postgresql.schema.partition_images import _LAST_IMAGE_ID
from tests.operations.test_restored_partitions import start_member  # noqa: F401
from tests.support.clusters import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write precedes the DETACH in the log")
def test_restore_adds_no_row_to_a_detached_partition(start_member):  # noqa: F811
    cluster, check_restore = start_member()
    for witness in cluster.manifest.witnesses:
        cluster.pause_node(witness)
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_database("a") as direct,
        cluster.connect_database("a") as lock_holder,
        lock_holder.transaction(force_rollback=True),
    ):
        statements = "INSERT INTO trip VALUES (12, 0)", "INSERT INTO item (id) VALUES (12)"
        write = executor.submit(cluster.commit_transaction, "a", *statements)
        wait_until(lambda: cluster.get_status("b")["undecided_attempts"])
        # Without this row lock, a periodic check could log the DETACH before the write is decided.
        lock_holder.execute(SET_METADATA_SQL, (_LAST_IMAGE_ID, b""))
        direct.execute("ALTER TABLE trip DETACH PARTITION trip_1")
        for witness in cluster.manifest.witnesses:
            cluster.resume_node(witness)
        write.result()
    cluster.commit_when_available("a", "INSERT INTO trip VALUES (98, 0)")
    expected_rows = cluster.query_database("a", "SELECT id FROM trip_1 ORDER BY id")

    check_restore()

    assert cluster.query_database("a", "SELECT id FROM trip_1 ORDER BY id") == expected_rows
