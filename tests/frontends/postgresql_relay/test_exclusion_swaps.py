"""A session's write to a shared table satisfies a DEFERRABLE exclusion constraint at its end."""

import psycopg

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_item_alliance


def test_rows_exchange_their_ranges(start_alliance):
    alliance = create_item_alliance("ab", row_count=3)
    alliance.peers["a"]["database"] = "postgresql"
    alliance.schemas = {name: f"{sql} UPDATE item SET value = id;" for name, sql in alliance.schemas.items()}
    alliance.schemas["a"] += (
        "ALTER TABLE item ADD EXCLUDE USING gist (int8range(value, value + 1) WITH &&) DEFERRABLE"
    )
    cluster = start_alliance(alliance)
    swap_sql, select_sql = "SET value = 3 - value WHERE id < 3", "SELECT value FROM item ORDER BY id"

    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        assert get_result(connection, f"UPDATE ab_item {swap_sql}") == "UPDATE 2"
        assert get_result(connection, select_sql) == [(2,), (1,), (3,)]

        connection.execute("BEGIN; SAVEPOINT first")
        assert get_result(connection, "UPDATE ab_item SET value = 3 WHERE id < 3").startswith("23")
        connection.execute("ROLLBACK TO first")
        assert get_result(connection, "UPDATE item SET value = 3 WHERE id = 1") == "23P01"
        connection.execute("ROLLBACK")

        cluster.commit_transaction("b", f"UPDATE item {swap_sql}")
        assert get_result(connection, select_sql) == [(1,), (2,), (3,)]
