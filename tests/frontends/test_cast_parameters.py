"""At a SQLite member, the cast of a parameter determines the type of a column that is computed from it."""

import asyncio
from decimal import Decimal

import asyncpg

from tests.support.alliances import create_item_alliance


def test_fractional_cast_widens_an_integer_expression(start_alliance):
    url = start_alliance(create_item_alliance("ab")).manifest.peers["a"].sql_url
    cases = [
        ("id * $1::float8", 1.5),
        ("coalesce(nullif(id, 1), $1::float8)", 1.5),
        ("id * $1::numeric", Decimal("1.5")),
        ("id * $1::bigint", 2),
    ]

    async def check_results():
        connection = await asyncpg.connect(url)
        try:
            for expression, value in cases:
                result = await connection.fetchval(f"SELECT {expression} FROM item WHERE id = 1", value)
                assert (type(result), result) == (type(value), value)
        finally:
            await connection.close()

    asyncio.run(check_results())
