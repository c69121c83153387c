"""Views over one key join share their lookups and their locks."""

from random import Random

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.model.transactions import Statement
from tests.engine.test_view_deltas import REJECTING_PUTBACKS
from tests.support.members import build_step, define_share, have_conflict

SCHEMA = """
CREATE TABLE vehicle (id int PRIMARY KEY, fleet text, status int);
CREATE TABLE ride (id int PRIMARY KEY, vehicle_id int, fare int);
CREATE TABLE lease (vehicle_id int, fleet text, PRIMARY KEY (vehicle_id, fleet));
CREATE INDEX ride_vehicle ON ride (vehicle_id);
INSERT INTO vehicle VALUES (0, 'f0', 0), (1, 'f1', 0);
INSERT INTO lease VALUES (0, 'f0'), (1, 'f1');
INSERT INTO ride VALUES (0, 0, 0), (1, 1, 0);
"""
FAMILIES = [
    "SELECT ride.id, fare FROM vehicle JOIN ride ON vehicle.id = vehicle_id WHERE fleet = '{}'",
    "SELECT id, fare FROM ride WHERE vehicle_id IN (SELECT id FROM vehicle WHERE fleet = '{}') AND fare <> 2",
    "SELECT id, fare FROM ride JOIN lease USING (vehicle_id) WHERE fleet = '{}'",
]
WRITES = [
    "INSERT INTO ride VALUES (:a, :b, :a)",
    "INSERT INTO vehicle VALUES (:a, :fleet, 0)",
    "INSERT INTO lease VALUES (:a, :fleet)",
    "UPDATE ride SET vehicle_id = :b WHERE id = :a",
    "UPDATE ride SET fare = :b WHERE vehicle_id = :a",
    "UPDATE vehicle SET fleet = :fleet WHERE id = :a",
    "UPDATE vehicle SET status = :b WHERE id = :a",
    "UPDATE vehicle SET id = :b WHERE id = :a",
    "DELETE FROM ride WHERE id = :a",
    "DELETE FROM vehicle WHERE id = :a",
    "DELETE FROM lease WHERE fleet = :fleet",
]


def define_family(view, fleet_count):
    return [
        define_share(f"f{n}.ride", "id, fare", view.format(f"f{n}"), **REJECTING_PUTBACKS)
        for n in range(fleet_count)
    ]


@pytest.mark.parametrize("view", FAMILIES)
def test_family_deltas_equal_full_recomputation(open_member, view):
    member, random, change_count = open_member(SCHEMA, *define_family(view, 3)), Random(0), 0

    def generate_write():
        values = {"a": random.randrange(4), "b": random.randrange(4), "fleet": f"f{random.randrange(3)}"}
        return Statement(random.choice(WRITES), values)

    for _ in range(100):
        trial = member.run_steps([build_step(*(generate_write() for _ in range(n))) for n in (1, 3, 1, 2)])
        change_count += sum(len(step.changes) for step in trial.steps)
        if random.random() < 0.7:
            member.apply_trial(trial)
    assert change_count > 30


@pytest.mark.parametrize("view", FAMILIES)
@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
def test_statements_and_locks_do_not_depend_on_the_size_of_the_family(open_member, view):
    costs = []
    for fleet_count in (2, 20):
        database = open_member(SCHEMA, *define_family(view, fleet_count), url=MEMORY_URL).database
        statements = []
        database.connection.set_profile(lambda sql, _, statements=statements: statements.append(sql))
        trial = database.run_trial([build_step("UPDATE ride SET fare = 5 WHERE id = 1")])
        assert trial.steps[0].changes == {"f1": [("ride", (1,), (1, 0), (1, 5))]}
        costs.append((statements.copy(), trial.locks))
    assert costs[0] == costs[1]
    assert sum(sql.startswith('SELECT "') for sql in statements) == 1


def test_child_write_conflicts_only_with_a_move_of_its_own_parent(open_member):
    member = open_member(SCHEMA, *define_family(FAMILIES[0], 2))
    own, other = (member.run_statements(f"UPDATE vehicle SET fleet = 'f' WHERE id = {n}") for n in (1, 0))
    for sql in ("UPDATE ride SET fare = 5 WHERE id = 1", "INSERT INTO ride VALUES (7, 1, 0)"):
        assert have_conflict(member.run_statements(sql), own)
        assert not have_conflict(member.run_statements(sql), other)
