"""Claims avoid the rows of absent members. App a books at dispatcher d, whose fleets are f and g."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from dejima.config.model import RejectRule, Share
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.membership.absence_avoidance import MAX_RETRY_COUNT
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import Ping
from dejima.verification.simulation.disk_faults import DiskFaults
from dejima.verification.simulation.faults import FaultInjector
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


@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_PRESENT_VEHICLE], ids=["skip_locked", "ordered"])
def test_each_booking_has_one_vehicle_under_random_faults(clause, seeds=range(12)):
    retry_count = 0
    for seed in seeds:
        scenario = create_scenario(clause, 40, 80, distant_view=f"{VIEW} vehicle", seed=seed)
        with patch.object(DiskFaults, "roll_back_peer", DiskFaults.restore_peer_database):
            faults = FaultInjector(scenario.cluster)
        faults.schedule_faults(2)
        if seed % 2:
            scenario.nodes["f"].crash()
        for _ in range(40):
            submit_booking(scenario)
            scenario.run_for(0.05)
        faults.heal_cluster()
        scenario.heal_and_check()
        outcomes = [each.replies[-1].outcome for each in scenario.clients.transactions.values()]
        ride_ids = [(n,) for n, outcome in enumerate(outcomes, 1) if outcome.status is Status.COMMITTED]
        assert scenario.select_rows("d", "SELECT value FROM vehicle WHERE value > 0 ORDER BY 1") == ride_ids
        codes = {outcome.error.code for outcome in outcomes if outcome.status is Status.REJECTED}
        assert codes <= ({"rule_rejected"} if clause == FIRST_PRESENT_VEHICLE else set())
        assert list_absent_members(scenario) == []
        retry_count += sum(peer.sum_counters()["absence_retries"] for peer in scenario.cluster.peers.values())
    assert retry_count


@pytest.mark.parametrize("worker_count", [0, 1])
def test_booking_commits_if_the_table_is_written_during_its_trial(worker_count):
    scenario = create_scenario(FIRST_PRESENT_VEHICLE)
    scenario.add_workers(worker_count)
    results = scenario.hold_results("d", RunTrials, count=1)
    booking = submit_booking(scenario)
    scenario.wait_until(lambda: results)
    scenario.nodes["f"].crash()
    scenario.nodes["d"].call_node(lambda node, now: node.handle_unreachable("f", now))
    scenario.run_for(0.1)
    assert list_absent_members(scenario) == [("f", "unreachable")]

    results.pop()()

    assert scenario.wait_for_status(booking) is Status.COMMITTED
    assert count_bookings(scenario) == {"g": 1}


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


def evict_member(scenario, name):
    """Install files without `name` and its groups of two at every other peer."""
    scenario.nodes[name].crash()
    for peer in scenario.cluster.peers.values():
        if peer.name != name:
            alliance, config = peer.database.storage.files
            groups = {key: group for key, group in alliance.groups.items() if name not in group.members}
            peers = {key: value for key, value in alliance.peers.items() if key != name}
            shares = tuple(share for share in config.shares if share.group in groups)
            files = Files(replace(alliance, peers=peers, groups=groups), replace(config, shares=shares))
            peer.database.storage.files = files
            peer.call_node(lambda node, _, files=files: node.reconfiguration.reload_files(files))
    scenario.run_for(2)


def release_group(scenario, name):
    causes = []
    scenario.nodes["d"].call_node(lambda node, _: node.reconfiguration.release_group(name, causes.append))
    scenario.wait_until(lambda: causes)
    return causes[0]


def run_write(scenario, origin, sql):
    transaction = scenario.submit_transaction(origin, SqlAction(sql))
    scenario.wait_for_status(transaction)
    outcome = transaction.replies[-1].outcome
    return outcome.error.code if outcome.error else "committed"


@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_PRESENT_VEHICLE], ids=["skip_locked", "ordered"])
def test_vehicle_of_an_evicted_fleet_is_not_booked_until_it_is_released(clause):
    scenario = create_scenario(clause, first_count=100, second_count=2)
    evict_member(scenario, "f")
    assert book_ride(scenario) is Status.COMMITTED
    scenario.restart_node("d")
    scenario.run_for(40)
    assert book_ride(scenario) is Status.COMMITTED
    expected_code = "member_evicted" if clause == ANY_VEHICLE else "rule_rejected"
    assert run_write(scenario, "a", "INSERT INTO ride VALUES (99, 0)") == expected_code
    assert count_bookings(scenario) == {"g": 2}
    assert list_absent_members(scenario) == [("f", "evicted")]
    status = scenario.nodes["d"].get_status()
    assert (status.unreleased_groups, status.unreachable_nodes) == ({"df": ("f",)}, [])
    assert run_write(scenario, "d", "DELETE FROM vehicle WHERE id < 99") == "committed"

    assert "the groups that have some are: df" in release_group(scenario, "dg")
    assert release_group(scenario, "df") == release_group(scenario, "df") == ""
    scenario.restart_node("d")
    scenario.run_for(1)
    assert list_absent_members(scenario) == []
    assert book_ride(scenario) is Status.COMMITTED
    assert count_bookings(scenario) == {"f": 1, "g": 2}


def test_eviction_leaves_the_rows_of_remaining_groups_writable():
    """Rides below 10 are those of f. Every member sees the counter in ride 100."""
    schema = RIDES + "INSERT INTO ride VALUES (1, 0), (100, 0);"
    share = Share("df", "entry", f"{VIEW} ride WHERE id < 10 OR id = 100")
    scenario = create_rule_scenario(
        a=(schema, Share("ad", "entry", f"{VIEW} ride")),
        d=(schema, Share("ad", "entry", f"{VIEW} ride"), share),
        f=(schema, share),
    )
    evict_member(scenario, "f")
    assert run_write(scenario, "a", "UPDATE ride SET value = 1") == "committed"
    assert run_write(scenario, "a", "INSERT INTO ride VALUES (20, 0)") == "committed"
    assert run_write(scenario, "a", "INSERT INTO ride VALUES (2, 0)") == "member_evicted"
    assert run_write(scenario, "a", "DELETE FROM ride WHERE id = 1") == "committed"
    assert scenario.select_rows("d", "SELECT id FROM ride") == [(20,), (100,)]


def test_status_follows_a_member_outside_the_groups_of_the_origin():
    scenario = create_scenario(FIRST_VEHICLE)
    scenario.nodes["f"].crash()
    book_ride(scenario)
    scenario.run_for(40)
    assert book_ride(scenario) is Status.UNAVAILABLE  # Only the dispatcher has pinged the fleet.
    scenario.nodes["a"].call_node(lambda node, now: node.probe_neighbors(now))
    scenario.run_for(1)
    assert scenario.nodes["a"].get_status().unreachable_nodes == ["f"]
    scenario.run_for(90)
    assert scenario.nodes["a"].get_status().unreachable_nodes == ["f"]
    scenario.nodes["f"].start()
    scenario.run_for(1)
    assert scenario.nodes["a"].get_status().unreachable_nodes == []


def test_status_omits_an_evicted_member_whose_probe_is_still_open():
    scenario = create_scenario(ANY_VEHICLE)
    evict_member(scenario, "f")
    scenario.nodes["d"].call_node(lambda node, now: node.handle_unreachable("f", now))
    scenario.run_for(0.01)

    assert scenario.nodes["d"].get_status().unreachable_nodes == []
