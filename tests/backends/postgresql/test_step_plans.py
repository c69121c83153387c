"""A step sends the statements of its compiled plan at once, and has the result of running them singly."""

from contextlib import closing

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from dejima.config.model import RejectRule
from dejima.engine.interface import Step, TrialRequest
from dejima.model.transactions import Statement
from tests.backends.postgresql.test_adapter import define_trigger
from tests.backends.postgresql.test_round_trips import run_trials
from tests.support.members import Member, build_step, define_share, run_without_plans

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fleet int, zone int, ride int UNIQUE,
    trips int CHECK (trips < 4));
CREATE TABLE ride (id int PRIMARY KEY, cab int, zone int, fare int CHECK (fare >= 0));
CREATE TABLE fare_limit (zone int PRIMARY KEY, fare int); CREATE TABLE audit (id int, fare int);
CREATE INDEX ON cab (zone);
INSERT INTO cab SELECT id, id % 2, id % 3, NULL, id % 3 FROM generate_series(1, 60) AS id;
INSERT INTO ride SELECT id, id, id % 3, 10 FROM generate_series(1, 9) AS id;
INSERT INTO fare_limit SELECT generate_series(0, 2), 20;""" + define_trigger(
    "AFTER INSERT OR UPDATE", "INSERT INTO audit VALUES (NEW.id, NEW.fare)", "ride"
)
ON_INSERT = """UPDATE cab SET ride = new.id
WHERE id = (SELECT id FROM cab WHERE zone = new.zone AND ride IS NULL ORDER BY id LIMIT 1 FOR UPDATE {});
INSERT INTO ride SELECT new.id, id, new.zone, new.fare FROM cab WHERE ride = new.id"""
ON_UPDATE = """UPDATE ride SET fare = new.fare WHERE id = old.id;
UPDATE cab SET trips = trips + 1 WHERE ride = old.id OR id = old.id + 10"""
RULE = RejectRule(
    "new.fare > 11 AND new.fare > (SELECT fare FROM fare_limit WHERE zone = new.fleet)", "too high"
)


@pytest.fixture(params=["", "SKIP LOCKED"])
def database(request, postgresql_url):
    requests = "id, zone, fare", "SELECT id, zone, fare FROM ride"
    shares = [
        define_share("app.ride", *requests, on_insert=ON_INSERT.format(request.param), on_update=ON_UPDATE),
        define_share("audit.ride", *requests),
        define_share(
            "fleet.ride",
            "id, cab, fleet, fare",
            "SELECT ride.id, ride.cab, cab.fleet, ride.fare FROM ride JOIN cab ON cab.id = ride.cab",
            on_update="UPDATE ride SET cab = new.cab, fare = new.fare WHERE id = old.id",
            reject=(RULE,),
        ),
    ]
    with closing(Member(postgresql_url, SCHEMA, *shares)) as member:
        yield member.database


def build_steps(key, fare, other_fare):
    """Return each kind of step. Those that update ride `key` expect the fare 10."""
    zone = key % 3

    def update(group, new_fare, ride=key):
        row = (ride, ride, ride % 2) if group == "fleet" else (ride, ride % 3)
        return group, [("ride", (ride,), (*row, 10), (*row, new_fare))]

    set_fare = Statement("UPDATE ride SET fare = :fare WHERE id = :id", {"id": key, "fare": fare}, 1)
    set_limit = Statement("UPDATE fare_limit SET fare = :fare WHERE zone = 1", {"fare": other_fare})
    return {
        "claim": Step(incoming=[("app", [("ride", (key + 100,), None, (key + 100, zone, fare))])]),
        "two_statements": Step(incoming=[update("app", fare)]),
        "join": Step(incoming=[update("fleet", fare)]),
        "derived": Step(incoming=[update("audit", fare)]),
        "two_rows": Step(incoming=[("app", update("app", fare)[1] + update("app", other_fare, 9)[1])]),
        "repeated_change": Step(incoming=[update("audit", fare), update("app", other_fare)]),
        "change_in_another_form": Step(incoming=[update("fleet", fare), update("app", other_fare)]),
        "shown_change": Step(
            [("cab", (key, key % 2, zone, None, zone), (key, 2, zone, None, zone))] if key < 99 else [],
            incoming=[("fleet", [("ride", (key,), (key, key, key % 2, 10), (key, key, 2, 10))])],
        ),
        "client": build_step(set_fare, set_limit, "SELECT sum(fare) FROM fare_limit"),
        "returned_change": Step([("fare_limit", (zone, 20), (zone, 15))], incoming=[update("app", fare)]),
    }


@settings(deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture], max_examples=60)
@given(
    arguments=st.lists(
        st.lists(
            st.tuples(
                st.sampled_from(list(build_steps(1, 1, 1))),
                st.sampled_from([1, 2, 3, 4, 99]),
                *[st.sampled_from([11, 11, 11, 12, 25, -1])] * 2,
            ),
            min_size=1,
            max_size=4,
        ),
        min_size=1,
        max_size=3,
    )
)
def test_planned_trials_equal_unplanned_ones(database, arguments):
    requests = [TrialRequest([build_steps(*values)[kind] for kind, *values in each]) for each in arguments]
    for request in requests:  # The claims of one batch leave different rows to each other.
        [expected], [trial] = run_without_plans(database, [request]), database.run_trials([request])
        assert describe_steps(trial) == describe_steps(expected)
        # An undone call may have added WRITE to a key that the unplanned trial only reads.
        assert expected.locks.keys() <= trial.locks.keys()
        assert {key: trial.locks[key] & mode for key, mode in expected.locks.items()} == expected.locks
    requests = [each for each, steps in zip(requests, arguments, strict=True) if "claim" not in str(steps)]
    expected_trials = run_without_plans(database, requests)
    assert list(map(describe_steps, database.run_trials(requests))) == list(
        map(describe_steps, expected_trials)
    )


def describe_steps(trial):
    """The detail of a server error can name the location of a row version."""
    return [
        (step.refusal.code, step.refusal.statement_index) if step.refusal else step for step in trial.steps
    ]


@pytest.mark.parametrize("kind", ["claim", "join", "client"])
def test_step_takes_one_round_trip(database, kind):
    step = build_steps(1, 12 if kind == "join" else 11, 11)[kind]
    step.statements = step.statements[1:]  # The view needs a lookup after the first.
    [trial], round_trip_count = run_trials(database, [step])
    assert (trial.steps[0].refusal, round_trip_count) == (None, 1)


def test_claims_of_one_range_share_a_round_trip(database):
    steps = [build_steps(key, 11, 11)["claim"] for key in range(0, 45, 3)]
    [trial], round_trip_count = run_trials(database, steps)
    assert [step.changes["fleet"][0][3][1] for step in trial.steps] == list(range(3, 48, 3))
    assert round_trip_count == 1


def test_write_that_is_sent_but_not_needed_has_no_effect(database):
    """The replayed row makes the view show the incoming change, so that no putback runs for it."""
    run_trials(database, [build_steps(1, 11, 11)["join"]])
    steps = [build_steps(1, 11, 11)["shown_change"], build_step("SELECT count(*) FROM audit")]
    for requests in ([TrialRequest(steps)], [TrialRequest([step]) for step in steps]):
        for _ in range(140):  # Longer than the pause after a miss.
            trials = database.run_trials(requests)
            assert [step.refusal for trial in trials for step in trial.steps] == [None, None]
            assert len(trials[0].operations) == 1
            assert trials[-1].steps[-1].results[0].rows == [(0,)]
