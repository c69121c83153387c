"""Whether an amended write commits does not depend on contention."""

import pytest

from dejima.config.model import RejectRule
from dejima.model.transactions import Status
from tests.protocol.scenarios import SqlAction
from tests.protocol.test_amendments import create_scenario, define_amender, define_peer, read_common_rows

ADD = "UPDATE entry SET value = value + {} WHERE id = 1"


@pytest.mark.parametrize("is_constraint", [False, True])
def test_host_does_not_reject_a_value_that_another_member_amends(is_constraint):
    """The queue host b accepts at most 100, and c caps the value at 100."""
    host = (
        define_peer(constraint="CHECK (value <= 100)")
        if is_constraint
        else define_peer(reject=(RejectRule("new.value > 100", "too large"),))
    )
    peers = {name: define_peer() for name in "ade"}
    peers |= {"b": host, "c": define_amender(value="min(new.value, 100)")}
    peers = {name: (schema, options | {"delegate": True}) for name, (schema, options) in peers.items()}
    scenario = create_scenario("ab ac bd be", **peers)
    for _ in range(3):
        for origin in "ade" * 3:
            scenario.submit_transaction(origin, SqlAction(ADD.format(1)))
        scenario.wait_until_idle()
    delegated_count = scenario.get_counter("delegated_writes")

    status = scenario.wait_for_status(scenario.submit_transaction("a", SqlAction(ADD.format(500))))

    assert scenario.get_counter("delegated_writes") > delegated_count
    assert status is Status.COMMITTED
    assert read_common_rows(scenario, "SELECT value FROM entry WHERE id = 1") == [(100,)]
