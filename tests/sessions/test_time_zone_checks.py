"""A CHECK that depends on the session's TimeZone must not fail after the commit is decided."""

import psycopg

from tests.sessions.member import get_result
from tests.support.alliances import ITEM_VIEW, AllianceBuilder, create_item_schema

SCHEMA = """
CREATE TABLE event (at timestamp CHECK (at <= now())) PARTITION BY RANGE (at);
CREATE TABLE all_events PARTITION OF event DEFAULT;
CREATE DOMAIN past AS timestamp CHECK (VALUE <= LOCALTIMESTAMP); CREATE TABLE visit (at past);"""


def test_row_that_violates_a_check_in_the_time_zone_of_the_peer_is_refused(start_alliance):
    alliance = AllianceBuilder()
    alliance.add_peer("a", create_item_schema() + SCHEMA, database="postgresql")
    alliance.add_peer("b", create_item_schema())
    alliance.add_group("g", dict.fromkeys("ab", ITEM_VIEW))
    cluster = start_alliance(alliance)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("SET TimeZone = 'Pacific/Kiritimati'")
        for table in ("event", "visit"):
            assert (
                get_result(connection, f"INSERT INTO {table} VALUES ('2020-01-01'), (NULL)") == "INSERT 0 2"
            )
            for sql in (f"INSERT INTO {table} VALUES (now())", f"UPDATE {table} SET at = now()"):
                with connection.transaction(force_rollback=True):
                    assert get_result(connection, sql) == "23514"
                assert get_result(connection, sql) == "23514"
            assert get_result(connection, f"DELETE FROM {table}") == "DELETE 2"
