"""Known bugs of cascades and joins that take no fault."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from tests.protocol import test_joins as joins
from tests.protocol.test_amendments import AUDIT_TRIGGER, CAP, create_scenario, define_peer, run_write
from tests.protocol.test_side_effects import OTHER_UPDATE, define_trigger


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result precedes the amendment")
def test_returning_shows_the_amended_row():
    scenario = create_scenario("ab", b=CAP)

    outcome = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1 RETURNING value")

    assert outcome.results[0].rows == scenario.select_rows("a", "SELECT value FROM entry WHERE id = 1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one putback writes both members' columns")
def test_trigger_sees_the_author_of_a_side_effect_in_the_row_of_the_origin():
    own_row_update = "UPDATE entry SET value = 1 WHERE id = 1"
    scenario = create_scenario(
        "ab bc",
        views={(name, "ab"): "SELECT id, 0 AS value, note, stamp FROM entry" for name in "ab"},
        b=define_peer(define_trigger(own_row_update)),
        c=define_peer(AUDIT_TRIGGER),
    )

    run_write(scenario, "UPDATE entry SET note = 7 WHERE id = 1")

    assert scenario.select_rows("c", "SELECT origin FROM audit WHERE value = 1") == [("b",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the origin sends the row before its amendment")
def test_row_that_an_amendment_hides_reaches_no_other_receiver():
    views = {(name, "ac"): "SELECT * FROM entry WHERE value > 100" for name in "ac"}
    scenario = create_scenario("ab ac", views=views, b=CAP)

    run_write(scenario, "INSERT INTO entry VALUES (4, 120, 987654, 0)")

    assert "987654" not in repr([delta.steps for delta in scenario.list_messages(Delta, receiver="c")])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every delta names the origin")
def test_member_without_a_common_group_does_not_learn_the_origin():
    scenario = create_scenario("ab bc", c=define_peer(AUDIT_TRIGGER))

    assert run_write(scenario, OTHER_UPDATE).status is Status.COMMITTED

    assert ("a",) not in scenario.select_rows("c", "SELECT origin FROM audit")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each batch of copied rows is a commit")
def test_direct_reader_sees_no_partial_copy_during_a_large_join():
    assert joins.observe_row_counts(10_000) == {0, 10_000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copied rows stay as private rows")
def test_canceled_join_leaves_no_rows_at_the_joiner():
    scenario = joins.create_scenario(a=joins.INSERT_TRIPS.format(600), b="")
    original_files = {name: scenario.nodes[name].database.storage.files for name in "ab"}
    joins.share_trips(scenario, a={}, b={})
    scenario.wait_until(lambda: joins.list_trip_ids(scenario, "b"))

    for name, files in original_files.items():
        scenario.nodes[name].install_files(files)
    scenario.run_for(30.0)

    assert len(joins.list_trip_ids(scenario, "b")) == 0
