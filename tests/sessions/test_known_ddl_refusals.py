"""DDL that a plain server accepts, and the SQL port refuses."""

import psycopg
import pytest


@pytest.mark.xfail(
    strict=True, raises=psycopg.Error, reason="The recording begins at the first DDL statement."
)
def test_ddl_follows_a_write_in_an_open_savepoint(connect):
    connection = connect()
    with connection.transaction(), connection.transaction():
        connection.execute("INSERT INTO job VALUES (1, 1)")
        connection.execute("CREATE TABLE later (id int)")
    assert connection.execute("TABLE job").fetchall() == [(1, 1)]
