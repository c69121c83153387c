"""A CHECK constraint that a trial passes must also pass when its commit is applied."""

import psycopg
import pytest
from psycopg.rows import namedtuple_row

from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.config.model import PeerConfig
from dejima.errors import ConfigurationError

SCHEMA = """CREATE TABLE zone (id int);
CREATE TABLE ride (at timestamptz, day date, age int, name text, random int, "user" text);
CREATE FUNCTION is_future(timestamptz) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > now()';
CREATE FUNCTION is_open(timestamptz) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN is_future($1); END';
CREATE FUNCTION is_zone(int) RETURNS bool RETURN $1 IN (SELECT id FROM zone);
CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE plpgsql
    AS 'DECLARE zone int := $1; BEGIN RETURN zone % 2 = 0; END';"""
LASTING_CONDITIONS = (
    *("at <= now()", "now() + interval '1 day' > at OR age > 1", "NOT at > CURRENT_TIMESTAMP(3)"),
    *("day <= CURRENT_DATE - 18", "age(day) >= interval '18 years'", "now() - at >= interval '0'"),
    *("age <= extract(year FROM now()) + 1", "day <= (now() AT TIME ZONE 'UTC')::date", "is_even(age)"),
    *("age(at, day) < interval '1 day'", "name IN ('now', 'today')", "age < date_part('year', now())"),
    *("CASE WHEN age > 0 THEN at <= now() ELSE true END", "(at <= now()) IS NOT FALSE", "random > 0"),
    'name <> "user"',
)
EXPIRING_CONDITIONS = (
    *("name = session_user", "at > pg_postmaster_start_time()", "(at <= now()) IS NOT TRUE"),
    *("now() - at < interval '1s'", "age(at) < interval '1 day'", "NOT at < now()", "day <> CURRENT_DATE"),
    *("at::time <= now()::time", "age <= extract(hour FROM now())", "tstzrange(now(), NULL) @> at"),
    *("CASE WHEN at < now() THEN age > 0 END", "at BETWEEN now() AND 'infinity'", "name = current_user"),
    *("is_open(at)", "is_zone(age)", "at > 'now'::text::timestamptz", "LOCALTIMESTAMP < day"),
)


@pytest.fixture(scope="module")
def read_schema(create_postgresql_database):
    def read_schema(sql):
        with connection.transaction(force_rollback=True):
            connection.execute(sql)
            return MemberSchema(connection, PeerConfig("fleet", "peer.toml", (), None))

    url = create_postgresql_database()
    with psycopg.connect(url, autocommit=True, row_factory=namedtuple_row) as connection:
        connection.execute(f"{SCHEMA} SET jit = off")
        yield read_schema


@pytest.mark.parametrize("condition", LASTING_CONDITIONS)
def test_check_that_stays_true_is_accepted(read_schema, condition):
    assert read_schema(f"ALTER TABLE ride ADD CHECK ({condition})").tables["ride"].constraints


@pytest.mark.parametrize("condition", EXPIRING_CONDITIONS)
def test_check_that_can_become_false_is_refused(read_schema, condition):
    with pytest.raises(ConfigurationError, match="constraint expiring can pass at a write"):
        read_schema(f"ALTER TABLE ride ADD CONSTRAINT expiring CHECK ({condition})")


def test_check_of_a_nested_domain_is_refused(read_schema):
    with pytest.raises(ConfigurationError, match="future_check can pass"):
        read_schema(
            "CREATE DOMAIN future AS date CHECK (VALUE > now()); CREATE DOMAIN due AS future;"
            "CREATE TYPE stop AS (days due[]); ALTER TABLE ride ADD stop stop"
        )
