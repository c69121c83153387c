"""A row moves between groups after the backup, and the insertion into its new view violates no constraint."""

import pytest

from dejima.config.model import Share
from tests.protocol.test_copy_cascades import create_share
from tests.protocol.test_copy_key_updates import resynchronize_peer, run_after_backup

SCHEMA = """CREATE TABLE trip (id INTEGER NOT NULL, parent_id INTEGER, driver_id INTEGER NOT NULL, {});
    INSERT INTO trip (id, parent_id, driver_id) VALUES (1, 11, 1), (2, 12, 1), (3, 13, 2);"""
NOTES_SQL = "UPDATE trip SET note = 'of ' || id;"
PRIVATE_SCHEMA = SCHEMA.format("note TEXT, PRIMARY KEY (driver_id, id)") + NOTES_SQL
SHARES = [
    create_share(f"driver{key}", "entry", "trip", f"driver_id = {key}", policy={"delete": "remove"})
    for key in (1, 2)
]
TRIPS_SQL = "SELECT id, driver_id, note FROM trip ORDER BY 1, 2"
INITIAL_TRIPS = [(1, 1, "of 1"), (2, 1, "of 2"), (3, 2, "of 3")]
MOVE_SQL = "UPDATE trip SET driver_id = 3 - driver_id WHERE id = {}"


def run_statements(*statements, schema=PRIVATE_SCHEMA, shares=SHARES):
    return run_after_backup(statements, origin="b", shares=shares, schema=schema)


@pytest.mark.parametrize("key", [1, 3])
def test_no_row_changes_until_the_operator_accepts_the_replacement_of_a_moved_row(key):
    scenario, backup = run_statements(MOVE_SQL.format(key))

    assert "--match-keys" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", TRIPS_SQL) == INITIAL_TRIPS
    resynchronize_peer(scenario, backup, matches_keys=True)
    assert scenario.nodes["b"].has_state("ready")


def test_equal_keys_in_two_views_need_no_operator_without_a_move():
    scenario, backup = run_statements(
        "INSERT INTO trip (id, driver_id) VALUES (2, 2), (4, 1), (4, 2)",
        "UPDATE trip SET parent_id = 0",
        "DELETE FROM trip WHERE id IN (1, 3)",
    )

    resynchronize_peer(scenario, backup)

    assert scenario.select_rows("b", TRIPS_SQL) == [(2, 1, "of 2"), (2, 2, None), (4, 1, None), (4, 2, None)]


def test_moved_row_without_private_data_needs_no_operator():
    scenario, backup = run_statements(MOVE_SQL.format(1), schema=SCHEMA.format("PRIMARY KEY (driver_id, id)"))

    resynchronize_peer(scenario, backup)

    assert scenario.select_rows("b", "SELECT driver_id FROM trip WHERE id = 1") == [(2,)]


@pytest.mark.xfail(strict=True, reason="Rows are related only between views with the same key")
def test_row_that_moved_between_views_with_different_keys_keeps_its_private_data():
    view = "SELECT parent_id AS id, id AS parent_id, driver_id FROM trip WHERE driver_id = 2"
    shares = [SHARES[0], Share("driver2", "entry", view=view, policy={"delete": "remove"})]
    schema = SCHEMA.format("note TEXT, PRIMARY KEY (id), UNIQUE (parent_id)") + NOTES_SQL
    scenario, backup = run_statements(MOVE_SQL.format(1), schema=schema, shares=shares)

    resynchronize_peer(scenario, backup)

    assert scenario.select_rows("b", "SELECT note FROM trip WHERE id = 1") == [("of 1",)]


def move_row_under_index(condition):
    index_sql = f"CREATE UNIQUE INDEX trip_id ON trip (id) WHERE {condition};"
    schema = SCHEMA.format("note TEXT, row_id INTEGER PRIMARY KEY") + NOTES_SQL + index_sql
    return run_statements(MOVE_SQL.format(1), schema=schema)


@pytest.mark.parametrize("condition", ["id IS NOT NULL", '("ID" is not null)'])
def test_moved_row_under_a_partial_unique_index_needs_no_operator(condition):
    scenario, backup = move_row_under_index(condition)

    result = resynchronize_peer(scenario, backup)

    assert scenario.nodes["b"].has_state("ready"), result
    assert scenario.select_rows("b", TRIPS_SQL) == [(1, 2, "of 1"), *INITIAL_TRIPS[1:]]


@pytest.mark.parametrize(
    "condition", ["note IS NOT NULL", "id > 1", "id IS NULL", "id IS NOT NULL AND driver_id = 1"]
)
def test_moved_row_that_a_partial_index_may_omit_needs_the_operator(condition):
    scenario, backup = move_row_under_index(condition)

    assert "--match-keys" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", TRIPS_SQL) == INITIAL_TRIPS
