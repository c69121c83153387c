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
    """Replay `base` only if it is not enough to skip its rows."""
    [trial] = member.database.run_trials([TrialRequest([step], (), set(), skipped_base=base)])
    return member.database.run_trials([TrialRequest([step], base, set())])[0] if trial.needs_base else trial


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
def test_claim_on_a_base_equals_the_claim_after_its_commit(database_url, order, clause):
    random = Random(order)
    with open_member(database_url, order, clause) as member:
        for ride in range(0, 1000, 10):
            base, trials = [], []
            for index in range(random.randrange(1, 4)):
                trials.append(run_step(member, generate_step(random, ride + index), base))
                base = base + trials[-1].operations
            claim = request_ride(ride + random.choice([0, 7, 8, 9]), random.randrange(2))
            actual = run_step(member, claim, base)
            for trial in trials:
                member.apply_trial(trial)
                request = TrialRequest([claim], (), set(), skipped_base=base)
                [overlapped] = member.database.run_trials([request])
                assert overlapped.needs_base or overlapped.steps == actual.steps

            assert actual == run_step(member, claim)


def test_chain_of_claims_is_not_replayed(postgresql_url, monkeypatch):
    with open_member(postgresql_url, "since, name") as member:
        monkeypatch.setattr(member.database.store.replayer, "list_statements", None)
        base = []
        for ride in range(6):
            base = base + run_step(member, request_ride(ride, 1), base).operations

    assert [(old[2], new[3]) for _, old, new in base] == [(0, 0), (0, 1), (1, 2), (1, 3), (3, 4), (3, 5)]


def test_empty_range_takes_only_read_locks(database_url):
    with open_member(database_url, "since, name") as member:
        trial = run_step(member, request_ride(1, 7))

    assert trial.steps[0].refusal is not None
    assert not any(mode & WRITE for mode in trial.locks.values())


def test_predicted_range_is_the_one_that_the_claim_locks(database_url):
    with open_member(database_url, "since, name") as member:
        keys = [member.database.find_claimed_range([request_ride(1, zone)]) for zone in (0, 1)]
        locks = run_step(member, request_ride(1, 1)).locks

        assert member.database.find_claimed_range([build_step("UPDATE cab SET since = 1")]) is None
    assert [locks.get(key, 0) & WRITE for key in keys] == [0, WRITE]


def test_steps_of_one_trial_claim_consecutive_rows_after_their_base(postgresql_url):
    with open_member(postgresql_url, "since, name") as member:
        base = run_step(member, request_ride(0, 1)).operations
        steps = [request_ride(ride, 1) for ride in range(1, 6)]
        [trial] = member.database.run_trials([TrialRequest(steps, (), set(), skipped_base=base)])

    assert not trial.needs_base
    assert [(old[2], new[3]) for _, old, new in trial.operations] == [(0, 1), (1, 2), (1, 3), (3, 4), (3, 5)]


@pytest.mark.parametrize("since", [9, "NULL"])
def test_claim_takes_a_row_that_its_base_has_moved_ahead(database_url, since):
    with open_member(database_url, "since DESC NULLS FIRST, name") as member:
        base = member.run_statements(f"UPDATE cab SET since = {since} WHERE name = 'a1'").operations

        assert run_step(member, request_ride(1, 1), base).operations[0][1][0] == "a1"
