"""A receiver moves each row of a key shift once, and before another row takes its key."""

from random import Random
from unittest.mock import Mock

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.engine.steps import putbacks
from tests.support.members import build_step, define_share, submit_statements

SCHEMA = "CREATE TABLE stop (id bigint PRIMARY KEY, x bigint UNIQUE, y bigint);"
SHIFT = ["UPDATE stop SET id = -id", "UPDATE stop SET id = 1 - id"]
INSERTION = "INSERT INTO stop VALUES (1, 77, 88)"


def define_projection(name, columns, condition="", **options):
    return define_share(name, columns, f"SELECT {columns} FROM stop {condition}", **options)


def build_insertion(keys):
    return f"INSERT INTO stop VALUES {', '.join(str((key, 1000 + key, key % 2)) for key in keys)}"


def check_commit(origin, receiver, *statements):
    assert submit_statements(origin, receiver, *statements) is None
    query = "SELECT * FROM stop ORDER BY id"
    assert receiver.select_rows(query) == origin.select_rows(query)


def test_shift_with_an_insertion_at_the_vacated_key(open_member):
    share = define_projection("g.t", "id, x, y")
    origin, receiver = open_member(SCHEMA, share, url=MEMORY_URL), open_member(SCHEMA, share)
    check_commit(origin, receiver, build_insertion([1, 2, 3]))
    check_commit(origin, receiver, *SHIFT, INSERTION)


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


def test_unordered_shift_needs_a_linear_number_of_putbacks(open_member, monkeypatch):
    share, row_count = define_projection("g.t", "id, x, y"), 60
    origin, receiver = open_member(SCHEMA, share, url=MEMORY_URL), open_member(SCHEMA, share)
    check_commit(origin, receiver, build_insertion(Random(1).sample(range(1, row_count + 1), row_count)))
    monkeypatch.setattr(putbacks, "_run_putback", run_putback := Mock(wraps=putbacks._run_putback))
    check_commit(origin, receiver, *SHIFT)
    assert 0 < run_putback.call_count <= 2 * row_count


def test_shift_of_rows_that_another_view_shows_under_another_key(open_member):
    shares = define_projection("g.by_x", "id, x, y", key=("x",)), define_projection("g.by_id", "id, x, y")
    origin, receiver = open_member(SCHEMA, *shares, url=MEMORY_URL), open_member(SCHEMA, *shares)
    check_commit(origin, receiver, build_insertion([1, 2, 3]))
    check_commit(origin, receiver, *SHIFT)


@pytest.mark.parametrize("condition", ["WHERE y = 1", ""])
@pytest.mark.parametrize(
    "last_statement", [INSERTION.replace("88", "0"), "UPDATE stop SET id = 1 WHERE id = 5"]
)
def test_shift_or_rotation_through_filtered_views(open_member, condition, last_statement):
    shares = (
        define_projection("g.t", "id, x, y", "WHERE y = 0"),
        define_projection("h.t", "id, x, y", condition),
    )
    origin, receiver = open_member(SCHEMA, *shares, url=MEMORY_URL), open_member(SCHEMA, *shares)
    check_commit(origin, receiver, build_insertion([2, 1, 4, 3]))
    check_commit(origin, receiver, *SHIFT, last_statement)


@pytest.mark.parametrize("prefix", ["", "DISTINCT"])
@pytest.mark.parametrize(
    "statements",
    [
        ["UPDATE stop SET id = 9, y = 0 WHERE id = 1", "INSERT INTO stop VALUES (1, NULL, 1)"],
        ["DELETE FROM stop WHERE id = 1", "UPDATE stop SET id = 1, y = 1 WHERE id = 2"],
        [SHIFT[0], f"{SHIFT[1]}, y = 1 - y"],
    ],
)
def test_key_update_across_a_filter_gives_no_row_the_private_data_of_another(
    open_member, database_url, prefix, statements
):
    def open_zones(url=MEMORY_URL, **policy):
        view, policy = f"SELECT {prefix} id, y FROM stop WHERE y = ", {"delete": "remove", **policy}
        shares = [define_share(f"g{y}.t", "id, y", view + y, policy=policy) for y in "01"]
        return open_member(SCHEMA + build_insertion([1, 2, 3]), *shares, url=url)

    origin = open_zones(database_url)
    refusal = submit_statements(origin, open_zones(), *statements)
    assert refusal and "private data" in refusal.message
    receiver, query = open_zones(key_update="replace"), "SELECT id, y FROM stop ORDER BY id"
    assert submit_statements(origin, receiver, *statements) is None
    assert receiver.select_rows(query) == origin.select_rows(query)


def test_relay_without_private_data_forwards_the_reuse_of_a_key(open_member):
    schema, share = SCHEMA + build_insertion([1]), define_projection("g.t", "id, x, y", "WHERE y = 1")
    narrow_share = define_projection("h.t", "id, y")
    origin, relay = open_member(schema, share, url=MEMORY_URL), open_member(schema, share, narrow_share)
    changes = origin.commit_statements("UPDATE stop SET id = 9, x = 9, y = 0", build_insertion([1])).changes
    forwarded = relay.run_incoming(*changes.items()).steps[0].changes["h"]
    trial = open_member(schema, narrow_share, url=MEMORY_URL).run_incoming(("h", forwarded))
    assert "private data" in trial.steps[0].refusal.message


def test_deletion_and_insertion_of_one_key_are_an_update_that_keeps_private_data(open_member):
    schema, share = SCHEMA + build_insertion([1]), define_projection("g.t", "id, y")
    origin, receiver = open_member(schema, share, url=MEMORY_URL), open_member(schema, share)
    assert submit_statements(origin, receiver, "DELETE FROM stop", INSERTION) is None
    assert receiver.select_rows("SELECT id, x, y FROM stop") == [(1, 1001, 88)]


def test_key_update_between_filtered_groups_keeps_private_data_or_is_rejected(open_member):
    shares = [
        define_projection(f"g{y}.t", "id, y", f"WHERE y = {y}", policy={"delete": "remove"}) for y in "01"
    ]
    schema = SCHEMA + build_insertion([1])
    origin, receiver = open_member(schema, *shares, url=MEMORY_URL), open_member(schema, *shares)
    submit_statements(origin, receiver, "UPDATE stop SET id = 9, y = 0")
    assert receiver.select_rows("SELECT x FROM stop") == [(1001,)]


@pytest.mark.parametrize("order", [1, -1])
def test_amending_views_pass_a_key_from_one_to_the_other(open_member, order):
    shares = [define_projection(f"g{y}.t", "id, x, y", f"WHERE y = {y}", amends=("x",)) for y in "01"]
    schema = SCHEMA + build_insertion([1, 2])
    changes = open_member(schema, *shares, url=MEMORY_URL).commit_statements(*SHIFT).changes
    receiver = open_member(schema, *shares)
    receiver.apply_trial(
        receiver.run_steps([build_step(incoming=list(changes.items())[::order], origin="other")])
    )
    assert receiver.select_rows("SELECT id, x FROM stop ORDER BY id") == [(2, 1001), (3, 1002)]


def test_default_from_another_views_insertion_is_no_amendment_of_a_shifted_row(open_member):
    shares = define_projection("g.t", "id, x", amends=("x",)), define_projection("h.t", "id, y")
    schema = f"{SCHEMA} {build_insertion([1])};"
    trigger = "CREATE TRIGGER skip BEFORE INSERT ON stop WHEN new.y IS NULL BEGIN SELECT RAISE(IGNORE); END"
    changes = open_member(schema, *shares).commit_statements(*SHIFT, INSERTION).changes
    step = build_step(incoming=list(changes.items()), origin="other", granted_round=2)
    trial = open_member(schema + trigger, *shares, url=MEMORY_URL).run_steps([step])
    assert "column x has another value" in trial.steps[0].refusal.message


@pytest.mark.parametrize("amends", [(), ("y",)])
@pytest.mark.parametrize("order", [1, -1])
def test_rotation_keeps_private_data_if_another_view_shows_the_rows_under_another_key(
    open_member, amends, order
):
    shares = [define_projection(f"g.by_{key}", "id, x, y", key=(key,), amends=amends) for key in ("x", "id")]
    schema = f"{SCHEMA} {build_insertion([1, 2, 3])}; ALTER TABLE stop ADD p bigint; UPDATE stop SET p = id"
    origin, receiver = open_member(schema, *shares[::order], url=MEMORY_URL), open_member(schema, *shares)
    check_commit(origin, receiver, *SHIFT, "UPDATE stop SET id = 1 WHERE id = 4")


def test_rotation_whose_rows_all_cross_the_filter_of_a_second_view(open_member):
    shares = define_projection("g.t", "id, x, y"), define_projection("h.t", "id, x, y", "WHERE y = 0")
    schema = SCHEMA + build_insertion([1, 2, 3])
    origin, receiver = open_member(schema, *shares, url=MEMORY_URL), open_member(schema, *shares)
    check_commit(origin, receiver, SHIFT[0], f"{SHIFT[1]}, y = 1 - y", "UPDATE stop SET id = 1 WHERE id = 4")
