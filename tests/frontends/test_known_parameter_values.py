"""Parameters that a member misreads."""

import asyncio

import asyncpg
import pytest

from tests.frontends.test_value_meaning import cluster, url  # noqa: F401


def mark_sqlite_failure(reason):
    sqlite = pytest.param("a", id="sqlite", marks=pytest.mark.xfail(strict=True, reason=reason))
    return pytest.mark.parametrize("url", [sqlite, pytest.param("b", id="postgresql")], indirect=True)


@pytest.mark.xfail(strict=True, reason="A query's data errors get the status of a write's")
def test_postgresql_query_with_a_malformed_parameter_is_invalid(cluster):  # noqa: F811
    body = {"sql": "SELECT id FROM entry WHERE id = :id", "parameters": {"id": "abc"}}
    assert cluster.send_request("b", "POST", "/v1/query", json=body).json()["status"] == "invalid"


@mark_sqlite_failure("The description of a result column ignores the `::` cast of a parameter")
def test_selected_parameter_has_the_type_of_its_cast(url):  # noqa: F811
    async def fetch_value():
        driver_connection = await asyncpg.connect(url)
        try:
            return await driver_connection.fetchval("SELECT $1::int", 1)
        finally:
            await driver_connection.close()

    assert asyncio.run(fetch_value()) == 1
