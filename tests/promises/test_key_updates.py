"""A key update keeps the private data of every member, or is refused, whichever path it takes."""

import psycopg
import pytest

from tests.support.alliances import ON_MIXED_DATABASES, WITH_MYSQL_PARTNER, create_item_alliance

ROW_COUNT = 60
SMALL_CHUNKS = {"large_transaction_rows": 16, "chunk_rows": 7}
PRIVATE_SCHEMA = "ALTER TABLE item ADD COLUMN cost BIGINT; UPDATE item SET cost = id;"
COUNTER_SCHEMA = """CREATE TABLE counter (total INTEGER); INSERT INTO counter VALUES (0);
CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE counter SET total = total + 1; END;"""
WRITTEN_DELETE = "DELETE FROM item WHERE id = old.id"


def list_costs(cluster, peer):
    return cluster.query_rows(peer, "SELECT id, cost FROM item ORDER BY id")


@pytest.mark.parametrize(
    ("schema", "view", "statements"),
    [
        (COUNTER_SCHEMA, "SELECT id, value FROM item", ["UPDATE item SET id = id + 1000"]),
        ("", "SELECT id, value FROM item", ["UPDATE item SET id = -id", "UPDATE item SET id = 1000 - id"]),
        (
            "",
            "SELECT id, value FROM item WHERE id > 0",
            ["UPDATE item SET id = -id", "UPDATE item SET id = 1000 - id"],
        ),
        (
            COUNTER_SCHEMA,
            "SELECT id, value FROM item WHERE id > (SELECT 0)",
            ["UPDATE item SET id = id + 1000"],
        ),
    ],
    ids=["dependent_chunks", "two_statements", "hidden_in_between", "queried_view"],
)
def test_large_key_update_keeps_private_data_behind_a_relay(start_alliance, schema, view, statements):
    alliance = create_item_alliance("ab", "bc", row_count=ROW_COUNT, **SMALL_CHUNKS)
    alliance.schemas["a"] += schema
    alliance.schemas["c"] += PRIVATE_SCHEMA
    alliance.get_share("a", "ab")["view"] = view
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", *statements)
    assert list_costs(cluster, "c") == [(key + 1000, key) for key in range(1, ROW_COUNT + 1)]


@WITH_MYSQL_PARTNER
def test_key_shift_in_a_cycle_commits_inline_and_in_chunks(start_alliance):
    alliance = create_item_alliance("bc", "ac", row_count=ROW_COUNT, **SMALL_CHUNKS)
    alliance.add_group("ab", dict.fromkeys("ab", "SELECT id, cost AS value FROM item"))
    for peer in "abc":
        alliance.schemas[peer] += PRIVATE_SCHEMA + "UPDATE item SET value = 3 WHERE id % 2 = 0;"
    cluster = start_alliance(alliance)
    cluster.commit_transaction("b", "UPDATE item SET id = id - 1, value = 3 WHERE id <= 4")
    cluster.commit_transaction("b", "UPDATE item SET id = id - 1, value = 3 WHERE id > 4")
    for peer in "abc":
        rows = cluster.query_rows(peer, "SELECT id, value, cost FROM item ORDER BY id")
        assert rows == [(key, 3, key + 1) for key in range(ROW_COUNT)]


@ON_MIXED_DATABASES
def test_key_update_that_the_origin_runs_as_a_replacement(start_alliance):
    alliance = create_item_alliance("ab", row_count=ROW_COUNT, **SMALL_CHUNKS)
    alliance.schemas["b"] += PRIVATE_SCHEMA
    alliance.get_share("a", "ab")["on_delete"] = WRITTEN_DELETE
    # The change of another shared row returns to the origin, which then replays its first trial.
    alliance.schemas["b"] += (
        "CREATE TRIGGER t AFTER UPDATE OF id ON item WHEN OLD.id = 1 "
        "BEGIN UPDATE item SET value = 1 WHERE id = 2; END;"
    )
    cluster = start_alliance(alliance)
    with (
        psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection,
        pytest.raises(psycopg.Error, match="key update"),
    ):
        connection.execute("UPDATE ab_item SET id = 1001 WHERE id = 1")
    cluster.commit_transaction("a", "UPDATE ab_item SET id = 1001 WHERE id = 1")
    cluster.commit_transaction("a", "UPDATE ab_item SET id = id + 1000 WHERE id < 1000")
    assert list_costs(cluster, "b") == [(key + 1000, key) for key in range(1, ROW_COUNT + 1)]


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_key_updates_across_partitions_on_each_path(start_alliance, postgresql_peers):
    alliance = create_item_alliance("ab", row_count=ROW_COUNT, **SMALL_CHUNKS)
    partitions = "".join(
        f"CREATE TABLE item_{index} PARTITION OF item FOR VALUES FROM ({index}000) TO ({index + 1}000);"
        for index in range(4)
    )
    alliance.schemas["a"] = alliance.schemas["a"].replace(";", f" PARTITION BY RANGE (id); {partitions}", 1)
    alliance.schemas["b"] += PRIVATE_SCHEMA
    cluster, sql = start_alliance(alliance), "UPDATE item SET id = id + 1000"
    cluster.commit_transaction("a", sql)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute(sql)
        with connection.transaction(force_rollback=True):
            connection.execute(sql)
        connection.commit()
        connection.execute(f"{sql} WHERE id = 2001")
    assert sorted(list_costs(cluster, "b"), key=lambda row: row[1]) == [
        (key + (3000 if key == 1 else 2000), key) for key in range(1, ROW_COUNT + 1)
    ]
    cluster.assert_copies_equal()
