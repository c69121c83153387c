"""An ordered claim on top of a base gives the same trial as after the commit of that base."""

from contextlib import closing
from random import Random

import pytest

from dejima.engine.interface import Step, TrialRequest
from dejima.model.changes import WRITE
from tests.support.members import Member, build_step, define_share

CABS = ", ".join(f"('{prefix}{n}', {n % 2}, {n % 7}, NULL)" for n in range(1, 9) for prefix in "aA")
SCHEMA = f"""CREATE TABLE cab (
    name text NOT NULL PRIMARY KEY, zone int NOT NULL, since int, ride int UNIQUE);
CREATE INDEX cab_zone ON cab (zone);
CREATE TABLE toll (zone int PRIMARY KEY, amount int NOT NULL);
INSERT INTO cab VALUES {CABS};
INSERT INTO toll VALUES (0, 0), (1, 0)"""
PUTBACK = """UPDATE cab SET ride = new.id, since = since + (SELECT amount FROM toll WHERE zone = new.zone)
WHERE name = (SELECT name FROM cab WHERE zone = new.zone AND ride IS NULL ORDER BY {} LIMIT 1 {})"""


def open_member(url, order, clause=""):
    view = "SELECT ride AS id, zone FROM cab WHERE ride IS NOT NULL"
    rules = {"on_insert": PUTBACK.format(order, clause), "on_update": "reject", "on_delete": "reject"}
    return closing(Member(url, SCHEMA, define_share("g.ride", "id, zone", view, **rules)))


def run_step(member, step, base=()):
    return member.database.run_trials([TrialRequest([step], base, set())])[0]


def request_ride(ride, zone):
    return Step(incoming=[("g", [("ride", (ride,), None, (ride, zone))])])


def generate_step(random, ride):
    name, zone = random.choice("aA") + str(random.randrange(1, 9)), random.randrange(2)
    statements = (
        f"UPDATE cab SET ride = NULL WHERE zone = {zone}",
        f"UPDATE cab SET since = {random.randrange(9)} WHERE name = '{name}'",
        f"UPDATE cab SET zone = 1 - zone WHERE name = '{name}'",
        f"DELETE FROM cab WHERE name = '{name}'",
        f"INSERT INTO cab VALUES ('{name}', {zone}, {random.randrange(9)})",
        f"UPDATE toll SET amount = 1 - amount WHERE zone = {zone}",
    )
    return request_ride(ride, zone) if random.random() < 0.4 else build_step(random.choice(statements))


@pytest.mark.parametrize(("order", "clause"), [("since, name", ""), ("since DESC, name", "FOR UPDATE")])
def test_claim_on_a_base_equals_the_claim_after_its_commit(postgresql_url, order, clause):
    random = Random(order)
    with open_member(postgresql_url, order, clause) as member:
        for ride in range(0, 1000, 10):
            base, trials = [], []
            for index in range(random.randrange(1, 4)):
                trials.append(run_step(member, generate_step(random, ride + index), base))
                base = base + trials[-1].operations
            claim = request_ride(ride + random.choice([0, 7, 8, 9]), random.randrange(2))
            actual = run_step(member, claim, base)
            for trial in trials:
                member.apply_trial(trial)

            assert actual == run_step(member, claim)


def test_chain_of_claims_is_not_replayed(postgresql_url, monkeypatch):
    with open_member(postgresql_url, "since, name") as member:
        monkeypatch.setattr(member.database.store.replayer, "list_statements", None)
        base = []
        for ride in range(6):
            base = base + run_step(member, request_ride(ride, 1), base).operations

    assert [(old[2], new[3]) for _, old, new in base] == [(0, 0), (0, 1), (1, 2), (1, 3), (3, 4), (3, 5)]


def request_trials(member, steps, holders=()):
    written_keys = {key for trial in holders for key, mode in trial.locks.items() if mode & WRITE}
    return member.database.run_trials(
        [TrialRequest([each], (), written_keys, may_assume=True) for each in steps]
    )


@pytest.mark.parametrize("order", ["since, name", "since DESC, name"])
def test_trial_that_is_valid_on_a_base_equals_the_trial_after_its_commit(database_url, order):
    random, assuming_count = Random(order), 0
    with open_member(database_url, order) as member:
        for first_ride in range(0, 800, 8):
            member.commit_statements(f"UPDATE cab SET ride = NULL WHERE ride < {first_ride - 8}")
            steps = [generate_step(random, ride) for ride in range(first_ride, first_ride + 8)]
            trials = request_trials(member, steps[:3])
            trials += request_trials(member, steps[3:], trials)
            base = []
            for step, trial in zip(steps, trials, strict=True):
                if random.random() < 0.9 and member.database.is_valid_on_base(trial, base):
                    assert trial.steps == run_step(member, step).steps
                    member.apply_trial(trial)
                    base += trial.operations
                    assuming_count += bool(trial.assumed_rows)

    assert assuming_count > 10


def test_claims_follow_an_uncommitted_cancellation(postgresql_url):
    with open_member(postgresql_url, "since, name") as member:
        [booking] = request_trials(member, [request_ride(1, 1)])
        member.apply_trial(booking)
        trials = request_trials(member, [build_step("UPDATE cab SET ride = NULL WHERE ride = 1")])
        trials += request_trials(member, [request_ride(2, 1), request_ride(3, 1)], trials)
        cancellation, first, second = trials

        assert first.operations[0][1] == booking.operations[0][1]
        assert member.database.is_valid_on_base(first, cancellation.operations)
        assert member.database.is_valid_on_base(second, cancellation.operations + first.operations)
        assert not member.database.is_valid_on_base(first, [])
        assert not member.database.is_valid_on_base(second, cancellation.operations)


def test_claims_of_one_range_share_a_round_trip(postgresql_url):
    with open_member(postgresql_url, "since, name") as member:
        steps = [request_ride(ride, 1) for ride in range(6)]
        request_trials(member, steps)
        round_trip_count = member.database.trial_connection.round_trip_count

        trials = request_trials(member, steps)

        assert member.database.trial_connection.round_trip_count == round_trip_count + 1
        assert [len(each.assumed_rows) for each in trials] == list(range(6))


@pytest.mark.parametrize("since", [9, "NULL"])
def test_claim_does_not_silently_skip_a_row_that_moved_ahead_since_its_last_claim(database_url, since):
    with open_member(database_url, "since DESC NULLS FIRST, name") as member:
        [aborted] = request_trials(member, [request_ride(1, 1)])
        name = aborted.operations[0][1][0]
        member.commit_statements(f"UPDATE cab SET since = CASE name WHEN '{name}' THEN {since} ELSE 8 END")

        [trial] = request_trials(member, [request_ride(2, 1)], holders=[aborted])  # Any writer has that key.

        assert trial.operations[0][1][0] == name


def test_claim_does_not_assume_a_later_writer_of_an_applied_claim(database_url):
    with open_member(database_url, "since, name") as member:
        for ride in (1, 2, 3):  # On SQLite, the cabs of the first two share a lock key.
            member.apply_trial(*request_trials(member, [request_ride(ride, 1)]))
        holder = member.run_statements("UPDATE cab SET since = since + 1 WHERE ride = 1")

        [trial] = request_trials(member, [request_ride(4, 1)], [holder])

        assert member.database.is_valid_on_base(trial, [])
