"""A batch sends no row that the same write, alone, would keep inside the member.

App a books rides at d, and hides some of them through i. Member x gets the receipts of the other rides.
"""

import pytest

from dejima.config.model import (
    Alliance,
    ColumnType,
    Group,
    PeerConfig,
    RejectRule,
    Settings,
    Share,
    SharedTable,
)
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta, Proceed, Vote, VoteType
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import Scenario, SqlAction
from tests.protocol.test_range_batches import BOOK, RIDES, VEHICLES

SCHEMA = f"""{RIDES}
CREATE TABLE receipt (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER);
CREATE TABLE hidden (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER);
{VEHICLES.format(1)}"""
TABLE = SharedTable(("id",), dict.fromkeys(("id", "zone", "value"), ColumnType.INTEGER))
VIEW = "SELECT id, zone, value FROM"
RECEIPTS = f"{VIEW} ride WHERE NOT EXISTS (SELECT 1 FROM hidden WHERE hidden.id = ride.id)"
SECRET, REJECTED_RIDE, VISIBLE_RIDE = 777, 50, 60


def create_scenario(
    receipt_groups, book_sql=BOOK, filter_peer="d", has_second_filter=False, is_flag_relayed=False, **settings
):
    """`filter_peer` has the view of the receipts. Another one than d gets the rides from d.

    With `has_second_filter`, so does i, which shares its receipts with y.
    With `is_flag_relayed`, d passes the hiding flags of i on to `filter_peer`.
    """
    rule = RejectRule(f"new.id = {REJECTED_RIDE}", "refused")
    flag_group = "di" if is_flag_relayed else f"{filter_peer}i"
    shares = {
        "a": [Share("ad", "ride", f"{VIEW} ride"), Share("ai", "hidden", f"{VIEW} hidden")],
        "i": [Share(group, "hidden", f"{VIEW} hidden", reject=(rule,)) for group in ("ai", flag_group)],
        "d": [Share("ad", "ride", f"{VIEW} ride", book_sql)],
        "x": [],
    }
    if filter_peer != "d":
        shares[filter_peer] = [Share(f"d{filter_peer}", "ride", f"{VIEW} ride")]
        shares["d"] += shares[filter_peer]
    if is_flag_relayed:
        shares["d"] += [Share(group, "hidden", f"{VIEW} hidden") for group in (flag_group, f"d{filter_peer}")]
        flag_group = f"d{filter_peer}"
    shares[filter_peer].append(Share(flag_group, "hidden", f"{VIEW} hidden"))
    for group in receipt_groups:
        shares[filter_peer].append(Share(group, "receipt", RECEIPTS, "reject", "reject", "reject"))
        shares[group.replace(filter_peer, "")].append(Share(group, "receipt", f"{VIEW} receipt"))
    if has_second_filter:
        shares["d"].append(rides := Share("di", "ride", f"{VIEW} ride"))
        shares["i"] += [rides, Share("iy", "receipt", RECEIPTS, "reject", "reject", "reject")]
        shares["y"] = [Share("iy", "receipt", f"{VIEW} receipt")]
    return start_scenario(shares, **settings)


def share_table(table, *groups, **options):
    return [Share(group, table, f"{VIEW} {table}", **options) for group in groups]


def start_scenario(shares, **settings):
    """The letters of a group's name are its members."""
    groups = {
        name: Group(tuple(name), {share.table: TABLE for share in shares[name[0]] if share.group == name})
        for name in sorted({share.group for each in shares.values() for share in each})
    }
    witnesses = {"main": ("w1", "w2", "w3")}
    alliance = Alliance(
        "test", dict.fromkeys(shares, "main"), witnesses, groups, settings=Settings(**settings)
    )
    databases = {
        name: ReusableDatabase(alliance, PeerConfig(name, "peer.toml", tuple(each), SCHEMA))
        for name, each in shares.items()
    }
    scenario = Scenario(alliance, databases, "SELECT 1", write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    return scenario


def book_ride(scenario, ride_id, *other_actions, is_hidden=True, has_ride=True):
    row = {"id": ride_id, "value": SECRET if is_hidden and ride_id != VISIBLE_RIDE else 0}
    statements = [
        "INSERT INTO ride SELECT :id, 0, :value WHERE :has_ride",
        f"INSERT INTO hidden SELECT :id, 0, 0 WHERE :id <> {VISIBLE_RIDE}",
    ]
    actions = [SqlAction(sql, row | {"has_ride": has_ride}) for sql in statements[: 1 + is_hidden]]
    return scenario.submit_transaction("a", *actions, *other_actions)


def list_leaked_rows(scenario):
    deltas = scenario.list_messages(Delta, receiver="x")
    rows = (after for delta in deltas for changes in delta.steps.values() for *_, after in changes)
    return [row for row in rows if row and SECRET in row]


def test_owner_that_withholds_from_the_origin_still_gets_its_hiding_change():
    scenario = create_scenario(["ad", "dx"], coalescing=False)
    bookings = [book_ride(scenario, ride_id, is_hidden=ride_id == 4) for ride_id in range(5)]

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("range_batches") > 0
    assert list_leaked_rows(scenario) == []


@pytest.mark.parametrize(
    ("counter", "options"),
    [("range_batches", {"coalescing": False}), ("coalesced_writes", {"book_sql": None})],
)
def test_refusal_of_a_step_releases_no_row_of_a_later_step(counter, options):
    scenario = create_scenario(["dx"], **options)
    assert scenario.wait_for_status(book_ride(scenario, 0)) is Status.COMMITTED
    ride_ids = [1, 2, 3, 4, REJECTED_RIDE, 5, 6, 7, 8]
    bookings = [book_ride(scenario, ride_id) for ride_id in ride_ids]

    assert [scenario.wait_for_status(each) for each in bookings] == [
        Status.REJECTED if ride_id == REJECTED_RIDE else Status.COMMITTED for ride_id in ride_ids
    ]
    assert scenario.get_counter(counter) > 0
    assert scenario.get_counter("returned_writes") <= 1
    assert list_leaked_rows(scenario) == []


def test_refusal_in_a_turn_releases_no_row_of_a_later_step():
    scenario = create_scenario(["dx"], book_sql=None)
    hot_update = SqlAction("UPDATE ride SET value = value + 1 WHERE id = 0")
    assert scenario.wait_for_status(book_ride(scenario, 0, is_hidden=False)) is Status.COMMITTED
    for origin in "ad" * 15:
        scenario.submit_transaction(origin, hot_update)
    scenario.wait_until_idle()
    bookings = [book_ride(scenario, ride_id, hot_update) for ride_id in (1, 2, REJECTED_RIDE, 3, 4)]

    statuses = list(map(scenario.wait_for_status, bookings))
    assert statuses == [Status.COMMITTED] * 2 + [Status.REJECTED] + [Status.COMMITTED] * 2
    assert any(delta.header.batch and delta.header.batch.host for delta in scenario.list_messages(Delta))
    assert list_leaked_rows(scenario) == []


@pytest.mark.parametrize("is_refused_step_withheld", [False, True])
def test_refusal_after_the_last_withheld_step_keeps_the_batch(is_refused_step_withheld):
    scenario = create_scenario(["dx"], book_sql=None)
    assert scenario.wait_for_status(book_ride(scenario, 0)) is Status.COMMITTED
    scenario.wait_until_idle()
    bookings = [book_ride(scenario, ride_id) for ride_id in (1, 2, 3)]
    bookings.append(book_ride(scenario, VISIBLE_RIDE))
    bookings.append(book_ride(scenario, REJECTED_RIDE, has_ride=is_refused_step_withheld))
    assert list(map(scenario.wait_for_status, bookings)) == [Status.COMMITTED] * 4 + [Status.REJECTED]

    first_delta = scenario.list_messages(Delta, receiver="i")[0]
    assert list(first_delta.steps) == [0, 1, 2, 4]
    assert bool(scenario.list_messages(Proceed, number=first_delta.header.number)) != is_refused_step_withheld
    assert list_leaked_rows(scenario) == []


def test_refusal_of_a_probe_releases_none_of_its_rows():
    """The refusal of i precedes the first vote of f, so the owner repeats the write as a probe."""
    scenario = create_scenario(["fx"], filter_peer="f", coalescing=False)
    bookings = [book_ride(scenario, ride_id, is_hidden=False) for ride_id in (1, 2, 3)]
    rejected_booking = book_ride(scenario, REJECTED_RIDE)
    held_votes = scenario.hold_messages(Vote, receiver="d", vote_type=VoteType.WAITING)
    scenario.wait_until(lambda: scenario.get_counter("refused_range_batches"))
    scenario.release_messages(held_votes)

    assert scenario.wait_for_status(rejected_booking) is Status.REJECTED
    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert any(delta.header.batch and delta.header.batch.probes for delta in scenario.list_messages(Delta))
    assert list_leaked_rows(scenario) == []


def test_refusal_by_a_member_that_withholds_an_earlier_step_releases_no_row():
    """Member i votes that it waits, because it has no flag for the first rides."""
    scenario = create_scenario(["fx"], filter_peer="f", has_second_filter=True, coalescing=False)
    assert scenario.wait_for_status(book_ride(scenario, 0)) is Status.COMMITTED
    scenario.wait_until_idle()
    bookings = [book_ride(scenario, ride_id, is_hidden=False) for ride_id in (1, 2, 3)]
    bookings.append(book_ride(scenario, REJECTED_RIDE))

    assert list(map(scenario.wait_for_status, bookings)) == [Status.COMMITTED] * 3 + [Status.REJECTED]
    assert any(vote.refusals for vote in scenario.list_messages(Vote, sender="i", vote_type=VoteType.WAITING))
    assert list_leaked_rows(scenario) == []


def test_refusal_of_a_flag_that_the_owner_would_relay_releases_no_row():
    scenario = create_scenario(["fx"], filter_peer="f", is_flag_relayed=True, coalescing=False)
    bookings = [book_ride(scenario, ride_id, is_hidden=False) for ride_id in (1, 2, 3)]
    bookings.append(book_ride(scenario, REJECTED_RIDE))

    assert list(map(scenario.wait_for_status, bookings)) == [Status.COMMITTED] * 3 + [Status.REJECTED]
    assert scenario.get_counter("range_batches") > 0
    assert list_leaked_rows(scenario) == []


def test_refusal_by_the_sender_of_a_row_releases_no_row_that_also_awaits_another_group():
    """Member f defers the receipt for a flag from i, and withholds it for one from z."""
    rule = RejectRule(f"new.id = {REJECTED_RIDE}", "refused")
    receipts = Share("fx", "receipt", RECEIPTS, "reject", "reject", "reject")
    scenario = start_scenario(
        {
            "a": share_table("ride", "ad") + share_table("hidden", "ai") + share_table("receipt", "az"),
            "d": share_table("ride", "ad", "di"),
            "i": share_table("ride", "di", "fi") + share_table("hidden", "ai", "fi", reject=(rule,)),
            "f": [*share_table("ride", "fi"), *share_table("hidden", "fi", "fz"), receipts],
            "x": share_table("receipt", "fx"),
            "z": share_table("hidden", "fz") + share_table("receipt", "az"),
        }
    )
    flags = scenario.hold_messages(Delta, sender="a", receiver="i")
    booking = book_ride(scenario, REJECTED_RIDE)
    scenario.wait_for_message(Vote, sender="f", vote_type=VoteType.WAITING)
    scenario.release_messages(flags)

    assert scenario.wait_for_status(booking) is Status.REJECTED
    assert list_leaked_rows(scenario) == []


def test_refusal_of_a_flag_that_the_origin_would_relay_releases_no_row():
    """Member d derives the flag from the ride. It reaches f only through i and the origin."""
    rule = RejectRule(f"new.id = {REJECTED_RIDE}", "refused")
    flags = f"SELECT id, zone, zone AS value FROM ride WHERE value = {SECRET}"
    receipts = Share("fx", "receipt", RECEIPTS, "reject", "reject", "reject")
    scenario = start_scenario(
        {
            "a": share_table("ride", "ad", "af") + share_table("hidden", "ai", "af"),
            "d": [*share_table("ride", "ad"), Share("di", "hidden", flags, "reject", "reject", "reject")],
            "i": share_table("hidden", "di", "ai", reject=(rule,)),
            "f": [*share_table("ride", "af"), *share_table("hidden", "af"), receipts],
            "x": share_table("receipt", "fx"),
        }
    )

    for ride_id, status in ((1, Status.COMMITTED), (REJECTED_RIDE, Status.REJECTED)):
        insert = SqlAction(f"INSERT INTO ride VALUES ({ride_id}, 0, {SECRET})")
        assert scenario.wait_for_status(scenario.submit_transaction("a", insert)) is status
        assert list_leaked_rows(scenario) == []
