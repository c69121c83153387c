"""A session's rows stay in the server between its statements, and nothing else sees or commits them."""

import pytest

from dejima.engine.interface import Step, TrialRequest
from dejima.model.transactions import Statement

SCHEMA = "CREATE TABLE item (id INT PRIMARY KEY, value INT UNIQUE); INSERT INTO item VALUES (1, 1), (2, 20);"
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"


@pytest.fixture
def member(open_member):
    return open_member(SCHEMA)


def run_in_session(member, sql, base):
    request = TrialRequest([Step(statements=[Statement(sql)], is_partial=True)], base, connection_id=1)
    [trial] = member.database.run_trials([request])
    return trial.steps[0]


def increment_value(member, count):
    operations = []
    for _ in range(count):
        operations = operations + run_in_session(member, INCREMENT, operations).operations
    return operations


def test_session_does_not_replay_its_earlier_statements(member):
    def count_updates():
        return int(member.database.store.connection.fetch_rows("SHOW STATUS LIKE 'Com_update'")[0][1])

    initial_count = count_updates()
    operations = increment_value(member, 10)
    assert count_updates() - initial_count == 10
    assert [new for _, _, new in operations] == [(1, value) for value in range(2, 12)]


@pytest.mark.parametrize(
    "use_connection",
    [
        lambda member: member.database.apply_commits([], 1, 1000.0),
        lambda member: member.database.set_metadata("name", b"value"),
        lambda member: member.commit_statements("UPDATE item SET value = 30 WHERE id = 2"),
        lambda member: member.database.store.connection.close(),
    ],
)
def test_other_work_does_not_commit_the_rows(member, use_connection):
    operations = increment_value(member, 2)
    use_connection(member)
    assert member.select_rows(SELECT_VALUE) == [(1,)]
    assert run_in_session(member, SELECT_VALUE, operations).results[0].rows == [(3,)]


def test_trial_sees_exactly_its_base(member):
    operations = increment_value(member, 3)
    assert run_in_session(member, "UPDATE item SET value = 20", operations).refusal.code == "unique_violation"
    other_operations = [*operations[:2], ("item", (1, 3), (1, 9))]
    for base, value in (operations, 4), (other_operations, 9), (operations[:1], 2), ([], 1):
        assert run_in_session(member, SELECT_VALUE, base).results[0].rows == [(value,)]


def test_end_of_a_session_releases_its_row_locks(member, connect_directly):
    increment_value(member, 1)
    member.database.run_trials([])
    assert connect_directly().fetch_rows(f"{SELECT_VALUE} FOR UPDATE") == ((1,),)
