"""Parameters that a member misreads."""

import asyncio
from datetime import time

import asyncpg
import psycopg
import pytest

from tests.frontends.test_value_meaning import KEY, cluster, connection, url  # noqa: F401


def mark_sqlite_failure(reason):
    sqlite = pytest.param("a", id="sqlite", marks=pytest.mark.xfail(strict=True, reason=reason))
    return pytest.mark.parametrize("url", [sqlite, pytest.param("b", id="postgresql")], indirect=True)


@mark_sqlite_failure("A parameter in a derived table does not take the stored key's spelling")
def test_time_parameter_in_a_derived_table_conflicts_with_an_equal_key(connection):  # noqa: F811
    connection.execute("INSERT INTO slot VALUES (1, '09:30', 0)")
    with pytest.raises((psycopg.errors.UniqueViolation, psycopg.errors.FeatureNotSupported)):
        connection.execute("INSERT INTO slot SELECT 1, t, 0 FROM (SELECT %s AS t) AS source", [time(9, 30)])


@mark_sqlite_failure("A lookup in a column without an index does not try a computed spelling")
def test_uuid_parameter_equals_a_computed_text_in_mixed_case(connection):  # noqa: F811
    text_sql = f"upper('{str(KEY)[:8]}') || '{str(KEY)[8:]}'"
    with connection.transaction(force_rollback=True):
        try:
            with connection.transaction():
                connection.execute(f"INSERT INTO visit VALUES (1, {text_sql})")
        except psycopg.errors.DatatypeMismatch:
            connection.execute(f"INSERT INTO visit VALUES (1, ({text_sql})::uuid)")
        assert connection.execute("DELETE FROM visit WHERE driver_id = %s", [KEY]).rowcount == 1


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
