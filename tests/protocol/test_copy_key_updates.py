"""A resynchronization repeats the key updates that followed the backup, so rows keep their private data."""

import pytest
from msgspec.structs import replace

from dejima.config.model import Retention
from dejima.model.transactions import Status
from dejima.protocol.membership.plan import Files
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_copy_cascades import COLUMN_NAMES, create_share

SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, parent_id INTEGER, driver_id INTEGER, note TEXT);
    CREATE TABLE payment (id INTEGER PRIMARY KEY,
        ride_id INTEGER REFERENCES ride ON UPDATE CASCADE ON DELETE CASCADE);
    CREATE INDEX payment_by_ride ON payment (ride_id);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
        INSERT INTO ride SELECT i, 0, 0, 'of ' || i FROM n;
    INSERT INTO payment SELECT id, id FROM ride;"""
RIDES_SQL = "SELECT ride.id, note, payment.id FROM ride LEFT JOIN payment ON ride_id = ride.id ORDER BY 1"
RIDES = create_share("rides", "entry", "ride")
SECOND = (2, "of 2", 2)


def run_after_backup(
    statements,
    *,
    origin="a",
    row_count=2,
    shares=(RIDES,),
    earlier=(),
    schema="",
    policy=None,
    source=None,
    has_first_write=True,
):
    """Return the scenario, and a backup of b that precedes `statements`, each of which is a transaction.

    `source` replaces the schema and the shares of a.
    """
    peers = dict.fromkeys("ab", (SCHEMA.format(row_count=row_count) + schema, *shares))
    peers["a"] = source or peers["a"]
    if policy is not None:
        peers["b"] = (peers["b"][0], *(replace(share, policy=policy) for share in shares))
    scenario = create_rule_scenario(columns=COLUMN_NAMES, **peers)

    def commit_statements(texts):
        for text in texts:
            transaction = scenario.submit_transaction(origin, *map(SqlAction, text.split(";")))
            assert scenario.wait_for_status(transaction) is Status.COMMITTED

    if has_first_write:
        commit_statements(["UPDATE ride SET parent_id = 1 WHERE id = 1"])
    commit_statements(earlier)
    backup = scenario.nodes["b"].create_backup()
    commit_statements(statements)
    return scenario, backup


def resynchronize_peer(scenario, backup, **options):
    """Return the rides of b, or why it is fenced."""
    peer = scenario.nodes["b"]
    peer.restore_database_and_log(backup)
    peer.resynchronize(**options)
    scenario.wait_until(lambda: peer.has_state("ready") or peer.has_state("fenced"), timeout=60.0)
    return scenario.select_rows("b", RIDES_SQL) if peer.has_state("ready") else repr(peer.get_status())


def change_key(old_key, new_key):
    return f"UPDATE ride SET id = {new_key} WHERE id = {old_key}"


def insert_ride(key):
    return f"INSERT INTO ride (id) VALUES ({key})"


@pytest.mark.parametrize("origin", "ab")
@pytest.mark.parametrize(
    ("statements", "expected_rides"),
    [
        (["UPDATE ride SET id = 7, driver_id = 3 WHERE id = 1"], [SECOND, (7, "of 1", 1)]),
        ([change_key(1, 7), change_key(7, 8), change_key(8, 9)], [SECOND, (9, "of 1", 1)]),
        ([change_key(1, 7), change_key(7, 1)], [(1, "of 1", 1), SECOND]),
        ([change_key(1, 7), "DELETE FROM ride WHERE id = 7"], [SECOND]),
        (["DELETE FROM ride WHERE id = 1", insert_ride(7)], [SECOND, (7, None, None)]),
    ],
)
def test_row_keeps_its_private_data_under_its_last_key(origin, statements, expected_rides):
    assert resynchronize_peer(*run_after_backup(statements, origin=origin)) == expected_rides


def test_key_update_before_the_backup_moves_no_other_row():
    earlier = [change_key(1, 7), "DELETE FROM ride WHERE id = 7", change_key(2, 1)]

    rides = resynchronize_peer(*run_after_backup([insert_ride(7)], earlier=earlier))

    assert rides == [(1, "of 2", 2), (7, None, None)]


@pytest.mark.parametrize("origin", "ab")
@pytest.mark.parametrize("row_count", [300, 1200])
def test_many_rows_of_two_groups_keep_their_private_data(origin, row_count):
    shares = RIDES, create_share("others", "entry", "ride", "id % 2 = 0")
    statements = ["UPDATE ride SET id = id + 10000"]

    rides = resynchronize_peer(
        *run_after_backup(statements, origin=origin, row_count=row_count, shares=shares)
    )

    assert rides == [(key + 10000, f"of {key}", key) for key in range(1, row_count + 1)]


def test_key_update_outlasts_a_restart_of_the_source():
    scenario, backup = run_after_backup([change_key(1, 7)])

    scenario.restart_node("a")

    assert resynchronize_peer(scenario, backup) == [SECOND, (7, "of 1", 1)]


@pytest.mark.parametrize("origin", "ab")
@pytest.mark.parametrize(
    "statements",
    [
        ["DELETE FROM ride WHERE id = 1", insert_ride(1)],
        ["DELETE FROM ride WHERE id = 2", change_key(1, 2)],
        [change_key(2, 3), change_key(1, 2)],
        [change_key(1, 7), "DELETE FROM ride WHERE id = 7", insert_ride(1)],
        [change_key(1, 7), change_key(2, 1), change_key(7, 2)],
    ],
)
def test_no_row_changes_if_one_could_get_the_private_data_of_another(origin, statements):
    scenario, backup = run_after_backup(statements, origin=origin)

    assert "--match-keys" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", RIDES_SQL) == [(1, "of 1", 1), SECOND]


def test_operator_can_leave_private_data_with_a_reused_key():
    scenario, backup = run_after_backup(["DELETE FROM ride WHERE id = 1", insert_ride(1)])

    assert resynchronize_peer(scenario, backup, matches_keys=True) == [(1, "of 1", 1), SECOND]


@pytest.mark.parametrize("origin", "ab")
def test_new_row_gets_no_private_data_of_a_row_that_a_large_transaction_deleted(origin):
    statements = [change_key(1, 9000), "DELETE FROM ride WHERE id > 2", insert_ride(9000)]

    rides = resynchronize_peer(*run_after_backup(statements, origin=origin, row_count=4100))

    assert rides == [SECOND, (9000, None, None)]


@pytest.mark.parametrize("limit_name", ["MAX_KEY_COUNT", "MAX_HISTORY_BYTES"])
def test_no_row_changes_if_the_source_cannot_send_all_key_updates(monkeypatch, limit_name):
    monkeypatch.setattr(f"dejima.engine.keys.key_changes.{limit_name}", 100)
    scenario, backup = run_after_backup(["UPDATE ride SET id = id + 10000"], row_count=2100)

    assert "too many keys of rides_entry" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", "SELECT count(note), max(id) FROM ride") == [(2100, 2100)]


def expire_key_history(scenario):
    storage = scenario.nodes["a"].database.storage
    retention = Retention.from_files(storage.files.alliance.settings, storage.files.config)
    for node in scenario.nodes.values():
        node.clock_offset += retention.result_seconds + 60
    storage.adapter.expire_rows(scenario.nodes["a"].now, retention)


@pytest.mark.parametrize("statements", [[change_key(1, 7)], [change_key(1, 7), insert_ride(1)]])
@pytest.mark.parametrize("has_first_write", [True, False])
def test_no_row_changes_after_an_expired_key_update_until_the_operator_accepts(statements, has_first_write):
    scenario, backup = run_after_backup(statements, has_first_write=has_first_write)
    expire_key_history(scenario)

    assert "--match-keys" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", RIDES_SQL) == [(1, "of 1", 1), SECOND]
    assert resynchronize_peer(scenario, backup, matches_keys=True)[-2:] == [SECOND, (7, None, None)]


def test_raised_retention_does_not_hide_an_expired_key_update():
    scenario, backup = run_after_backup([change_key(1, 7)])
    expire_key_history(scenario)
    for name in "ab":
        files = scenario.nodes[name].database.storage.files
        seconds = 2 * files.alliance.settings.idempotency_retention_seconds
        settings = replace(files.alliance.settings, idempotency_retention_seconds=seconds)
        scenario.nodes[name].install_files(
            files._replace(alliance=replace(files.alliance, settings=settings))
        )
    scenario.run_for(10.0)

    assert "--match-keys" in resynchronize_peer(scenario, backup)


@pytest.mark.parametrize(
    ("earlier", "statements", "expected_rides"),
    [([], [], [(1, "of 1", 1), SECOND]), (["DELETE FROM ride"], [insert_ride(7)], [(7, None, None)])],
)
def test_old_backup_with_an_equal_or_empty_table_needs_no_operator(earlier, statements, expected_rides):
    scenario, backup = run_after_backup(statements, earlier=earlier)
    expire_key_history(scenario)

    assert resynchronize_peer(scenario, backup) == expected_rides


def test_row_stays_if_its_key_update_is_refused():
    schema = """CREATE TABLE hold (id INTEGER PRIMARY KEY REFERENCES ride ON DELETE CASCADE);
        INSERT INTO hold VALUES (1);"""
    scenario, backup = run_after_backup([], schema=schema)
    for origin, sql in (("a", "DELETE FROM hold"), ("b", "DELETE FROM hold"), ("a", change_key(1, 7))):
        transaction = scenario.submit_transaction(origin, SqlAction(sql))
        assert scenario.wait_for_status(transaction) is Status.COMMITTED

    assert "key [1] of rides_entry has become [7]" in resynchronize_peer(scenario, backup)
    assert scenario.select_rows("b", RIDES_SQL) == [(1, "of 1", 1), SECOND]


@pytest.mark.parametrize(
    ("statements", "expected_rides"),
    [
        ([change_key(1, 7), change_key(7, 8), change_key(8, 7)], [SECOND, (7, "of 1", 1)]),
        ([change_key(1, 7), insert_ride(1)], [(1, None, None), SECOND, (7, "of 1", 1)]),
        ([change_key(1, 7), insert_ride(1), change_key(1, 8)], [SECOND, (7, "of 1", 1), (8, None, None)]),
        (["DELETE FROM ride WHERE id = 1", insert_ride(1), change_key(1, 7)], [SECOND, (7, None, None)]),
        ([insert_ride(5), change_key(5, 7), change_key(1, 5)], [SECOND, (5, "of 1", 1), (7, None, None)]),
    ],
)
def test_row_keeps_its_private_data_if_a_key_is_used_again(statements, expected_rides):
    assert resynchronize_peer(*run_after_backup(statements)) == expected_rides


@pytest.mark.parametrize("origin", "ab")
@pytest.mark.parametrize("removal", ["DELETE FROM ride WHERE id = 7", change_key(7, 8)])
def test_new_row_gets_no_private_data_of_a_former_row_with_its_key(origin, removal):
    rides = resynchronize_peer(*run_after_backup([change_key(1, 7), removal, insert_ride(7)], origin=origin))

    assert rides[:2] == [SECOND, (7, None, None)]


@pytest.mark.parametrize("policy", [{}, {"delete": "remove"}])
@pytest.mark.parametrize(("old_driver_id", "new_driver_id"), [(1, 2), (2, 1)])
def test_row_that_moved_between_groups_keeps_its_private_data(old_driver_id, new_driver_id, policy):
    shares = [
        create_share(f"driver{key}", "entry", "ride", f"driver_id = {key}", policy={"delete": "remove"})
        for key in (1, 2)
    ]
    schema = f"UPDATE ride SET driver_id = {old_driver_id} WHERE id = 1;"
    statement = f"UPDATE ride SET driver_id = {new_driver_id} WHERE id = 1"
    scenario, backup = run_after_backup([statement], origin="b", shares=shares, schema=schema, policy=policy)

    assert resynchronize_peer(scenario, backup) == [(1, "of 1", 1), SECOND]
    assert scenario.select_rows("b", "SELECT driver_id FROM ride WHERE id = 1") == [(new_driver_id,)]


def test_new_row_gets_no_private_data_through_a_key_that_two_rows_have_left():
    statements = [change_key(1, 7), change_key(7, 8), insert_ride(7), change_key(7, 9)]

    rides = resynchronize_peer(*run_after_backup([*statements, "DELETE FROM ride WHERE id = 8"]))

    assert rides == [SECOND, (9, None, None)]


def resynchronize_twice(first_statements, second_statements):
    """Between the two lists, b resynchronizes, inserts a new ride with key 1, and takes a new backup."""
    scenario, backup = run_after_backup(first_statements)
    assert resynchronize_peer(scenario, backup) == [SECOND]

    def commit_statement(sql):
        assert scenario.wait_for_status(scenario.submit_transaction("b", SqlAction(sql))) is Status.COMMITTED

    commit_statement("INSERT INTO ride (id, note) VALUES (1, 'new')")
    backup = scenario.nodes["b"].create_backup()
    for sql in second_statements:
        commit_statement(sql)
    return resynchronize_peer(scenario, backup)


def test_second_resynchronization_repeats_no_key_update_of_the_first():
    rides = resynchronize_twice([change_key(1, 7), "DELETE FROM ride WHERE id = 7"], [insert_ride(7)])

    assert rides == [(1, "new", None), SECOND, (7, None, None)]


def test_second_resynchronization_repeats_no_deletion_of_the_first():
    rides = resynchronize_twice(["DELETE FROM ride WHERE id = 1"], [change_key(1, 7)])

    assert rides == [SECOND, (7, "new", None)]


def create_join_scenario():
    """All peers share zones, and b and c also share rides."""
    schema = (
        SCHEMA.format(row_count=2)
        + "CREATE TABLE zone (id INTEGER PRIMARY KEY, parent_id INT, driver_id INT);"
    )
    zones = create_share("zones", "entry", "zone")
    peers = {"a": (schema, zones), "b": (schema, zones, RIDES), "c": (schema, zones, RIDES)}
    return create_rule_scenario(columns=COLUMN_NAMES, **peers)


def commit_writes(scenario, *statements):
    for sql in statements:
        assert scenario.wait_for_status(scenario.submit_transaction("b", SqlAction(sql))) is Status.COMMITTED


def set_ride_members(scenario, members):
    for name in "abc":
        alliance, config = scenario.nodes[name].database.storage.files
        groups = alliance.groups | {"rides": replace(alliance.groups["rides"], members=tuple(members))}
        shares = (config.shares[0], replace(RIDES, replace_rows=True))[: 1 + (name in members)]
        files = Files(replace(alliance, groups=groups), replace(config, shares=shares))
        scenario.nodes[name].install_files(files)
    scenario.run_for(10.0)
    assert scenario.nodes["a"].node.reconfiguration.records["rides"].definition.members == tuple(members)


@pytest.mark.parametrize("members", ["abc", "ab"])
def test_key_history_does_not_come_from_a_member_that_joined_after_the_backup(members):
    scenario = create_join_scenario()
    commit_writes(scenario, "UPDATE ride SET driver_id = 3")
    backup = scenario.nodes["b"].create_backup()
    commit_writes(scenario, change_key(1, 7))
    set_ride_members(scenario, "abc")
    set_ride_members(scenario, members)

    result = resynchronize_peer(scenario, backup)

    assert result == [SECOND, (7, "of 1", 1)] if "c" in members else "--match-keys" in result


def test_resynchronization_repeats_no_deletion_that_preceded_the_peers_join():
    scenario = create_join_scenario()
    peer = scenario.nodes["a"]
    commit_writes(scenario, "DELETE FROM ride WHERE id = 1", insert_ride(1))
    set_ride_members(scenario, "abc")
    backup = peer.create_backup()
    commit_writes(scenario, change_key(1, 7))

    peer.restore_database_and_log(backup)
    peer.resynchronize()
    scenario.wait_until(lambda: peer.has_state("ready"), timeout=60.0)

    assert scenario.select_rows("a", RIDES_SQL) == [SECOND, (7, "of 1", 1)]


def test_resynchronization_repeats_no_key_update_that_preceded_the_peers_join():
    scenario = create_join_scenario()
    peer = scenario.nodes["a"]
    commit_writes(scenario, change_key(1, 7), "DELETE FROM ride WHERE id = 7", insert_ride(1))
    set_ride_members(scenario, "abc")
    backup = peer.create_backup()
    commit_writes(scenario, insert_ride(7))

    peer.restore_database_and_log(backup)
    peer.resynchronize()
    scenario.wait_until(lambda: peer.has_state("ready"), timeout=60.0)

    assert scenario.select_rows("a", RIDES_SQL) == [(1, "of 1", 1), SECOND, (7, None, None)]
