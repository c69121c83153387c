"""RETURNING shows the values that another member's amendment has stored."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from uuid import UUID

import psycopg
import pytest

from tests.support.alliances import ON_MIXED_DATABASES, create_item_alliance

CAPPED_VALUE = "CASE WHEN new.value > 100 THEN 100 - new.id ELSE new.value END"
BULK_INSERT = """INSERT INTO item
    WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 299)
    SELECT n + {}, 120 FROM s RETURNING value"""
CASES = [
    (
        [BULK_INSERT.format(start) for start in (1000, 2000)],
        [[(100 - start - index,) for index in range(300)] for start in (1000, 2000)],
    ),
    (["UPDATE item SET value = 120 WHERE id = 1 RETURNING value"], [[(99,)]]),
    (
        ["UPDATE item SET value = 120 WHERE id = 1 RETURNING *, item.value * 2 AS twice, 'a,b'"],
        [[(1, 99, 198, "a,b")]],
    ),
    (["INSERT INTO item VALUES (30, 120), (20, 120), (25, 7) RETURNING VALUE"], [[(70,), (80,), (7,)]]),
    (["INSERT INTO ab_item VALUES (40, 120), (41, 7) RETURNING id, value + 1"], [[(40, 61), (41, 8)]]),
    (
        [
            f"UPDATE item SET value = {value} WHERE id = {key} RETURNING value"
            for key, value in [(2, 7), (2, 120), (3, 120)]
        ],
        [[(7,)], [(98,)], [(97,)]],
    ),
]


@pytest.fixture
def alliance():
    alliance = create_item_alliance("ab")
    alliance.get_share("b", "ab").update(
        amends=["value"],
        on_insert=f"INSERT INTO item VALUES (new.id, {CAPPED_VALUE})",
        on_update=f"UPDATE item SET value = {CAPPED_VALUE} WHERE id = old.id",
    )
    return alliance


@pytest.fixture
def cluster(start_alliance, alliance):
    return start_alliance(alliance)


@ON_MIXED_DATABASES
@pytest.mark.parametrize(
    "settings", [{}, {"large_transaction_rows": 1, "chunk_rows": 50}], ids=["inline", "chunks"]
)
def test_returning_shows_the_amended_row(start_alliance, alliance, settings):
    alliance.document["settings"] |= settings
    cluster = start_alliance(alliance)
    for statements, expected_rows in CASES:
        results = cluster.commit_transaction("a", *statements)["results"]
        assert [list(map(tuple, result["rows"])) for result in results] == expected_rows


@ON_MIXED_DATABASES
@pytest.mark.parametrize("constraint", ["PRIMARY KEY", "UNIQUE"])
def test_returning_finds_a_row_by_keys_of_other_types(start_alliance, alliance, constraint):
    alliance.schemas["a"] = f"""CREATE TABLE item (
        id INTEGER NOT NULL UNIQUE, value BIGINT, "Code" TEXT DEFAULT 'x', price NUMERIC(6, 2) DEFAULT 1.5,
        token UUID DEFAULT '{UUID(int=1 << 127 | 10)}', created_at TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP,
        digest BYTEA DEFAULT 'abc', {constraint} (id, "Code", price, token, created_at, digest))"""
    alliance.schemas["b"] += "DELETE FROM item;"
    sql = 'INSERT INTO item AS i (id, value) VALUES (1, 120), (2, 120) RETURNING "Code", value'
    [result] = start_alliance(alliance).commit_transaction("a", sql)["results"]
    assert result["rows"] == [["x", 99], ["x", 98]]


@pytest.mark.parametrize(
    "autocommit",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="the result precedes COMMIT"))],
)
def test_returning_on_the_sql_port_shows_the_amended_row(cluster, autocommit):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=autocommit) as connection:
        rows = connection.execute("UPDATE item SET value = %s WHERE id = 1 RETURNING value", [120]).fetchall()
    assert rows == [(99,)]


@ON_MIXED_DATABASES
def test_concurrent_writes_of_a_delegated_row_return_its_amended_value(start_alliance, alliance):
    for peer in "ab":
        alliance.get_share(peer, "ab")["delegate"] = True
    cluster = start_alliance(alliance)
    statements = [
        f"UPDATE item SET value = {value} WHERE id = 1 RETURNING value" for value in range(101, 141)
    ]
    with ThreadPoolExecutor(4) as pool:
        replies = list(pool.map(partial(cluster.commit_transaction, "a"), statements))
    assert [reply["results"][0]["rows"] for reply in replies] == [[[99]]] * len(statements)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the port relays the server's result")
@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_returning_on_a_postgresql_members_sql_port_shows_the_amended_row(cluster, postgresql_peers):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        rows = connection.execute("UPDATE item SET value = 120 WHERE id = 1 RETURNING value").fetchall()
    assert rows == cluster.query_rows("a", "SELECT value FROM item WHERE id = 1")
