"""A standby distinguishes a replayed migration of an unmanaged table from a direct write."""

import pytest

from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync


@pytest.mark.parametrize("has_direct_write", [False, True])
def test_standby_keeps_its_file_after_a_migration_only_with_a_direct_write(start_alliance, has_direct_write):
    cluster = start_alliance(create_replicated_alliance(exempt_tables=["note"]))
    primary = wait_until_in_sync(cluster)
    standby = next(name for name in REPLICAS if name != primary)

    def copy_note(note_id):
        cluster.query_database(primary, f"INSERT INTO note (id) VALUES ({note_id})")
        wait_until(lambda: cluster.query_database(standby, f"SELECT 1 FROM note WHERE id = {note_id}"))

    copy_note(1)
    if has_direct_write:
        # The standby applies this commit only after the import has recorded its digests.
        cluster.commit_when_available(primary, "INSERT INTO item VALUES (98, 0)")
        cluster.commit_when_available(primary, "INSERT INTO item VALUES (99, 0)")
        wait_until(lambda: cluster.query_database(standby, "SELECT 1 FROM item WHERE id = 98"))
        cluster.query_database(standby, "INSERT INTO note (id) VALUES (3)")
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note ADD title TEXT")
    run_command("reconfigure", cluster.directory).check_returncode()
    copy_note(2)

    assert any(cluster.directory.rglob("*.replaced*")) == has_direct_write
