"""A CHECK that depends on a time zone must not fail after the commit is decided."""

from contextlib import closing
from datetime import UTC, datetime, timedelta

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import ITEM_VIEW, AllianceBuilder, create_item_schema
from tests.support.members import Member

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


def define_time_zone(end_time):
    """Return a POSIX time zone whose daylight saving time ends at `end_time`."""
    local_time = end_time + timedelta(hours=1)
    day = local_time.timetuple().tm_yday - 1
    return f"STD0DST,{(day + 180) % 365},{day}/{local_time:%H:%M}"


@pytest.mark.parametrize(
    ("column_type", "limit"),
    [
        ("timestamp", "LOCALTIMESTAMP(3)"),
        ("timestamp", "now()::timestamp"),
        ("timestamp", "(CURRENT_TIMESTAMP AT TIME ZONE '{zone}')"),
        ("timestamptz", "now() + interval '1 day'"),
    ],
)
def test_row_that_violates_a_check_once_the_local_time_goes_back_is_refused(
    create_postgresql_database, column_type, limit
):
    zone = define_time_zone(datetime.now(UTC) + timedelta(minutes=20))
    with psycopg.connect(url := create_postgresql_database()) as connection:
        peer_zone = "UTC" if "{zone}" in limit else zone
        connection.execute(f"ALTER DATABASE \"{connection.info.dbname}\" SET TimeZone = '{peer_zone}'")
    limit = limit.format(zone=zone)
    schema = f"""CREATE TABLE event (at {column_type} CHECK (at <= {limit} AND at::text <> 'now()'));
        CREATE DOMAIN past AS {column_type} CHECK (VALUE <= {limit}); CREATE TABLE visit (times past[])"""
    with closing(Member(url, schema)) as member:
        for sql in ("INSERT INTO event VALUES ({})", "INSERT INTO visit VALUES (ARRAY[{}])"):
            assert member.get_refusal(sql.format(f"{limit} - interval '1 minute'")).code == "check_violation"
            member.commit_statements(sql.format(f"{limit} - interval '2 hours'"), sql.format("NULL::past"))
