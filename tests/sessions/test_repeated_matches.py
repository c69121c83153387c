"""The trigger of a shared table's view fires once per match of UPDATE ... FROM, and not once per row."""

import pytest

UPDATE = "UPDATE forward_item SET {} FROM (SELECT 21 AS n UNION ALL SELECT 22) AS source WHERE id = 1"


@pytest.mark.parametrize("peer", "ab")
def test_update_with_several_matches_per_row_is_refused(cluster, peer):
    for assignment in ("id = n", "value = n"):
        outcome = cluster.submit_transaction(peer, UPDATE.format(assignment))
        assert outcome["status"] == "rejected", cluster.query_rows(peer, "SELECT id FROM item")
        assert "matches one row several times" in outcome["error"]["message"]
    cluster.commit_transaction(peer, UPDATE.format("value = n") + " AND n = 22")
    assert cluster.query_rows(peer, "SELECT count(*), max(value) FROM item") == [(10, 22)]
