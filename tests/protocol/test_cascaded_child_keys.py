"""A row with a composite key keeps its private data when that key changes."""

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario, SqlAction
from tests.protocol.test_copy_key_updates import resynchronize_peer

SCHEMA = """CREATE TABLE ride (id BIGINT PRIMARY KEY, x INTEGER, note TEXT);
CREATE TABLE payment (ride_id BIGINT REFERENCES ride ON UPDATE CASCADE, id BIGINT, x INTEGER, secret TEXT,
    PRIMARY KEY (ride_id, id));
INSERT INTO ride VALUES (1, 0, 'own'); INSERT INTO payment VALUES (1, 1, 0, 'private');"""
KEYS = {"ride": ("id",), "payment": ("ride_id", "id")}
PAYMENTS_SQL = "SELECT ride_id, id, secret FROM payment"
JOIN_SCHEMA = """CREATE TABLE ride (id BIGINT NOT NULL UNIQUE, x INTEGER, note TEXT,
    row_id INTEGER PRIMARY KEY);
CREATE TABLE payment (ride_id BIGINT NOT NULL REFERENCES ride, id BIGINT, x INTEGER, secret TEXT,
    PRIMARY KEY (ride_id, id));
INSERT INTO ride VALUES (1, 0, 'own', 31); INSERT INTO payment VALUES (31, 1, 0, 'private');"""
JOIN_VIEW = "SELECT ride.id AS ride_id, p.id, p.x FROM payment AS p JOIN ride ON row_id = p.ride_id"


def create_scenario(*value_columns, schema=SCHEMA, **views):
    groups, shares = {}, []
    for table, key in KEYS.items():
        columns = dict.fromkeys(key + value_columns, ColumnType.INTEGER)
        groups[table] = Group(("a", "b"), {"entry": SharedTable(key, columns)})
        shares.append(Share(table, "entry", views.get(table, f"SELECT {', '.join(columns)} FROM {table}")))
    alliance = Alliance("test", dict.fromkeys("ab", "main"), {"main": ("w1", "w2", "w3")}, groups)
    configs = {peer: PeerConfig(peer, "peer.toml", tuple(shares), schema) for peer in "ab"}
    databases = {peer: ReusableDatabase(alliance, config) for peer, config in configs.items()}
    return Scenario(alliance, databases, "SELECT 1", 0, write_trace=None)


def commit_statement(scenario, sql):
    assert scenario.wait_for_status(scenario.submit_transaction("a", SqlAction(sql))) is Status.COMMITTED


def update_parent_after_backup(**options):
    scenario = create_scenario("x", **options)
    commit_statement(scenario, "UPDATE ride SET x = 1")
    backup = scenario.nodes["b"].create_backup()
    commit_statement(scenario, "UPDATE ride SET id = 6")
    return scenario, backup


def test_resynchronization_repeats_a_cascaded_key_update():
    scenario, backup = update_parent_after_backup()

    assert resynchronize_peer(scenario, backup) == [(6, "own", 1)]
    assert scenario.select_rows("b", PAYMENTS_SQL) == [(6, 1, "private")]


def test_resynchronization_refuses_a_direct_and_a_cascaded_update_of_one_key():
    scenario, backup = update_parent_after_backup()
    commit_statement(scenario, "UPDATE payment SET id = 2")

    assert "ON UPDATE CASCADE" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", PAYMENTS_SQL) == [(1, 1, "private")]


def test_key_update_commits_if_all_shared_columns_are_in_the_key():
    scenario = create_scenario()

    commit_statement(scenario, "UPDATE payment SET id = 2")

    assert scenario.select_rows("b", PAYMENTS_SQL) == [(1, 2, "private")]


def test_resynchronization_repeats_the_key_update_of_a_joined_parent():
    scenario, backup = update_parent_after_backup(schema=JOIN_SCHEMA, payment=JOIN_VIEW)

    assert resynchronize_peer(scenario, backup) == [(6, "own", None)]  # Its query joins on ride.id.
    assert scenario.select_rows("b", PAYMENTS_SQL) == [(31, 1, "private")]


def test_resynchronization_refuses_key_updates_of_a_child_and_its_joined_parent():
    scenario, backup = update_parent_after_backup(schema=JOIN_SCHEMA, payment=JOIN_VIEW)
    commit_statement(scenario, "UPDATE payment SET id = 2")

    assert "through a join" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", PAYMENTS_SQL) == [(31, 1, "private")]
