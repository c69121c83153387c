"""An undecided attempt keeps its locks across a restart at which the peer finds other indexes."""

import pytest
from msgspec.structs import replace

from dejima.backends.connect import MEMORY_URL, open_database
from dejima.config.model import Share
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept, BallotReply
from tests.protocol.scenarios import SqlAction, create_rule_scenario

RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, value INTEGER);"
FLEET = """CREATE TABLE shift (id INTEGER PRIMARY KEY, zone INTEGER); CREATE TABLE tally (count INTEGER);
CREATE TABLE quote (id INTEGER PRIMARY KEY, shift_count INTEGER); CREATE INDEX shift_zone ON shift (zone);"""
VIEW = "SELECT id, value FROM ride"
PUTBACK = """INSERT INTO ride VALUES (new.id, new.value);
INSERT INTO quote SELECT new.id, count(*) FROM shift WHERE zone = new.value"""
NEW_INDEX, DROPPED_INDEX = "CREATE INDEX ride_value ON ride (value)", "DROP INDEX shift_zone"


def restart_with_undecided_ride(ddl):
    scenario = create_rule_scenario(
        options={"write_trace": None},
        a=(RIDES, Share("pool", "entry", VIEW)),
        b=(RIDES + FLEET, Share("pool", "entry", VIEW, PUTBACK)),
    )
    scenario.hold_messages(BallotReply)
    scenario.submit_transaction("a", SqlAction("INSERT INTO ride VALUES (1, 5)"))
    scenario.wait_for_message(Accept)
    scenario.nodes["b"].crash()
    storage = scenario.nodes["b"].database.storage
    storage.adapter.connection.execute(ddl)
    image, (alliance, config) = storage.save_image(), storage.files
    config = replace(config, schema_sql=f"{config.schema_sql} {ddl}")
    storage.adapter = open_database(alliance, config, MEMORY_URL, durable=False)
    storage.restore_image(image)
    scenario.nodes["b"].start()
    scenario.wait_until(scenario.nodes["b"].node.is_ready)
    assert scenario.has_undecided_attempts("b")
    return scenario


def run_local_write(scenario, sql):
    return scenario.wait_for_status(scenario.submit_transaction("b", SqlAction(sql), timeout_seconds=1.0))


@pytest.mark.parametrize("operator", ["=", ">="])
def test_read_through_a_new_index_waits_for_the_recovered_write(operator):
    scenario = restart_with_undecided_ride(NEW_INDEX)
    count_sql = f"INSERT INTO tally SELECT count(*) FROM ride WHERE value {operator} {{}}"
    assert run_local_write(scenario, count_sql.format(6)) is Status.COMMITTED
    assert run_local_write(scenario, count_sql.format(5)) is not Status.COMMITTED


def test_write_waits_for_the_recovered_read_through_a_dropped_index():
    scenario = restart_with_undecided_ride(DROPPED_INDEX)
    assert run_local_write(scenario, "INSERT INTO tally VALUES (0)") is Status.COMMITTED
    assert run_local_write(scenario, "INSERT INTO shift VALUES (1, 5)") is not Status.COMMITTED
