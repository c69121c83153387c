"""A receiver moves each row of a key shift once, and before another row takes its key."""

from random import Random
from unittest.mock import Mock

import pytest

from dejima.database import putbacks
from dejima.database.connect import MEMORY_URL
from tests.database.members import build_step, define_share, submit_statements

SCHEMA = "CREATE TABLE stop (id bigint PRIMARY KEY, x bigint UNIQUE, y bigint);"
SHIFT = ["UPDATE stop SET id = -id", "UPDATE stop SET id = 1 - id"]
INSERTION = "INSERT INTO stop VALUES (1, 77, 88)"


def define_projection(name, columns, condition="", **options):
    return define_share(name, columns, f"SELECT {columns} FROM stop {condition}", **options)


def build_insertion(keys):
    return f"INSERT INTO stop VALUES {', '.join(str((key, 1000 + key, key % 2)) for key in keys)}"


def check_commit(origin, receiver, *statements, table="stop"):
    assert submit_statements(origin, receiver, *statements) is None
    query = f"SELECT * FROM {table} ORDER BY id"
    assert receiver.select_rows(query) == origin.select_rows(query)


@pytest.mark.xfail(strict=True, reason="the insertion overwrites the row that has not moved yet")
def test_shift_with_an_insertion_at_the_vacated_key(open_member):
    share = define_projection("g.t", "id, x, y")
    origin, receiver = open_member(SCHEMA, share, url=MEMORY_URL), open_member(SCHEMA, share)
    check_commit(origin, receiver, build_insertion([1, 2, 3]))
    check_commit(origin, receiver, *SHIFT, INSERTION)


@pytest.mark.xfail(strict=True, reason="the other view inserts the row, and NULL counts as an amendment")
def test_shift_keeps_an_inserted_value_of_an_amendable_column(open_member):
    other = define_projection("h.t", "id, y")
    origin = open_member(SCHEMA, define_projection("g.t", "id, x"), other, url=MEMORY_URL)
    receiver = open_member(SCHEMA, define_projection("g.t", "id, x", amends=("x",)), other)
    check_commit(origin, receiver, build_insertion([1, 2, 3]))
    changes = origin.commit_statements(*SHIFT, INSERTION).changes
    trial = receiver.run_steps([build_step(incoming=list(changes.items()), origin="other", granted_round=2)])
    assert trial.steps[0].refusal is None
    receiver.apply_trial(trial)
    assert sorted(receiver.select_rows("SELECT * FROM stop")) == sorted(
        origin.select_rows("SELECT * FROM stop")
    )


@pytest.mark.xfail(strict=True, reason="the moves are retried in their order of arrival")
def test_unordered_shift_needs_a_linear_number_of_putbacks(open_member, monkeypatch):
    share, row_count = define_projection("g.t", "id, x, y"), 60
    origin, receiver = open_member(SCHEMA, share, url=MEMORY_URL), open_member(SCHEMA, share)
    check_commit(origin, receiver, build_insertion(Random(1).sample(range(1, row_count + 1), row_count)))
    monkeypatch.setattr(putbacks, "_run_putback", run_putback := Mock(wraps=putbacks._run_putback))
    check_commit(origin, receiver, *SHIFT)
    assert 0 < run_putback.call_count <= 2 * row_count


@pytest.mark.xfail(strict=True, reason="both putbacks move the rows")
def test_shift_of_rows_that_another_view_shows_under_another_key(open_member):
    shares = define_projection("g.by_x", "id, x, y", key=("x",)), define_projection("g.by_id", "id, x, y")
    origin, receiver = open_member(SCHEMA, *shares, url=MEMORY_URL), open_member(SCHEMA, *shares)
    check_commit(origin, receiver, build_insertion([1, 2, 3]))
    check_commit(origin, receiver, *SHIFT)
