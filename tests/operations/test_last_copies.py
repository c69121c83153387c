"""No command deletes a log, a vote or a database file whose contents exist nowhere else."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.storage import list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
INSERT_NOTE = "INSERT INTO note (id, body) VALUES (1, 'private')"
ADD_COLUMN = "ALTER TABLE note ADD COLUMN title TEXT"


def run_peer_command(cluster, verb, *arguments):
    return invoke_command("peer", verb, cluster.directory, "a", *arguments)


def execute_directly(cluster, sql):
    with cluster.connect_database("a") as connection:
        connection.execute(sql)


def stop_group(cluster, group_table):
    """Make the copies of `group_table` differ, so that peer a may resynchronize with a complete log."""
    cluster.corrupt_database("a", f"INSERT INTO {group_table} VALUES (100, 0)")
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("a")))


def kill_after_vote(cluster):
    """Leave a committed write of `item` and `note` as an undecided vote in the log of peer a."""
    log_directory = Path(cluster.manifest.peers["a"].data_directory, "log")
    with ThreadPoolExecutor() as pool:
        for name in cluster.manifest.witnesses:
            cluster.pause_node(name)
        pool.submit(cluster.submit_transaction, "a", INCREMENT, "INSERT INTO note VALUES (2, 'in the vote')")
        wait_until(lambda: any(b"in the vote" in path.read_bytes() for path in log_directory.glob("*.log")))
        cluster.kill_node("a")
        for name in cluster.manifest.witnesses:
            cluster.resume_node(name)


def restore_part_before_column_change(start_alliance, tmp_path, part_name):
    cluster = start_alliance(create_note_alliance("ab", mirror="none"))
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.stop_node("a")
    part = list_storage_parts(cluster, "a")[part_name]
    copy = part.save_copy(tmp_path / "copy")
    execute_directly(cluster, ADD_COLUMN)
    cluster.start_node("a")
    cluster.stop_node("a")
    part.restore_copy(copy)
    return cluster


def test_commands_keep_the_log_if_the_database_lacks_only_a_column_change(start_alliance, tmp_path):
    cluster = restore_part_before_column_change(start_alliance, tmp_path, "database")

    for verb in ("resynchronize", "uninstall"):
        with pytest.raises(DejimaError, match=r"has every commit.* other columns in table note"):
            run_peer_command(cluster, verb)
    assert "Lost: " not in run_peer_command(cluster, "resynchronize", "--discard-log")


def test_peer_names_its_old_log_instead_of_its_newer_columns(start_alliance, tmp_path):
    cluster = restore_part_before_column_change(start_alliance, tmp_path, "log")

    with pytest.raises(DejimaError, match="a later start of this peer than its log"):
        cluster.start_node("a")


def test_commands_keep_a_log_that_a_corrected_database_can_replay(start_alliance, postgresql_url, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url))
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    cluster.stop_node("a")
    execute_directly(cluster, ADD_COLUMN)
    cluster.start_node("a")
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.stop_node("a")

    database.restore_copy(None)
    with pytest.raises(DejimaError, match="commits that the database lacks"):
        run_peer_command(cluster, "resynchronize")
    for _ in range(2):
        assert "were kept" in run_peer_command(cluster, "uninstall")
    database.restore_copy(dump)
    for verb in ("resynchronize", "uninstall"):
        with pytest.raises(DejimaError, match="other columns in table note"):
            run_peer_command(cluster, verb)

    execute_directly(cluster, ADD_COLUMN)
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT body FROM note") == [("private",)]

    cluster.stop_node("a")
    database.restore_copy(None)
    assert "Lost: " in run_peer_command(cluster, "resynchronize", "--discard-log")
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node("a")
    database.restore_copy(None)
    assert "are erased" in run_peer_command(cluster, "uninstall", "--discard-log")


def test_commands_keep_an_undecided_vote(start_alliance):
    alliance = create_note_alliance("ab")
    for name in "ab":
        alliance.schemas[name] += "CREATE TABLE other (id INTEGER PRIMARY KEY, value BIGINT);"
    alliance.add_group("others", dict.fromkeys("ab", "SELECT id, value FROM other"), table="other")
    cluster = start_alliance(alliance)
    stop_group(cluster, "other")
    kill_after_vote(cluster)

    for verb in ("resynchronize", "uninstall"):
        with pytest.raises(DejimaError, match="still prepared"):
            run_peer_command(cluster, verb)

    cluster.start_node("a", wait=False)
    cluster.commit_when_available("b", "UPDATE item SET value = value + 10 WHERE id = 1")
    cluster.stop_node("a")
    assert "are erased" in run_peer_command(cluster, "uninstall")
    [(value, note_count)] = cluster.query_database(
        "a", "SELECT value, (SELECT count(*) FROM note) FROM item WHERE id = 1"
    )
    assert value == 10 + note_count


def test_clean_stop_leaves_no_vote_of_a_rejected_write(start_alliance):
    alliance = create_note_alliance("ab", "bc")
    alliance.get_share("c", "bc")["reject"] = [{"when": "new.value > 0", "message": "positive"}]
    cluster = start_alliance(alliance)
    assert cluster.submit_transaction("b", INCREMENT)["status"] == "rejected"
    cluster.stop_node("a")

    assert "are erased" in run_peer_command(cluster, "uninstall")


def test_mirror_restores_a_peer_whose_disk_is_lost_right_after_resynchronize(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"))
    stop_group(cluster, "item")
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.stop_node("a")
    run_peer_command(cluster, "resynchronize")

    shutil.rmtree(cluster.manifest.peers["a"].data_directory)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT body FROM note") == [("private",)]
    cluster.assert_copies_equal()


def test_replaced_file_outlasts_another_restore_and_uninstall(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", exempt_tables=["note"]))
    run_peer_command(cluster, "backup", tmp_path)
    execute_directly(cluster, "INSERT INTO note VALUES (1, 'only in the replaced file')")
    cluster.stop_node("a")

    for _ in range(2):
        run_peer_command(cluster, "restore", tmp_path)
    output = run_peer_command(cluster, "uninstall")

    path = Path(cluster.manifest.peers["a"].data_directory, "database.db.replaced")
    assert b"only in the replaced file" in path.read_bytes()
    assert str(path) in output


def test_uninstall_names_the_sqlite_objects_that_need_the_origin_function(start_alliance):
    alliance = create_note_alliance("ab")
    alliance.schemas["a"] += """CREATE TRIGGER record_origin AFTER UPDATE ON item
        BEGIN INSERT INTO note (body) VALUES (dejima_origin()); END;"""
    cluster = start_alliance(alliance)
    cluster.stop_node("a")

    output = run_peer_command(cluster, "uninstall")

    assert "record_origin" in output and "accepts direct writes" not in output
