"""Members join and leave a group with `join_policy = "authority"` without an edit by the others."""

import pytest
from msgspec.structs import replace

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.config.alliance import load_alliance
from dejima.config.model import ColumnType, SharedTable
from dejima.errors import ConfigurationError
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import CopyChunk, CopyRequest, Decision, GroupOffer, SwitchRequest
from dejima.protocol.suspension_messages import NeighborRequest
from dejima.rules.views.extensions import only_adds_columns
from tests.protocol.consent_scenarios import FOUNDERS, NIGHT_TABLE, NIGHT_VIEW, PEERS, VIEW, ConsentScenario
from tests.support.alliances import create_item_alliance


@pytest.fixture
def scenario():
    return ConsentScenario()


def test_listed_member_joins_while_another_listed_one_has_no_share(scenario):
    scenario.start_join("j", "abfgjk")
    scenario.check_group("abfgj")
    assert [scenario.get_changes(name) for name in "abfgj"] == [{}] * 5
    assert not scenario.has_received_rows("k")
    pairs = (
        {each.sender, each.receiver} for each in scenario.packets if isinstance(each.message, GroupOffer)
    )
    assert all(pair & {"a", "j"} for pair in pairs)  # Their number is linear in the size of the group.

    scenario.nodes["j"].crash()
    scenario.wait_for_suspended_members("j")
    assert scenario.increment("a", "tariff") == "committed"
    scenario.check_group("abfgj")


def test_joiner_that_stalls_in_its_copy_does_not_delay_another(scenario):
    scenario.hold_messages(CopyChunk, receiver="j")
    scenario.start_join("j", "abfgjk")
    scenario.wait_for_message(CopyChunk, receiver="j")
    scenario.edit_files("k", "abfgjk")
    scenario.wait_for_members("abfgk")
    scenario.check_group("abfgjk")


def test_unlisted_member_gets_no_row(scenario):
    scenario.edit_files("j", "abfgj")
    scenario.run_for(3.0)
    assert scenario.get_changes("j")["pricing"].startswith("waiting for the consent of a, b, f, g:")
    scenario.publish_members(FOUNDERS)
    scenario.run_for(3.0)
    assert scenario.get_changes("j") == {"pricing": "waiting for the authority to publish j as a member"}
    scenario.publish_members("abfgj", receivers="abdfj")
    scenario.run_for(3.0)
    assert scenario.get_changes("j")["pricing"].startswith("waiting for the consent of g:")
    assert scenario.increment("a", "tariff") == "committed"
    assert not scenario.has_received_rows("j")


def test_publication_admits_nobody_to_a_unanimous_group():
    scenario = ConsentScenario(join_policy="unanimous")
    scenario.publish_members("abfgj")
    scenario.edit_files("j", "abfgj", join_policy="authority")
    scenario.run_for(3.0)
    assert scenario.get_changes("j") == {"pricing": "waiting for a, b, f, g to install the same definition"}
    assert not scenario.has_received_rows("j")


@pytest.mark.parametrize(
    ("join_policy", "protocol_level", "expected_cause"),
    [("authority", 3, "needs protocol_level=4"), ("Authority", 4, "unknown policy"), (True, 4, "str")],
)
def test_invalid_join_policy_is_refused(tmp_path, join_policy, protocol_level, expected_cause):
    alliance = create_item_alliance("ab")
    alliance.document["protocol_level"] = protocol_level
    alliance.document["groups"]["ab"]["join_policy"] = join_policy
    with pytest.raises(ConfigurationError, match=f"groups.ab.join_policy.*{expected_cause}"):
        load_alliance(alliance.write_directory(tmp_path))


def test_policy_takes_effect_once_all_members_have_it():
    scenario = ConsentScenario(join_policy="unanimous")
    scenario.publish_members("abfgj")
    scenario.edit_files("j", "abfgj", join_policy="authority")
    for name in "d" + FOUNDERS:
        assert not scenario.has_received_rows("j")
        scenario.edit_files(name, join_policy="authority")
        scenario.run_for(2.0)
    scenario.check_group("abfgj")


def test_member_joins_beside_a_pending_column(scenario):
    scenario.edit_files("b", table=NIGHT_TABLE, view=NIGHT_VIEW)
    scenario.start_join("j")
    scenario.check_group("abfgj")
    assert scenario.get_changes("b") == {"pricing": "waiting for a, f, g, j to install the same definition"}

    for name in "afg":
        scenario.edit_files(name, table=NIGHT_TABLE, view=NIGHT_VIEW)
    scenario.edit_files("j", "abfgj", table=NIGHT_TABLE, view=NIGHT_VIEW)
    scenario.wait_until(lambda: not scenario.get_changes("b"))
    assert scenario.run_sql("b", "UPDATE tariff SET night = 7") == "committed"
    assert scenario.select_rows("j", "SELECT DISTINCT night FROM tariff") == [(7,)]


@pytest.mark.parametrize(
    "edit",
    [
        {"join_policy": "unanimous"},
        {"view": f"{VIEW} WHERE id > 0"},
        {"table": SharedTable(("id",), {"id": ColumnType.INTEGER}), "view": "SELECT id FROM tariff"},
        {"table": NIGHT_TABLE, "view": "SELECT id, 0 AS value, night FROM tariff"},
        {"members": "afg"},
        {"peers": "abdfgk"},
    ],
    ids=["policy", "rows", "column", "values", "group", "eviction"],
)
def test_member_that_withdraws_anything_refuses_joins(scenario, edit):
    if "members" in edit:
        scenario.hold_messages(SwitchRequest, subject="b")
    scenario.edit_files("b", **edit)
    scenario.start_join("j")
    scenario.run_for(3.0)
    assert scenario.get_changes("j")["pricing"].startswith("waiting for the consent of b:")
    assert not scenario.has_received_rows("j")
    scenario.edit_files("b")
    scenario.check_group("abfgj")


def test_withdrawal_during_the_copy_ends_it(scenario):
    held_chunks = scenario.hold_messages(CopyChunk, receiver="j")
    scenario.start_join("j")
    scenario.wait_for_message(CopyChunk, receiver="j")
    scenario.edit_files("g", join_policy="unanimous")
    scenario.run_for(1.0)
    scenario.release_messages(held_chunks)
    scenario.run_for(3.0)
    assert not scenario.has_received_rows("j")


def test_joiner_does_not_share_with_a_member_that_its_allowlist_lacks(scenario):
    scenario.publish_members("abfgj", receivers="abdfg")
    scenario.edit_files("j", "abfj")
    scenario.run_for(3.0)
    assert scenario.get_members("j") == ""
    scenario.publish_members("abfgj")
    scenario.check_group("abfgj")


def test_publication_makes_no_joiner_a_writer():
    scenario = ConsentScenario(writers={"tariff": ("a",)})
    scenario.publish_members("abfgk")
    scenario.edit_files("k", "abfgk", writers={"tariff": ("a", "k")})
    scenario.wait_for_members("abfgk")
    assert scenario.increment("a", "tariff") == "committed"
    assert scenario.increment("k", "tariff") != "committed"
    assert scenario.get_changes("k") == {"pricing": "waiting for a, b, f, g to install the same definition"}


@pytest.mark.parametrize("name", ["b", "g"])
def test_member_leaves_by_its_own_files_beside_a_pending_column(scenario, name):
    remaining_members = FOUNDERS.replace(name, "")
    scenario.edit_files("f", table=NIGHT_TABLE, view=NIGHT_VIEW)
    scenario.edit_files(name, remaining_members)
    scenario.check_group(remaining_members)
    assert scenario.get_value(name, "tariff") == 0
    assert scenario.get_changes(name) == scenario.get_changes("a") == {}


def test_published_removal_ends_the_rows_at_once_and_needs_no_edit(scenario):
    scenario.publish_members("afg", receivers="a")
    scenario.run_for(0.5)
    assert scenario.increment("a", "tariff") == "share_withdrawn"
    scenario.publish_members("afg")
    scenario.check_group("afg")
    assert scenario.get_value("b", "tariff") == 0
    assert scenario.get_changes("b") == {"pricing": "waiting for the authority to publish b as a member"}

    scenario.publish_members(FOUNDERS)
    scenario.check_group(FOUNDERS)


def test_removed_member_gets_no_write_while_it_consents_to_its_removal(scenario):
    scenario.hold_messages(SwitchRequest)
    scenario.publish_members("afg")
    scenario.wait_for_message(SwitchRequest)
    assert scenario.increment("f", "tariff") == "share_withdrawn"
    scenario.check_group("afg")
    assert scenario.get_value("b", "tariff") == 0


def test_removed_one_of_the_last_two_members_gets_no_write(scenario):
    scenario.publish_members("ab")
    scenario.wait_for_members("ab")
    scenario.publish_members("aj")
    scenario.run_for(3.0)
    assert scenario.increment("a", "tariff") == "share_withdrawn"
    [(key, progress)] = scenario.get_changes("a").items()  # None for f and g, which its own file lists.
    assert (key, progress.partition(",")[0]) == ("pricing/b", "b is removed")

    scenario.start_join("j", "abj")
    scenario.wait_for_members("abj")
    scenario.publish_members("aj")
    scenario.check_group("aj")
    assert scenario.get_value("b", "tariff") == 0


def test_one_of_two_simultaneous_leaves_of_the_last_required_members_succeeds(scenario):
    scenario.edit_files("a", "bfg")
    scenario.edit_files("b", "afg")
    scenario.wait_until(lambda: scenario.get_members("f") in ("afg", "bfg"))


def test_all_members_remove_the_group(scenario):
    for name in FOUNDERS:
        alliance, config = scenario.nodes[name].database.storage.files
        scenario.nodes[name].install_files(Files(replace(alliance, groups={}), replace(config, shares=())))
    scenario.wait_until(lambda: not any(scenario.nodes[name].get_status().groups for name in FOUNDERS))


@pytest.mark.parametrize("joiner", ["j", "k"], ids=["suspendable", "required"])
def test_join_does_not_wait_for_suspended_members(scenario, joiner):
    for name in "fg":
        scenario.nodes[name].crash()
    scenario.wait_for_suspended_members("f", "g")
    assert scenario.increment("a", "tariff", row_id=1) == "committed"
    scenario.start_join(joiner)
    scenario.wait_for_members(FOUNDERS + joiner, peers="ab" + joiner)
    assert scenario.increment(joiner, "tariff") == "committed"
    for name in "abd" + joiner:
        scenario.restart_node(name)
    scenario.check_group(FOUNDERS + joiner)
    assert scenario.select_rows("f", VIEW) == [(0, 6), (1, 1)]


def test_join_with_other_rows_is_refused_while_a_member_is_suspended(scenario):
    scenario.enter_maintenance("f")
    assert scenario.run_sql("j", "INSERT INTO tariff (id, value) VALUES (0, 9)") == "committed"
    scenario.start_join("j")
    alliance, config = scenario.nodes["j"].database.storage.files
    shares = (replace(config.shares[0], replace_rows=False),)
    scenario.nodes["j"].install_files(Files(alliance, replace(config, shares=shares)))
    scenario.run_for(3.0)
    assert scenario.nodes["j"].node.reconfiguration.proposals["pricing"].is_refused()
    assert scenario.increment("a", "tariff") == "committed"
    assert scenario.select_rows("j", VIEW) == [(0, 9)]


def test_joiner_waits_until_the_controller_knows_it_as_a_neighbor_of_a_suspended_member(scenario):
    scenario.enter_maintenance("f")
    scenario.hold_messages(NeighborRequest)
    scenario.start_join("j")
    scenario.run_for(3.0)
    assert scenario.get_changes("j") == {
        "pricing": "waiting for the controller d to confirm the suspension of f"
    }
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_for_members("abfgj")
    scenario.check_group("abfgj")


@pytest.mark.parametrize(("subject", "members"), [("j", "abfgj"), ("g", "abf")], ids=["join", "leave"])
def test_switch_that_waits_for_a_resumption_does_not_omit_the_resumed_member(scenario, subject, members):
    scenario.enter_maintenance("f")
    held_offers = scenario.hold_messages(GroupOffer, sender=subject, is_ready=True)
    scenario.publish_members("abfgj")
    scenario.edit_files(subject, members)
    scenario.wait_for_message(GroupOffer, sender=subject, is_ready=True)
    held_decisions = scenario.hold_messages(Decision, sender="d")
    scenario.packets.clear()
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_for_message(Decision, sender="d")
    scenario.release_messages(held_offers)
    scenario.wait_for_message(SwitchRequest)
    scenario.run_for(0.01)
    assert "f" not in scenario.list_messages(SwitchRequest)[0].parties
    scenario.release_messages(held_decisions)
    scenario.check_group(members)


def test_member_sends_no_row_until_the_hub_has_every_consent(scenario):
    scenario.edit_files("g", join_policy="unanimous")
    scenario.start_join("j")
    scenario.run_for(1.0)
    [offer, *_] = scenario.list_messages(GroupOffer, sender="j", subject="j")
    request = CopyRequest("pricing", offer.fingerprint, True, 1, 0, {}, [])
    assert [scenario.nodes[name].node.reconfiguration.find_view("j", request) for name in "abf"] == [None] * 3


def test_member_is_suspended_during_the_copy(scenario):
    held_chunks = scenario.hold_messages(CopyChunk, receiver="j")
    scenario.start_join("j")
    scenario.wait_for_message(CopyChunk, receiver="j")
    scenario.nodes["g"].crash()
    scenario.release_messages(held_chunks)
    scenario.wait_for_members("abfgj", peers="abfj")
    assert scenario.increment("j", "tariff") == "committed"
    scenario.check_group("abfgj")


def test_suspended_member_that_has_withdrawn_its_consent_sends_the_joiner_nothing(scenario):
    scenario.enter_maintenance("f")
    scenario.edit_files("f", join_policy="unanimous")
    scenario.start_join("j")
    scenario.wait_for_members("abfgj", peers="abgj")
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_for_suspended_members()
    assert scenario.increment("f", "tariff") == "share_withdrawn"


def test_suspended_member_is_removed_and_resumes_outside_the_group(scenario):
    scenario.nodes["f"].crash()
    scenario.wait_for_suspended_members("f")
    scenario.publish_members("abg")
    scenario.wait_for_members("abg")
    scenario.edit_files("f", "abg")
    scenario.check_group("abg")
    assert scenario.get_value("f", "tariff") == 0
    assert scenario.get_changes("f") == scenario.nodes["f"].get_status().groups == {}


def test_member_that_left_and_joined_again_supplies_the_keys_of_its_absence(scenario):
    scenario.enter_maintenance("f")
    scenario.edit_files("b", "afg")
    scenario.wait_for_members("afg", peers="ag")
    assert scenario.increment("a", "tariff", row_id=1) == "committed"
    scenario.edit_files("b")
    scenario.wait_for_members(FOUNDERS, peers="abg")
    scenario.hold_messages(CopyChunk, sender="a", receiver="f")
    scenario.hold_messages(sender="f", receiver="a")
    scenario.set_maintenance("f", is_enabled=False)
    scenario.wait_until(lambda: scenario.has_received_rows("f"), 30.0)
    scenario.check_group(FOUNDERS)


def test_last_required_member_that_a_suspended_one_knows_waits_to_leave(scenario):
    scenario.enter_maintenance("f")
    scenario.start_join("k")
    scenario.edit_files("b", "afg")
    scenario.wait_for_members("afgk", peers="agk")
    scenario.edit_files("a", "fgk")
    scenario.run_for(3.0)
    assert scenario.get_changes("a") == {"pricing": "waiting for the resumption of f"}
    scenario.set_maintenance("f", is_enabled=False)
    scenario.check_group("fgk")


@pytest.mark.parametrize("join_policy", ["unanimous", "authority"])
@pytest.mark.parametrize("evicted_member", ["b", "g"])
def test_eviction_does_not_wait_for_a_suspended_member(join_policy, evicted_member):
    scenario = ConsentScenario(join_policy=join_policy)
    members, peers = FOUNDERS.replace(evicted_member, ""), PEERS.replace(evicted_member, "")
    scenario.nodes["f"].crash()
    scenario.wait_for_suspended_members("f")
    scenario.cluster.processes.pop(evicted_member).crash()
    del scenario.cluster.peers[evicted_member]
    for name in peers:
        scenario.edit_files(name, members, peers=peers)
    scenario.wait_for_members(members, peers=members.replace("f", ""))
    assert scenario.increment("a", "tariff") == "committed"
    scenario.check_group(members)
    assert scenario.get_changes("f") == {}


@pytest.mark.parametrize("name", ["a", "f", "j"])
@pytest.mark.parametrize("is_suspended", [False, True])
def test_member_resynchronizes_with_files_that_lack_later_joins(scenario, name, is_suspended):
    scenario.start_join("j")
    scenario.wait_for_members("abfgj")
    backup = scenario.nodes[name].create_backup()
    assert scenario.increment("a", "tariff") == "committed"
    if is_suspended:
        scenario.enter_maintenance("g")
    scenario.start_join("k", "abfgjk")
    scenario.wait_for_members("abfgjk", peers="abfjk")
    scenario.nodes[name].restore_database_and_log(backup)
    scenario.nodes[name].start()
    scenario.wait_until(lambda: scenario.nodes[name].has_state("fenced"))
    scenario.nodes[name].resynchronize(matches_keys=True)
    scenario.wait_for_members("abfgjk", peers=name)
    assert scenario.increment(name, "tariff") == "committed"
    scenario.set_maintenance("g", is_enabled=False)
    scenario.check_group("abfgjk")
    assert scenario.get_changes(name) == {}


@pytest.mark.parametrize("name", ["a", "b", "d", "j"])
@pytest.mark.parametrize("message_type", [SwitchRequest, Decision])
@pytest.mark.parametrize("has_standbys", [False, True])
def test_join_survives_a_crash_during_its_switch(name, message_type, has_standbys):
    scenario = ConsentScenario(replicated=name * has_standbys)
    scenario.enter_maintenance("f")
    scenario.packets.clear()
    scenario.start_join("j")
    scenario.wait_for_message(message_type, receiver="j", sender="a")
    scenario.nodes[name].crash()
    if not has_standbys:
        scenario.nodes[name].start()
    scenario.wait_for_members("abfgj", peers="abgj")
    scenario.set_maintenance("f", is_enabled=False)
    scenario.check_group("abfgj")


@pytest.mark.parametrize(
    ("new_view", "is_extension"),
    [
        ("select id,value,\n night FROM tariff UNION ALL SELECT id, value, 0 FROM old", True),
        ("SELECT id, 2 * value AS night, value FROM tariff UNION ALL SELECT id, 0, value FROM old", True),
        ("SELECT id, value, night FROM tariff UNION ALL SELECT id, 0, value FROM old", False),
        ("SELECT id, value, night FROM tariff", False),
        ("SELECT id, value, night FROM tariff WHERE night > 0 UNION ALL SELECT id, value, 0 FROM old", False),
    ],
)
def test_view_only_adds_columns(new_view, is_extension):
    old_view = f"{VIEW} UNION ALL SELECT id, value FROM old"
    assert only_adds_columns(old_view, new_view, {"night"}, SQLITE_DIALECT) == is_extension
