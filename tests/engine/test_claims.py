"""Concurrent statements with SKIP LOCKED claim different rows, and wait only if too few remain."""

from contextlib import closing
from itertools import combinations
from random import Random

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.engine.interface import Step, TrialRequest
from dejima.model.changes import WRITE
from dejima.model.transactions import Statement
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.rules.locks.claims import IS_INCLUDED_PARAMETER, KEYS_PARAMETER
from tests.rules.lock_support import has_conflict
from tests.support.members import Member, build_step, define_share, have_conflict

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


def define_ride_share(putback):
    view = "SELECT ride AS id, zone FROM cab WHERE ride IS NOT NULL"
    rules = {"on_insert": putback, "on_update": "reject", "on_delete": "reject"}
    return define_share("g.ride", "id, zone", view, **rules)


@pytest.fixture(params=PUTBACKS)
def database(open_member, request):
    return open_member(SCHEMA, define_ride_share(PUTBACKS[request.param])).database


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


def test_claims_of_an_empty_range_conflict_only_with_its_writers(database):
    requests = [
        TrialRequest([Step(incoming=[("g", [("ride", (ride,), None, (ride, 9))])])], excluded_keys=set())
        for ride in (10, 11)
    ]
    first, second = database.run_trials(requests)

    assert first.steps[0].refusal is not None
    assert not have_conflict(first, second)
    assert have_conflict(first, database.run_trial([build_step("UPDATE cab SET zone = 9 WHERE id = 4")]))


def test_repeated_trial_claims_the_row_that_it_holds(database):
    _, second = database.run_trials([request_ride(10), request_ride(11)])
    [repeated] = database.run_trials([request_ride(11, second, held_locks=second.locks)])
    assert get_claimed_cab(repeated) == get_claimed_cab(second)


@pytest.mark.parametrize("is_putback", [False, True])
def test_claim_with_an_order_ignores_a_row_that_another_statement_has_locked(open_member, is_putback):
    sql = PUTBACKS["subquery"].replace("LIMIT", "ORDER BY id LIMIT")
    member = open_member(SCHEMA, define_ride_share(sql))
    request = request_ride(10, held_locks=member.run_statements("SELECT * FROM cab WHERE id = 3").locks)
    if not is_putback:
        request.steps = [build_step(sql.replace("new.id", "10").replace("new.zone", "7"))]
    [trial] = member.database.run_trials([request])
    assert get_claimed_cab(trial) == 1


def test_repeated_claim_with_an_order_keeps_its_row_after_an_earlier_one_is_released(open_member):
    share = define_ride_share(PUTBACKS["subquery"].replace("LIMIT", "ORDER BY id LIMIT"))
    database = open_member(SCHEMA, share).database
    _, second = database.run_trials([request_ride(10), request_ride(11)])
    request = request_ride(11, second, held_locks=second.locks, claimed_keys=second.claimed_keys)
    assert get_claimed_cab(database.run_trials([request])[0]) == get_claimed_cab(second) == 2


def test_claims_of_overlapping_ranges_take_different_rows_while_many_are_held(open_member):
    rows = ", ".join(f"({number}, 0)" for number in range(50))
    database = open_member(
        f"CREATE TABLE job (id integer PRIMARY KEY, taken integer); INSERT INTO job VALUES {rows}"
    ).database
    sql = """UPDATE job SET taken = 1
        WHERE id = (SELECT id FROM job WHERE taken = 0 AND id < :limit LIMIT 1 FOR UPDATE SKIP LOCKED)"""
    trials = []
    for limit in range(100, 145):
        step = build_step(Statement(sql, {"limit": limit}))
        trials += database.run_trials([TrialRequest([step], excluded_keys=list_written_keys(*trials))])
    assert len(set(map(get_claimed_cab, trials))) == 45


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


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
def test_ordered_claim_conflicts_only_with_writes_up_to_its_row(open_member, direction):
    times = [f"'2030-01-01 0{hour}:00:00'" for hour in sorted(range(5), reverse=direction == "DESC")]
    schema = f"{SCHEMA} ALTER TABLE cab ADD free_since timestamp with time zone;"
    schema += "".join(f"UPDATE cab SET free_since = {times[key]} WHERE id = {key};" for key in (1, 2, 3, 4))
    schema += f"INSERT INTO cab VALUES (5, 7, 99, {times[0]})"
    query = CLAIM.replace("LIMIT", f"ORDER BY free_since {direction}, id LIMIT").removesuffix("SKIP LOCKED")
    member = open_member(schema, define_ride_share(f"UPDATE cab SET ride = new.id WHERE id = ({query})"))
    expected_conflicts = {
        f"INSERT INTO cab VALUES (9, 7, NULL, {times[0]})": True,
        f"INSERT INTO cab VALUES (0, 7, NULL, {times[1]})": True,
        f"INSERT INTO cab VALUES (9, 7, NULL, {times[2]})": False,
        f"INSERT INTO cab VALUES (9, 8, NULL, {times[0]})": False,
        "INSERT INTO cab VALUES (9, 7, NULL, NULL)": True,
        f"UPDATE cab SET zone = 7, free_since = {times[0]} WHERE id = 4": True,
        f"UPDATE cab SET free_since = {times[4]} WHERE id = 1": True,
        f"UPDATE cab SET ride = NULL, free_since = {times[4]} WHERE id = 5": False,
        "UPDATE cab SET ride = NULL WHERE id = 5": True,
        "DELETE FROM cab WHERE id = 1": True,
        "DELETE FROM cab WHERE id = 2": False,
    }
    for sql, expected_conflict in expected_conflicts.items():
        write, claim = member.database.run_trials([TrialRequest([build_step(sql)]), request_ride(10)])
        assert get_claimed_cab(claim) == 1
        assert write.operations
        lock_table = LockTable()
        lock_table.grant(LockOwner((0, "a", 0)), claim.locks)
        assert lock_table.has_conflict(write.locks) == expected_conflict, sql


@pytest.mark.parametrize("order", ["since", "since DESC", "since NULLS LAST"])
def test_write_without_a_conflict_leaves_an_ordered_claim_unchanged(order):
    random = Random(order)
    values = [None, -1.5, 2, 2.5, 7, "2030-01-01", "2030-01-01 05:00:00", "2030-01-01T01:00:00Z", "later"]
    query = CLAIM.replace("LIMIT", f"AND state = 'on' ORDER BY {order}, id LIMIT").removesuffix("SKIP LOCKED")
    schema = f"{SCHEMA} ALTER TABLE cab ADD since; ALTER TABLE cab ADD state TEXT COLLATE NOCASE"
    share = define_ride_share(f"UPDATE cab SET ride = new.id WHERE id = ({query})")
    independent_count = 0
    with closing(Member(MEMORY_URL, schema, share)) as member:
        for _ in range(500):
            row = {
                "id": random.randrange(8),
                "since": random.choice(values),
                "state": random.choice(["on", "ON", "off"]),
            }
            write = member.run_statements(
                Statement("REPLACE INTO cab VALUES (:id, 7, NULL, :since, :state)", row)
            )
            [before] = member.database.run_trials([request_ride(10)])
            member.apply_trial(write)
            [after] = member.database.run_trials([request_ride(10)])
            if not (has_conflict(before.locks, write.locks) and has_conflict(after.locks, write.locks)):
                independent_count += 1
                assert before.operations == after.operations
    assert independent_count > 50
