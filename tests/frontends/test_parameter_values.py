"""A parameter has the same type and the same errors at a SQLite member and at a PostgreSQL member."""

import asyncio
from datetime import date
from decimal import Decimal

import asyncpg

from tests.frontends.test_value_meaning import cluster, url  # noqa: F401


def test_postgresql_query_with_a_malformed_parameter_is_invalid(cluster):  # noqa: F811
    body = {"sql": "SELECT id FROM entry WHERE id = :id", "parameters": {"id": "abc"}}
    assert cluster.send_request("b", "POST", "/v1/query", json=body).json()["status"] == "invalid"


def test_selected_parameter_has_the_type_of_its_cast(url):  # noqa: F811
    sql = "SELECT $1::int, ($2::bool) AS flag, $3::date, $4::numeric, $5::bytea, $6::text, $7::bigint"
    values = 1, True, date(2027, 1, 8), Decimal("1.5"), b"\xff", "1", 2**40

    async def fetch_row():
        driver_connection = await asyncpg.connect(url)
        try:
            return await driver_connection.fetchrow(sql, *values)
        finally:
            await driver_connection.close()

    assert repr(tuple(asyncio.run(fetch_row()))) == repr(values)
