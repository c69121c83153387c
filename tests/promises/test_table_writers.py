"""Real peers on either database refuse a change of a shared table by a member outside its `writers`."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import psycopg
import pytest

from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_item_schema

pytestmark = pytest.mark.parametrize(
    ("postgresql_peers", "default_worker_count"),
    [(tuple("abc"), 1), (("b",), 0)],
    ids=["postgresql", "mixed"],
    indirect=True,
)

ROW_COUNT = 30
INCREMENT = "UPDATE {} SET value = value + 1 WHERE id = 1"
STATEMENTS = [
    INCREMENT.format("item"),
    "UPDATE item SET value = value + 1",
    "UPDATE item SET id = (SELECT max(id) + 1 FROM item) WHERE id = (SELECT max(id) FROM item)",
    "INSERT INTO item SELECT max(id) + 1, 0 FROM item",
    "DELETE FROM item WHERE id = (SELECT max(id) FROM item)",
]


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    """In the chain a - b - c, only a may change `item` of group ab. Every member may change `note`."""
    alliance = create_item_alliance("ab", "bc", row_count=ROW_COUNT, large_transaction_rows=10, chunk_rows=4)
    alliance.document["groups"]["ab"]["tables"]["item"]["writers"] = ["a"]
    for peer in "abc":
        alliance.schemas[peer] += create_item_schema().replace("item", "note")
    for group in ("ab", "bc"):
        alliance.add_group(group, dict.fromkeys(group, ITEM_VIEW.replace("item", "note")), table="note")
    return start_module_alliance(alliance)


def read_rows(cluster, table):
    """Return the rows of `table`, which must be equal at all peers."""
    first, *others = cluster.query_all_peers(f"SELECT id, value FROM {table} ORDER BY id").values()
    assert others == [first, first]
    return first


@pytest.mark.parametrize("sql", STATEMENTS)
def test_only_the_writer_commits_over_http(cluster, sql):
    items, notes = read_rows(cluster, "item"), read_rows(cluster, "note")

    for origin in "bc":
        outcome = cluster.submit_transaction(origin, INCREMENT.format("note"), sql)
        assert (outcome["status"], outcome["error"]["code"]) == ("rejected", "not_a_writer")
    assert (read_rows(cluster, "item"), read_rows(cluster, "note")) == (items, notes)

    cluster.commit_transaction("a", sql)
    assert read_rows(cluster, "item") != items


@pytest.mark.parametrize("is_interactive", [False, True])
@pytest.mark.parametrize("sql", [*STATEMENTS, INCREMENT.format("ab_item")])
def test_sql_port_reports_the_refusal(cluster, sql, is_interactive):
    items = read_rows(cluster, "item")

    with (
        psycopg.connect(cluster.manifest.peers["b"].sql_url, autocommit=True) as connection,
        pytest.raises(psycopg.Error, match="not among the writers"),
        connection.transaction() if is_interactive else nullcontext(),
    ):
        connection.execute(sql)

    assert read_rows(cluster, "item") == items


def test_contended_writes_get_their_own_outcomes(cluster):
    writes = [(origin, table) for origin in "abc" for table in ("item", "note")] * 20
    initial_values = [read_rows(cluster, table)[0][1] for table in ("item", "note")]

    def submit_write(write):
        outcome = cluster.submit_transaction(write[0], INCREMENT.format(write[1]))
        return outcome.get("error", {}).get("code") or outcome["status"]

    with ThreadPoolExecutor(12) as executor:
        results = list(executor.map(submit_write, writes))

    assert results == [
        "committed" if origin == "a" or table == "note" else "not_a_writer" for origin, table in writes
    ]
    values = [read_rows(cluster, table)[0][1] for table in ("item", "note")]
    assert values == [initial_values[0] + 20, initial_values[1] + 60]
