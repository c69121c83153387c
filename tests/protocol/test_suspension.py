"""Suspension and catch-up, in the schedules that break simpler designs."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from dejima.config.model import Group, RejectRule, Settings, Share
from dejima.errors import ConfigurationError
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.protocol.membership.suspension import state, writes
from dejima.protocol.messages import (
    CatchUpRequest,
    CopyChunk,
    Decision,
    Delegate,
    Delta,
    SuspensionRequest,
    Vote,
)
from dejima.protocol.recovery_messages import VouchReply
from dejima.protocol.suspension_messages import MemberPoll, MemberReport
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.suspension_scenarios import (
    GROUPS,
    TABLE,
    TIMEOUT_SECONDS,
    SuspensionScenario,
    create_files,
)

TARIFF_VIEW = "SELECT id, value FROM tariff"
REJECTING_SHARE = Share("pricing", "tariff", TARIFF_VIEW, reject=(RejectRule("new.value = 7", "not seven"),))


@pytest.fixture
def scenario():
    return SuspensionScenario()


def count_copied_rows(scenario):
    return sum(len(chunk.rows) for chunk in scenario.list_messages(CopyChunk))


@pytest.mark.parametrize("fault", ["crash", "pause", "partition", "cannot_send", "cannot_receive"])
def test_writes_continue_without_a_member_that_then_catches_up(scenario, fault):
    fleet, start_time = scenario.nodes["f"], scenario.cluster.scheduler.now
    {
        "crash": fleet.crash,
        "pause": fleet.pause,
        "partition": lambda: scenario.isolate_members("f"),
        "cannot_send": lambda: scenario.hold_messages(sender="f"),
        "cannot_receive": lambda: scenario.hold_messages(receiver="f"),
    }[fault]()
    assert scenario.increment("a", "tariff") == "peer_unreachable"
    scenario.wait_for_suspended_members("f")
    assert TIMEOUT_SECONDS - 0.5 < scenario.cluster.scheduler.now - start_time < TIMEOUT_SECONDS + 1.5
    for origin, table in ("a", "tariff"), ("g", "tariff"), ("p", "terminal"), ("d", "terminal"):
        assert scenario.increment(origin, table) == "committed"
    assert scenario.increment("d", "ride") == scenario.increment("g", "referral") == "member_suspended"
    assert scenario.select_rows("d", "SELECT * FROM dejima_absent_member") == [("f", "suspended")]
    assert scenario.get_value("f", "tariff") == scenario.get_value("f", "terminal") == 0

    fleet.resume()
    scenario.heal_and_check()
    assert scenario.select_rows("f", "SELECT value, remark FROM tariff") == [(2, "private"), (0, "private")]
    assert scenario.select_rows("d", "SELECT * FROM dejima_absent_member") == []
    assert scenario.increment("f", "tariff", "ride", "referral", "terminal") == "committed"


def test_only_the_controller_decides(scenario):
    """The fleet's side of a partition reaches the witnesses, and still suspends nobody."""
    scenario.suspend_members("f", "g")
    assert scenario.increment("a", "tariff") == "committed"
    assert scenario.increment("f", "tariff") == scenario.increment("f", "terminal") == "peer_unreachable"
    scenario.heal_and_check()


def test_controller_without_witnesses_suspends_nobody(scenario):
    """If one witness accepted the switch, a party's seal could complete it."""
    for witness in "w1", "w2", "w3":
        scenario.hold_messages(sender="d", receiver=witness)
    scenario.isolate_members("f")
    scenario.run_for(3 * TIMEOUT_SECONDS)
    assert [scenario.list_suspended_members(peer) for peer in "adg"] == [[], [], []]
    assert scenario.increment("a", "tariff") != "committed"
    scenario.heal_and_check()


def test_neighbor_outside_the_group_sends_no_successor_of_a_missed_write(scenario):
    """Airport p shares nothing suspendable with g, and can reach it again before g knows of anything."""
    reconnect = scenario.suspend_members("g")
    scenario.hold_messages(MemberPoll)
    reconnect()
    assert scenario.increment("a", "tariff", "request") == "committed"
    assert scenario.increment("p", "permit") == "member_suspended"
    assert scenario.get_value("g", "permit") == 0


def test_neighbors_refuse_a_member_that_is_unaware_of_its_suspension(scenario):
    reconnect = scenario.suspend_members("f")
    scenario.hold_messages(MemberPoll, receiver="f")
    reconnect()
    scenario.run_for(1.0)
    assert scenario.nodes["f"].get_status().state == "ready"
    for table in "tariff", "ride", "terminal", "referral":
        assert scenario.increment("f", table) == "member_suspended"
    assert scenario.increment("f", "note") == "committed"
    scenario.heal_and_check()


def test_write_among_unaware_members_precedes_their_suspension(scenario):
    scenario.suspend_members("f", "g")
    assert scenario.get_counter("suspensions") == 2
    assert len({each.header.number for each in scenario.list_messages(SuspensionRequest)}) == 1
    assert scenario.increment("a", "tariff") == scenario.increment("f", "referral") == "committed"
    scenario.heal_and_check()
    assert scenario.get_value("g", "referral") == scenario.get_value("g", "tariff") == 1


def test_prepared_write_stays_pending_until_the_suspended_member_applies_it(scenario):
    scenario.hold_messages(Decision, receiver="f")
    transaction = scenario.submit_sql("a", "UPDATE tariff SET value = 5 WHERE id = 1")
    scenario.wait_for_message(Decision, receiver="f")
    scenario.nodes["f"].crash()
    scenario.wait_for_suspended_members("f")
    assert scenario.increment("a", "tariff") == "committed"
    scenario.run_for(15.0)  # The witnesses are trimmed.
    assert transaction.status is Status.PENDING
    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.list_states("f")[-2:] == [(5, 0), (6, 0)]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({"shares": [Share("fg", "referral", TARIFF_VIEW)]}, "write tariff, which fg.referral reads"),
        (
            {"schema": "CREATE TRIGGER t AFTER UPDATE ON tariff BEGIN UPDATE ride SET value = 1; END"},
            "write ride, which df.ride reads",
        ),
        ({"shares": [Share("pricing", "tariff", TARIFF_VIEW, amends=("value",))]}, "has amends"),
    ],
)
def test_relay_is_not_suspendable(arguments, cause):
    with pytest.raises(ConfigurationError, match=f"f is suspendable from this table, but .*{cause}"):
        ReusableDatabase(*create_files("f", **arguments))


def test_write_with_a_required_part_is_refused_whole(scenario):
    scenario.suspend_members("f")
    assert scenario.increment("d", "terminal", "ride") == "member_suspended"
    assert scenario.get_value("p", "terminal") == 0
    scenario.heal_and_check()


def test_key_update_waits_for_the_member(scenario):
    scenario.suspend_members("f")
    assert scenario.run_sql("a", "UPDATE tariff SET id = 9 WHERE id = 1") == "member_suspended"
    scenario.heal_and_check()
    assert scenario.run_sql("a", "UPDATE tariff SET id = 9 WHERE id = 1") == "committed"
    assert scenario.select_rows("f", "SELECT remark FROM tariff WHERE id = 9") == [("private",)]


def insert_tariffs(scenario, start, end):
    numbers = f"WITH RECURSIVE n(i) AS (SELECT {start} UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {end})"
    sql = f"INSERT INTO tariff (id, value) SELECT i, 1 FROM ({numbers} SELECT i FROM n) AS numbers"
    assert scenario.run_sql("a", sql) == "committed"


def test_readers_see_all_groups_and_chunks_of_a_catch_up_at_once(scenario):
    scenario.suspend_members("f")
    insert_tariffs(scenario, 2, 1002)
    assert scenario.increment("p", "terminal") == "committed"
    assert scenario.run_sql("a", "DELETE FROM tariff WHERE id = 1") == "committed"
    scenario.heal_and_check()
    assert [each for each in scenario.list_states("f") if each != (0, 0)] == [(1000, 1)]


@pytest.mark.parametrize("restarts_source", [False, True])
def test_catch_up_copies_only_the_missed_rows(scenario, restarts_source):
    insert_tariffs(scenario, 2, 1002)
    reconnect = scenario.suspend_members("f")
    scenario.nodes["a"].checkpoint_probability = 0.2
    for row_id in (3, 4, 3, 3):
        assert scenario.increment("g", "tariff", row_id=row_id) == "committed"
    if restarts_source:
        scenario.restart_node("a")
    scenario.packets.clear()
    reconnect()
    scenario.wait_for_suspended_members()
    assert (count_copied_rows(scenario), scenario.get_counter("catch_up_scans")) == (2, 0)
    scenario.heal_and_check()


@pytest.mark.parametrize("max_key_count", [10, 1000])
def test_large_write_omits_a_suspended_member(max_key_count):
    scenario = SuspensionScenario(settings=Settings(large_transaction_rows=20, chunk_rows=10))
    scenario.suspend_members("f")
    with (
        patch.object(state, "MAX_MISSED_KEY_COUNT", max_key_count),
        patch.object(writes, "MAX_MISSED_KEY_COUNT", max_key_count),
    ):
        insert_tariffs(scenario, 2, 102)
        assert scenario.run_sql("g", "DELETE FROM tariff WHERE id % 2 = 1") == "committed"
        assert scenario.get_counter("large_trials") >= 4
        scenario.heal_and_check()
    assert scenario.get_counter("catch_up_scans") == (max_key_count == 10)


def test_row_limit_applies_to_the_net_changes_of_a_catch_up():
    scenario = SuspensionScenario(settings=Settings(max_changed_rows=30))
    reconnect = scenario.suspend_members("f")
    for start in range(2, 62, 20):
        insert_tariffs(scenario, start, start + 20)
    reconnect()
    scenario.wait_until(lambda: "max_changed_rows" in scenario.nodes["f"].get_status().suspension, 10.0)
    for start in (2, 22):
        sql = f"DELETE FROM tariff WHERE id BETWEEN {start} AND {start + 19}"
        assert scenario.run_sql("a", sql) == "committed"
    scenario.heal_and_check()
    assert scenario.get_value("f", "tariff", row_id=61) == scenario.get_value("a", "tariff", row_id=61)


def test_hot_row_pauses_once_for_a_resumption(scenario):
    reconnect = scenario.suspend_members("f")
    for name in "adf":
        scenario.nodes[name].max_job_delay = 0.004
    reconnect()
    transactions, sql = [], "UPDATE terminal SET value = value + 1 WHERE id = 0"
    while scenario.list_suspended_members() and len(transactions) < 2000:
        transactions.append(scenario.submit_sql("p", sql))
        scenario.run_for(0.002)
    assert scenario.list_suspended_members() == []
    assert len({each.header.number for each in scenario.list_messages(SuspensionRequest)}) == 2
    scenario.heal_and_check()
    assert {each.status for each in transactions} == {Status.COMMITTED}
    assert scenario.get_value("f", "terminal") == len(transactions)


@pytest.mark.parametrize("remedy", ["row", "rule", "leave"])
def test_rejected_catch_up_names_its_row_until_a_remedy(remedy):
    scenario = SuspensionScenario(f={"shares": [REJECTING_SHARE]})
    reconnect = scenario.suspend_members("f")
    assert scenario.run_sql("a", "UPDATE tariff SET value = 6 + id") == "committed"
    scenario.packets.clear()
    reconnect()
    scenario.run_for(10.0)
    status = scenario.nodes["f"].get_status()
    assert (status.state, status.suspension) == (
        "suspended",
        "its catch-up is rejected: key [1] of pricing_tariff: not seven",
    )
    assert not scenario.list_messages(SuspensionRequest)
    assert scenario.get_value("f", "tariff") == 0
    if remedy == "row":
        assert scenario.increment("a", "tariff", row_id=1) == "committed"
    elif remedy == "rule":
        scenario.nodes["f"].install_files(create_files("f"))
    else:
        groups = GROUPS | {"pricing": Group(("a", "g"), {"tariff": TABLE}, suspendable={"tariff": ("g",)})}
        scenario.cluster.alliance = create_files("d", groups).alliance
        for name in "adfgp":
            scenario.nodes[name].install_files(create_files(name, groups))
    scenario.heal_and_check()
    assert scenario.get_value("f", "tariff") == (0 if remedy == "leave" else 6)


def test_catch_up_is_checked_only_with_all_missed_rows():
    """A row of the first chunk has a foreign key to the only row of the second."""
    schema = """DROP TABLE tariff;
    CREATE TABLE tariff (id INTEGER PRIMARY KEY, value INTEGER REFERENCES tariff (id), remark TEXT);
    INSERT INTO tariff VALUES (0, 0, 'private'), (1, 0, 'private');"""
    scenario, last_id = SuspensionScenario(f={"schema": schema}), 2 + CHUNK_ROW_COUNT
    reconnect = scenario.suspend_members("f")
    insert_tariffs(scenario, 2, last_id)
    insert_tariffs(scenario, last_id, last_id + 1)
    assert scenario.run_sql("a", f"UPDATE tariff SET value = {last_id} WHERE id = 2") == "committed"
    reconnect()
    scenario.wait_for_suspended_members()
    assert scenario.get_counter("rejected_catch_ups") == 0
    scenario.heal_and_check()


def test_rows_are_copied_in_the_order_of_their_commits_and_then_of_their_keys(scenario):
    """In a random order, a chain of n foreign keys takes about n / 2 passes of the putbacks."""
    scenario.suspend_members("f")
    insert_tariffs(scenario, 50, 100)
    insert_tariffs(scenario, 2, 50)
    scenario.packets.clear()
    scenario.heal_and_check()
    keys = [key for chunk in scenario.list_messages(CopyChunk) for _, (key,), _ in chunk.rows]
    assert keys == [*range(50, 100), *range(2, 50)]


def test_row_that_is_forbidden_just_before_the_switch_aborts_it():
    scenario = SuspensionScenario(f={"shares": [REJECTING_SHARE]})
    reconnect = scenario.suspend_members("f")
    held = scenario.hold_messages(SuspensionRequest)
    scenario.packets.clear()
    reconnect()
    scenario.wait_for_message(SuspensionRequest)
    assert scenario.run_sql("a", "UPDATE tariff SET value = 7 WHERE id = 0") == "committed"
    scenario.release_messages(held)
    scenario.wait_until(lambda: "not seven" in scenario.nodes["f"].get_status().suspension)
    assert scenario.increment("a", "tariff") == "committed"
    scenario.heal_and_check()


def measure_refused_share(scenario, down_seconds, up_seconds, cycle_count):
    """Return the share of the time in which the tariff needs f while that is down."""
    blocked_count = 0
    for _ in range(cycle_count):
        scenario.nodes["f"].crash()
        for _ in range(round(down_seconds / 0.1)):
            blocked_count += not scenario.list_suspended_members("a")
            scenario.run_for(0.1)
        scenario.nodes["f"].start()
        scenario.run_for(up_seconds)
    return blocked_count * 0.1 / ((down_seconds + up_seconds) * cycle_count)


@pytest.mark.parametrize(("down_seconds", "up_seconds"), [(1.5, 1.0), (3.0, 1.0), (4.0, 6.0)])
def test_flapping_member_soon_stays_suspended(scenario, down_seconds, up_seconds):
    measure_refused_share(scenario, down_seconds, up_seconds, 4)
    assert measure_refused_share(scenario, down_seconds, up_seconds, 4) == 0
    scenario.heal_and_check()


def test_member_that_other_neighbors_reach_is_not_suspended(scenario):
    scenario.hold_messages(sender="f", receiver="d")
    scenario.run_for(3 * TIMEOUT_SECONDS)
    status = scenario.nodes["d"].get_status()
    assert status.suspended_members == []
    assert "its suspension waits, because f answers" in status.suspension_obstacles["f"]
    assert scenario.increment("a", "tariff") == "committed"
    scenario.heal_and_check()


def test_absent_neighbor_delays_a_resumption_without_stopping_writes(scenario):
    reconnect = scenario.suspend_members("g")
    scenario.nodes["p"].crash()
    scenario.packets.clear()
    reconnect()
    scenario.run_for(8.0)
    obstacle = "its resumption waits, because its neighbor p is unavailable"
    assert scenario.nodes["d"].get_status().suspension_obstacles == {"g": obstacle}
    assert not scenario.list_messages(SuspensionRequest)
    scenario.heal_and_check()


def test_members_resume_in_any_order(scenario):
    reconnect_first = scenario.suspend_members("f")
    assert scenario.increment("a", "tariff") == "committed"
    scenario.nodes["g"].crash()
    scenario.wait_for_suspended_members("f", "g")
    assert scenario.increment("a", "tariff", row_id=1) == "committed"
    reconnect_first()
    scenario.wait_for_suspended_members("g")
    assert scenario.increment("f", "tariff") == "committed"
    assert scenario.increment("f", "referral") == "member_suspended"
    scenario.heal_and_check()
    assert scenario.increment("f", "referral") == "committed"


@pytest.mark.parametrize("is_resumption", [False, True], ids=["suspension", "resumption"])
@pytest.mark.parametrize("message_type", [SuspensionRequest, Vote, Accept, Decision])
def test_failover_of_the_controller_during_a_switch(message_type, is_resumption):
    scenario = SuspensionScenario(replicated="d")
    reconnect = scenario.isolate_members("f")
    if is_resumption:
        scenario.wait_for_suspended_members("f")
        assert scenario.increment("p", "terminal") == scenario.increment("a", "tariff") == "committed"
        reconnect()
    scenario.packets.clear()
    scenario.wait_for_message(message_type)
    primary = scenario.nodes["d"]
    primary.crash()
    scenario.wait_until(lambda: scenario.nodes["d"] is not primary and scenario.nodes["d"].node)
    scenario.wait_for_suspended_members(*([] if is_resumption else ["f"]))
    assert scenario.increment("p", "terminal") == scenario.increment("a", "tariff") == "committed"
    scenario.heal_and_check()
    assert scenario.get_counter("catch_up_scans") == 0


@pytest.mark.parametrize("name", "afg")
def test_party_restarts_after_its_vote_for_a_resumption(scenario, name):
    reconnect = scenario.suspend_members("f")
    assert scenario.increment("a", "tariff") == "committed"
    held = scenario.hold_messages(Decision, receiver=name)
    scenario.packets.clear()
    reconnect()
    scenario.wait_for_message(Decision, receiver=name)
    scenario.restart_node(name)
    scenario.release_messages(held, drop=True)
    scenario.heal_and_check()
    assert (scenario.get_counter("resumptions"), scenario.get_value("f", "tariff")) == (1, 1)


def test_maintenance_lasts_across_a_restart_and_needs_no_delay(scenario):
    assert scenario.set_maintenance("a", is_enabled=True) == "no table in effect lists a as suspendable"
    assert scenario.set_maintenance("f", is_enabled=True) == ""
    scenario.wait_for_suspended_members("f", timeout=0.5)
    assert scenario.increment("a", "tariff") == "committed"
    scenario.restart_node("f")
    scenario.run_for(10.0)
    assert scenario.nodes["f"].get_status().state == "suspended"
    assert scenario.increment("f", "tariff") == "member_suspended"
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_for_suspended_members(timeout=1.0)
    scenario.heal_and_check()


def test_member_that_has_reported_its_suspension_knows_it_after_a_crash(scenario):
    fleet = scenario.nodes["f"]
    scenario.set_maintenance("f", is_enabled=True)
    scenario.wait_until(lambda: fleet.get_status().state == "suspended")
    scenario.hold_messages(MemberPoll, receiver="f")
    scenario.restart_node("f")
    scenario.run_for(2.0)
    assert fleet.get_status().state == "suspended"


def test_delegated_write_of_a_suspended_origin_does_not_commit_without_it():
    shares = {
        name: {
            "shares": [
                Share(group, "terminal", "SELECT id, value FROM terminal", delegate=True) for group in groups
            ]
        }
        for name, groups in {"f": ["df"], "d": ["df", "dp"], "p": ["dp"]}.items()
    }
    scenario, sql = SuspensionScenario(**shares), "UPDATE terminal SET value = value + 1 WHERE id = 0"
    for _ in range(3):
        for origin in "fp" * 5:
            scenario.submit_sql(origin, sql)
        scenario.wait_until_idle()
    held = scenario.hold_messages(Delegate, sender="f")
    transaction = scenario.submit_sql("f", sql)
    scenario.wait_for_message(Delegate, sender="f")
    scenario.set_maintenance("f", is_enabled=True)
    scenario.wait_for_suspended_members("f")
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    scenario.run_for(1.0)
    assert scenario.get_value("p", "terminal") == 30


def test_neighbors_vouch_for_a_member_that_has_missed_writes(scenario):
    scenario.set_maintenance("f", is_enabled=True)
    scenario.wait_for_suspended_members("f")
    for _ in range(20):
        assert scenario.increment("a", "tariff") == "committed"
    scenario.nodes["f"].crash()
    for witness in "w1", "w2", "w3":
        scenario.hold_messages(sender="f", receiver=witness)
    scenario.nodes["f"].start()
    scenario.wait_until(lambda: scenario.nodes["f"].has_state("suspended"))
    assert scenario.list_messages(VouchReply)


JOINED_GROUPS = GROUPS | {"fp": Group(("f", "p"), {"note": TABLE})}


def test_new_neighbor_takes_part_in_the_next_suspension(scenario):
    held = scenario.hold_messages(MemberReport, sender="f")
    for name in "fp":
        scenario.nodes[name].install_files(create_files(name, JOINED_GROUPS))
    scenario.run_for(1.0)
    assert "waiting for the controller d" in scenario.nodes["f"].get_status().changes["fp"]
    scenario.release_messages(held)
    scenario.wait_until(lambda: not scenario.nodes["p"].get_status().changes)
    scenario.suspend_members("f")
    assert scenario.increment("p", "note") == "member_suspended"
    scenario.heal_and_check()
    assert scenario.increment("p", "note") == "committed"


def test_suspended_member_joins_no_group(scenario):
    scenario.set_maintenance("f", is_enabled=True)
    scenario.wait_until(lambda: scenario.nodes["f"].has_state("suspended"))
    for name in "fp":
        scenario.nodes[name].install_files(create_files(name, JOINED_GROUPS))
    scenario.run_for(5.0)
    assert scenario.nodes["f"].get_status().changes == {"fp": "waiting for the resumption of f"}
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_until(lambda: not scenario.nodes["f"].get_status().changes)
    scenario.heal_and_check()


def test_suspended_member_is_evicted(scenario):
    scenario.nodes["g"].crash()
    scenario.wait_for_suspended_members("g")
    groups = {name: GROUPS[name] for name in ("ad", "df", "dp")}
    groups["pricing"] = Group(("a", "f"), {"tariff": TABLE}, suspendable={"tariff": ("f",)})
    for name in "adfp":
        files = create_files(name, groups)
        scenario.nodes[name].install_files(
            files._replace(alliance=replace(files.alliance, peers=dict.fromkeys("adfp", "main")))
        )
    scenario.run_for(2.0)
    assert [scenario.nodes[name].get_status().changes for name in "adfp"] == [{}] * 4
    assert scenario.list_suspended_members() == []
    scenario.packets.clear()
    assert scenario.increment("a", "tariff") == "committed"
    assert len(scenario.list_messages(Delta)) == 1


def lose_log(scenario, name, backup):
    scenario.nodes[name].restore_database_and_log(backup)
    scenario.nodes[name].start()
    scenario.wait_until(lambda: scenario.nodes[name].has_state("fenced"))


def test_old_database_of_a_suspended_member_is_restored_from_its_mirror(scenario):
    backup = scenario.nodes["f"].create_backup()
    assert scenario.increment("a", "tariff", row_id=1) == "committed"
    scenario.suspend_members("f")
    assert scenario.increment("a", "tariff") == "committed"
    scenario.nodes["f"].restore_database(backup)
    scenario.heal_and_check()


def test_suspended_member_that_has_lost_its_log_resynchronizes(scenario):
    backup = scenario.nodes["f"].create_backup()
    assert scenario.increment("d", "ride", "terminal") == "committed"
    lose_log(scenario, "f", backup)
    scenario.wait_for_suspended_members("f")
    assert scenario.increment("a", "tariff") == scenario.increment("p", "terminal") == "committed"
    scenario.packets.clear()
    scenario.nodes["f"].resynchronize(matches_keys=True)
    scenario.wait_until(scenario.nodes["f"].get_node().is_ready)
    assert [scenario.get_value("f", table) for table in ("ride", "terminal", "tariff")] == [1, 2, 1]
    assert not scenario.list_messages(CatchUpRequest)
    scenario.heal_and_check()


@pytest.mark.parametrize("name", ["a", "d"], ids=["required_member", "controller"])
def test_neighbor_resynchronizes_while_a_member_is_suspended(scenario, name):
    backup = scenario.nodes[name].create_backup()
    assert scenario.increment("d", "ride", "terminal") == scenario.increment("a", "tariff") == "committed"
    scenario.set_maintenance("f", is_enabled=True)
    scenario.wait_for_suspended_members("f")
    assert scenario.increment("g", "tariff") == scenario.increment("p", "terminal") == "committed"
    lose_log(scenario, name, backup)
    scenario.nodes[name].resynchronize(matches_keys=True, may_lose_keys=name == "d")
    scenario.wait_until(lambda: scenario.nodes[name].has_state("ready"))
    assert scenario.list_suspended_members(name) == ["f"]
    assert scenario.increment("g", "tariff") == scenario.increment("p", "terminal") == "committed"
    scenario.set_maintenance("f", is_enabled=False)
    scenario.heal_and_check()
    assert [scenario.get_value("f", table) for table in ("ride", "terminal", "tariff")] == [1, 3, 3]


def test_controller_that_was_the_only_party_learns_of_the_suspension_again():
    scenario = SuspensionScenario({name: GROUPS[name] for name in ("ad", "df", "dp")})
    backup = scenario.nodes["d"].create_backup()
    reconnect = scenario.suspend_members("f")
    assert scenario.increment("p", "terminal") == "committed"
    lose_log(scenario, "d", backup)
    reconnect()
    scenario.nodes["d"].resynchronize(matches_keys=True, may_lose_keys=True)
    scenario.wait_until(lambda: scenario.nodes["d"].has_state("ready"))
    scenario.heal_and_check()
    assert scenario.get_value("f", "terminal") == 1


def test_resynchronization_keeps_rows_that_only_suspended_members_have(scenario):
    backup = scenario.nodes["a"].create_backup()
    for name in "gf":
        assert scenario.increment(name, "tariff") == "committed"
        scenario.set_maintenance(name, is_enabled=True)
        scenario.wait_until(lambda name=name: scenario.nodes[name].has_state("suspended"))
    lose_log(scenario, "a", backup)
    scenario.nodes["a"].resynchronize(matches_keys=True)
    scenario.wait_until(lambda: "were suspended" in scenario.nodes["a"].get_status().fence_reason)
    scenario.nodes["a"].resynchronize(matches_keys=True, may_lose_keys=True)
    scenario.wait_until(lambda: scenario.nodes["a"].has_state("ready"))
    for name in "gf":
        scenario.set_maintenance(name, is_enabled=False)
    scenario.heal_and_check()
    assert scenario.get_value("g", "tariff") == 2
