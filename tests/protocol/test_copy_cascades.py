"""No deletion of a copy cascades to a shared row that its source still has."""

import pytest
from msgspec.structs import replace

from dejima.config.model import ColumnType, Group, Share, SharedTable
from dejima.model.transactions import Status
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.protocol.membership.plan import Files
from dejima.protocol.messages import Stage
from tests.protocol.scenarios import SqlAction, create_rule_scenario

ROW_COUNT = CHUNK_ROW_COUNT + 20
TABLE = SharedTable(("id",), dict.fromkeys(("id", "parent_id", "driver_id"), ColumnType.INTEGER))
SCHEMA = """CREATE TABLE driver (id INTEGER PRIMARY KEY, parent_id INTEGER, driver_id INTEGER);
    CREATE TABLE ride (id INTEGER PRIMARY KEY, parent_id INTEGER, driver_id INTEGER);
    CREATE TABLE leg (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES ride ON DELETE CASCADE,
        driver_id INTEGER REFERENCES driver, note TEXT);
    CREATE INDEX leg_by_ride ON leg (parent_id);
    INSERT INTO ride (id) VALUES (0);"""
IDS = f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROW_COUNT})"
OLD_ROWS = f"""INSERT INTO ride (id) {IDS} SELECT i FROM n;
    INSERT INTO leg {IDS} SELECT i, i, NULL, 'private' FROM n;"""
MOVED_ROWS = f"""INSERT INTO driver (id) {IDS} SELECT i FROM n;
    INSERT INTO leg {IDS} SELECT i, 0, i, NULL FROM n;"""
COUNT_SQL = "SELECT count(*), count(note), (SELECT count(*) FROM ride) FROM leg"
COLUMN_NAMES = tuple(TABLE.columns)


def create_share(group, table, base_table, condition="true", **keys):
    view = f"SELECT {', '.join(COLUMN_NAMES)} FROM {base_table} WHERE {condition}"
    return Share(group, table, view=view, **keys)


def join_group(source_sql, joiner_sql, tables):
    """Let b copy `tables`, which maps each shared table to its base table, from a."""
    base = create_share("base", "entry", "entry")
    schema = f"{SCHEMA} CREATE TABLE entry (id INTEGER PRIMARY KEY, parent_id INTEGER, driver_id INTEGER);"
    peers = {"a": (schema + source_sql, base), "b": (schema + joiner_sql, base)}
    scenario = create_rule_scenario(columns=COLUMN_NAMES, **peers)
    for name in peers:
        alliance, config = scenario.nodes[name].database.storage.files
        groups = alliance.groups | {"pool": Group(("a", "b"), dict.fromkeys(tables, TABLE))}
        shares = [create_share("pool", *names, replace_rows=name == "b") for names in tables.items()]
        files = Files(replace(alliance, groups=groups), replace(config, shares=(base, *shares)))
        scenario.nodes[name].install_files(files)
    records = scenario.nodes["b"].node.reconfiguration.records
    scenario.wait_until(lambda: "pool" in records and records["pool"].stage is Stage.STARTED, timeout=60.0)
    return scenario


def resynchronize_after(statement, *shares):
    """Restore b to the state before a ran `statement`, and resynchronize it."""
    peers = dict.fromkeys("ab", (SCHEMA + OLD_ROWS, *shares))
    scenario = create_rule_scenario(columns=COLUMN_NAMES, **peers)
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    transaction = scenario.submit_transaction("a", *map(SqlAction, statement.split(";")))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    peer.restore_database_and_log(backup)
    peer.resynchronize()
    scenario.wait_until(lambda: peer.has_state("ready") or peer.has_state("fenced"), timeout=60.0)
    return scenario


def test_join_keeps_rows_that_moved_to_a_parent_of_a_later_chunk():
    scenario = join_group(MOVED_ROWS, OLD_ROWS, {name: name for name in ("ride", "leg", "driver")})

    assert scenario.select_rows("b", COUNT_SQL) == [(ROW_COUNT, ROW_COUNT, 1)]


@pytest.mark.parametrize("tables", [{"ride": "ride", "leg": "leg"}, {"ride": "ride", "same_ride": "ride"}])
def test_join_deletes_rows_that_cascade_only_to_rows_which_the_source_lacks(tables):
    scenario = join_group("", OLD_ROWS, tables)

    assert scenario.select_rows("b", COUNT_SQL) == [(0, 0, 1)]


def test_resynchronization_keeps_rows_of_another_group_that_moved():
    shares = create_share("legs", "entry", "leg"), create_share("rides", "entry", "ride")

    scenario = resynchronize_after("UPDATE leg SET parent_id = 0; DELETE FROM ride WHERE id > 0", *shares)

    assert scenario.nodes["b"].has_state("ready")
    assert scenario.select_rows("b", COUNT_SQL) == [(ROW_COUNT, ROW_COUNT, 1)]


def test_resynchronization_keeps_rows_that_left_only_one_group():
    shares = (
        create_share("first", "entry", "leg"),
        create_share("second", "entry", "leg", "parent_id > 0"),
    )

    scenario = resynchronize_after("UPDATE leg SET parent_id = 0", *shares)

    assert scenario.nodes["b"].has_state("ready")
    assert scenario.select_rows("b", COUNT_SQL) == [(ROW_COUNT, ROW_COUNT, ROW_COUNT + 1)]


def test_resynchronization_deletes_rows_that_two_groups_have_lost():
    shares = create_share("first", "entry", "leg"), create_share("second", "entry", "leg")

    scenario = resynchronize_after("DELETE FROM leg", *shares)

    assert scenario.nodes["b"].has_state("ready")
    assert scenario.select_rows("b", COUNT_SQL) == [(0, 0, ROW_COUNT + 1)]


def test_resynchronization_keeps_the_private_columns_of_a_row_whose_key_changed():
    scenario = resynchronize_after(
        "UPDATE leg SET id = 1000 WHERE id = 1", create_share("legs", "entry", "leg")
    )

    assert scenario.select_rows("b", "SELECT count(note) FROM leg") == [(ROW_COUNT,)]
