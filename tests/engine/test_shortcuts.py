"""Column copies, spilled operations and cached totals give the rows and locks of the plain path."""

from collections import Counter
from contextvars import Context
from random import Random

import pytest

from dejima.engine.chunks.encoding import ChunkList, unpack_operations
from dejima.engine.interface import Commit, Step
from dejima.engine.steps.column_copies import ColumnCopyRunner
from dejima.model.spans import have_conflict
from dejima.model.transactions import Statement
from tests.support.members import build_step, define_share

VEHICLES = """CREATE TABLE ride (id integer PRIMARY KEY);
CREATE TABLE vehicle (id integer PRIMARY KEY, zone integer, ride_id integer, free_since integer);
CREATE INDEX vehicle_zone ON vehicle (zone);
INSERT INTO vehicle VALUES (1, 1, 0, 10), (2, 1, NULL, 20), (3, 2, NULL, 30)"""
CLAIM = """INSERT INTO ride VALUES (new.id);
UPDATE vehicle SET ride_id = new.id
WHERE id = (SELECT id FROM vehicle WHERE zone = 1 AND ride_id IS NULL ORDER BY free_since LIMIT 1)"""
VEHICLE_VIEW = "SELECT id, ride_id, free_since FROM vehicle"


def test_batch_of_column_copies_has_the_locks_of_its_sql(open_member):
    member = open_member(
        VEHICLES,
        define_share("rides.ride", "id", "SELECT id FROM ride", on_insert=CLAIM),
        define_share("pool.vehicle", "id, ride_id, free_since", VEHICLE_VIEW),
    )
    random = Random(0)
    for _ in range(40):
        rows, steps = member.select_rows(VEHICLE_VIEW), []
        for _ in range(4):
            before = rows[index := random.randrange(3)]
            rows[index] = before[0], random.choice([None, 0]), before[2] + random.choice([-7, 1, 9])
            steps.append(Step(incoming=[("pool", [("vehicle", before[:1], before, rows[index])])]))
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(ColumnCopyRunner, "find_plan", lambda *_, **__: None)
            expected = member.run_steps(steps)
        trial = member.run_steps(steps)
        assert (trial.steps, trial.locks) == (expected.steps, expected.locks)
        member.apply_trial(trial)


JOBS = """CREATE TABLE job (id integer PRIMARY KEY, state integer, code integer UNIQUE);
CREATE TABLE archive (id integer PRIMARY KEY);
INSERT INTO job WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 3000)
SELECT id, 0, id FROM n"""
FREE_JOBS = "(SELECT id FROM job WHERE state = 0 ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED)"
LARGE_TRANSACTIONS = {
    "update": ["UPDATE job SET state = 1 WHERE id <= 1000"],
    "unique_update": ["UPDATE job SET code = -code WHERE id <= 1000"],
    "move": ["INSERT INTO archive SELECT id FROM job WHERE id <= 1000", "DELETE FROM job WHERE id <= 1000"],
    "upsert": [
        "INSERT INTO job SELECT id + 2500, 1, NULL FROM job WHERE id <= 1000 "
        "ON CONFLICT (id) DO UPDATE SET state = 2"
    ],
    "claimed_delete": [f"DELETE FROM job WHERE id IN {FREE_JOBS.format(1000)}"],
    "claimed_update": [f"UPDATE job SET state = 1 WHERE id IN {FREE_JOBS.format(1000)}"],
    "claimed_remainder": [f"UPDATE job SET state = 1 WHERE id IN {FREE_JOBS.format(5000)}"],
    "claimed_after_update": [
        "UPDATE job SET state = 1 WHERE id <= 1000",
        f"DELETE FROM job WHERE id IN {FREE_JOBS.format(3)}",
    ],
}
SMALL_WRITES = (
    "UPDATE job SET state = 7 WHERE id = 500",
    "INSERT INTO job VALUES (3400, 0, NULL)",
    "INSERT INTO job VALUES (9000, 5, -500)",
    "INSERT INTO archive VALUES (500)",
)


@pytest.mark.parametrize("name", LARGE_TRANSACTIONS)
def test_captured_chunks_equal_the_operations_of_a_trial(open_member, name):
    member = open_member(JOBS, chunk_rows=50)
    statements = list(map(Statement, LARGE_TRANSACTIONS[name]))
    expected = member.run_statements(*statements)
    captured = member.database.capture_statements(statements)
    operations = [each for chunk in captured.steps[0].chunks for each in unpack_operations(chunk)]
    assert captured.steps[0].results == expected.steps[0].results
    assert Counter(operations) == Counter(expected.operations)
    for sql in SMALL_WRITES:
        small = member.run_statements(sql)
        [after_small] = member.run_steps([build_step(*statements)], small.operations).steps
        if Counter(after_small.operations) != Counter(expected.operations):
            assert have_conflict(captured.locks, small.locks), sql


CHARGES = """CREATE TABLE charge (id integer PRIMARY KEY, account integer NOT NULL, amount integer NOT NULL);
CREATE INDEX charge_account ON charge (account); INSERT INTO charge VALUES (1, 1, 1)"""
BALANCE_VIEW = "SELECT account AS id, sum(amount) AS total FROM charge GROUP BY account"


@pytest.fixture
def billing_member(open_member, postgresql_url):
    return open_member(CHARGES, define_share("credit.balance", "id, total", BALANCE_VIEW), url=postgresql_url)


def run_after_totals_query(monkeypatch, member, action):
    """Call `action` once, between the server's reply to a query of totals and the use of that reply."""
    executor, actions = member.database.executor, [action]
    execute_rule = executor.execute_rule
    totals_sql = member.database.views["credit_balance"].plan.aggregation[0].totals_sql

    def execute_and_interrupt(sql, parameters):
        rows = execute_rule(sql, parameters)
        if sql == totals_sql and actions:
            actions.pop()()
        return rows

    monkeypatch.setattr(executor, "execute_rule", execute_and_interrupt)
    return actions


def get_next_balance(member):
    """Return the shared row before and after a charge of 100."""
    [change] = member.run_statements("INSERT INTO charge VALUES (9, 1, 100)").steps[0].changes["credit"]
    return change[2:]


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
def test_totals_that_were_read_during_a_staged_commit_are_not_cached(billing_member, monkeypatch):
    database, chunks = billing_member.database, ChunkList(1)
    chunks.add_rows([("charge", None, (2, 1, 10))])
    commit = Commit("large", [], [], chunks=tuple(chunks.chunks))
    assert database.stage_chunks(1, commit.chunks, 1)
    actions = run_after_totals_query(
        monkeypatch, billing_member, lambda: database.apply_commits([commit], 1, 0.0)
    )
    database.run_trial([build_step("INSERT INTO charge VALUES (3, 1, 5)")])
    assert not actions
    assert get_next_balance(billing_member) == ((1, 11), (1, 111))


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
def test_totals_stay_exact_if_another_trial_runs_during_their_query(billing_member, monkeypatch):
    def run_other_trial():
        Context().run(billing_member.database.run_trial, [build_step("SELECT 1")])

    actions = run_after_totals_query(monkeypatch, billing_member, run_other_trial)
    billing_member.database.run_trial([build_step("INSERT INTO charge VALUES (3, 1, 5)")])
    assert not actions
    assert get_next_balance(billing_member) == ((1, 1), (1, 101))
