"""The owner of a contended range runs the claims of all origins in its own batches.

Apps a, b and c book rides at d. Fleet f owns the odd vehicles, and fleet g the even ones.
"""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from dejima.config.model import ColumnType, Group, RejectRule, Settings, Share, SharedTable
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Refusal, Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import Confirm, Decision, Delta, Finished, GroupOffer, Vote, VoteType
from dejima.verification.simulation.network import Conditions
from tests.protocol import scenarios
from tests.protocol.batch_runs import run_batch_seed
from tests.protocol.scenarios import SqlAction, create_rule_scenario

APPS = "abc"
RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, zone INTEGER, value INTEGER);"
VEHICLES = """CREATE TABLE vehicle (id INTEGER PRIMARY KEY, zone INTEGER, since INTEGER, value INTEGER);
CREATE INDEX vehicle_zone ON vehicle (zone, since);
CREATE INDEX vehicle_ride ON vehicle (value);
INSERT INTO vehicle WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s LIMIT 200)
SELECT n, n / 100, n, NULL FROM s WHERE {}"""
"""`value` is the vehicle's ride."""
BOOK = """INSERT INTO ride VALUES (new.id, new.zone, new.value);
UPDATE vehicle SET value = new.id
WHERE id = (SELECT id FROM vehicle WHERE zone = new.zone AND value IS NULL ORDER BY since LIMIT 1)"""
CANCEL = "DELETE FROM ride WHERE id = old.id; UPDATE vehicle SET value = NULL WHERE value = old.id"
NO_VEHICLE = RejectRule("old.id IS NULL AND NOT EXISTS (SELECT 1 FROM vehicle WHERE value = new.id)", "none")
BOOK_WITH_COUNT = SqlAction("INSERT INTO ride SELECT 99, 0, n FROM total")
FIRST_QUEUED_RIDE = 2
"""Two claims keep their own attempts. The next one finds the range contended."""


def create_scenario(fleet_rejection="0", app_schema="", book_sql=BOOK, settings=None, **share_options):
    view = "SELECT id, zone, value FROM"
    peers, shares = {}, []
    for index, app in enumerate(APPS):
        rides = f"{view} ride WHERE id % 3 = {index}"
        peers[app] = (RIDES + app_schema, Share(app, "entry", rides))
        shares.append(
            Share(app, "entry", rides, book_sql, on_delete=CANCEL, reject=(NO_VEHICLE,), **share_options)
        )
    for index, fleet in enumerate("gf"):
        vehicles, condition = f"{view} vehicle WHERE id % 2 = {index}", f"n % 2 = {index}"
        rule = RejectRule(fleet_rejection, "banned")
        peers[fleet] = (VEHICLES.format(condition), Share(fleet, "entry", vehicles, reject=(rule,)))
        shares.append(Share(fleet, "entry", vehicles))
    scenario = create_rule_scenario(
        settings,
        ("id", "zone", "value"),
        {"write_trace": None},
        d=(RIDES + VEHICLES.format(1), *shares),
        **peers,
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    return scenario


def create_booking(ride_id, zone=0):
    return SqlAction("INSERT INTO ride VALUES (:id, :zone, 0)", {"id": ride_id, "zone": zone})


def book_rides(scenario, ride_ids, zone=0, **options):
    bookings = []
    for ride_id in ride_ids:
        bookings.append(
            scenario.submit_transaction(APPS[ride_id % 3], create_booking(ride_id, zone), **options)
        )
        scenario.run_for(0.0005)
    return bookings


def get_assignments(scenario):
    """Return the ride of each taken vehicle, in the order of the claims."""
    return dict(scenario.select_rows("d", "SELECT id, value FROM vehicle WHERE value NOT NULL ORDER BY id"))


def check_assignments(scenario, bookings):
    """Require that exactly the committed bookings have the first vehicles of zone 0."""
    scenario.heal_and_check()
    rides = [each.actions[0].parameters["id"] for each in bookings if each.status is Status.COMMITTED]
    assignments = get_assignments(scenario)
    assert list(assignments) == list(range(len(rides)))
    assert sorted(assignments.values()) == sorted(rides)


def list_batch_deltas(scenario, receiver):
    return [
        each for each in scenario.list_messages(Delta, receiver=receiver) if each.header.coordinator == "d"
    ]


def test_burst_of_claims_needs_few_attempts_and_no_second_trial():
    scenario = create_scenario()
    bookings = book_rides(scenario, range(90))

    assert list(map(scenario.wait_for_status, bookings)) == [Status.COMMITTED] * 90
    assert scenario.get_counter("committed_attempts") <= 10
    assert scenario.get_counter("lock_waits") == scenario.get_counter("stale_trials") == 0
    check_assignments(scenario, bookings)


def test_member_learns_only_its_own_steps_of_a_batch():
    scenario = create_scenario("new.value % 7 = 3")
    bookings = book_rides(scenario, range(60))
    list(map(scenario.wait_for_status, bookings))

    for receiver in "abcfg":
        deltas = list_batch_deltas(scenario, receiver)
        assert any(delta.header.batch.probes for delta in deltas)
        for delta in deltas:
            batch = delta.header.batch
            assert batch.probes <= batch.tickets.keys() == delta.steps.keys()
            assert receiver not in APPS or {path for _, path in batch.tickets.values()} == {(receiver,)}
            assert min(delta.steps) > len(bookings)  # No index counts the steps before it.


def test_rejected_claim_leaves_the_vehicles_of_the_others_unchanged():
    scenario = create_scenario("new.value = 8")
    bookings = book_rides(scenario, range(14))
    statuses = list(map(scenario.wait_for_status, bookings))

    assert statuses == [Status.REJECTED if ride == 8 else Status.COMMITTED for ride in range(14)]
    assert bookings[8].replies[-1].outcome.error.message == "banned"
    assert scenario.get_counter("refused_range_batches") == 1
    assignments = get_assignments(scenario)
    assert [vehicle for vehicle, ride in assignments.items() if ride != vehicle] == [8]
    check_assignments(scenario, bookings)


def test_claim_is_not_rejected_for_the_vehicle_of_an_aborted_batch():
    """Ride 5 would get vehicle 5 only after ride 4, which no fleet accepts."""
    scenario = create_scenario("new.value = 4 OR (new.value = 5 AND new.id = 5)")
    bookings = book_rides(scenario, range(6))
    statuses = list(map(scenario.wait_for_status, bookings))

    assert statuses == [Status.REJECTED if ride == 4 else Status.COMMITTED for ride in range(6)]
    check_assignments(scenario, bookings)


def test_vehicle_that_is_refused_for_every_claim_aborts_few_batches():
    scenario = create_scenario(f"new.id = {FIRST_QUEUED_RIDE}")
    bookings = book_rides(scenario, range(60))

    assert Counter(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED: 2, Status.REJECTED: 58}
    assert scenario.get_counter("refused_range_batches") <= 12


def test_cancellation_joins_a_batch_whose_claim_takes_its_vehicle():
    scenario = create_scenario()
    assert scenario.wait_for_status(*book_rides(scenario, [0])) is Status.COMMITTED
    bookings = book_rides(scenario, range(1, 10))
    cancellation = scenario.submit_transaction("a", SqlAction("DELETE FROM ride WHERE id = 0"))
    bookings += book_rides(scenario, range(10, 20))

    assert scenario.wait_for_status(cancellation) is Status.COMMITTED
    assert cancellation.replies[-1].outcome.transaction_id.startswith("d")
    check_assignments(scenario, bookings)


def test_cancellation_between_a_refused_batch_and_its_retry_joins_the_queue():
    scenario = create_scenario("new.value = 8")
    assert scenario.wait_for_status(*book_rides(scenario, [0])) is Status.COMMITTED
    refusals = scenario.hold_messages(Vote, vote_type=VoteType.NO)
    bookings = book_rides(scenario, range(1, 14))
    scenario.wait_until(lambda: refusals.packets)
    deliveries = scenario.hold_results("d", RunTrials, 1)
    cancellation = scenario.submit_transaction("a", SqlAction("DELETE FROM ride WHERE id = 0"))
    scenario.wait_until(lambda: deliveries)
    retries = scenario.hold_results("d", RunTrials, 1)
    scenario.release_messages(refusals)
    scenario.wait_until(lambda: retries)
    deliveries[0]()
    scenario.run_for(0.001)
    retries[0]()

    assert scenario.wait_for_status(cancellation) is Status.COMMITTED
    assert scenario.get_counter("lock_waits") == scenario.get_counter("replayed_bases") == 0
    assert Counter(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED: 12, Status.REJECTED: 1}


def test_interactive_transaction_keeps_its_locks_across_an_aborted_batch():
    scenario = create_scenario(
        "new.value = 4", "CREATE TABLE total (n INTEGER); INSERT INTO total VALUES (0)"
    )
    bookings = book_rides(scenario, range(5))
    session = scenario.clients.create_transaction(
        "c", [create_booking(5), SqlAction("UPDATE total SET n = n + 1")]
    )
    scenario.clients.start_session(session, None, 0.0)
    scenario.wait_until(lambda: scenario.get_counter("refused_range_batches"))
    local_write = scenario.submit_transaction("c", SqlAction("UPDATE total SET n = n * 10"))
    scenario.wait_until(lambda: session.replies and local_write.replies)

    assert session.replies[-1].outcome.transaction_id.startswith("d")
    assert scenario.select_rows("c", "SELECT n FROM total") == [(10,)]
    check_assignments(scenario, [*bookings, session])


def create_counting_scenario():
    """App a also gets the rides of b, and counts them in a private row."""
    view, rides = "SELECT id, zone, value FROM ride", "SELECT id, zone, value FROM ride WHERE id % 3 = {}"
    counter = "CREATE TABLE total (n INTEGER); INSERT INTO total VALUES (0);"
    count_ride = "INSERT INTO ride VALUES (new.id, new.zone, new.value); UPDATE total SET n = n + 1"
    scenario = create_rule_scenario(
        None,
        ("id", "zone", "value"),
        a=(RIDES + counter, Share("a", "entry", view, count_ride)),
        b=(RIDES, Share("b", "entry", rides.format(1))),
        d=(
            RIDES + VEHICLES.format(1),
            Share("a", "entry", view, BOOK),
            Share("b", "entry", rides.format(1), BOOK),
        ),
    )
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    return scenario


def test_write_is_not_replayed_after_a_step_that_changed_what_it_read():
    scenario = create_counting_scenario()
    bookings = book_rides(scenario, range(1, 18, 3))
    bookings += [scenario.submit_transaction("a", BOOK_WITH_COUNT), *book_rides(scenario, range(19, 30, 3))]

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("returned_writes") == 1
    earlier_count = list(get_assignments(scenario).values()).index(99)
    assert scenario.select_rows("d", "SELECT value FROM ride WHERE id = 99") == [(earlier_count,)]


def test_batch_that_waits_for_a_ticket_of_its_successor_needs_no_vote_timeout():
    scenario = create_counting_scenario()
    held = scenario.cluster.network.add_filter(
        lambda packet: (
            packet.receiver == "a" and isinstance(packet.message, Delta) and packet.message.header.batch
        )
    )
    bookings = book_rides(scenario, [1, 4, 7])  # The first batch has only the last one.
    scenario.wait_until(lambda: held.packets and scenario.select_rows("a", "SELECT n FROM total") == [(2,)])
    bookings.append(scenario.submit_transaction("a", BOOK_WITH_COUNT))
    scenario.wait_until(lambda: len(held.packets) == 2)
    scenario.cluster.network.remove_filter(held, drop=False)

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("wounded_attempts") > 0
    assert scenario.get_counter("vote_timeouts") == 0
    assert scenario.select_rows("d", "SELECT value FROM ride WHERE id = 99") == [(3,)]


@pytest.mark.parametrize("group_names", [("ad", "ah", "hi", "ij"), ("adh", "hi", "ij")])
def test_write_that_reaches_other_members_too_is_transferred_without_a_stall(group_names):
    view = "SELECT id, zone, value FROM ride"
    peers = {
        name: (
            RIDES + VEHICLES.format(1),
            *(
                Share(group, "entry", view, BOOK if name == "d" else None)
                for group in group_names
                if name in group
            ),
        )
        for name in "adhij"
    }
    scenario = create_rule_scenario(Settings(coalescing=False), ("id", "zone", "value"), **peers)
    scenario.cluster.network.conditions = Conditions(0.0025, 0.0025, is_ordered=True)
    bookings = book_rides(scenario, range(0, 90, 3))

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("transferred_writes") == 30 - FIRST_QUEUED_RIDE
    assert scenario.get_counter("aborted_attempts") == 0
    check_assignments(scenario, bookings)


def test_write_is_acknowledged_without_the_members_of_other_steps():
    scenario = create_scenario()
    scenario.hold_messages(Confirm, sender="f")
    scenario.hold_messages(Confirm, sender="c")
    bookings = book_rides(scenario, range(30))
    scenario.run_for(0.25)

    assignments = get_assignments(scenario)
    expected = {ride for vehicle, ride in assignments.items() if vehicle % 2 == 0 and ride % 3 != 2}
    assert len(assignments) == 30
    assert {ride for ride, each in enumerate(bookings) if each.status is Status.COMMITTED} == expected
    check_assignments(scenario, bookings)


def test_paused_origin_delays_other_origins_less_than_the_unreachable_timeout():
    scenario = create_scenario()
    start_time, bookings = scenario.cluster.scheduler.now, book_rides(scenario, range(9))
    scenario.nodes["c"].pause()
    others = [each for each in bookings if each.origin != "c"]

    assert set(map(scenario.wait_for_status, others)) == {Status.COMMITTED}
    timeout_ms = scenario.cluster.alliance.settings.unreachable_timeout_ms
    assert scenario.cluster.scheduler.now - start_time < timeout_ms / 1000
    scenario.nodes["c"].resume()
    scenario.wait_until_idle()
    check_assignments(scenario, bookings)


@pytest.mark.parametrize("restarted", ["c", "d"])
@pytest.mark.parametrize(
    ("message_type", "sender"), [(Delta, "d"), (Vote, "c"), (Accept, "d"), (Decision, "d"), (Finished, "d")]
)
def test_repeated_key_commits_once_after_a_restart(restarted, message_type, sender):
    scenario = create_scenario()
    bookings = book_rides(scenario, range(9))
    scenario.wait_until(lambda: scenario.get_counter("range_batches"))
    scenario.packets.clear()
    receiver = {"c": "d", "d": None if message_type is Accept else "c"}[sender]
    held = scenario.hold_messages(message_type, sender=sender, receiver=receiver)
    scenario.wait_until(lambda: held.packets)
    scenario.restart_node(restarted)
    for booking in bookings:
        scenario.clients.submit_transaction(booking)
    scenario.run_for(0.05)
    scenario.release_messages(held)
    scenario.wait_until_idle()

    assert set(map(scenario.repeat_transaction, bookings)) == {Status.COMMITTED}
    check_assignments(scenario, bookings)


@pytest.mark.parametrize(
    ("message_type", "expected_status"), [(Delta, Status.OVERLOADED), (Decision, Status.PENDING)]
)
def test_timeout_refuses_a_write_only_until_a_batch_has_its_ticket(message_type, expected_status):
    scenario = create_scenario()
    bookings = book_rides(scenario, range(FIRST_QUEUED_RIDE))
    held = scenario.hold_messages(message_type, sender="d", receiver="c")
    [late] = book_rides(scenario, [FIRST_QUEUED_RIDE], timeout_seconds=0.1)

    assert scenario.wait_for_status(late) is expected_status
    assert held.packets
    check_assignments(scenario, [*bookings, late])
    assert (late.status is Status.COMMITTED) == (expected_status is Status.PENDING)


def test_empty_range_has_no_queue():
    scenario = create_scenario()
    assert scenario.wait_for_status(*book_rides(scenario, [0], zone=5)) is Status.REJECTED
    bookings = book_rides(scenario, range(1, 40), zone=5)

    assert set(map(scenario.wait_for_status, bookings)) == {Status.REJECTED}
    assert [scenario.get_counter(name) for name in ("claim_waits", "lock_waits", "turns")] == [0, 0, 0]


def test_claims_beyond_the_last_vehicle_are_rejected():
    scenario = create_scenario()
    bookings = book_rides(scenario, range(130))

    assert Counter(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED: 100, Status.REJECTED: 30}
    check_assignments(scenario, bookings)


def test_slow_trial_of_one_range_does_not_stop_another_range():
    scenario = create_scenario()
    deliveries = scenario.hold_results("d", RunTrials, 1)
    bookings = book_rides(scenario, range(30))
    [other] = book_rides(scenario, [30], zone=1)

    assert scenario.wait_for_status(other) is Status.COMMITTED
    assert get_assignments(scenario) == {100: 30}
    deliveries[0]()
    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}


def test_backlog_of_one_range_leaves_the_origin_its_limit_of_active_transactions():
    scenario = create_scenario(settings=Settings(max_active_transactions=16))
    deliveries = scenario.hold_results("d", RunTrials, 1)
    bookings = book_rides(scenario, range(0, 60, 3))
    scenario.run_for(0.4)
    [other] = book_rides(scenario, [99], zone=1)

    assert scenario.wait_for_status(other) is Status.COMMITTED
    deliveries[0]()
    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}


def test_stopping_origin_returns_no_write_of_another():
    scenario = create_scenario()
    bookings = book_rides(scenario, range(12))
    scenario.nodes["c"].node.refuse_new_attempts(Refusal(Status.UNAVAILABLE, "draining", "it stops", "c"))

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    counters = [scenario.nodes[app].get_status().counters for app in APPS]
    assert [each.get("returned_writes", 0) for each in counters] == [0, 0, 4]


def test_claim_may_amend_its_request():
    assign = ";UPDATE ride SET value = 1 + (SELECT id FROM vehicle WHERE value = new.id) WHERE id = new.id"
    scenario = create_scenario(book_sql=BOOK + assign, amends=("value",))
    bookings = book_rides(scenario, range(3))
    scenario.wait_until_idle()  # Each app now knows that d amends, and grants it a round in advance.
    returned_count = scenario.get_counter("returned_writes")
    bookings += book_rides(scenario, range(3, 33))

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    assert scenario.get_counter("committed_attempts") <= 12
    assert scenario.get_counter("returned_writes") == returned_count
    check_assignments(scenario, bookings)
    rides = [row for app in APPS for row in scenario.select_rows(app, "SELECT value - 1, id FROM ride")]
    assert dict(rides) == get_assignments(scenario)


@pytest.mark.parametrize(("writers", "expected_status"), [("a", Status.COMMITTED), ("d", Status.REJECTED)])
def test_batch_enforces_the_writers_of_a_table(writers, expected_status):
    def restrict_group(members, tables):
        return Group(members, tables, {"entry": (writers,)} if "a" in members else {})

    with patch.object(scenarios, "Group", restrict_group):
        scenario = create_scenario()
    bookings = book_rides(scenario, range(30))

    assert [scenario.wait_for_status(each) for each in bookings] == [
        expected_status,
        *[Status.COMMITTED] * 2,
    ] * 10
    assert scenario.get_counter("returned_writes") == 0
    assert scenario.get_counter("transferred_writes") >= 18
    check_assignments(scenario, bookings)


@pytest.mark.parametrize("first_seed", range(0, 12, 4))
def test_random_batches_under_faults_equal_serial_execution(first_seed):
    counts = sum(map(run_batch_seed, range(first_seed, first_seed + 4)), Counter())

    assert counts["range_batches"] > 0
    assert counts["faults_during_batches"] > 0


def test_batch_without_locks_does_not_outlast_the_definition_of_its_group():
    scenario = create_scenario()
    offers = scenario.hold_messages(GroupOffer)
    for name in "ad":
        alliance, config = scenario.nodes[name].database.storage.files
        table = SharedTable(("id",), dict.fromkeys(("id", "extra", "zone", "value"), ColumnType.INTEGER))
        shares = tuple(
            replace(each, view=each.view.replace("id, ", "id, 0 AS extra, ")) if each.group == "a" else each
            for each in config.shares
        )
        groups = alliance.groups | {"a": replace(alliance.groups["a"], tables={"entry": table})}
        scenario.nodes[name].install_files(
            Files(replace(alliance, groups=groups), replace(config, shares=shares))
        )
    scenario.run_for(0.5)
    bookings = book_rides(scenario, range(0, 60, 3))
    scenario.wait_until(lambda: scenario.get_counter("range_batches"))
    deliveries = scenario.hold_results("d", RunTrials, 1)
    scenario.wait_until(lambda: deliveries)
    scenario.release_messages(offers)
    records = scenario.nodes["d"].node.reconfiguration.records
    scenario.wait_until(lambda: records["a"].definition.tables["entry"] == table)

    deliveries[0]()

    assert set(map(scenario.wait_for_status, bookings)) == {Status.COMMITTED}
    check_assignments(scenario, bookings)


def test_batch_permits_an_early_seal_only_without_a_backlog():
    scenario = create_scenario()
    bookings = book_rides(scenario, range(FIRST_QUEUED_RIDE + 1))
    check_assignments(scenario, bookings)
    assert [each.header.may_seal_early for each in list_batch_deltas(scenario, "c")] == [True]

    scenario = create_scenario()
    check_assignments(scenario, book_rides(scenario, range(90)))
    assert not list_batch_deltas(scenario, "c")[-1].header.may_seal_early


def test_claim_takes_a_skipped_vehicle_that_was_returned_before_its_trial_ran():
    scenario = create_scenario()
    held_decisions = scenario.hold_messages(Decision, receiver="d")
    book_rides(scenario, [0])
    scenario.wait_until(lambda: scenario.select_rows("a", "SELECT id FROM ride"))
    scenario.submit_transaction("a", SqlAction("DELETE FROM ride"))
    scenario.wait_until(lambda: not scenario.select_rows("a", "SELECT id FROM ride"))
    delays = [0.04]
    scenario.nodes["d"].draw_job_delay = lambda job: (
        delays.pop() if delays and type(job) is RunTrials else 0.0
    )
    [booking] = book_rides(scenario, [1])
    scenario.wait_until(lambda: not delays)
    scenario.release_messages(held_decisions)

    assert scenario.wait_for_status(booking) is Status.COMMITTED
    scenario.heal_and_check()
    assert get_assignments(scenario) == {0: 1}


def test_refused_batch_is_retried_before_its_origins_and_predecessors_have_voted():
    scenario = create_scenario("new.value = 10")
    bookings = book_rides(scenario, range(FIRST_QUEUED_RIDE))
    held_votes = scenario.hold_messages(Vote, sender="c")
    bookings += book_rides(scenario, range(FIRST_QUEUED_RIDE, 24))
    scenario.run_for(0.05)

    assert scenario.get_counter("refused_range_batches") == 1
    assert {each.status for each in bookings[FIRST_QUEUED_RIDE:]} == {Status.PENDING}
    scenario.release_messages(held_votes)
    statuses = list(map(scenario.wait_for_status, bookings))
    assert statuses == [Status.REJECTED if ride == 10 else Status.COMMITTED for ride in range(24)]
    check_assignments(scenario, bookings)


def test_batch_that_has_overtaken_its_predecessor_at_a_member_aborts_at_once():
    """The fleets' rule reads all vehicles, so the batches conflict there."""
    scenario = create_scenario("(SELECT count(value) FROM vehicle) > 100")
    bookings = book_rides(scenario, range(FIRST_QUEUED_RIDE))
    scenario.run_for(0.003)
    held_deltas = scenario.hold_messages(Delta, receiver="f")
    bookings += book_rides(scenario, range(FIRST_QUEUED_RIDE, 24))
    scenario.wait_until(lambda: len(held_deltas.packets) == 2)
    scenario.run_for(0.01)
    held_deltas.packets.reverse()

    scenario.release_messages(held_deltas)
    scenario.run_for(0.02)

    assert scenario.get_counter("wounded_attempts") == 1
    check_assignments(scenario, bookings)
    assert {each.status for each in bookings} == {Status.COMMITTED}
