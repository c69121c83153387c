"""A backup within the log's retention can be replayed after the loss of one log copy, and on a full disk."""

import gzip
import os
from itertools import groupby
from pathlib import Path

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.deployments import allocate_address
from tests.support.storage import list_storage_parts, wait_until_archived

BODY = "acknowledged"
LOW_DISK_MODULE = """import shutil
get_usage = shutil.disk_usage
shutil.disk_usage = lambda path: get_usage(path)._replace(free=0)
"""
"""A sitecustomize.py with which nodes see no free disk space."""
WITHOUT_ARCHIVE_REPAIR = pytest.mark.usefixtures("low_disk_space")
"""A full disk receives no missing segment, so the replay must read the other copy."""
ON_EACH_KIND_OF_MIRROR = pytest.mark.parametrize(
    ("postgresql_peers", "mirror"),
    [(("a",), "directory"), (("a",), "process"), ((), "none")],
    indirect=["postgresql_peers"],
)


@pytest.fixture
def low_disk_space(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LOW_DISK_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


def start_and_release_note(start_alliance, tmp_path, mirror):
    """Return the cluster, and a backup of a that lacks a note which no live log segment has."""
    mirror = allocate_address() if mirror == "process" else mirror
    cluster = start_alliance(create_note_alliance("ab", mirror=mirror, feed_retention_seconds=1))
    cluster.stop_node("a")
    backup = list_storage_parts(cluster, "a")["database"].save_copy(tmp_path / "backup")
    cluster.start_node("a")
    commit_and_release_note(cluster, 1)
    return cluster, backup


def commit_and_release_note(cluster, note_id):
    """Insert a note at a, and stop a once no live log segment has it."""
    cluster.commit_when_available("a", f"INSERT INTO note VALUES ({note_id}, '{BODY}')")
    wait_until_archived(cluster.directory, BODY)
    cluster.stop_node("a")


def erase_part(cluster, name):
    has_process = "a.mirror" in cluster.manifest.nodes
    if has_process:
        cluster.stop_node("a.mirror")
    list_storage_parts(cluster, "a")[name].restore_copy(None)
    if has_process:
        cluster.start_node("a.mirror")


def restore_and_list_notes(cluster, backup):
    list_storage_parts(cluster, "a")["database"].restore_copy(backup)
    cluster.start_node("a")
    return cluster.query_rows("a", "SELECT body FROM note")


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
@pytest.mark.parametrize(
    ("mirror", "lost_part", "is_rebuilt"),
    [
        ("directory", "mirror", True),
        ("process", "mirror", True),
        ("directory", "mirror", False),
        ("directory", "log", True),
    ],
)
@WITHOUT_ARCHIVE_REPAIR
def test_backup_is_replayed_after_one_log_copy_was_lost(
    start_alliance, tmp_path, postgresql_peers, mirror, lost_part, is_rebuilt
):
    cluster, backup = start_and_release_note(start_alliance, tmp_path, mirror)

    erase_part(cluster, lost_part)
    if is_rebuilt:
        cluster.start_node("a")
        cluster.stop_node("a")

    assert restore_and_list_notes(cluster, backup) == [(BODY,)]


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
@pytest.mark.parametrize(("mirror", "is_deleted"), [("directory", True), ("process", False)])
def test_backup_is_replayed_from_two_damaged_archives(
    start_alliance, tmp_path, postgresql_peers, mirror, is_deleted
):
    cluster, backup = start_and_release_note(start_alliance, tmp_path, mirror)
    cluster.start_node("a")
    commit_and_release_note(cluster, 2)
    paths = sorted(
        path
        for path in cluster.directory.rglob("log/*.gz")
        if BODY.encode() in gzip.decompress(path.read_bytes())
    )
    # A note is in several segments if one ends during its commit.
    first_copy, second_copy = (list(each) for _, each in groupby(paths, lambda path: path.parent))
    assert first_copy[0].name < second_copy[-1].name
    for path in (first_copy[0], second_copy[-1]):  # Each archive loses another note.
        path.unlink() if is_deleted else path.write_bytes(path.read_bytes()[:-20])

    assert restore_and_list_notes(cluster, backup) == [(BODY,), (BODY,)]


@ON_EACH_KIND_OF_MIRROR
def test_backup_is_replayed_despite_low_disk_space(start_alliance, tmp_path, low_disk_space, mirror):
    cluster, backup = start_and_release_note(start_alliance, tmp_path, mirror)

    assert restore_and_list_notes(cluster, backup) == [(BODY,)]
    assert "log_disk_nearly_full" in str(cluster.read_log("a.mirror" if mirror == "process" else "a"))


@ON_EACH_KIND_OF_MIRROR
def test_backup_is_refused_without_its_segments(start_alliance, tmp_path, mirror):
    """The peer's own archive covers a later backup again."""
    cluster, old_backup = start_and_release_note(start_alliance, tmp_path, mirror)
    new_backup = list_storage_parts(cluster, "a")["database"].save_copy(tmp_path / "new")
    for path in Path(cluster.manifest.peers["a"].data_directory, "log").glob("*.gz"):
        path.unlink()
    if mirror != "none":
        erase_part(cluster, "mirror")

    def check_restores(expected_rows):
        with pytest.raises(DejimaError, match="error: the database is at position=0"):
            restore_and_list_notes(cluster, old_backup)
        assert cluster.query_database("a", "SELECT id FROM note") == []
        assert restore_and_list_notes(cluster, new_backup) == expected_rows

    check_restores([(BODY,)])
    commit_and_release_note(cluster, 2)
    if mirror != "none":
        erase_part(cluster, "mirror")
    check_restores([(BODY,), (BODY,)])


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_low_disk_space_keeps_the_segments_that_a_rebuilt_mirror_lacks(
    start_alliance, tmp_path, postgresql_peers, low_disk_space
):
    cluster, backup = start_and_release_note(start_alliance, tmp_path, "directory")
    erase_part(cluster, "mirror")
    cluster.start_node("a")
    commit_and_release_note(cluster, 2)

    assert restore_and_list_notes(cluster, backup) == [(BODY,), (BODY,)]


def test_replay_does_not_restart_the_retention_of_a_commit(start_alliance, tmp_path):
    alliance = create_note_alliance("ab", mirror="none")
    alliance.document["settings"]["idempotency_retention_seconds"] = 10
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    backup = list_storage_parts(cluster, "a")["database"].save_copy(tmp_path / "backup")
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO note VALUES (0, 'erased')")
    for note_id in (1, 2):
        commit_and_release_note(cluster, note_id)
        cluster.start_node("a")
    sql = "SELECT max(applied_at) FROM dejima_commits WHERE instr(commits, CAST('{}' AS BLOB))"
    commit_time, last_time = (cluster.query_database("a", sql.format(body)) for body in ("erased", BODY))
    cluster.stop_node("a")

    restore_and_list_notes(cluster, backup)

    assert commit_time <= cluster.query_database("a", sql.format("erased")) < last_time
