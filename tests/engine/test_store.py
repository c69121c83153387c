"""Applied state, idempotency results, the change feed and queries, on every backend."""

import pytest

from dejima.config.model import Retention
from dejima.engine.commits.metadata import INSTALLATION_ID, TIMELINES
from dejima.engine.interface import Commit
from dejima.model.transactions import RefusalError, Statement
from tests.support.members import define_share

SCHEMA = "CREATE TABLE cab (id INTEGER PRIMARY KEY, label TEXT)"
SHARE = define_share("pool.cab", "id, label:text", "SELECT * FROM cab")
ENDLESS_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"


def test_position_and_results_survive_a_restart(open_member):
    member = open_member(SCHEMA)
    assert member.database.get_applied_position() == 0
    member.apply_trial(member.run_statements("INSERT INTO cab VALUES (1, 'a')"), [("key", b"first")])
    member.apply_trial(member.run_statements(), [("key", b"second")])
    member.database.apply_commits([], 2, 1000.0)
    member.restart()
    assert member.database.get_applied_position() == 2
    assert member.database.get_applied_time() == 1000.0
    assert [member.database.get_result(key) for key in ("key", "other")] == [b"second", None]


def test_latest_result_of_each_key_survives_restarts_at_any_point(open_member):
    member = open_member(SCHEMA)
    expected_results = {}
    for index in range(40):
        key, result = f"key-{index % 25}", bytes([index]) * 3000
        member.apply_trial(member.run_statements(), [(key, result)], now=1000 + index / 8)
        expected_results[key] = result
        if index % 13 == 12:
            member.restart()
        assert {key: member.database.get_result(key) for key in expected_results} == expected_results


def test_results_expire_after_their_retention(open_member):
    member = open_member(SCHEMA)
    for key, now in (("old", 1000.0), ("recent", 1050.0)):
        member.apply_trial(member.run_statements(), [(key, b"result")], now)
    member.database.expire_rows(1120.0, Retention(log_seconds=500, feed_seconds=500, result_seconds=100))
    member.restart()
    assert [member.database.get_result(key) for key in ("old", "recent")] == [None, b"result"]
    assert len(member.reader.read_changes(0, 10)) == 2


def test_feed_expires_by_age_and_keeps_the_position_and_newer_results(open_member):
    member = open_member(SCHEMA)
    for number in (1, 2, 3):
        trial = member.run_statements(f"INSERT INTO cab VALUES ({number}, 'a')")
        member.apply_trial(trial, [(str(number), b"result")], 1000.0 * number)
    for now, expired_count in ((1050.0, 0), (2150.0, 2), (2160.0, 2), (3150.0, 3)):
        member.database.expire_rows(now, Retention(log_seconds=100, feed_seconds=100, result_seconds=9000))
        assert len(member.reader.read_changes(expired_count, 10)) == 3 - expired_count
        for position in range(expired_count):
            with pytest.raises(RefusalError, match="no longer retained"):
                member.reader.read_changes(position, 10)
    member.restart()
    assert member.database.get_applied_position() == 3
    assert member.database.get_results(["1", "2", "3"]) == 3 * [b"result"]


def test_change_feed_splits_a_commit_into_its_steps(open_member):
    member = open_member(SCHEMA)
    trial = member.run_statements("INSERT INTO cab VALUES (1, 'a'), (2, 'a'), (3, 'a')")
    member.database.apply_commits([Commit("t", trial.operations, [], step_sizes={0: 2, 3: 1})], 1, 1000.0)
    [entry] = member.reader.read_changes(after_position=0, limit=10)
    keys = {name: [new["id"] for _, _, new in rows] for name, rows in entry.transactions.items()}
    assert keys == {"t.0": [1, 2], "t.3": [3]}


def test_change_feed_resumes_inside_a_batch(open_member):
    member = open_member(SCHEMA)
    trials = [member.run_statements(f"INSERT INTO cab VALUES ({number}, 'a')") for number in (1, 2, 3)]
    commits = [Commit(f"t{index}", trial.operations, []) for index, trial in enumerate(trials, 1)]
    member.database.apply_commits(commits, 3, 1000.0)
    member.commit_statements("DELETE FROM cab WHERE id = 1")
    [entry] = member.reader.read_changes(after_position=1, limit=1)
    assert entry.transactions == {"t2": [("cab", None, {"id": 2, "label": "a"})]}
    assert [entry.position for entry in member.reader.read_changes(2, 10)] == [3, 4]
    assert member.reader.read_changes(4, 10) == []


@pytest.mark.parametrize("sql", ["DELETE FROM cab", "INSERT INTO pool_cab VALUES (2, 'b')", "DROP TABLE cab"])
def test_reader_refuses_writes(open_member, sql):
    member = open_member(SCHEMA, SHARE)
    member.commit_statements("INSERT INTO cab VALUES (1, 'a')")
    with pytest.raises(RefusalError):
        member.select_rows(sql)
    assert member.select_rows("SELECT * FROM cab") == [(1, "a")]


def test_query_timeout_leaves_the_reader_usable(open_member):
    member = open_member(SCHEMA)
    with pytest.raises(RefusalError) as raised:
        member.reader.execute_query(Statement(ENDLESS_QUERY), timeout_seconds=0.01)
    assert raised.value.refusal.code == "query_timeout"
    assert member.select_rows("SELECT 1") == [(1,)]


def test_describe_statement_reports_columns_of_a_write(open_member):
    result = open_member(SCHEMA, SHARE).reader.describe_statement(
        "DELETE FROM pool_cab WHERE id = :p1 RETURNING *"
    )
    assert (result.columns, result.column_types) == (["id", "label"], ["integer", "text"])


def test_metadata_and_the_installation_id_survive_a_restart(open_member):
    member = open_member(SCHEMA)
    installation_id = member.database.get_metadata(INSTALLATION_ID)
    assert (len(installation_id), member.database.get_metadata(TIMELINES)) == (16, b"")
    member.database.set_metadata(TIMELINES, b"first")
    member.database.set_metadata(TIMELINES, b"\0second")
    member.restart()
    assert member.database.get_metadata(INSTALLATION_ID) == installation_id
    assert member.database.get_metadata(TIMELINES) == b"\0second"
