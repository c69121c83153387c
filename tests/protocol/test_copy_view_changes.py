"""A resynchronization changes no row if one may have changed its key outside the view that has it."""

import pytest
from msgspec.structs import replace

from tests.protocol.test_copy_cascades import create_share
from tests.protocol.test_copy_key_updates import (
    RIDES,
    RIDES_SQL,
    SCHEMA,
    SECOND,
    change_key,
    insert_ride,
    resynchronize_peer,
    run_after_backup,
)

FLAG_SCHEMA = "ALTER TABLE ride ADD is_active BOOLEAN NOT NULL DEFAULT true;"
ACTIVE_SHARES = [create_share("rides", "entry", "ride", "is_active")]
DRIVER_SHARES = [
    create_share(f"driver{key}", "entry", "ride", f"driver_id = {key}", policy={"delete": "remove"})
    for key in (0, 1)
]


def update_ride(key, assignments):
    return f"UPDATE ride SET {assignments} WHERE id = {key}"


@pytest.mark.parametrize(
    ("shares", "statements"),
    [
        (ACTIVE_SHARES, [change_key(1, 7), update_ride(7, "is_active = 0"), insert_ride(1)]),
        (ACTIVE_SHARES, [change_key(1, 7), update_ride(7, "is_active = 0"), update_ride(7, "is_active = 1")]),
        (ACTIVE_SHARES, [update_ride(1, "is_active = 0"), update_ride(1, "is_active = 1"), change_key(1, 7)]),
        (ACTIVE_SHARES, [update_ride(1, "id = 7, is_active = 0"), insert_ride(1)]),
        (DRIVER_SHARES, [update_ride(1, "driver_id = 1"), change_key(1, 7)]),
        (DRIVER_SHARES, [change_key(1, 7), update_ride(7, "driver_id = 1")]),
        (DRIVER_SHARES[1:], [update_ride(1, "driver_id = 1"), change_key(1, 7)]),
    ],
)
def test_no_row_changes_until_the_operator_repeats_the_key_update(shares, statements):
    source_shares = (replace(each, policy={"delete": "remove", "key_update": "replace"}) for each in shares)
    source_schema = SCHEMA.format(row_count=2) + FLAG_SCHEMA
    source_schema += f"DELETE FROM ride WHERE id NOT IN (SELECT id FROM ({shares[0].view}));"
    scenario, backup = run_after_backup(
        statements, origin="b", shares=shares, schema=FLAG_SCHEMA, source=(source_schema, *source_shares)
    )

    status = resynchronize_peer(scenario, backup)

    assert "--match-keys" in status
    assert "key [1]" in status
    assert scenario.select_rows("b", RIDES_SQL) == [(1, "of 1", 1), SECOND]


@pytest.mark.parametrize(
    "statements",
    [
        [update_ride(1, "driver_id = 1"), change_key(1, 7)],
        [change_key(1, 7), update_ride(7, "driver_id = 1")],
        [update_ride(1, "id = 7, driver_id = 1")],
    ],
)
@pytest.mark.parametrize("shares", [[RIDES, *DRIVER_SHARES], [*DRIVER_SHARES, RIDES]])
def test_unfiltered_view_follows_a_row_between_filtered_views(shares, statements):
    rides = resynchronize_peer(*run_after_backup(statements, origin="b", shares=shares))

    assert rides == [SECOND, (7, "of 1", 1)]


@pytest.mark.parametrize("earlier_write_count", range(8))
def test_key_update_between_filtered_views_commits_if_an_unfiltered_view_shows_it(earlier_write_count):
    """The earlier writes vary the order in which the three deltas arrive."""
    earlier = [update_ride(2, "parent_id = parent_id + 1")] * earlier_write_count
    statements, shares = [update_ride(1, "id = 7, driver_id = 1")], [RIDES, *DRIVER_SHARES]

    scenario, _ = run_after_backup(
        statements, origin="b", shares=shares, earlier=earlier, has_first_write=False
    )

    assert scenario.select_rows("a", RIDES_SQL) == [SECOND, (7, "of 1", 1)]


@pytest.mark.parametrize("shares", [ACTIVE_SHARES, DRIVER_SHARES])
def test_key_updates_inside_a_filtered_view_need_no_operator(shares):
    statements = ["INSERT INTO ride (id, driver_id) VALUES (5, 0)", change_key(5, 6), change_key(1, 7)]

    rides = resynchronize_peer(*run_after_backup(statements, shares=shares, schema=FLAG_SCHEMA))

    assert rides == [SECOND, (6, None, None), (7, "of 1", 1)]
