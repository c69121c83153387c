"""An ordered claim on top of a base gives the same trial as after the commit of that base."""

from contextlib import closing
from random import Random

import pytest

from dejima.database.interface import Step, TrialRequest
from tests.database.members import Member, build_step, define_share

SCHEMA = """CREATE TABLE cab (name text PRIMARY KEY, zone int NOT NULL, since int NOT NULL, ride int UNIQUE);
CREATE INDEX ON cab (zone);
CREATE TABLE toll (zone int PRIMARY KEY, amount int NOT NULL);
INSERT INTO cab SELECT prefix || n, n % 2, n % 7
FROM generate_series(1, 8) AS n, unnest('{a,A}'::text[]) AS prefix;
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
