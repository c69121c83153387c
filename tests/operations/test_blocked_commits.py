"""A PostgreSQL member whose log holds a decided commit that its database refuses has a way back."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from dejima.engine.interface import Commit
from dejima.errors import DejimaError, LogGapError
from tests.backends.postgresql.test_adapter import BYPASS_GUARDS
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.members import Member

WRITE = "UPDATE item SET value = 5 WHERE id = 1", "UPDATE note SET body = 'in the vote' WHERE id = 1"
SELECT_NOTES = "SELECT id, body FROM note ORDER BY id"


@pytest.fixture
def cluster(start_alliance, postgresql_url):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url))
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'first'), (2, 'second')")
    return cluster


def execute_directly(cluster, sql):
    with cluster.connect_database("a") as connection:
        connection.execute(sql)


def block_commit(cluster, change_database):
    """Call `change_database` between the vote of peer a and the decision. Return the logged problem."""
    log_directory = Path(cluster.manifest.peers["a"].data_directory, "log")

    def list_problems():
        return [entry["cause"] for entry in cluster.read_log("a") if entry["event"] == "database_problem"]

    with ThreadPoolExecutor() as pool:
        for name in cluster.manifest.witnesses:
            cluster.pause_node(name)
        pool.submit(cluster.submit_transaction, "a", *WRITE)
        wait_until(lambda: any(b"in the vote" in path.read_bytes() for path in log_directory.glob("*.log")))
        change_database()
        for name in cluster.manifest.witnesses:
            cluster.resume_node(name)
        wait_until(list_problems)
        cluster.kill_node("a")
    return list_problems()[0]


def check_recovery(cluster, expected_notes):
    cluster.start_node("a")
    cluster.commit_when_available("b", "UPDATE item SET value = value + 1 WHERE id = 1")
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 1") == [(6,)]
    assert cluster.query_rows("a", SELECT_NOTES) == expected_notes
    cluster.assert_copies_equal()


def test_commit_applies_once_the_named_constraint_is_dropped(cluster):
    index_sql = "CREATE UNIQUE INDEX one_per_length ON note ((length(body) > 5))"
    problem = block_commit(cluster, lambda: execute_directly(cluster, index_sql))
    assert "one_per_length" in problem and "docs/postgresql.md" in problem
    execute_directly(cluster, "DROP INDEX one_per_length")
    check_recovery(cluster, [(1, "in the vote"), (2, "second")])


def test_resynchronization_gives_up_a_commit_that_names_a_missing_row(cluster):
    delete_sql = f"{BYPASS_GUARDS}; DELETE FROM note WHERE id = 1"
    problem = block_commit(cluster, lambda: execute_directly(cluster, delete_sql))
    assert "missing row" in problem and "docs/postgresql.md" in problem
    with pytest.raises(DejimaError, match="missing row"):
        invoke_command("peer", "resynchronize", cluster.directory, "a")
    invoke_command("peer", "resynchronize", cluster.directory, "a", "--discard-log")
    check_recovery(cluster, [(2, "second")])


def test_recovery_applies_the_commits_before_a_refused_one(postgresql_url):
    commits = [Commit(f"t{index}", [("cab", None, (key,))], []) for index, key in enumerate((1, 2, 1, 3))]
    with closing(Member(postgresql_url, "CREATE TABLE cab (id int PRIMARY KEY)")) as member:
        with pytest.raises(LogGapError, match="position=3 failed: duplicate key"):
            member.database.apply_commits(commits, 4, 0.0)
        assert member.database.get_applied_position() == 2
        assert member.select_rows("SELECT id FROM cab ORDER BY id") == [(1,), (2,)]
