"""A row takes the key of another row, in a table that groups share with different columns."""

import sqlite3
from contextlib import closing

import pytest

from dejima.config.model import Alliance, ColumnType, Group, PeerConfig, Settings, Share, SharedTable
from dejima.model.transactions import Status
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import Scenario, SqlAction

SCHEMA = """CREATE TABLE item (id INTEGER PRIMARY KEY, x INTEGER, y INTEGER, z INTEGER, secret TEXT);
CREATE TABLE hold (hold_id INTEGER PRIMARY KEY);
INSERT INTO item VALUES (1, 0, 0, 0, 'of 1'), (2, 3, 3, 3, 'of 2'), (3, 0, 4, 0, 'of 3');"""
KEY_SHIFT = "UPDATE item SET id = id - 1, z = 3"
AMENDMENT = "UPDATE item SET z = 9 WHERE secret = 'of 1' AND z <> 9"
AMENDING_TRIGGER = f"CREATE TRIGGER amend AFTER UPDATE ON item BEGIN {AMENDMENT} AND id = new.id; END;"
TRIANGLE = {"ab": "x", "bc": "z", "ac": "z"}


def create_scenario(layout, seed, max_delay=0.01, amender=None, settings=None, prefix="", filters=None):
    """`layout` maps each group, whose name lists its members, to its columns beside the key."""
    groups = {
        name: Group(
            tuple(name), {"entry": SharedTable(("id",), dict.fromkeys(("id", *columns), ColumnType.INTEGER))}
        )
        for name, columns in layout.items()
    }
    peers = sorted(set("".join(layout)))
    alliance = Alliance(
        "test",
        dict.fromkeys(peers, "main"),
        {"main": ("w1", "w2", "w3")},
        groups,
        settings=settings or Settings(),
    )
    databases = {}
    for peer in peers:
        shares = tuple(
            Share(
                name,
                "entry",
                f"SELECT {prefix} id, {', '.join(columns)} FROM item {(filters or {}).get(name, '')}",
                amends=("z",) if peer == amender and "z" in columns else (),
            )
            for name, columns in layout.items()
            if peer in name
        )
        schema = SCHEMA + AMENDING_TRIGGER if peer == amender else SCHEMA
        databases[peer] = ReusableDatabase(alliance, PeerConfig(peer, "peer.toml", shares, schema))
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, max_delay)
    return scenario


def check_shift_commits(layout, origin, peers, sql=KEY_SHIFT, seed_count=4, **options):
    """Each of `peers` must end with the rows that `sql`, and then any amendment, give in one database."""
    with closing(sqlite3.connect(":memory:")) as reference:
        reference.executescript(f"{SCHEMA} {sql}; {AMENDMENT if options.get('amender') else ''}")
        expected_rows = reference.execute("SELECT * FROM item ORDER BY id").fetchall()
    for seed in range(seed_count):
        scenario = create_scenario(layout, seed, **options)
        transaction = scenario.submit_transaction(origin, *map(SqlAction, sql.split(";")))
        assert scenario.wait_for_status(transaction) is Status.COMMITTED, transaction.replies[
            -1
        ].outcome.error
        scenario.heal_and_check()
        for peer in peers:
            assert scenario.select_rows(peer, "SELECT * FROM item ORDER BY id") == expected_rows


@pytest.mark.parametrize("layout", [{"ab": "x", "ba": "z"}, {"ab": "z", "ba": "x"}])
def test_shift_keeps_a_value_that_the_previous_row_of_the_key_had(layout):
    check_shift_commits(layout, "b", "ab", max_delay=0.0001)


def test_shift_commits_in_a_cycle_with_a_narrower_view():
    check_shift_commits({"abc": "x", "bd": "xyz", "cd": "xyz"}, "c", "bcd")


@pytest.mark.parametrize("layout", [TRIANGLE, {"ab": "x", "ba": "z"}])
def test_shift_commits_if_deltas_arrive_separately(layout):
    check_shift_commits(layout, "b", set("".join(layout)))


def test_shift_commits_in_a_cycle_of_four():
    layout = {"ab": "yz", "bd": "xyz", "ac": "xyz", "cd": "y"}
    check_shift_commits(layout, "c", "abcd", f"{KEY_SHIFT}, y = 3")


@pytest.mark.parametrize("layout", [TRIANGLE, {"ab": "xz"}, {"ab": "x", "ba": "z"}, {"bc": "z", "ac": "yz"}])
def test_amended_shift_keeps_the_values_of_the_other_rows(layout):
    check_shift_commits(layout, "b", set("".join(layout)), amender="a")


@pytest.mark.parametrize("amender", [None, "a"])
def test_shift_in_chunks(amender):
    settings = Settings(large_transaction_rows=2, chunk_rows=2)
    check_shift_commits(TRIANGLE, "b", "abc", amender=amender, settings=settings)


@pytest.mark.parametrize(("layout", "prefix"), [(TRIANGLE, ""), ({"ab": "x", "ba": "z"}, "DISTINCT")])
@pytest.mark.parametrize(
    "sql",
    [
        f"DELETE FROM item WHERE id = 1; {KEY_SHIFT}",
        f"{KEY_SHIFT} WHERE id < 3; INSERT INTO item (id, z) VALUES (2, 3)",
        "UPDATE item SET id = -id; UPDATE item SET id = 1 - id, z = 3",
    ],
    ids=["key_of_a_deleted_row", "new_row_takes_a_key", "ascending"],
)
def test_other_forms_of_a_shift(sql, layout, prefix):
    check_shift_commits(layout, "b", set("".join(layout)), sql, prefix=prefix)


def test_key_update_commits_in_a_cycle_of_queried_views():
    check_shift_commits(TRIANGLE, "b", "abc", "UPDATE item SET id = id + 10, z = 3", prefix="DISTINCT")


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE NOT EXISTS (SELECT 1 FROM item AS other WHERE other.id = -item.id)",
        pytest.param(
            "LEFT JOIN hold ON hold_id = id",
            marks=pytest.mark.xfail(
                strict=True, reason="a queried join may mask values, so c forwards no input"
            ),
        ),
    ],
)
def test_key_update_commits_in_a_cycle_of_views_that_read_other_rows(clause):
    filters = dict.fromkeys(TRIANGLE, clause)
    check_shift_commits(
        TRIANGLE, "b", "abc", "UPDATE item SET id = id + 10, z = 3", prefix="DISTINCT", filters=filters
    )


def test_shift_commits_if_one_group_has_only_some_of_its_rows():
    filters = {"ab": "WHERE id > 1"}
    check_shift_commits({"ab": "z", "ba": "xyz"}, "b", "ab", filters=filters)


def test_shift_commits_if_a_filtered_view_lacks_the_row_that_takes_a_vacated_key():
    sql, filters = "UPDATE item SET id = id - 1", {"ab": "WHERE y = 0"}
    check_shift_commits({"ab": "xyz", "ba": "xyz"}, "b", "ab", sql, seed_count=10, filters=filters)
