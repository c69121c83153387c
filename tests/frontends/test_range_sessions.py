"""A session that has read or deleted a range blocks the writes of that range, and no others."""

import asyncio
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from psycopg.types.numeric import Float4

from tests.support.alliances import create_item_alliance

SCHEMA = """CREATE TABLE trip (id INTEGER PRIMARY KEY, status TEXT, fare NUMERIC, started_at TIMESTAMPTZ);
CREATE INDEX trip_by_time ON trip (status, started_at); CREATE INDEX trip_by_fare ON trip (fare);
INSERT INTO trip VALUES (1, 'done', 1.5, '2024-01-01T00:00:00+00:00');"""
LIMIT = datetime(2024, 6, 1, tzinfo=UTC)
INSIDE = "INSERT INTO trip VALUES (2, 'done', 2.25, '2024-05-31T23:00:00+00:00')"
OUTSIDE = "INSERT INTO trip VALUES (30, 'done', 2.75, '2999-01-01T00:00:00+00:00')"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = "postgresql"
    for peer in "ab":
        alliance.schemas[peer] += SCHEMA
    return start_module_alliance(alliance)


@pytest.fixture
def connect(cluster):
    with ExitStack() as stack:
        yield lambda peer: stack.enter_context(closing(psycopg.connect(cluster.manifest.peers[peer].sql_url)))


def is_blocked(connection, sql):
    try:
        connection.execute("SET lock_timeout = 50")
        connection.execute(sql)
    except psycopg.errors.LockNotAvailable:
        return True
    finally:
        connection.rollback()
    return False


@pytest.mark.parametrize(
    ("peers", "condition", "parameters"),
    [
        ("ab", "id < %s", [30]),
        ("ab", "started_at < %s", [LIMIT]),
        ("ab", "started_at < %t AND status = %s", [LIMIT, "done"]),
        ("ab", "started_at BETWEEN '2024-01-01T00:00:00+00:00' AND '2024-06-01T00:00:00+00:00'", []),
        ("ab", "fare <= %s", [Decimal("2.5")]),
        ("ab", "fare <= %b", [2.5]),
        ("a", "started_at < datetime('now', '-30 days')", []),
        ("b", "fare <= %b", [Decimal("2.5")]),
        ("b", "started_at < %s", [LIMIT.replace(tzinfo=None)]),
        ("b", "started_at < %s", [LIMIT.date()]),
        ("b", "started_at < now() - interval '30 days'", []),
        ("b", "started_at < now() - %b", [timedelta(days=30, microseconds=1)]),
    ],
)
@pytest.mark.parametrize(
    "statement",
    ["SELECT count(*) FROM trip WHERE {}", "DELETE FROM trip WHERE {}"],
)
def test_open_range_blocks_only_its_own_rows(connect, peers, statement, condition, parameters):
    for peer in peers:
        reader, writer = connect(peer), connect(peer)
        reader.execute(statement.format(condition), parameters)
        assert [is_blocked(writer, sql) for sql in (INSIDE, OUTSIDE)] == [True, False], peer


@pytest.mark.parametrize("peer", "ab")
@pytest.mark.parametrize("second_clause", ["id = 1 FOR SHARE", "fare > 1 FOR UPDATE", "fare <> 0 FOR SHARE"])
def test_range_that_is_locked_for_update_blocks_other_locking_clauses(connect, peer, second_clause):
    reader, other = connect(peer), connect(peer)
    reader.execute("SELECT id FROM trip WHERE id < 30 FOR UPDATE")
    assert is_blocked(other, f"SELECT id FROM trip WHERE {second_clause}")
    assert not is_blocked(other, OUTSIDE)


def test_parameters_of_inferred_types_limit_a_range(cluster, connect):
    async def list_blocked_writes():
        reader, writer = await asyncpg.connect(cluster.manifest.peers["b"].sql_url), connect("b")
        async with reader.transaction():
            await reader.fetch("SELECT id FROM trip WHERE started_at < $1", LIMIT)
            are_blocked = [is_blocked(writer, sql) for sql in (INSIDE, OUTSIDE)]
        await reader.close()
        return are_blocked

    assert asyncio.run(list_blocked_writes()) == [True, False]


def test_prepared_literal_of_an_earlier_time_zone_is_still_covered(connect):
    reader, writer = connect("b"), connect("b")
    sql = "SELECT id FROM trip WHERE started_at < '2024-06-01'"
    reader.execute(sql, prepare=True)
    reader.execute("SET TIME ZONE 'Asia/Tokyo'")
    reader.commit()
    reader.execute(sql, prepare=True)
    assert is_blocked(writer, INSIDE)


def test_setting_the_current_time_zone_keeps_computed_limits(connect):
    reader, writer = connect("b"), connect("b")
    reader.execute(f"SET TIME ZONE '{reader.info.parameter_status('TimeZone')}'")
    reader.execute("SELECT id FROM trip WHERE started_at < now()")
    assert [is_blocked(writer, sql) for sql in (INSIDE, OUTSIDE)] == [True, False]


def test_cast_of_a_real_parameter_to_numeric_covers_the_rounded_limit(connect):
    reader, writer = connect("b"), connect("b")
    reader.execute("SELECT id FROM trip WHERE fare >= CAST(%b AS numeric)", [Float4(2.2)])
    assert is_blocked(writer, "INSERT INTO trip VALUES (2, 'done', 2.2, NULL)")
    assert not is_blocked(writer, "INSERT INTO trip VALUES (2, 'done', 2.1, NULL)")


@pytest.mark.parametrize(
    ("statements", "values"),
    [
        ("PREPARE p(real) AS {} fare >= $1; EXECUTE p(16777217)", "16777216, NULL"),
        ("SET extra_float_digits = -14; {} fare >= CAST(1.6 AS float8) + 0", "1.7, NULL"),
        (
            "PREPARE p AS {} started_at < timestamptz '2024-06-01 00:00Z' + interval '-1 2:00:00';"
            "SET IntervalStyle = sql_standard; EXECUTE p",
            "1, '2024-05-31 01:00Z'",
        ),
        (
            "DECLARE c CURSOR FOR {} started_at < date '2024-06-01';"
            "SET TIME ZONE 'America/New_York'; FETCH ALL c",
            "1, '2024-06-01 03:00Z'",
        ),
    ],
    ids=["declared_type", "float_digits", "interval_style", "cursor_zone"],
)
def test_range_covers_a_limit_that_the_session_reads_differently(connect, statements, values):
    reader, writer = connect("b"), connect("b")
    for sql in statements.format("SELECT id FROM trip WHERE").split(";"):
        reader.execute(sql)
    assert is_blocked(writer, f"INSERT INTO trip VALUES (2, 'done', {values})")
