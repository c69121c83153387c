"""Known bugs that delay or refuse writes under load, measured in virtual time."""

from random import Random

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.messages import ChunkRequest
from dejima.protocol.transactions.admission import BatchSizeLimit
from dejima.verification.simulation.actions import UpdateItem, UpdatePair
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from tests.protocol.scenarios import Scenario, SqlAction, create_rule_scenario
from tests.protocol.test_admission import list_limits
from tests.protocol.test_hints import generate_cyclic_layout
from tests.protocol.test_known_availability import restart_witness_during_a_decision

ITEM_SHARE = Share("ab", "entry", "SELECT id, value FROM item")


def create_item_scenario(row_count):
    schema = f"""CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER);
    INSERT INTO item
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
    SELECT n, 0 FROM series;"""
    return create_rule_scenario(a=(schema, ITEM_SHARE), b=(schema, ITEM_SHARE))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout grows with the row count")
def test_silent_participant_of_a_large_transaction_is_detected_in_the_usual_time():
    scenario = create_item_scenario(60_000)
    write = scenario.submit_transaction("a", SqlAction("UPDATE item SET value = 1"), timeout_seconds=60.0)
    scenario.wait_for_message(ChunkRequest)
    scenario.hold_messages(sender="b")

    scenario.run_for(3 * Settings().unreachable_timeout_ms / 1000)

    assert (write.open_request_count, write.status) == (0, Status.UNAVAILABLE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a delay over 1.75 s always counts as a queue")
def test_external_delay_of_seconds_does_not_refuse_a_few_clients():
    client_count = 16
    limits = list_limits([[0.02]] + [[2.5] * client_count] * 100, open_count=client_count)

    assert limits[-1] >= client_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each key of a contended batch becomes hot")
def test_row_that_is_inserted_once_does_not_become_hot():
    scenario = create_item_scenario(1)
    update = SqlAction("UPDATE item SET value = value + 1 WHERE id = 1")
    hot_key_counts = []
    for inserts_rows in (False, True):
        for index in range(60):
            insert = SqlAction("INSERT INTO item VALUES (:id, 0)", {"id": index + 2})
            scenario.submit_transaction("ab"[index % 2], update, *[insert] * inserts_rows)
        scenario.wait_until_idle()
        hot_key_counts.append(len(scenario.nodes["a"].get_status().hot_keys))

    assert hot_key_counts[1] == hot_key_counts[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a batch has at least 32 steps")
def test_batch_of_slow_steps_fits_into_the_unreachable_timeout():
    limit, step_seconds = BatchSizeLimit(256), 0.05
    for _ in range(10):
        limit.record_batch(limit.step_count, limit.step_count * step_seconds)

    assert limit.step_count * step_seconds <= Settings().unreachable_timeout_ms / 1000


@pytest.mark.xfail(raises=AssertionError, reason="each of several attempts searches for alternatives")
def test_writes_that_cannot_converge_are_rejected_within_the_default_timeout():
    seed = 189
    layout = generate_cyclic_layout(Random(seed))
    scenario = Scenario(build_alliance(layout), open_databases(layout), STATE_QUERY, seed, write_trace=None)
    for name in layout.peers:
        scenario.nodes[name].max_job_delay = 0.04

    writes = [scenario.submit_transaction("d", UpdatePair(0)) for _ in range(2)]

    assert list(map(scenario.wait_for_status, writes)) == [Status.REJECTED] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an undecided attempt precedes all later ones")
def test_undecided_write_does_not_block_other_rows_after_a_witness_restarts_while_another_is_down():
    scenario = restart_witness_during_a_decision()
    scenario.run_for(5.0)

    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(1))) is Status.COMMITTED
