"""A suspendable member that flaps fails no more writes than one that stays away."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.transactions.deferral import MAX_DEFERRAL_SECONDS
from tests.protocol import suspension_scenarios
from tests.protocol.scenarios import SqlAction
from tests.protocol.suspension_scenarios import SuspensionScenario

TARIFF_SQL = "UPDATE tariff SET value = value + 1 WHERE id = 0"
WRITE_INTERVAL_SECONDS = 0.25
LOAD_SECONDS = 42


def count_failed_writes(down_seconds, up_seconds):
    """App a keeps updating the tariff, while fleet f is cut off for `down_seconds` of each cycle."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(suspension_scenarios, "TIMEOUT_SECONDS", 10.0)
        scenario = SuspensionScenario()
    transactions, reconnect = [], None
    for index in range(round(LOAD_SECONDS / WRITE_INTERVAL_SECONDS)):
        is_down = index * WRITE_INTERVAL_SECONDS % (down_seconds + up_seconds) < down_seconds
        if is_down and reconnect is None:
            reconnect = scenario.isolate_members("f")
        elif not is_down and reconnect is not None:
            reconnect = reconnect()
        transactions.append(scenario.submit_sql("a", TARIFF_SQL))
        scenario.run_for(WRITE_INTERVAL_SECONDS)
    statuses = list(map(scenario.wait_for_status, transactions))
    scenario.heal_and_check()
    assert scenario.get_value("f", "tariff") == statuses.count(Status.COMMITTED)
    return len(statuses) - statuses.count(Status.COMMITTED)


@pytest.fixture(scope="module")
def single_outage_failure_count():
    return count_failed_writes(LOAD_SECONDS, 0)


@pytest.mark.parametrize(("down_seconds", "up_seconds"), [(2, 2), (4, 3), (7, 3), (12, 7), (12, 15)])
def test_flapping_fails_no_more_writes_than_one_outage(single_outage_failure_count, down_seconds, up_seconds):
    assert 0 < count_failed_writes(down_seconds, up_seconds) <= single_outage_failure_count


@pytest.fixture
def scenario():
    """Fleet f has resumed, and has then crashed."""
    scenario = SuspensionScenario()
    scenario.suspend_members("f")()
    scenario.wait_for_suspended_members()
    scenario.wait_until_idle()
    scenario.nodes["f"].crash()
    return scenario


def test_deferred_write_commits_once_if_its_client_repeats_it(scenario):
    transaction = scenario.submit_sql("a", TARIFF_SQL)
    scenario.run_for(1.0)
    assert scenario.list_suspended_members() == []
    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    assert [reply.outcome.status for reply in transaction.replies] == [Status.COMMITTED] * 2
    scenario.heal_and_check()
    assert scenario.get_value("f", "tariff") == 1


def test_deferred_write_that_needs_the_member_is_refused_after_its_suspension(scenario):
    assert scenario.increment("d", "ride") == "member_suspended"
    scenario.heal_and_check()


@pytest.mark.parametrize("timeout_seconds", [2.0, 30.0])
def test_deferred_write_gets_its_refusal_if_no_suspension_follows(scenario, timeout_seconds):
    scenario.nodes["d"].crash()
    start_time = scenario.cluster.scheduler.now
    transaction = scenario.submit_transaction("a", SqlAction(TARIFF_SQL), timeout_seconds=timeout_seconds)
    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    assert transaction.replies[-1].outcome.error.code == "peer_unreachable"
    assert scenario.cluster.scheduler.now - start_time < min(timeout_seconds, MAX_DEFERRAL_SECONDS + 0.1)
    scenario.heal_and_check()
    assert scenario.get_value("a", "tariff") == 0
