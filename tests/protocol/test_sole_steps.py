"""A peer releases a withheld change without a `Proceed` if no other peer has the write.

Each cancellation at d increments a counter that e sees, unless an input from f hides it.
"""

from unittest.mock import patch

import pytest

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.messages import Delta
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_range_batches import APPS, BOOK, CANCEL, RIDES, VEHICLES, book_rides

TALLY = """CREATE TABLE tally (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER);
INSERT INTO tally VALUES (0, 0, 0);"""
NOTE = TALLY.replace("tally", "note")
VIEW = "SELECT id, zone, value FROM"


def create_scenario():
    """A change of `note` at a hides the counter, by way of f. Nobody sees the vehicles."""
    cancel_sql = f"{CANCEL}; UPDATE tally SET value = value + 1 WHERE id = 0"
    peers, shares = {}, []
    for index, app in enumerate(APPS):
        rides = f"{VIEW} ride WHERE id % 3 = {index}"
        peers[app] = (RIDES + NOTE, Share(app, "entry", rides))
        shares.append(Share(app, "entry", rides, BOOK, on_delete=cancel_sql))
    visible, flags = Share("e", "entry", f"{VIEW} tally WHERE zone = 0"), "SELECT id, zone, 0 AS value FROM"
    notes = Share("af", "entry", f"{VIEW} note")
    hide_sql = "UPDATE tally SET zone = new.zone WHERE id = old.id"
    peers["a"] += (notes,)
    scenario = create_rule_scenario(
        None,
        ("id", "zone", "value"),
        {"write_trace": None},
        d=(
            RIDES + TALLY + VEHICLES.format(1),
            *shares,
            visible,
            Share("f", "entry", f"{flags} tally", "reject", hide_sql, "reject"),
        ),
        e=(TALLY, visible),
        f=(NOTE, notes, Share("f", "entry", f"{VIEW} note")),
        **peers,
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    return scenario


def cancel_during_bookings(scenario, *cancellations):
    """Each of `cancellations` has an app and its statements."""
    bookings = book_rides(scenario, range(10))
    scenario.wait_until_idle()
    bookings += book_rides(scenario, range(10, 30))
    writes = []
    for app, *texts in cancellations:
        writes.append(scenario.submit_transaction(app, *map(SqlAction, texts)))
        scenario.run_for(0.002)
    bookings += book_rides(scenario, range(30, 50))
    assert set(map(scenario.wait_for_status, writes + bookings)) == {Status.COMMITTED}
    scenario.heal_and_check()
    return writes


def list_counters_sent(scenario):
    deltas = scenario.list_messages(Delta, receiver="e")
    return [after[2] for delta in deltas for step in delta.steps.values() for *_, after in step if after]


def test_batch_releases_a_cancellation_that_only_its_owner_has_received():
    with patch.object(Participant, "handle_proceed") as handle_proceed:
        scenario = create_scenario()
        [write] = cancel_during_bookings(scenario, ("a", "DELETE FROM ride WHERE id = 0"))

    assert write.replies[-1].outcome.transaction_id.startswith("d")
    assert list_counters_sent(scenario) == [1]
    handle_proceed.assert_not_called()


@pytest.mark.parametrize("has_later_cancellation", [False, True])
def test_batch_withholds_a_cancellation_whose_origin_has_sent_another_delta(has_later_cancellation):
    scenario = create_scenario()
    cancellations = [("a", "DELETE FROM ride WHERE id = 0", "UPDATE note SET zone = 1 WHERE id = 0")]
    cancellations += [("b", "DELETE FROM ride WHERE id = 1")] * has_later_cancellation
    cancel_during_bookings(scenario, *cancellations)

    assert scenario.select_rows("d", "SELECT zone, value FROM tally") == [(1, len(cancellations))]
    assert list_counters_sent(scenario) == []
