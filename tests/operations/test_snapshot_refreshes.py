"""A mirror's snapshot drops the erased rows of unmanaged tables, which no log record names."""

from contextlib import suppress

import pytest

from dejima.storage import mirror
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address


@pytest.mark.parametrize("has_mirror_process", [False, True])
def test_snapshot_follows_an_exempt_table_within_the_retention(start_alliance, has_mirror_process):
    keys = {"mirror": allocate_address()} if has_mirror_process else {}
    alliance = create_note_alliance("ab", exempt_tables=["note"], log_retention_seconds=2, **keys)
    padding_bytes = 40 * mirror.MAX_COPY_RATIO * (256 << 10)  # Such a snapshot is replayed, not copied.
    alliance.schemas["a"] += (
        f"""INSERT INTO note VALUES (1, 'to ' || 'erase'), (2, zeroblob({padding_bytes}));"""
    )
    cluster = start_alliance(alliance)
    [snapshot_path] = (path for path in cluster.directory.rglob("snapshot.db") if path.parent.name != "b")

    def has_text(text):
        with suppress(FileNotFoundError):
            return text in snapshot_path.read_bytes()

    wait_until(lambda: has_text(b"to erase"))
    cluster.query_database(
        "a", "PRAGMA secure_delete = on; UPDATE note SET body = 'current row' WHERE id = 1"
    )

    def write_and_check():
        cluster.commit_when_available("a", "UPDATE item SET value = value + 1")
        return has_text(b"current row") and not has_text(b"to erase")

    wait_until(write_and_check)
