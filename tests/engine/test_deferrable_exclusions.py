"""Incoming rows must satisfy a DEFERRABLE exclusion constraint together, like those of one statement."""

import pytest

from dejima.engine.interface import Step, TrialRequest
from tests.support.members import build_step, define_share

pytestmark = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)

SCHEMA = """CREATE TABLE slot (id int PRIMARY KEY, low int NOT NULL, high int NOT NULL, CHECK (low < high),
    EXCLUDE USING gist (int4range(low, high) WITH &&) DEFERRABLE);
INSERT INTO slot SELECT n, n, n + 1 FROM generate_series(1, 6) AS n"""


@pytest.fixture
def member(open_member):
    return open_member(SCHEMA, define_share("g.t", "id, low, high", "SELECT id, low, high FROM slot"))


def build_move_step(targets):
    """`targets` maps a row's id to its new `low`."""
    changes = [("t", (key,), (key, key, key + 1), (key, low, low + 1)) for key, low in targets.items()]
    return Step(incoming=[("g", changes)])


def list_codes(trial):
    return [step.refusal and step.refusal.code for step in trial.steps]


@pytest.mark.parametrize("targets", [{1: 2, 2: 1}, {1: 2, 2: 3, 3: 1, 4: 9}])
def test_rows_exchange_their_ranges(member, targets):
    trial = member.run_steps([build_move_step(targets)])
    assert list_codes(trial) == [None]

    member.apply_trial(trial)

    assert dict(member.select_rows("SELECT id, low FROM slot")) == {n: targets.get(n, n) for n in range(1, 7)}


@pytest.mark.parametrize("targets", [{1: 2, 2: 3}, {1: 2, 2: 1, 3: 1}, {1: 5, 2: 6}])
def test_remaining_overlap_is_rejected_in_every_run(member, targets):
    """After several runs, a statement that has ended its step may end the server's transaction."""
    for _ in range(6):
        assert list_codes(member.run_steps([build_move_step(targets)])) == ["constraint_violation"]


def test_later_steps_are_checked_after_a_swap_and_after_its_rejection(member):
    overlap = build_step("UPDATE slot SET low = 5 WHERE id = 6")
    steps = [build_move_step({1: 2, 2: 1}), overlap, build_move_step({3: 4, 4: 5}), overlap]

    assert list_codes(member.run_steps(steps)) == [None, *["constraint_violation"] * 3]


def test_concurrent_trials_are_checked_separately(member):
    requests = [TrialRequest([build_move_step(targets)]) for targets in ({1: 2, 2: 1}, {3: 4, 4: 5})]

    assert list(map(list_codes, member.database.run_trials(requests))) == [[None], ["constraint_violation"]]
