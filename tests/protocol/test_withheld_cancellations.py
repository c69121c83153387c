"""A cancellation whose change the range's owner withholds stops the batches behind it, so it does so rarely.

Each cancellation at d also increments a counter that e sees, unless a write of f hides it.
"""

from collections import Counter

from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Vote
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_range_batches import (
    APPS,
    BOOK,
    CANCEL,
    RIDES,
    VEHICLES,
    book_rides,
    get_assignments,
)

TALLY = """CREATE TABLE tally (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER);
INSERT INTO tally VALUES (0, 0, 0), (3, 0, 0), (6, 0, 0), (9, 0, 0);"""
CANCELLED_RIDES = (0, 3, 6, 9)


def create_scenario():
    view, peers, shares = "SELECT id, zone, value FROM", {}, []
    cancel_sql = f"{CANCEL}; UPDATE tally SET value = value + 1 WHERE id = old.id"
    for index, app in enumerate(APPS):
        rides = f"{view} ride WHERE id % 3 = {index}"
        peers[app] = (RIDES, Share(app, "entry", rides))
        shares.append(Share(app, "entry", rides, BOOK, on_delete=cancel_sql))
    for name, tallies in (("e", f"{view} tally WHERE zone = 0"), ("f", f"{view} tally")):
        peers[name] = (TALLY, Share(name, "entry", tallies))
        shares.append(Share(name, "entry", tallies))
    scenario = create_rule_scenario(
        None,
        ("id", "zone", "value"),
        {"write_trace": None},
        d=(RIDES + TALLY + VEHICLES.replace("n / 100", "0").format(1), *shares),
        **peers,
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    return scenario


def cancel_ride(scenario, ride_id):
    return scenario.submit_transaction("a", SqlAction("DELETE FROM ride WHERE id = :id", {"id": ride_id}))


def test_cancellations_gather_after_one_was_withheld_for_a_slow_origin():
    scenario = create_scenario()
    bookings = book_rides(scenario, range(10))
    scenario.wait_until_idle()
    bookings += book_rides(scenario, range(10, 20))
    held_votes = scenario.hold_messages(Vote, sender="c")
    first = cancel_ride(scenario, CANCELLED_RIDES[0])
    bookings += book_rides(scenario, range(20, 40))
    scenario.run_for(0.1)
    scenario.release_messages(held_votes)

    later = []
    for start, ride_id in zip((40, 70, 100), CANCELLED_RIDES[1:], strict=True):
        later.append(cancel_ride(scenario, ride_id))
        bookings += book_rides(scenario, range(start, start + 30))

    assert Counter(map(scenario.wait_for_status, [first, *later, *bookings])) == {Status.COMMITTED: 134}
    batch_ids = {each.replies[-1].outcome.transaction_id.rpartition(".")[0] for each in later}
    assert len(batch_ids) == 1 and batch_ids.pop().startswith("d")
    assert scenario.get_counter("stale_trials") == 0
    scenario.heal_and_check()
    assert sorted(get_assignments(scenario).values()) == sorted(set(range(130)) - {*CANCELLED_RIDES})
