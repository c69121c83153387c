"""DDL that a plain server accepts, and the SQL port refuses."""

import psycopg
import pytest


@pytest.mark.xfail(
    strict=True, raises=psycopg.Error, reason="The recording begins at the first DDL statement."
)
def test_write_commits_after_a_rollback_of_a_write_and_the_first_ddl_statement(connect):
    connection = connect()
    with connection.transaction():
        connection.execute("INSERT INTO job VALUES (1, 1)")
        with connection.transaction(force_rollback=True):
            connection.execute("INSERT INTO job VALUES (2, 2)")
            connection.execute("CREATE TABLE later (id int)")
    assert connection.execute("TABLE job").fetchall() == [(1, 1)]
