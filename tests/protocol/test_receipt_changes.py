"""The members of a group log equal changes for its receipts, and only those that commit."""

from functools import partial

import pytest

from dejima.config.model import Group, Settings
from dejima.engine.commits.shared_changes import decode_group_changes
from dejima.protocol.records import Prepared
from tests.protocol import scenarios
from tests.protocol.test_amendments import CAP, TOPOLOGIES, create_scenario, run_write


def collect_changes(scenario, peer):
    """Return the old and new rows of each group in the last vote of `peer`."""
    *_, vote = (record for record in scenario.nodes[peer].log.read_records(0) if isinstance(record, Prepared))
    groups = decode_group_changes(vote.commit.shared_changes)
    return {each.group: {change[2:] for _, change in each.iterate_changes()} for each in groups}


@pytest.mark.parametrize("topology", [*TOPOLOGIES, "ab bc cd de"])
@pytest.mark.parametrize("large_transaction_rows", [1, 1000])
def test_amended_transaction_has_only_its_final_values(monkeypatch, topology, large_transaction_rows):
    monkeypatch.setattr(scenarios, "Group", partial(Group, receipts=("entry",)))
    settings = Settings(large_transaction_rows=large_transaction_rows, chunk_rows=1)
    scenario = create_scenario(topology, settings, b=CAP)

    run_write(scenario, "UPDATE entry SET value = value + 40 * id")

    expected = {((1, 50, 0, 0), (1, 90, 0, 0)), ((2, 50, 0, 0), (2, 100, 0, 0))}
    for peer in set(topology) - {" "}:
        groups = [group for group in topology.split() if peer in group]
        assert collect_changes(scenario, peer) == dict.fromkeys(groups, expected)
