"""The trigger of a shared table's view fires once per match of a join, and not once per row."""

import psycopg
import pytest

UPDATE = "UPDATE forward_item SET {} FROM (SELECT 21 AS n UNION ALL SELECT 22) AS source WHERE id = 1"
DELETE = "DELETE FROM forward_item USING generate_series(1, 2) WHERE id IN (1, 2)"


@pytest.mark.parametrize("peer", "ab")
def test_update_with_several_matches_per_row_is_refused(cluster, peer):
    for assignment in ("id = n", "value = n"):
        outcome = cluster.submit_transaction(peer, UPDATE.format(assignment))
        assert outcome["status"] == "rejected", cluster.query_rows(peer, "SELECT id FROM item")
        assert "matches one row several times" in outcome["error"]["message"]
    cluster.commit_transaction(peer, UPDATE.format("value = n") + " AND n = 22")
    assert cluster.query_rows(peer, "SELECT count(*), max(value) FROM item") == [(10, 22)]


@pytest.mark.parametrize("clause", ["", "RETURNING id"])
def test_deleted_row_counts_once_over_http(cluster, clause):
    [result] = cluster.submit_transaction("a", f"{DELETE} {clause}")["results"]
    assert result["row_count"] == 2
    assert sorted(result["rows"]) == ([[1], [2]] if clause else [])
    assert cluster.query_rows("a", "SELECT count(*) FROM item") == [(8,)]


@pytest.mark.parametrize("clause", ["", "RETURNING id"])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_deleted_row_counts_once_in_a_session(cluster, connect, clause, is_prepared):
    connection = connect()
    with connection.transaction():
        cursor = connection.execute(f"{DELETE} {clause}", prepare=is_prepared)
    assert cursor.statusmessage == "DELETE 2"
    assert not clause or sorted(cursor) == [(1,), (2,)]
    assert cluster.query_rows("a", "SELECT count(*) FROM item") == [(8,)]


def test_deletion_is_refused_after_its_repeated_rows_were_sent(cluster, connect):
    with pytest.raises(psycopg.Error, match="matches one row several times"):
        connect().execute(f"{DELETE} RETURNING repeat('x', 5000000)")
    assert cluster.query_rows("a", "SELECT count(*) FROM item") == [(10,)]


@pytest.fixture(autouse=True)
def restore_deleted_rows(cluster):
    yield
    cluster.commit_transaction("a", "INSERT INTO item VALUES (1, 0, 0), (2, 0, 0) ON CONFLICT DO NOTHING")


@pytest.mark.parametrize(
    "sql",
    [
        f"WITH deleted AS ({DELETE} RETURNING id) SELECT DISTINCT id FROM deleted",
        f"WITH deleted AS ({DELETE} RETURNING id) SELECT count(*) FROM deleted",
        f"EXPLAIN ANALYZE {DELETE}",
    ],
)
def test_nested_deletion_with_repeated_matches_is_refused(cluster, connect, sql):
    assert cluster.submit_transaction("a", sql)["status"] in ("rejected", "invalid")
    with pytest.raises(psycopg.Error, match="matches one row several times"):
        connect().execute(sql)
    assert cluster.query_rows("a", "SELECT count(*) FROM item") == [(10,)]


@pytest.mark.xfail(strict=True, raises=psycopg.IntegrityError, reason="the outer query has read both matches")
def test_nested_deletion_returns_each_row_once(cluster, connect):
    sql = f"WITH deleted AS ({DELETE} RETURNING id) SELECT DISTINCT id FROM deleted"
    assert sorted(connect().execute(sql)) == [(1,), (2,)]
    assert cluster.query_rows("a", "SELECT count(*) FROM item") == [(8,)]
