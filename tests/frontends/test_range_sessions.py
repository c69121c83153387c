"""A session that has read or deleted a range blocks the writes of that range, and no others."""

import asyncio
from contextlib import ExitStack, closing
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from uuid import UUID

import asyncpg
import psycopg
import pytest
from psycopg.pq import ExecStatus
from psycopg.types.numeric import Float4

from tests.support.alliances import create_item_alliance

SCHEMA = """CREATE TABLE trip (id INTEGER PRIMARY KEY, status TEXT, fare NUMERIC, started_at TIMESTAMPTZ);
CREATE INDEX trip_by_time ON trip (status, started_at); CREATE INDEX trip_by_fare ON trip (fare);
INSERT INTO trip VALUES (1, 'done', 1.5, '2024-01-01T00:00:00+00:00');"""
LABEL_SCHEMA = """CREATE TABLE label (id BIGINT PRIMARY KEY, code TEXT UNIQUE, created_at TIMESTAMPTZ);
CREATE INDEX label_by_time ON label (created_at);
CREATE TABLE shift (code TEXT, day DATE, PRIMARY KEY (code, day));"""
LIMIT = datetime(2024, 6, 1, tzinfo=UTC)
INSIDE = "INSERT INTO trip VALUES (2, 'done', 2.25, '2024-05-31T23:00:00+00:00')"
OUTSIDE = "INSERT INTO trip VALUES (30, 'done', 2.75, '2999-01-01T00:00:00+00:00')"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = "postgresql"
    for peer in "ab":
        alliance.schemas[peer] += SCHEMA
    alliance.schemas["b"] += LABEL_SCHEMA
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


def is_label_blocked(connect, values):
    return is_blocked(connect("b"), f"INSERT INTO label VALUES ({values})")


@pytest.mark.parametrize(
    ("types", "condition", "argument", "values"),
    [
        ("", "code = $1", "007", "1, '7', NULL"),
        ("(text)", "code <= $1", "007", "1, '7', NULL"),
        ("(int)", "code = CAST($1 AS text)", "007", "1, '7', NULL"),
        ("(double precision)", "id = $1", "9007199254740993", "9007199254740992, '', NULL"),
        ("(double precision)", "code = CAST($1 AS text)", "1000000000000000", "1, '1e+15', NULL"),
        ("(name)", "code = $1", "7" * 64, f"1, '{'7' * 63}', NULL"),
    ],
)
def test_lock_covers_a_converted_argument_of_execute(connect, types, condition, argument, values):
    reader = connect("b")
    reader.execute(f"PREPARE p{types} AS SELECT id FROM label WHERE {condition}")
    reader.execute(f"EXECUTE p({argument})")
    assert is_label_blocked(connect, values)


@pytest.mark.parametrize(
    ("type_name", "condition", "argument", "values"),
    [
        ("real", "id = $1", "16777217", "16777216, '', NULL"),
        ("real", "id >= $1", "16777217", "16777216, '', NULL"),
        ("date", "created_at >= $1", "2024-06-01 12:00Z", "1, '', '2024-06-01 11:00Z'"),
        ("int4", "code = CAST($1 AS text)", "007", "1, '7', NULL"),
        ("int4", "code <= CAST($1 AS text)", "+7", "1, '7', NULL"),
        ("numeric", "code = CAST($1 AS text)", "1e1", "1, '10', NULL"),
        ("uuid", "code = CAST($1 AS text)", "A" * 32, f"1, '{UUID('a' * 32)}', NULL"),
    ],
)
@pytest.mark.parametrize("is_sql_prepare", [True, False], ids=["prepare", "parse"])
def test_lock_covers_a_converted_argument_of_bind(
    connect, is_sql_prepare, type_name, condition, argument, values
):
    reader, sql = connect("b"), f"SELECT id FROM label WHERE {condition}"
    reader.execute(f"PREPARE p({type_name}) AS {sql}" if is_sql_prepare else "SELECT 1")
    if not is_sql_prepare:
        reader.pgconn.prepare(b"p", sql.encode(), [psycopg.postgres.types[type_name].oid])
    assert reader.pgconn.exec_prepared(b"p", [argument.encode()]).status == ExecStatus.TUPLES_OK
    assert is_label_blocked(connect, values)


@pytest.mark.parametrize("uses_bind", [True, False], ids=["bind", "execute"])
@pytest.mark.parametrize(("types", "column"), [("", "id"), ("(bigint)", "id"), ("(text)", "code")])
def test_exact_argument_of_a_prepared_statement_locks_only_its_key(connect, uses_bind, types, column):
    reader = connect("b")
    reader.execute(f"PREPARE p{types} AS SELECT id FROM label WHERE {column} = $1")
    if uses_bind:
        assert reader.pgconn.exec_prepared(b"p", [b"7"]).status == ExecStatus.TUPLES_OK
    else:
        reader.execute("EXECUTE p(7)")
    assert [is_label_blocked(connect, f"{key}, '{key}', NULL") for key in (7, 8)] == [True, False]


@pytest.mark.parametrize(
    ("date_style", "condition", "type_oid", "argument", "code"),
    [
        ("ISO", "id <> $1 AND code = CAST($1 AS text)", 0, "007", "7"),
        ("ISO", "code = ANY(CAST($1 AS text[]))", psycopg.postgres.types["int4"].array_oid, "{007}", "7"),
        ("German", "code = CAST($1 AS text)", psycopg.postgres.types["date"].oid, "2024-06-01", "01.06.2024"),
    ],
    ids=["inferred_type", "array", "date_style"],
)
def test_lock_covers_a_parameter_that_is_cast_from_another_type_to_text(
    connect, date_style, condition, type_oid, argument, code
):
    reader, sql = connect("b"), f"SELECT id FROM label WHERE {condition}"
    reader.execute(f"SET DateStyle = {date_style}")
    result = reader.pgconn.exec_params(sql.encode(), [argument.encode()], [type_oid])
    assert result.status == ExecStatus.TUPLES_OK
    assert is_label_blocked(connect, f"1, '{code}', NULL")


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("code = %s::VARCHAR AND day = %b::DATE", ["007", date(2024, 6, 1)]),
        ("code = %b::VARCHAR AND day = %t::DATE", ["007", date(2024, 6, 1)]),
        ("code = %s AND day = %s", ["007", "2024-06-01"]),
        ("code = %(c)s::VARCHAR AND %(c)s::VARCHAR <> '' AND day = '2024-06-01'", {"c": "007"}),
        ("code = ANY(%t::text[]) AND day = ANY(%t)", [["007", "x"], [date(2024, 6, 1)]]),
    ],
    ids=["binary_date", "text_date", "untyped", "repeated_cast", "arrays"],
)
def test_ordinary_parameters_lock_only_their_key(connect, condition, parameters):
    connect("b").execute(f"SELECT code FROM shift WHERE {condition}", parameters)
    keys = ["'007', '2024-06-01'", "'7', '2024-06-01'", "'007', '2024-06-02'"]
    blocked = [is_blocked(connect("b"), f"INSERT INTO shift VALUES ({key})") for key in keys]
    assert blocked == [True, False, False]


def test_lock_covers_a_string_that_is_cast_twice(connect):
    connect("b").execute("SELECT id FROM label WHERE code = CAST(CAST('007' AS int) AS text)")
    assert is_label_blocked(connect, "1, '7', NULL")


@pytest.mark.parametrize("path", ["parse_and_bind", "unnamed", "named", "sql_bind", "sql_execute"])
@pytest.mark.parametrize(
    ("first_use", "blocked_keys"), [("CAST(id AS real) = $1", [True, True]), ("id >= $1", [False, True])]
)
def test_lock_covers_an_untyped_parameter_that_another_use_rounds(connect, path, first_use, blocked_keys):
    reader, sql = connect("b"), f"SELECT id FROM label WHERE {first_use} AND id = $1"
    name = b"" if path == "unnamed" else b"p"
    reader.execute(f"PREPARE p AS {sql}" if path.startswith("sql") else "SELECT 1")
    for _ in range(2):  # The second transaction has the cached types.
        if path == "parse_and_bind":
            result = reader.pgconn.exec_params(sql.encode(), [b"16777217"])
        elif path == "sql_execute":
            result = reader.pgconn.exec_(b"EXECUTE p(16777217)")
        else:
            if path != "sql_bind":
                reader.execute("DEALLOCATE ALL")
                reader.pgconn.prepare(name, sql.encode())
            result = reader.pgconn.exec_prepared(name, [b"16777217"])
        assert result.status == ExecStatus.TUPLES_OK
        assert [is_label_blocked(connect, f"{key}, '', NULL") for key in (16777216, 16777217)] == blocked_keys
        reader.execute("COMMIT; BEGIN")


def test_invalid_statement_with_a_repeated_parameter_has_the_servers_error(connect):
    with pytest.raises(psycopg.errors.UndefinedColumn):
        connect("b").execute("SELECT id FROM label WHERE code = %(c)s OR missing = %(c)s", {"c": "a"})
