"""An accepted trial can be applied, also if it sends no write to the server."""

from contextlib import closing

import psycopg
import pytest

from dejima.engine.interface import Step, TrialRequest
from dejima.model.spans import have_conflict
from dejima.model.transactions import Statement
from tests.support.members import Member, build_step, define_share

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int, note text);
INSERT INTO cab VALUES (1, 1, 'a'), (2, 500, 'b');
CREATE TABLE permit (id int PRIMARY KEY, number int UNIQUE, period int4range,
    EXCLUDE USING gist (period WITH &&));
INSERT INTO permit SELECT generate_series(1001, 1100)"""
SHARE = define_share("pool.cab", "id, fare", "SELECT id, fare FROM cab")
DIRECT_CHANGES = {
    "check": "ALTER TABLE cab ADD CHECK (fare < 500 OR id = 2)",
    "unique_index": "CREATE UNIQUE INDEX ON cab (fare)",
    "expression_index": "CREATE INDEX ON cab ((1 / (fare + id - 501)))",
    "row_filter": "CREATE PUBLICATION reports FOR TABLE cab WHERE (note <> '')",
    "column_list": "CREATE PUBLICATION reports FOR TABLE cab (fare)",
    "replica_identity": "CREATE PUBLICATION reports FOR TABLE cab; ALTER TABLE cab REPLICA IDENTITY NOTHING",
}


def build_update(old_fare, new_fare):
    return Step(incoming=[("pool", [("cab", (1,), (1, old_fare), (1, new_fare))])])


@pytest.fixture
def member(postgresql_url):
    """Row 1 is cached, and has the fare 3."""
    with closing(Member(postgresql_url, SCHEMA, SHARE, chunk_rows=10)) as member:
        for fare in (1, 2):
            member.apply_trial(member.run_steps([build_update(fare, fare + 1)]))
        yield member


@pytest.fixture
def connection(postgresql_url):
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        yield connection


@pytest.fixture(params=["cached_copy", "batch", "session_replay", "replay_and_query"])
def steps(request, member):
    """They set the fare of row 1 to 500."""
    return {
        "cached_copy": [build_update(3, 500)],
        "batch": [build_update(3, 4), build_update(4, 500)],
        "session_replay": [Step([("cab", (1, 3, "a"), (1, 500, "a"))])],
        "replay_and_query": [Step([("cab", (1, 3, "a"), (1, 500, "a"))], [Statement("SELECT 1")])],
    }[request.param]


@pytest.mark.parametrize("change", DIRECT_CHANGES)
def test_write_that_a_direct_change_forbids_is_refused(member, connection, steps, change):
    assert member.run_steps(steps).steps[-1].refusal is None
    connection.execute(DIRECT_CHANGES[change])
    assert member.run_steps(steps).steps[-1].refusal is not None


def test_write_is_refused_while_a_direct_change_is_uncommitted(member, connection, steps):
    with connection.transaction(force_rollback=True):
        connection.execute(DIRECT_CHANGES["check"])
        assert member.run_steps(steps).steps[-1].refusal.code.startswith("database_")
    assert member.run_steps(steps).steps[-1].refusal is None


def test_uncommitted_direct_change_stops_no_other_trial_of_the_job(member, connection, steps):
    others = [TrialRequest([build_step(f"DELETE FROM permit WHERE id = {key}")]) for key in (1001, 1002)]
    with connection.transaction(force_rollback=True):
        connection.execute(DIRECT_CHANGES["check"])
        trials = member.database.run_trials([others[0], TrialRequest(steps), others[1]])
    assert [trial.steps[-1].refusal is None for trial in trials] == [True, False, True]


def test_write_that_a_direct_change_permits_commits(member, connection, steps):
    connection.execute("ALTER TABLE cab ADD CHECK (fare > 0); CREATE PUBLICATION reports FOR TABLE cab")
    member.apply_trial(member.run_steps(steps))
    assert member.select_rows("SELECT fare FROM cab WHERE id = 1") == [(500,)]


@pytest.mark.parametrize(
    ("large_sql", "small_values"),
    [
        ("INSERT INTO permit SELECT n FROM generate_series(1, 100) AS n", "(50)"),
        ("INSERT INTO permit SELECT n, n FROM generate_series(1, 100) AS n", "(0, 50)"),
        ("UPDATE permit SET number = id - 1000 WHERE id BETWEEN 1001 AND 1100", "(0, 50)"),
        ("UPDATE permit SET period = int4range(id, id + 1) WHERE id >= 1001", "(0, 0, '[1040,1060)')"),
    ],
    ids=["primary_key", "unique", "updated_unique", "exclusion"],
)
def test_large_write_locks_its_unique_values(member, large_sql, small_values):
    large = member.database.capture_statements([Statement(large_sql)])
    assert len(large.steps[0].chunks) == 10
    assert have_conflict(
        large.locks, member.run_statements(f"INSERT INTO permit VALUES {small_values}").locks
    )


def test_large_insert_leaves_other_keys_unlocked(member):
    sql = "INSERT INTO cab SELECT n FROM generate_series(10, 12000) AS n"
    large = member.database.capture_statements([Statement(sql)])
    assert not have_conflict(large.locks, member.run_statements("INSERT INTO cab VALUES (5)").locks)
