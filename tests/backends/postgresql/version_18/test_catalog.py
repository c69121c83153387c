"""The constraints and commands of PostgreSQL 18 that change the meaning of older catalog columns."""

from contextlib import closing

import psycopg
import pytest
from msgspec import structs

from dejima.backends.postgresql.schema.migration_check import record_migration
from dejima.errors import ConfigurationError
from dejima.model.spans import have_conflict
from tests.support.members import Member, define_share

SCHEMA = """CREATE EXTENSION btree_gist;
CREATE TABLE shift (cab int, period int4range, note text, PRIMARY KEY (cab, period WITHOUT OVERLAPS));
INSERT INTO shift VALUES (1, '[0,20)'), (2, '[0,20)');
CREATE TABLE pause (id int PRIMARY KEY, cab int, period int4range,
    FOREIGN KEY (cab, PERIOD period) REFERENCES shift (cab, PERIOD period) INITIALLY DEFERRED);
CREATE TABLE lease (id int PRIMARY KEY, cab int, period int4range, UNIQUE (cab, period WITHOUT OVERLAPS));
CREATE TABLE booking (cab int, period int4range,
    PRIMARY KEY (cab, period WITHOUT OVERLAPS) INITIALLY DEFERRED);
INSERT INTO booking VALUES (7, '[10,20)');
CREATE TABLE driver (license int UNIQUE, name text);
INSERT INTO driver VALUES (NULL, 'first'), (7, 'second');
ALTER TABLE driver ADD NOT NULL license NOT VALID;
CREATE TABLE ride (id int PRIMARY KEY, fare int, note text);
INSERT INTO ride VALUES (1, 50, NULL), (2, 50, 'paid');
ALTER TABLE ride ADD NOT NULL note NOT VALID;
CREATE TABLE quote (id int PRIMARY KEY, distance int, fare int GENERATED ALWAYS AS (distance * 5) STORED,
    due timestamptz CHECK (due > now()) NOT ENFORCED,
    ride_id int CONSTRAINT has_ride REFERENCES ride INITIALLY DEFERRED NOT ENFORCED)"""
SHARE = define_share("pool.ride", "id, fare", "SELECT id, fare FROM ride")


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA, SHARE)) as member:
        yield member


def test_deferred_temporal_key_refuses_an_overlap(member):
    assert member.get_refusal("INSERT INTO booking VALUES (7, '[15,25)')").code == "constraint_violation"
    member.commit_statements(
        "INSERT INTO booking VALUES (7, '[15,25)')",
        "UPDATE booking SET period = '[10,15)' WHERE period @> 10",
    )
    assert member.select_rows("SELECT period::text FROM booking ORDER BY 1") == [("[10,15)",), ("[15,25)",)]


def test_temporal_key_conflicts_only_within_its_other_columns(member):
    first, overlapping, other_cab = (
        member.run_statements(f"INSERT INTO lease VALUES ({values})").locks
        for values in ("1, 1, '[8,16)'", "2, 1, '[12,20)'", "3, 2, '[8,16)'")
    )
    assert have_conflict(first, overlapping)
    assert not have_conflict(first, other_cab)


def test_row_with_a_temporal_primary_key_is_replayed(member):
    member.commit_statements(
        "INSERT INTO shift VALUES (1, '[20,30)'), (3, '[0,5)')", "UPDATE shift SET note = cab"
    )
    member.commit_statements("UPDATE shift SET note = cab + 1", "DELETE FROM shift WHERE cab = 2")
    assert member.select_rows("SELECT note FROM shift ORDER BY 1") == [("2",), ("2",), ("4",)]


def test_temporal_foreign_key_conflicts_with_the_removal_of_a_covering_period(member):
    insertion = member.run_statements("INSERT INTO pause VALUES (1, 1, '[5,6)')")
    deletion = member.run_statements("DELETE FROM shift WHERE cab = 1 AND period = '[0,20)'")
    assert (insertion.steps[0].refusal, deletion.steps[0].refusal) == (None, None)
    assert have_conflict(insertion.locks, deletion.locks)
    member.apply_trial(insertion)
    for sql in ("DELETE FROM shift WHERE cab = 1", "INSERT INTO pause VALUES (2, 1, '[15,25)')"):
        assert member.get_refusal(sql).code == "foreign_key_violation"


def test_migration_cannot_violate_a_temporal_foreign_key(member):
    def run_migration(period):
        config = structs.replace(member.config, migration_sql=f"INSERT INTO pause VALUES (1, 1, '{period}')")
        return record_migration(member.url, member.alliance, config)

    assert [table.name for table in run_migration("[5,6)").changed_tables] == ["pause"]
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        run_migration("[15,25)")


def test_null_under_an_unvalidated_not_null_can_be_filled_in(member):
    member.commit_statements("UPDATE driver SET license = 8 WHERE name = 'first'")
    assert member.select_rows("SELECT license FROM driver ORDER BY 1") == [(7,), (8,)]
    assert member.get_refusal("UPDATE driver SET license = NULL").code == "not_null_violation"


def test_incoming_update_of_a_row_that_violates_an_unvalidated_not_null_is_refused(member):
    def update_fare(ride_id):
        return member.run_incoming(("pool", [("ride", (ride_id,), (ride_id, 50), (ride_id, 60))])).steps[0]

    assert update_fare(2).refusal is None
    assert update_fare(1).refusal.code == "not_null_violation"


def test_constraint_counts_only_while_it_is_enforced(member, connect_directly):
    member.commit_statements("INSERT INTO quote (id, due, ride_id) VALUES (1, '2000-01-01', 9)")
    member.commit_statements("DELETE FROM quote")
    connect_directly().execute("ALTER TABLE quote ALTER CONSTRAINT has_ride ENFORCED")
    assert member.get_refusal("INSERT INTO quote (id, ride_id) VALUES (1, 9)").code == "schema_changed"


def test_direct_change_of_a_generation_expression_stops_writes(member, connect_directly):
    connect_directly().execute("ALTER TABLE quote ALTER fare SET EXPRESSION AS (distance * 6)")
    assert member.get_refusal("INSERT INTO quote (id) VALUES (1)").code == "schema_changed"
    assert "a generated column of table quote" in member.database.get_problem()


def test_virtual_generated_column_is_refused(postgresql_url):
    with pytest.raises(ConfigurationError, match="table quote has a VIRTUAL generated column"):
        Member(postgresql_url, "CREATE TABLE quote (id int, fare int GENERATED ALWAYS AS (id * 5))")
