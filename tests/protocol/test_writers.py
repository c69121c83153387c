"""Only the `writers` of a shared table change it, in every schedule."""

from itertools import product

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from dejima.verification.simulation.database import ReusableDatabase
from tests.protocol.scenarios import Scenario, SqlAction

TABLE = SharedTable(("id",), {"id": ColumnType.INTEGER, "value": ColumnType.INTEGER})
ROW_COUNT = 30
SCHEMA = "".join(
    f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, value INTEGER);"
    + "".join(f"INSERT INTO {table} VALUES ({index}, 0);" for index in range(ROW_COUNT))
    for table in ("tariff", "note")
)
UPDATE = "UPDATE tariff SET value = value + 1 WHERE id = 1"
STATEMENTS = [
    UPDATE,
    "INSERT INTO tariff VALUES (100, 1)",
    "DELETE FROM tariff WHERE id = 1",
    "UPDATE tariff SET id = 100 WHERE id = 1",
    "UPDATE tariff SET value = id + 1",
]
SMALL_CHUNKS = Settings(large_transaction_rows=10, chunk_rows=4)
CAP = {"on_update": "UPDATE tariff SET value = min(new.value, 100) WHERE id = old.id", "amends": ("value",)}


def create_scenario(topology, settings=SMALL_CHUNKS, tables=("tariff", "note"), seed=0, **share_options):
    """In `topology`, "abc:ab" is a group of a, b and c in which only a and b may change `tariff`."""
    groups = {}
    for name, _, writers in (word.partition(":") for word in topology.split()):
        restrictions = {"tariff": tuple(writers)} if writers else {}
        groups[name] = Group(tuple(name), dict.fromkeys(tables, TABLE), restrictions)
    peers = sorted(set("".join(groups)))
    alliance = Alliance(
        "test", dict.fromkeys(peers, "main"), {"main": ("w1", "w2", "w3")}, groups, settings=settings
    )
    databases = {}
    for peer in peers:
        shares = [
            Share(
                group,
                table,
                f"SELECT * FROM {table}",
                **share_options.get(peer, {}) if table == "tariff" else {},
            )
            for group, table in product(alliance.get_groups(peer), tables)
        ]
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", tuple(shares), SCHEMA))
    return Scenario(alliance, databases, "SELECT 1", seed, lambda _: None)


def read_rows(scenario, table="tariff"):
    """Return the rows of `table`, which must be equal at all peers."""
    scenario.wait_until_idle()
    first, *others = (scenario.select_rows(peer, f"SELECT * FROM {table}") for peer in scenario.cluster.peers)
    assert all(rows == first for rows in others)
    return first


def run_write(scenario, origin, *statements):
    """Return the error code of the write, or "" if it has committed and changed `tariff` everywhere."""
    initial_rows = read_rows(scenario)
    transaction = scenario.submit_transaction(origin, *map(SqlAction, statements))
    status = scenario.wait_for_status(transaction)
    assert status in (Status.COMMITTED, Status.REJECTED)
    assert (read_rows(scenario) != initial_rows) == (status is Status.COMMITTED)
    return "" if status is Status.COMMITTED else transaction.replies[-1].outcome.error.code


@pytest.mark.parametrize("tables", [("tariff",), ("tariff", "note")])
@pytest.mark.parametrize("sql", STATEMENTS)
def test_only_a_writer_changes_the_table(sql, tables):
    scenario = create_scenario("abc:a", tables=tables)
    assert run_write(scenario, "b", sql) == "not_a_writer"
    assert run_write(scenario, "a", sql) == ""


@pytest.mark.parametrize("condition", ["id = 1", "true"])
def test_other_tables_of_the_group_stay_open(condition):
    scenario, update_notes = create_scenario("abc:a"), f"UPDATE note SET value = 7 WHERE {condition}"
    assert run_write(scenario, "b", update_notes, UPDATE) == "not_a_writer"
    assert read_rows(scenario, "note")[1] == (1, 0)
    transaction = scenario.submit_transaction("b", SqlAction(update_notes))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert read_rows(scenario, "note")[1] == (1, 7)


def test_relay_counts_as_the_author():
    scenario = create_scenario("ab bc:b cd")
    assert run_write(scenario, "a", UPDATE) == ""
    assert run_write(scenario, "d", UPDATE) == "not_a_writer"


@pytest.mark.parametrize("sql", STATEMENTS)
@pytest.mark.parametrize("slow_link", ["ab", "ac", "bc", "bd", "cb", "cd"])
def test_echo_passes_whichever_delta_arrives_first(sql, slow_link):
    """The write reaches the writer b and the other member c, and each of them passes it to bcd."""
    scenario = create_scenario("ab ac bcd:b")
    held = scenario.hold_messages(sender=slow_link[0], receiver=slow_link[1])
    transaction = scenario.submit_transaction(
        "a", SqlAction(sql), SqlAction("UPDATE note SET value = 1 WHERE id = 1")
    )
    scenario.run_for(0.03)
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert read_rows(scenario) != [(index, 0) for index in range(ROW_COUNT)]
    assert read_rows(scenario, "note")[1] == (1, 1)


@pytest.mark.parametrize("sql", STATEMENTS)
def test_write_of_another_member_passes_if_a_writer_relays_it(sql):
    assert run_write(create_scenario("ab abc:b"), "a", sql) == ""


def test_echo_of_two_other_members_is_rejected_by_each_receiver():
    scenario = create_scenario("ab abc:c")
    transaction = scenario.submit_transaction("a", SqlAction(UPDATE))
    assert scenario.wait_for_status(transaction) is Status.REJECTED
    assert {packet.sender for packet in scenario.packets if getattr(packet.message, "refusals", 0)} >= {
        "b",
        "c",
    }


@pytest.mark.parametrize(
    ("topology", "amender", "expected_code"),
    [
        ("ab:a", "b", "not_a_writer"),
        ("abc:ab", "b", ""),
        ("abc:ab", "c", "not_a_writer"),
        ("ab:ab bc", "c", ""),
        ("abc:ab bc", "c", "not_a_writer"),
        ("ab ac bcd:b", "b", ""),
    ],
)
def test_amendment_counts_as_its_authors(topology, amender, expected_code):
    scenario = create_scenario(topology, **{amender: CAP})
    assert run_write(scenario, "a", "UPDATE tariff SET value = 50 WHERE id = 1") == ""
    for row_id in (1, 2):  # The second write may carry the grant of its round.
        assert run_write(scenario, "a", f"UPDATE tariff SET value = 500 WHERE id = {row_id}") == expected_code
    assert read_rows(scenario)[1] == (1, 50 if expected_code else 100)


@pytest.mark.parametrize("delegate", [False, True])
@pytest.mark.parametrize("writers", ["a", "b", "ac", "bc"])
def test_contended_and_batched_writes_get_their_own_outcomes(writers, delegate):
    options = {peer: {"delegate": delegate} for peer in "abcd"}
    scenario = create_scenario(f"abc:{writers} bd", **options)
    transactions = []
    for _ in range(6):
        for origin, table in product("abcd" * 3, ("tariff", "note")):
            action = SqlAction(UPDATE.replace("tariff", table))
            is_allowed = table == "note" or origin.replace("d", "b") in writers
            transactions.append((scenario.submit_transaction(origin, action), is_allowed, table))
        scenario.wait_until_idle()
    assert [each.status for each, _, _ in transactions] == [
        Status.COMMITTED if is_allowed else Status.REJECTED for _, is_allowed, _ in transactions
    ]
    commit_count = sum(is_allowed for _, is_allowed, table in transactions if table == "tariff")
    assert read_rows(scenario)[1] == (1, commit_count)
    assert any(scenario.nodes[peer].get_status().hot_keys for peer in "abcd")


def test_attempt_keeps_the_level_of_its_coordinator():
    scenario = create_scenario("ab bc")
    scenario.nodes["a"].node.set_protocol_level(3)
    scenario.wait_for_status(scenario.submit_transaction("a", SqlAction(UPDATE)))
    assert [delta.header.protocol_level for delta in scenario.list_messages(Delta)] == [3, 3]
    scenario.wait_until_idle()
    scenario.nodes["a"].node.set_protocol_level(4)
    scenario.wait_for_status(scenario.submit_transaction("a", SqlAction(UPDATE)))
    assert [delta.header.protocol_level for delta in scenario.list_messages(Delta)] == [4, 4]
