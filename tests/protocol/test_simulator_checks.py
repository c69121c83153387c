"""The simulator's own checks excuse only what has a cause."""

from unittest.mock import Mock

import pytest

from dejima.engine.copies.scans import ScanError
from dejima.model.transactions import Outcome, Refusal, Status
from dejima.verification.simulation.actions import IncrementCounter
from dejima.verification.simulation.clients import Reply
from dejima.verification.simulation.scans import SimulatedScanRunner
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.workload import Workload
from tests.protocol.scenarios import LayoutScenario


@pytest.fixture
def scenario():
    return LayoutScenario("ab")


def test_only_a_removed_view_fails_a_simulated_scan(scenario):
    runner = SimulatedScanRunner(scenario.nodes["a"].database, lambda function: function())

    with pytest.raises(ScanError):
        runner.start_scan(lambda snapshot: snapshot.scan_shared_table("removed", "item")).take_result()
    with pytest.raises(KeyError):
        runner.start_scan(Mock(side_effect=KeyError("unrelated")))


@pytest.mark.parametrize("has_standbys", [False, True])
@pytest.mark.parametrize(
    ("status", "code"),
    [
        (Status.UNAVAILABLE, "not_ready"),
        (Status.UNAVAILABLE, "peer_unreachable"),
        (Status.OVERLOADED, "queue_full"),
        (Status.OVERLOADED, "queue_timeout"),
    ],
)
def test_refused_local_write_at_a_ready_peer_is_a_violation(scenario, has_standbys, status, code):
    Workload(scenario.cluster, scenario.clients)
    if has_standbys:
        scenario.cluster.replicas["a"] = [scenario.nodes["a"]]
    transaction = scenario.clients.create_transaction("a", [IncrementCounter()])
    transaction.replies.append(
        Reply(0, Outcome(status, error=Refusal(status, code, "limit of 8 writes", "a")))
    )

    with pytest.raises(ViolationError, match="P4"):
        scenario.clients.reply_listeners[0](transaction)
