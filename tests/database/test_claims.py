"""Concurrent statements with SKIP LOCKED claim different rows, and wait only if too few remain."""

from itertools import combinations

import pytest

from dejima.changes import WRITE
from dejima.database.interface import Step, TrialRequest
from dejima.rules.locks.claims import IS_INCLUDED_PARAMETER, KEYS_PARAMETER
from dejima.transactions import Statement
from tests.database.members import build_step, define_share, have_conflict

SCHEMA = """
CREATE TABLE cab (id integer PRIMARY KEY, zone integer, ride integer UNIQUE);
CREATE INDEX cab_zone ON cab (zone);
INSERT INTO cab VALUES (1, 7, NULL), (2, 7, NULL), (3, 7, NULL), (4, 8, NULL);
"""
CLAIM = "SELECT id FROM cab WHERE zone = new.zone AND ride IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED"
PUTBACKS = {
    "subquery": f"UPDATE cab SET ride = new.id WHERE id = ({CLAIM})",
    "with": f"WITH free AS ({CLAIM}) UPDATE cab SET ride = new.id FROM free WHERE cab.id = free.id",
}


@pytest.fixture(params=PUTBACKS)
def database(open_member, request):
    view = "SELECT ride AS id, zone FROM cab WHERE ride IS NOT NULL"
    rules = {"on_insert": PUTBACKS[request.param], "on_update": "reject", "on_delete": "reject"}
    return open_member(SCHEMA, define_share("g.ride", "id, zone", view, **rules)).database


def request_ride(ride, *holders, **options):
    step = Step(incoming=[("g", [("ride", (ride,), None, (ride, 7))])])
    return TrialRequest([step], excluded_keys=list_written_keys(*holders), **options)


def list_written_keys(*trials):
    return {key for trial in trials for key, mode in trial.locks.items() if mode & WRITE}


def get_claimed_cab(trial):
    [(_, _, new)] = trial.operations
    return new[0]


def test_claims_skip_held_rows_and_the_rows_of_their_batch(database):
    [first] = database.run_trials([request_ride(10)])
    trials = [first, *database.run_trials([request_ride(11, first), request_ride(12, first)])]
    assert sorted(map(get_claimed_cab, trials)) == [1, 2, 3]
    assert not any(have_conflict(*pair) for pair in combinations(trials, 2))


def test_claim_waits_if_it_finds_too_few_rows(database):
    holders = database.run_trials([request_ride(ride) for ride in (10, 11, 12)])
    [last] = database.run_trials([request_ride(13, *holders)])
    assert last.steps[0].refusal is None
    assert all(have_conflict(last, holder) for holder in holders)


def test_repeated_trial_claims_the_row_that_it_holds(database):
    _, second = database.run_trials([request_ride(10), request_ride(11)])
    [repeated] = database.run_trials([request_ride(11, held_locks=second.locks)])
    assert get_claimed_cab(repeated) == get_claimed_cab(second)


def test_query_returns_the_remaining_rows_of_a_composite_key(open_member):
    schema = """CREATE TABLE job (queue text NOT NULL, number integer NOT NULL, PRIMARY KEY (queue, number));
        INSERT INTO job VALUES ('A', 1), ('A', 2), ('7', 3)"""
    database = open_member(schema).database
    step = build_step("SELECT number FROM job ORDER BY 1 LIMIT 2 FOR UPDATE SKIP LOCKED")
    [first] = database.run_trials([TrialRequest([step])])
    [second] = database.run_trials([TrialRequest([step], excluded_keys=list_written_keys(first))])
    assert [trial.steps[0].results[0].rows for trial in (first, second)] == [[(1,), (2,)], [(3,)]]
    assert not have_conflict(first, second)


def test_claim_can_leave_rows_to_the_trials_that_it_overlaps(open_member):
    member = open_member(SCHEMA)
    executor = member.database.executor
    sql = "SELECT zone FROM cab ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    claim = executor.planner.compile_statement(sql).claim
    query = claim.build_key_query(sql, executor.backend.catalog.dialect, offset=2)
    trial = member.run_statements(Statement(query, {KEYS_PARAMETER: "[2]", IS_INCLUDED_PARAMETER: False}))
    assert trial.steps[0].results[0].rows == [(8, 4)]
