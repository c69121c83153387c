"""A join compares the copies first, and its copy deletes only rows that the joiner has given up."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from dejima.config.model import ColumnType, Group, Share, SharedTable
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.membership import copy_source
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.tracking import TrackedCopy
from dejima.protocol.messages import CopyChunk, CopyRequest, Decision, GroupOffer, Stage
from tests.protocol.scenarios import Scenario, SqlAction, create_rule_scenario

TABLE = SharedTable(("id",), dict.fromkeys(("id", "value"), ColumnType.INTEGER))
SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO entry VALUES (1, 0);
    CREATE TABLE trip (id INTEGER PRIMARY KEY, value INTEGER);"""
TRIP_ROWS = "INSERT INTO trip VALUES (1, 0), (2, 0);"
INSERT_TRIPS = """INSERT INTO trip
WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT {}) SELECT n, 0 FROM s;"""
TRIP_VIEW = "SELECT id, value FROM trip"
ENTRY_SHARE = Share("base", "entry", view="SELECT id, value FROM entry")
UPDATE_ENTRY, INSERT_TRIP = "UPDATE entry SET value = 5", "INSERT INTO trip VALUES (7, 7)"
TRIP_TRIGGER = f"CREATE TRIGGER add_trip AFTER UPDATE ON entry BEGIN {INSERT_TRIP}; END;"


def create_scenario(**scripts):
    """All peers share `entry`, and each has run its script on the private table `trip`."""
    return create_rule_scenario(**{name: (SCHEMA + sql, ENTRY_SHARE) for name, sql in scripts.items()})


def share_trips(scenario, **share_keys):
    """Install files that add the group `trips` at the peers in `share_keys`."""
    for name, keys in share_keys.items():
        alliance, config = scenario.nodes[name].database.storage.files
        groups = alliance.groups | {"trips": Group(tuple(share_keys), {"trip": TABLE})}
        shares = (ENTRY_SHARE, Share("trips", "trip", **({"view": TRIP_VIEW} | keys)))
        scenario.nodes[name].install_files(
            Files(replace(alliance, groups=groups), replace(config, shares=shares))
        )
    scenario.wait_until(
        lambda: all("trips" in scenario.nodes[name].get_status().groups for name in share_keys)
    )


def get_record(scenario, name, group="trips"):
    return scenario.nodes[name].node.reconfiguration.records[group]


def is_refused(scenario, name, group="trips"):
    return scenario.nodes[name].node.reconfiguration.proposals[group].is_refused()


def list_trip_ids(scenario, name):
    return [row[0] for row in scenario.select_rows(name, "SELECT id FROM trip ORDER BY id")]


def observe_row_counts(row_count):
    """Return the numbers of rows that a direct reader of b sees while b copies `row_count` rows."""
    scenario, row_counts = create_scenario(a=INSERT_TRIPS.format(row_count), b=""), set()
    scenario.cluster.network.observers.append(
        lambda _: row_counts.update(*scenario.select_rows("b", "SELECT count(*) FROM trip"))
    )
    share_trips(scenario, a={}, b={})
    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)
    return row_counts


@pytest.mark.parametrize("row_count", [600, 4000])
def test_direct_reader_sees_no_partial_copy_during_a_join(row_count):
    assert observe_row_counts(row_count) == {0, row_count}


def test_join_that_is_canceled_during_its_copy_leaves_no_rows():
    scenario = create_scenario(a=INSERT_TRIPS.format(600), b="")
    original_files = {name: scenario.nodes[name].database.storage.files for name in "ab"}
    share_trips(scenario, a={}, b={})
    scenario.wait_until(lambda: sum(bool(each.rows) for each in scenario.list_messages(CopyChunk)) >= 2)
    scenario.hold_messages(CopyChunk)

    for name, files in original_files.items():
        scenario.nodes[name].install_files(files)
    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.LEFT)

    assert list_trip_ids(scenario, "b") == []


@pytest.mark.parametrize(
    ("origin", "statements", "trigger_sql"),
    [("b", (INSERT_TRIP, UPDATE_ENTRY), ""), ("a", (UPDATE_ENTRY,), TRIP_TRIGGER)],
    ids=["local_write", "trigger_of_incoming_write"],
)
def test_write_of_another_group_cannot_change_a_view_during_its_copy(origin, statements, trigger_sql):
    scenario = create_scenario(a=TRIP_ROWS, b=trigger_sql)
    chunks = scenario.hold_messages(CopyChunk)
    share_trips(scenario, a={}, b={})
    scenario.wait_for_message(CopyChunk)

    transaction = scenario.submit_transaction(origin, *map(SqlAction, statements))

    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    scenario.release_messages(chunks)
    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)
    assert scenario.select_rows("b", "SELECT value FROM entry") == [(0,)]


def test_copy_waits_for_an_undecided_write_of_its_view():
    scenario = create_scenario(a=TRIP_ROWS, b=TRIP_TRIGGER)
    offers = scenario.hold_messages(GroupOffer, receiver="b")
    share_trips(scenario, a={}, b={})
    scenario.run_for(1.0)
    decisions = scenario.hold_messages(Decision, receiver="b")
    transaction = scenario.submit_transaction("a", SqlAction(UPDATE_ENTRY))
    scenario.wait_for_message(Decision, receiver="b")
    scenario.release_messages(offers)
    scenario.run_for(0.1)

    scenario.release_messages(decisions)

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    scenario.run_for(3.0)
    assert list_trip_ids(scenario, "b") == [7]
    assert is_refused(scenario, "b")


@pytest.mark.parametrize("empty_keys", [{}, {"replace_rows": True}])
def test_new_group_copies_from_the_member_that_has_rows(empty_keys):
    scenario = create_scenario(a="", b=TRIP_ROWS)

    share_trips(scenario, a=empty_keys, b={"replace_rows": True})

    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)
    assert list_trip_ids(scenario, "a") == list_trip_ids(scenario, "b") == [1, 2]


def test_removing_replace_rows_stops_the_copy():
    scenario = create_scenario(a=TRIP_ROWS, b=INSERT_TRIP)
    chunks = scenario.hold_messages(CopyChunk)
    share_trips(scenario, a={}, b={"replace_rows": True})
    scenario.wait_for_message(CopyChunk)

    share_trips(scenario, a={}, b={})
    scenario.release_messages(chunks)

    scenario.run_for(3.0)
    assert list_trip_ids(scenario, "b") == [7]
    assert is_refused(scenario, "b")


def test_partial_copy_stays_partial_under_another_view_and_is_no_source():
    scenario = create_scenario(a="", b=TRIP_ROWS)
    share_trips(scenario, a={"view": f"{TRIP_VIEW} WHERE id < 2"}, b={})
    scenario.run_for(3.0)
    assert (list_trip_ids(scenario, "a"), is_refused(scenario, "a")) == ([1], True)

    share_trips(scenario, a={}, b={"replace_rows": True})

    scenario.run_for(3.0)
    assert list_trip_ids(scenario, "b") == [1, 2]
    assert get_record(scenario, "a").copied_tables == ("trip",)
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE trip SET value = 1"))
    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE
    share_trips(scenario, a={"replace_rows": True}, b={})
    scenario.wait_until(lambda: get_record(scenario, "a").stage is Stage.STARTED)
    assert list_trip_ids(scenario, "a") == [1, 2]


def test_evicted_member_returns_only_with_equal_rows():
    scenario = create_scenario(a="", b="", c="")
    original_files = {name: scenario.nodes[name].database.storage.files for name in "ab"}
    scenario.nodes["c"].crash()
    for name, (alliance, config) in original_files.items():
        peers, groups = dict.fromkeys("ab", "main"), {"base": Group(("a", "b"), {"entry": TABLE})}
        scenario.nodes[name].install_files(Files(replace(alliance, peers=peers, groups=groups), config))
    scenario.run_for(3.0)
    transaction = scenario.submit_transaction("a", SqlAction(UPDATE_ENTRY))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED

    for name, files in original_files.items():
        scenario.nodes[name].install_files(files)
    scenario.nodes["c"].start()

    scenario.run_for(5.0)
    assert get_record(scenario, "a", "base").definition.members == ("a", "b")
    assert is_refused(scenario, "a", "base")


def test_first_start_continues_after_an_upgrade_has_changed_the_checksums(monkeypatch):
    """Member a has started the group and logged its checksum, and b has not heard of that."""
    filters, compute_checksum = [], TrackedCopy.compute_checksum

    def start_only_a(scenario):
        filters.append(scenario.hold_messages(GroupOffer, receiver="b"))
        scenario.run_for(2.0)

    with monkeypatch.context() as old_release:
        old_release.setattr(Scenario, "wait_until_idle", start_only_a)
        old_release.setattr(TrackedCopy, "compute_checksum", lambda copy: compute_checksum(copy) and 7)
        scenario = create_scenario(a="", b="")
    records = [get_record(scenario, name, "base") for name in "ab"]
    assert [(each.stage, each.checksum) for each in records] == [(Stage.STARTED, 7), (Stage.INITIAL, None)]

    for name in "ab":
        scenario.restart_node(name)
    scenario.release_messages(*filters, drop=True)

    scenario.wait_until(lambda: scenario.nodes["b"].get_status().groups == {"base": ""})
    scenario.wait_until_idle()
    assert (
        scenario.wait_for_status(scenario.submit_transaction("b", SqlAction(UPDATE_ENTRY)))
        is Status.COMMITTED
    )
    assert scenario.select_rows("a", "SELECT value FROM entry") == [(5,)]


def list_chunk_sizes(scenario):
    chunks = {each.sequence: each for each in scenario.list_messages(CopyChunk) if each.rows}
    return [len(chunks[sequence].rows) for sequence in sorted(chunks)]


def test_chunks_grow_and_the_next_one_is_requested_before_the_last_is_written():
    scenario = create_scenario(a=INSERT_TRIPS.format(20_000), b="")
    written_counts = {}

    def record_written_count(packet):
        if type(packet.message) is CopyRequest and packet.message.sequence not in written_counts:
            [(written_counts[packet.message.sequence],)] = scenario.select_rows(
                "b", "SELECT count(*) FROM trip"
            )

    scenario.cluster.network.observers.append(record_written_count)
    share_trips(scenario, a={}, b={})
    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)

    sizes = list_chunk_sizes(scenario)
    assert sizes == [256, 512, 1024, 2048, 4096, 4096, 4096, 3872]
    assert sum(sizes[:5]) <= written_counts[8] <= sum(sizes[:6])
    assert len(list_trip_ids(scenario, "b")) == 20_000


def test_chunks_of_wide_rows_stay_small():
    rows_sql = INSERT_TRIPS.format(1500)
    scenario = create_scenario(a=rows_sql, b="")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(copy_source, "_MAX_CHUNK_BYTES", 1000)
        share_trips(scenario, a={}, b={})
        scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)

    assert max(len(msgpack.encode(each.rows)) for each in scenario.list_messages(CopyChunk)) <= 2000
    assert len(list_trip_ids(scenario, "b")) == 1500


@pytest.mark.parametrize(
    "trigger_sql",
    ["", "CREATE TRIGGER count_trip AFTER INSERT ON trip BEGIN UPDATE tally SET n = n + 1; END"],
)
def test_writes_at_the_source_reach_a_large_copy(trigger_sql):
    """With the trigger, each chunk conflicts with the one whose apply it overlaps."""
    tally_sql = "CREATE TABLE tally (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO tally VALUES (1, 0);"
    scenario = create_scenario(
        a=INSERT_TRIPS.format(12_000), b=tally_sql + trigger_sql, c=INSERT_TRIPS.format(12_000)
    )
    share_trips(scenario, a={}, c={})
    scenario.wait_until(lambda: get_record(scenario, "a").stage is Stage.STARTED)
    share_trips(scenario, a={}, b={}, c={})
    update_count = 0

    while get_record(scenario, "b").stage is not Stage.STARTED:
        update_count += 1
        assert update_count < 2000
        action = SqlAction("UPDATE trip SET value = value + 1 WHERE id IN (1, 5000, 9000, 12000)")
        scenario.wait_for_status(scenario.submit_transaction("a", action))

    scenario.wait_until_idle()
    query = "SELECT * FROM trip ORDER BY id"
    assert scenario.select_rows("b", query) == scenario.select_rows("a", query)
    assert scenario.select_rows("b", "SELECT n FROM tally") == [(12_000 if trigger_sql else 0,)]


@pytest.mark.parametrize(
    "trigger_sql",
    [
        "",
        """CREATE TRIGGER require_parent BEFORE INSERT ON trip
        WHEN new.id > 1 AND NOT EXISTS (SELECT 1 FROM trip WHERE id = new.id - 1)
        BEGIN SELECT RAISE(ABORT, 'no parent'); END""",
    ],
    ids=["independent", "dependent"],
)
def test_copy_takes_the_results_of_two_trials_in_reverse_order(trigger_sql):
    scenario = create_scenario(a=INSERT_TRIPS.format(14_000), b=trigger_sql)
    share_trips(scenario, a={}, b={})
    deliveries = scenario.hold_results("b", RunTrials, 2)
    scenario.wait_until(lambda: len(deliveries) == 2)
    writer = scenario.nodes["b"].node.reconfiguration._receivers.by_group["trips"].writer

    for deliver in reversed(deliveries):
        deliver()

    scenario.wait_until(lambda: get_record(scenario, "b").stage is Stage.STARTED)
    assert list_trip_ids(scenario, "b") == list_trip_ids(scenario, "a")
    assert writer.refused_count == 0
