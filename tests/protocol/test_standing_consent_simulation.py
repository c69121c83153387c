"""Random joins, leaves and publications, under writes, suspensions, crashes, partitions and lost messages."""

from functools import partial

import pytest

from dejima.model.transactions import Status
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.progress import retry_until_final
from tests.protocol.consent_scenarios import (
    FOUNDERS,
    NIGHT_TABLE,
    NIGHT_VIEW,
    PEERS,
    SUSPENDABLE,
    VIEW,
    ConsentScenario,
)

CANDIDATES = "abfgjk"
STEP_COUNT = 30


def run_seed(seed):
    """The peers a and f always stay. No other gets a row before a publication has listed it."""
    scenario = ConsentScenario(seed=seed, write_trace=None)
    random, nodes = scenario.cluster.random, scenario.nodes
    scenario.cluster.network.conditions = Conditions(
        max_delay=0.01, loss_probability=random.choice([0.0, 0.05]), duplication_probability=0.02
    )
    listed_members, sharing_members, ever_listed = set(FOUNDERS), set(FOUNDERS), set(FOUNDERS)
    transactions = []

    def publish_members(receivers):
        scenario.publish_members("".join(sorted(listed_members)), receivers)

    for step_index in range(STEP_COUNT):
        action, name = random.randrange(9), random.choice("bgjk")
        if action == 0:
            listed_members ^= {name}
            ever_listed |= listed_members
            publish_members(random.sample(PEERS, random.choice([3, len(PEERS), len(PEERS)])))
        elif action == 1:
            sharing_members ^= {name}
            scenario.edit_files(name, "af" + name * (name in sharing_members))
        elif action == 2:
            fields = random.choice([{}, {"table": NIGHT_TABLE, "view": NIGHT_VIEW}])
            scenario.edit_files("f", **fields)
        elif action == 3:
            nodes[random.choice(SUSPENDABLE)].crash()
        elif action == 4:
            scenario.restart_node(random.choice(PEERS))
        elif action == 5:
            isolated = random.choice(SUSPENDABLE)
            filters = [
                scenario.hold_messages(**{end: isolated})
                for end in random.sample(["sender", "receiver"], random.randint(1, 2))
            ]
            scenario.cluster.scheduler.schedule(
                random.uniform(1, 6), partial(scenario.release_messages, *filters, drop=random.random() < 0.5)
            )
        elif action == 6:
            process = nodes[random.choice(PEERS)]
            process.pause()
            scenario.cluster.scheduler.schedule(random.uniform(0.1, 4), process.resume)
        else:
            listed_members.add(name)
            sharing_members.add(name)
            ever_listed.add(name)
            publish_members(PEERS)
            scenario.edit_files(name, "af" + name)
        for write_index in range(3):
            origin = random.choice("af")
            if nodes[origin].node is not None and nodes[origin].node.is_ready():
                row_id = 100 + 3 * step_index + write_index
                sql = f"INSERT INTO tariff (id, value) VALUES ({row_id}, 0)"
                transactions.append((row_id, scenario.submit_sql(origin, sql)))
            scenario.run_for(random.choice([0.02, 0.2, 1.5]))
        assert not any(map(scenario.has_received_rows, set(CANDIDATES) - ever_listed))
        scenario.packets.clear()

    scenario.cluster.network.conditions = Conditions()
    scenario.run_for(6.0)  # The partitions and the pauses end.
    publish_members(PEERS)
    scenario.edit_files("f")
    scenario.check_group("".join(sorted(listed_members & sharing_members)))
    pending = [transaction for _, transaction in transactions if transaction.status is Status.PENDING]
    retry_until_final(scenario.cluster, scenario.clients, pending)
    expected_ids = {row_id for row_id, transaction in transactions if transaction.status is Status.COMMITTED}
    assert {row_id for row_id, _ in scenario.select_rows("f", VIEW)} == {0, 1, *expected_ids}


@pytest.mark.parametrize("seed", range(3))
def test_members_converge_on_the_last_publication(seed):
    run_seed(seed)
