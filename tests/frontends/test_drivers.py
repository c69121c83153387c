"""Unmodified PostgreSQL clients, and the Python client, on a real cluster."""

import asyncio
import io
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import asyncpg
import psycopg
import pytest
import sqlalchemy
from sqlalchemy import orm
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

from dejima.client import Client, RejectedError
from tests.frontends.taxi_alliance import (
    BOOK_SQL,
    BROKEN_VEHICLE_ID,
    create_taxi_alliance,
    get_booked_ids,
    reset_tables,
)
from tests.support.clusters import run_command, wait_until

NODE_DIRECTORY = Path(__file__).parent / "node"
ACCOUNT = UUID("12345678-0000-4000-8000-00000000abcd")
SAMPLE_ROW = (
    *(2**63 - 1, 0.1, Decimal("-12345.678"), "é'\\ $1 :a; 🚕", True, b"\0\xff\\"),
    *(date(1999, 12, 31), datetime(2030, 3, 31, 1, 30, 0, 123456, UTC), ACCOUNT, '{"a": [1]}', 1),
)
ENDLESS_SQL = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n"


class Model(orm.DeclarativeBase):
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)


class Vehicle(Model):
    __tablename__ = "vehicle"
    status: orm.Mapped[str]


class Rider(Model):
    __tablename__ = "rider"
    name: orm.Mapped[str]
    account: orm.Mapped[UUID]
    is_active: orm.Mapped[bool]


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def module_cluster(request, start_module_alliance):
    return start_module_alliance(create_taxi_alliance(request.param))


@pytest.fixture
def cluster(module_cluster):
    reset_tables(module_cluster)
    return module_cluster


@pytest.fixture
def url(cluster):
    return cluster.manifest.peers["app"].sql_url


@pytest.fixture
def connection(url):
    with psycopg.connect(url, autocommit=True) as connection:
        yield connection


def uses_sqlite(cluster):
    return cluster.manifest.peers["app"].database_url.startswith("sqlite")


def run_program(*command, script=""):
    process = subprocess.run(command, input=script, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    return process


@pytest.mark.skipif(not shutil.which("psql"), reason="needs psql")
def test_psql(cluster, url):
    script = (
        f"{BOOK_SQL}1 RETURNING id, status;\n{BOOK_SQL}{BROKEN_VEHICLE_ID};\nBEGIN;\n{BOOK_SQL}2;\nCOMMIT;\n"
        "COPY vehicle (id, status) FROM STDIN CSV HEADER;\nid,status\n20,booked\n\\.\n"
    )
    process = run_program("psql", "-XAt", url, script=script)

    assert process.stdout.splitlines() == ["1|booked", "UPDATE 1", "BEGIN", "UPDATE 1", "COMMIT", "COPY 1"]
    assert "out of service" in process.stderr and "peer=fleet" in process.stderr
    assert get_booked_ids(cluster) == [1, 2, 20]


@pytest.mark.skipif(not shutil.which("pgbench"), reason="needs pgbench")
@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
def test_pgbench_loses_no_update(cluster, url, mode):
    command = ["pgbench", "-n", "-f-", f"-M{mode}", "-c3", "-t5", "--max-tries=1000", url]
    script = (
        "\\set id random(1, 2)\nBEGIN;\nSELECT trip_count FROM vehicle WHERE id = :id \\gset\n"
        "UPDATE vehicle SET trip_count = :trip_count + 1 WHERE id = :id;\nEND;\n"
    )
    run_program(*command, script=script)
    rejected = subprocess.run(
        command, input=f"{BOOK_SQL}{BROKEN_VEHICLE_ID};", capture_output=True, text=True
    )

    assert cluster.query_rows("fleet", "SELECT sum(trip_count) FROM vehicle") == [(15,)]
    assert "out of service" in rejected.stderr


def test_psycopg(cluster, url):
    with psycopg.connect(url) as connection:
        connection.cursor().executemany(BOOK_SQL + "%s", [[1], [2]])
        assert connection.execute(
            "SELECT count(*) FROM vehicle WHERE status = %s", ["booked"]
        ).fetchone() == (2,)
        assert get_booked_ids(cluster) == []
        connection.commit()
        connection.execute(BOOK_SQL + "3")
        connection.execute(BOOK_SQL + "%s", [BROKEN_VEHICLE_ID])
        with pytest.raises(psycopg.IntegrityError, match="out of service"):
            connection.commit()
        connection.execute(BOOK_SQL + "4")
        connection.rollback()
    assert get_booked_ids(cluster) == [1, 2]


def test_asyncpg(cluster, url):
    async def book_vehicles():
        async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
            await pool.executemany(BOOK_SQL + "$1", [[1], [2]])
            with pytest.raises(asyncpg.IntegrityConstraintViolationError, match="out of service"):
                await pool.executemany(BOOK_SQL + "$1", [[3], [BROKEN_VEHICLE_ID]])
            async with pool.acquire() as connection, connection.transaction():
                sql = "UPDATE vehicle SET status = $1, trip_count = trip_count + $2 WHERE id = $3"
                assert await connection.fetchval(f"{sql} RETURNING trip_count", "booked", 5, 4) == 5
                cursor = connection.cursor("SELECT id FROM vehicle ORDER BY id LIMIT $1", 5, prefetch=2)
                assert [row["id"] async for row in cursor] == [1, 2, 3, 4, 5]
            sql = "SELECT count(*), max(v.id) + 1, min(status) FROM vehicle v WHERE id BETWEEN $1 AND $2"
            assert tuple(await pool.fetchrow(sql, 2, 4)) == (3, 5, "booked")

    asyncio.run(book_vehicles())
    assert get_booked_ids(cluster) == [1, 2, 4]


def use_orm_session(session):
    riders = [Rider(name=name, account=ACCOUNT, is_active=name == "b") for name in "abc"]
    session.add_all(riders)
    session.get(Vehicle, 1, with_for_update=True).status = "booked"
    session.commit()
    query = sqlalchemy.select(Rider).where(Rider.is_active, Rider.account == ACCOUNT).limit(5)
    assert session.scalars(query).all() == [riders[1]]
    assert [(rider.name, rider.account) for rider in riders] == [(name, ACCOUNT) for name in "abc"]
    session.get(Vehicle, BROKEN_VEHICLE_ID).status = "booked"
    with pytest.raises(sqlalchemy.exc.IntegrityError, match="out of service"):
        session.commit()


def test_sqlalchemy_orm_on_psycopg(cluster, url):
    engine = sqlalchemy.create_engine(url.replace("://", "+psycopg://"), pool_pre_ping=True)
    with orm.Session(engine) as session:
        use_orm_session(session)
    engine.dispose()
    assert get_booked_ids(cluster) == [1]


def test_sqlalchemy_orm_on_asyncpg(cluster, url):
    async def use_engine():
        engine = create_async_engine(url.replace("://", "+asyncpg://"), pool_pre_ping=True)
        async with AsyncSession(engine) as session:
            await session.run_sync(use_orm_session)
        await engine.dispose()

    asyncio.run(use_engine())
    assert get_booked_ids(cluster) == [1]


@pytest.mark.skipif(
    not (NODE_DIRECTORY / "node_modules").exists(), reason="needs `npm install` in tests/frontends/node"
)
def test_node_postgres(cluster, url):
    run_program("node", NODE_DIRECTORY / "book.js", url)
    assert get_booked_ids(cluster) == [1, 2]


def test_python_client_and_change_feed(cluster):
    app, fleet = (cluster.manifest.peers[name] for name in ("app", "fleet"))
    with Client(app.http_url, app.token) as app_client, Client(fleet.http_url, fleet.token) as fleet_client:
        feed = fleet_client.stream_changes(cluster.get_status("fleet")["position"])
        for vehicle_id in (1, 2):
            with pytest.raises(RejectedError, match="out of service"):
                app_client.execute_statement(BOOK_SQL + ":id", {"id": BROKEN_VEHICLE_ID})
            result = app_client.execute_statement(BOOK_SQL + ":id", {"id": vehicle_id})
            commit = next(feed)
            assert commit.transaction_id == result.transaction_id
            assert [change.new for change in commit.changes] == [
                {"id": vehicle_id, "status": "booked", "trip_count": 0}
            ]


def test_status_command_reports_a_healthy_cluster(cluster):
    process = run_command("status", cluster.directory)
    assert (process.returncode, process.stdout.count("ready")) == (0, 3)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_every_type_round_trips_in_psycopg(connection, placeholder):
    row = (*SAMPLE_ROW[:-2], psycopg.types.json.Json({"a": [1]}), 1)
    connection.execute(f"INSERT INTO sample VALUES ({', '.join([placeholder] * len(row))})", row)

    rows = connection.execute("SELECT * FROM sample", binary=placeholder == "%b").fetchall()
    assert rows == [(*SAMPLE_ROW[:-2], {"a": [1]}, 1)]


def test_every_type_round_trips_in_asyncpg_and_binary_copy(url):
    rows = [SAMPLE_ROW, (*SAMPLE_ROW[:-1], 2), (*[None] * 10, 3)]

    async def store_rows():
        connection = await asyncpg.connect(url)
        await connection.execute(
            f"INSERT INTO sample VALUES ({', '.join(f'${n + 1}' for n in range(11))})", *rows[0]
        )
        await connection.copy_records_to_table("sample", records=rows[1:2])
        await connection.copy_to_table("sample", source=io.BytesIO(b"3\n"), columns=["id"], format="csv")
        assert list(map(tuple, await connection.fetch("SELECT * FROM sample ORDER BY id"))) == rows
        await connection.close()

    asyncio.run(store_rows())


@pytest.mark.parametrize(
    ("options", "data"),
    [
        ("", '1\t\\N\n2\t\n3\ta"\\n;\\\\\n'),
        ("(FORMAT csv, DELIMITER ';')", '\ufeff1;\r\n2;""\r\n3;"a""\n;\\"'),
    ],
)
def test_copy_distinguishes_null_from_empty_text(cluster, connection, options, data):
    if not uses_sqlite(cluster):
        data = data.removeprefix("\ufeff")  # PostgreSQL refuses a byte-order mark.
    with connection.cursor().copy(f"COPY rider (id, name) FROM STDIN {options}") as copy:
        for character in data:
            copy.write(character)
    assert connection.execute("SELECT name FROM rider ORDER BY id").fetchall() == [
        (None,),
        ("",),
        ('a"\n;\\',),
    ]


def test_copy_is_atomic(cluster, connection):
    def copy_vehicles(vehicle_ids):
        with connection.cursor().copy("COPY vehicle (id, status) FROM STDIN") as copy:
            for vehicle_id in vehicle_ids:
                copy.write_row([vehicle_id, "booked"])

    new_ids = list(range(100, 700))
    with pytest.raises(psycopg.errors.UniqueViolation):
        copy_vehicles([*new_ids, 1])
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match=r"(row|line) 601"):
        copy_vehicles([*new_ids, "x"])
    assert get_booked_ids(cluster) == []
    copy_vehicles(new_ids)
    assert get_booked_ids(cluster) == new_ids
    assert len(connection.execute("SELECT * FROM vehicle WHERE id >= 100").fetchall()) == 600


def test_savepoint_undoes_only_later_statements(cluster, connection):
    with connection.transaction():
        connection.execute(BOOK_SQL + "1")
        with pytest.raises(psycopg.errors.NotNullViolation), connection.transaction():
            connection.execute(BOOK_SQL + "2")
            connection.execute("UPDATE vehicle SET status = NULL WHERE id = 3")
        connection.execute(BOOK_SQL + "4")
    assert get_booked_ids(cluster) == [1, 4]


def test_failed_transaction_cannot_commit(cluster, connection):
    connection.execute(f"BEGIN; {BOOK_SQL}1")
    with pytest.raises(psycopg.ProgrammingError):
        connection.execute("DELETE FROM missing_table")
    with pytest.raises(psycopg.errors.InFailedSqlTransaction):
        connection.execute(BOOK_SQL + "2")

    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert get_booked_ids(cluster) == []


def test_lost_conflict_is_a_serialization_failure(cluster, connection):
    with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(BOOK_SQL + "1")
        cluster.commit_transaction("fleet", "UPDATE vehicle SET status = 'repair' WHERE id = 1")
    assert get_booked_ids(cluster) == []


def test_idempotency_key_applies_to_one_transaction(connection):
    sql = "UPDATE vehicle SET trip_count = trip_count + 1 WHERE id = 1 RETURNING trip_count"
    for _ in range(2):
        connection.execute("SELECT set_config('dejima.idempotency_key', %s, false)", ["it's"])
        assert connection.execute(sql).fetchone() == (1,)

    assert connection.execute(sql).fetchone() == (2,)
    assert connection.execute("SELECT dejima_outcome('it''s')").fetchone() == ("committed",)


def test_cancel_request_stops_a_query(cluster, connection):
    def has_queued_queries(count):
        if not uses_sqlite(cluster):
            sql = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ '^WITH.* n$'"
            return cluster.query_database("app", sql) == [(count,)]
        return f"dejima_queued_queries {count}" in cluster.send_request("app", "GET", "/metrics").text

    connection.execute("SET statement_timeout = 0")
    with ThreadPoolExecutor() as pool:
        query = pool.submit(connection.execute, ENDLESS_SQL)
        wait_until(lambda: has_queued_queries(1))
        connection.cancel()

    assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    wait_until(lambda: has_queued_queries(0))
    assert connection.execute("SELECT 1").fetchone() == (1,)
