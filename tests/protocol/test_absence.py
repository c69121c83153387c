"""Claims avoid the rows of absent members. App a books at dispatcher d, whose fleets are f and g."""

import pytest

from dejima.config.model import RejectRule, Share
from dejima.model.transactions import Status
from dejima.protocol.membership.absence import MAX_RETRY_COUNT
from dejima.protocol.messages import Ping
from tests.protocol.scenarios import SqlAction, create_rule_scenario

ANY_VEHICLE = "LIMIT 1 FOR UPDATE SKIP LOCKED"
FIRST_VEHICLE = "ORDER BY id LIMIT 1"
FIRST_PRESENT_VEHICLE = f"AND fleet NOT IN (SELECT name FROM dejima_absent_member) {FIRST_VEHICLE}"
RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, value INTEGER);"
VIEW = "SELECT id, value FROM"


def create_vehicles(**fleet_ids):
    rows = ", ".join(f"({n}, NULL, '{fleet}')" for fleet, ids in fleet_ids.items() for n in ids)
    return f"""CREATE TABLE vehicle (id INTEGER PRIMARY KEY, value INTEGER, fleet TEXT);
    CREATE INDEX vehicle_value ON vehicle (value); INSERT INTO vehicle VALUES {rows};"""


def create_scenario(clause, first_count=3, second_count=20, distant_view=None, key="id", seed=0):
    """Fleet f has the first vehicles. With `distant_view`, it shares rows with x, which d does not know."""
    first, second = range(first_count), range(first_count, first_count + second_count)
    claim = f"""INSERT INTO ride VALUES (new.id, new.value);
    UPDATE vehicle SET value = new.id WHERE id = (SELECT id FROM vehicle WHERE value IS NULL {clause})"""
    no_vehicle = RejectRule("NOT EXISTS (SELECT 1 FROM vehicle WHERE value = new.id)", "sold out")
    vehicles = {
        name: Share(
            f"d{name}",
            "entry",
            f"SELECT {key} AS id, value FROM vehicle WHERE fleet = '{name}'",
            on_insert="reject",
            on_update="UPDATE vehicle SET value = new.value WHERE id = old.id",
            on_delete="reject",
        )
        for name in "fg"
    }
    peers = {
        "a": (RIDES, Share("ad", "entry", f"{VIEW} ride")),
        "d": (
            RIDES + create_vehicles(f=first, g=second),
            Share("ad", "entry", f"{VIEW} ride", on_insert=claim, reject=(no_vehicle,)),
            *vehicles.values(),
        ),
        "f": (create_vehicles(f=first), vehicles["f"]),
        "g": (create_vehicles(g=second), vehicles["g"]),
    }
    if distant_view:
        share = Share("fx", "entry", distant_view)
        peers |= {"f": (*peers["f"], share), "x": (create_vehicles(f=first), share)}
    return create_rule_scenario(options={"seed": seed}, **peers)


def submit_booking(scenario):
    ride_id = len(scenario.clients.transactions) + 1
    return scenario.submit_transaction("a", SqlAction(f"INSERT INTO ride VALUES ({ride_id}, 0)"))


def book_ride(scenario):
    return scenario.wait_for_status(submit_booking(scenario))


def count_bookings(scenario):
    sql = "SELECT fleet, count(*) FROM vehicle WHERE value IS NOT NULL GROUP BY fleet"
    return dict(scenario.select_rows("d", sql))


def list_absent_members(scenario, peer="d"):
    return scenario.select_rows(peer, "SELECT name, reason FROM dejima_absent_member")


def stop_member(scenario, name, fault):
    if fault == "crash":
        scenario.nodes[name].crash()
        return scenario.nodes[name].start
    held = scenario.hold_messages(receiver=name)
    return lambda: scenario.release_messages(held, drop=True)


@pytest.mark.parametrize("fault", ["crash", "silence"])
@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_PRESENT_VEHICLE], ids=["skip_locked", "ordered"])
def test_bookings_avoid_an_absent_fleet_until_it_is_back(clause, fault):
    scenario = create_scenario(clause, first_count=500)
    restore_member = stop_member(scenario, "f", fault)
    assert book_ride(scenario) is Status.COMMITTED
    retry_count = scenario.get_counter("absence_retries")
    assert 1 <= retry_count <= 3
    assert list_absent_members(scenario) == [("f", "unreachable")]
    scenario.run_for(40)  # Longer than a probe lasts.
    assert [book_ride(scenario) for _ in range(5)] == [Status.COMMITTED] * 5
    assert scenario.get_counter("absence_retries") == retry_count
    assert count_bookings(scenario) == {"g": 6}

    restore_member()
    scenario.run_for(4)
    assert list_absent_members(scenario) == [("f", "unreachable")]
    scenario.run_for(3)
    assert list_absent_members(scenario) == []
    assert book_ride(scenario) is Status.COMMITTED
    assert count_bookings(scenario) == {"f": 1, "g": 6}
    scenario.heal_and_check()


@pytest.mark.parametrize("fault", ["crash", "silence"])
@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_PRESENT_VEHICLE], ids=["skip_locked", "ordered"])
@pytest.mark.parametrize("seed", range(3))
def test_concurrent_bookings_commit_while_a_fleet_flaps(clause, fault, seed):
    scenario = create_scenario(clause, first_count=100, second_count=200, seed=seed)
    bookings = []
    for _ in range(3):
        restore_member = stop_member(scenario, "f", fault)
        for _ in range(8):
            bookings += [submit_booking(scenario) for _ in range(5)]
            scenario.run_for(0.2)
        restore_member()
        scenario.run_for(3 * seed)
    assert [each.replies for each in bookings if scenario.wait_for_status(each) is not Status.COMMITTED] == []
    scenario.heal_and_check()
    assert sum(count_bookings(scenario).values()) == len(bookings)


@pytest.mark.parametrize(
    ("options", "absent"),
    [({"distant_view": f"{VIEW} vehicle"}, "x"), ({"key": "id + 0"}, "f")],
    ids=["distant_member", "computed_key"],
)
@pytest.mark.parametrize("fault", ["crash", "silence"])
def test_rows_that_no_view_identifies_are_skipped_one_by_one(options, absent, fault):
    scenario = create_scenario(ANY_VEHICLE, **options)
    stop_member(scenario, absent, fault)
    assert book_ride(scenario) is Status.COMMITTED
    assert (retry_count := scenario.get_counter("absence_retries")) >= 3
    assert [book_ride(scenario) for _ in range(3)] == [Status.COMMITTED] * 3
    assert count_bookings(scenario) == {"g": 4}
    assert scenario.get_counter("absence_retries") == retry_count


def test_write_is_unavailable_if_only_skipped_rows_remain():
    scenario = create_scenario(ANY_VEHICLE, first_count=1, second_count=1)
    scenario.nodes["f"].crash()
    assert book_ride(scenario) is Status.COMMITTED
    retry_count, booking = scenario.get_counter("absence_retries"), submit_booking(scenario)
    assert scenario.wait_for_status(booking) is Status.UNAVAILABLE
    assert scenario.get_counter("absence_retries") == retry_count
    scenario.nodes["f"].start()
    scenario.run_for(1)
    assert scenario.repeat_transaction(booking) is Status.COMMITTED
    assert book_ride(scenario) is Status.REJECTED


def test_retries_are_limited_if_every_row_needs_the_member():
    scenario = create_scenario(ANY_VEHICLE, first_count=100, distant_view=f"{VIEW} vehicle")
    scenario.nodes["x"].crash()
    assert book_ride(scenario) is Status.UNAVAILABLE
    assert scenario.get_counter("absence_retries") == MAX_RETRY_COUNT


def test_ordered_claim_keeps_its_meaning():
    scenario = create_scenario(FIRST_VEHICLE)
    scenario.nodes["f"].crash()
    assert [book_ride(scenario) for _ in range(3)] == [Status.UNAVAILABLE] * 3
    assert scenario.get_counter("absence_retries") == 0


def test_statement_of_a_client_skips_no_row_of_an_absent_member():
    scenario = create_scenario(ANY_VEHICLE)
    scenario.nodes["f"].crash()
    assert book_ride(scenario) is Status.COMMITTED
    sql = f"UPDATE vehicle SET value = 9 WHERE id = (SELECT id FROM vehicle WHERE value ISNULL {ANY_VEHICLE})"
    assert scenario.wait_for_status(scenario.submit_transaction("d", SqlAction(sql))) is Status.UNAVAILABLE


def test_booking_without_faults_sends_no_ping_and_writes_no_table():
    scenario = create_scenario(FIRST_PRESENT_VEHICLE)
    position = scenario.nodes["d"].get_status().position
    assert book_ride(scenario) is Status.COMMITTED
    scenario.run_for(10)
    assert not scenario.list_messages(Ping)
    assert scenario.nodes["d"].get_status().position == position + 1


def test_restart_clears_the_rows_of_members_that_are_back():
    scenario = create_scenario(FIRST_PRESENT_VEHICLE)
    scenario.nodes["f"].crash()
    assert book_ride(scenario) is Status.COMMITTED
    scenario.nodes["d"].crash()
    assert list_absent_members(scenario) == [("f", "unreachable")]
    scenario.cluster.start_processes()
    scenario.run_for(1)
    assert list_absent_members(scenario) == []
