from collections import Counter

import pytest
from msgspec.structs import replace

from dejima.model.transactions import Status
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.membership.groups import compute_fingerprint
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.tracking import TrackedCopy
from dejima.protocol.messages import CopyChunk, CopyRequest, CopyState, Decision, Delta, GroupOffer, Stage
from dejima.protocol.sequencer.locks import LockTable
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from dejima.verification.simulation.reconfiguration import run_seed
from dejima.verification.simulation.scheduler import ViolationError
from tests.protocol.scenarios import LayoutScenario

SEEDS = [*range(10), 556, 589, 2341]


def test_random_changes_under_faults_keep_the_copies_equal():
    counts = sum(map(run_seed, SEEDS), Counter())

    for name in ("changes", "refusals", "evictions", "outcome.committed"):
        assert counts[f"reconfiguration.{name}"] > 0


@pytest.mark.parametrize(
    ("owner", "methods", "expected_message"),
    [
        (TrackedCopy, {"compute_checksum": lambda copy: 0}, "is not refused"),
        (LockTable, {"acquire_peer_lock": lambda locks, owner: True}, "has not reached|P[125]"),
    ],
    ids=["checksums", "peer_lock"],
)
def test_random_changes_detect_the_removal_of_a_rule(monkeypatch, owner, methods, expected_message):
    for name, method in methods.items():
        monkeypatch.setattr(owner, name, method)

    with pytest.raises(ViolationError, match=expected_message):
        list(map(run_seed, range(100)))


def test_write_that_an_evicted_host_coordinated_is_acknowledged_once_all_others_have_it():
    scenario = LayoutScenario("ac bc", PeerLayout(counts_putbacks=False, delegates=True))
    scenario.create_contention("ab")
    scenario.hold_messages(Decision, receiver="b")
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=60.0)
    scenario.wait_for_message(Decision, sender="c", receiver="b")
    scenario.nodes["b"].crash()
    scenario.nodes["c"].crash()
    for name in "ab":
        alliance, config = scenario.nodes[name].database.storage.files
        peers = {peer: alliance.peers[peer] for peer in "ab"}
        scenario.nodes[name].install_files(
            Files(replace(alliance, peers=peers, groups={}), replace(config, shares=()))
        )

    scenario.run_for(5.0)
    assert transaction.status is Status.PENDING
    scenario.nodes["b"].start()

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert len(set(scenario.get_values("ab"))) == 1


def lose_log_and_neighbour(scenario):
    """Commit a write, roll `a` back to before it, and crash `b`."""
    backup = scenario.nodes["a"].create_backup()
    assert scenario.wait_for_status(scenario.submit_transaction("b", UpdateItem(0))) is Status.COMMITTED
    scenario.nodes["a"].restore_database_and_log(backup)
    scenario.nodes["b"].crash()


def test_resynchronization_needs_only_one_member_of_a_group():
    scenario = LayoutScenario("abc", PeerLayout(counts_putbacks=False))
    lose_log_and_neighbour(scenario)

    scenario.nodes["a"].resynchronize()

    scenario.wait_until(lambda: scenario.nodes["a"].has_state("ready"))
    assert scenario.get_values("ac") == [1, 1]


@pytest.mark.parametrize("order", ["ac", "ca"])
def test_member_resynchronizes_with_the_files_of_a_pending_eviction(order):
    scenario = LayoutScenario("abc:0 ab:1", PeerLayout(counts_putbacks=False))
    lose_log_and_neighbour(scenario)

    for name in order:
        alliance, config = scenario.nodes[name].database.storage.files
        groups = {"abc": replace(alliance.groups["abc"], members=("a", "c"))}
        alliance = replace(alliance, peers={peer: alliance.peers[peer] for peer in "ac"}, groups=groups)
        shares = tuple(share for share in config.shares if share.group == "abc")
        scenario.nodes[name].install_files(Files(alliance, replace(config, shares=shares)))
        if name == "a":
            scenario.nodes[name].resynchronize()
        scenario.run_for(3.0)

    assert scenario.get_values("ac") == [1, 1]
    for name in "ac":
        assert scenario.nodes[name].get_status().changes == {}
        assert scenario.wait_for_status(scenario.submit_transaction(name, UpdateItem(0))) is Status.COMMITTED
    assert scenario.get_values("ac") == [13, 13]


def test_late_offer_of_an_earlier_change_does_not_block_an_eviction():
    scenario = LayoutScenario("abc")
    scenario.nodes["c"].crash()
    for name in "ab":
        alliance, config = scenario.nodes[name].database.storage.files
        groups = {"abc": replace(alliance.groups["abc"], members=("a", "b"))}
        peers = {peer: alliance.peers[peer] for peer in "ab"}
        scenario.nodes[name].install_files(Files(replace(alliance, peers=peers, groups=groups), config))
        scenario.run_for(0.1)
        scenario.cluster.network.send_message(
            "b", "a", GroupOffer("abc", 1, Stage.STARTED, has_new_view=True)
        )
        scenario.run_for(0.1)

    scenario.wait_until(lambda: not scenario.nodes["a"].get_status().changes)
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED


def test_joiner_gets_no_rows_before_every_member_has_consented():
    scenario = LayoutScenario("ab cd")

    def request_copy_after_consent_of(name):
        alliance, config = scenario.nodes[name].database.storage.files
        group = replace(alliance.groups["ab"], members=("a", "b", "c"))
        scenario.nodes[name].install_files(
            Files(replace(alliance, groups=alliance.groups | {"ab": group}), config)
        )
        fingerprint, send_message = compute_fingerprint(group), scenario.cluster.network.send_message
        scenario.run_for(0.5)
        send_message("c", "a", GroupOffer("ab", fingerprint, Stage.JOINING, has_new_view=True))
        send_message("c", "a", CopyRequest("ab", fingerprint, True, ord(name), 0, {}, []))
        scenario.run_for(0.5)
        return scenario.list_messages(CopyChunk, session=ord(name))[0]

    scenario.hold_messages(receiver="c")
    assert request_copy_after_consent_of("a").state is CopyState.DECLINED
    assert request_copy_after_consent_of("b").ranges


@pytest.mark.parametrize("group", ["abc", "bc"], ids=["member_leaves", "group_is_removed"])
def test_member_that_resynchronized_without_its_group_leaves_only_after_copying_the_rows(group):
    scenario = LayoutScenario(group, PeerLayout(counts_putbacks=False))
    leaver, original_files = scenario.nodes["c"], {}
    for name in group:
        alliance, config = scenario.nodes[name].database.storage.files
        shares = tuple(replace(share, replace_rows=True) for share in config.shares)
        original_files[name] = Files(alliance, replace(config, shares=shares))

    def install_leave():
        for name, (alliance, config) in original_files.items():
            groups = {group: replace(alliance.groups[group], members=("a", "b"))} if "a" in group else {}
            shares = config.shares if groups and name != "c" else ()
            scenario.nodes[name].install_files(
                Files(replace(alliance, groups=groups), replace(config, shares=shares))
            )

    def wait_for_changes():
        scenario.wait_until(lambda: not any(scenario.nodes[name].get_status().changes for name in group))

    backup = leaver.create_backup()
    assert scenario.wait_for_status(scenario.submit_transaction("c", UpdateItem(0))) is Status.COMMITTED
    leaver.restore_database_and_log(backup)
    install_leave()
    leaver.resynchronize()
    scenario.run_for(5.0)

    assert "c" in scenario.nodes["b"].node.alliance.groups[group].members
    assert "resynchronized without the group" in leaver.get_status().changes[group]

    for name, files in original_files.items():
        scenario.nodes[name].install_files(files)
    wait_for_changes()
    install_leave()
    wait_for_changes()

    assert not scenario.nodes["b"].node.alliance.get_groups("c")
    assert scenario.get_values("bc") == [1, 1]


def test_peer_stops_pinging_an_evicted_member():
    scenario = LayoutScenario("ac")
    peer = scenario.nodes["a"]
    scenario.nodes["c"].crash()
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.UNAVAILABLE
    alliance, config = peer.database.storage.files
    peers = {"a": alliance.peers["a"]}

    peer.install_files(Files(replace(alliance, peers=peers, groups={}), replace(config, shares=())))

    scenario.wait_until(lambda: not peer.node.has_timer())


def test_paused_peer_handles_a_protocol_violation_like_a_running_peer():
    scenario = LayoutScenario("ab cd")
    peer = scenario.nodes["a"]

    def request_copy_during_pause():
        peer.pause()
        scenario.cluster.network.send_message("c", "a", CopyRequest("ab", 1, False, 1, 0, {}, []))
        scenario.run_for(0.1)
        peer.resume()
        scenario.run_for(0.1)

    with pytest.raises(ProtocolViolationError, match="do not share group"):
        request_copy_during_pause()
    peer.may_close_connection = lambda: True
    request_copy_during_pause()

    assert scenario.list_messages(CopyChunk) == []


def test_packet_in_flight_to_a_removed_process_is_dropped():
    scenario = LayoutScenario("ac")
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Delta, receiver="c")

    scenario.nodes.pop("c").crash()

    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE


def test_withdrawn_write_does_not_affect_the_others_of_its_batch():
    scenario = LayoutScenario("ab:0 ac:1", PeerLayout(counts_putbacks=False))
    scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0)))
    alliance, config = scenario.nodes["a"].database.storage.files
    shares = tuple(share for share in config.shares if share.group == "ac")
    scenario.nodes["a"].install_files(
        Files(replace(alliance, groups={"ac": alliance.groups["ac"]}), replace(config, shares=shares))
    )
    scenario.run_for(1.0)

    transactions = [scenario.submit_transaction("a", UpdateItem(item_id)) for item_id in (0, 10)]

    assert list(map(scenario.wait_for_status, transactions)) == [Status.UNAVAILABLE, Status.COMMITTED]
    assert scenario.get_values("ab") == [1, 1]


def test_idle_member_answers_an_offer_that_outlasts_the_switch_during_which_it_arrived():
    scenario = LayoutScenario("ab")
    alliance, config = scenario.nodes["b"].database.storage.files
    shares = tuple(replace(share, view=f"SELECT * FROM ({share.view}) AS v") for share in config.shares)
    scenario.nodes["b"].install_files(Files(alliance, replace(config, shares=shares)))
    scenario.run_for(1.0)
    assert scenario.nodes["b"].get_status().changes == {}
    offer = scenario.list_messages(GroupOffer, sender="b", stage=Stage.STARTED, is_requested=True)[-1]
    scenario.run_for(6.0)
    answer_count = len(scenario.list_messages(GroupOffer, sender="a"))

    scenario.cluster.network.send_message("b", "a", offer)
    scenario.run_for(0.5)

    assert len(scenario.list_messages(GroupOffer, sender="a")) > answer_count
