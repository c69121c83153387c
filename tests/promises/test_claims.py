"""A claim with ORDER BY takes the first row that no other transaction holds."""

import psycopg
import pytest

from tests.support.alliances import create_item_alliance

CLAIM = "SELECT id FROM item ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], ids=["sqlite", "postgresql"], indirect=True)
def test_claim_in_a_block_does_not_prefer_the_rows_of_earlier_statements(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        for earlier_sql in (
            "SELECT value FROM item WHERE id = 5",
            "INSERT INTO item VALUES (20, 0)",
            CLAIM.replace("BY id", "BY id DESC"),
        ):
            for sql in (CLAIM, f"UPDATE item SET value = 1 WHERE id = ({CLAIM}) RETURNING id"):
                connection.execute(earlier_sql)
                assert connection.execute(sql).fetchall() == [(1,)], earlier_sql
                connection.rollback()
