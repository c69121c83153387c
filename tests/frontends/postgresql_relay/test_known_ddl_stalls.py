"""Known bugs: DDL on the SQL port locks all tables of the member."""

import pytest

from tests.frontends.postgresql_relay.member import get_result

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="DDL reserves all tables")


def test_ddl_does_not_block_a_write_to_another_table(connect):
    connection, writer = connect(), connect(options="-c lock_timeout=500ms")
    connection.execute("BEGIN; CREATE TABLE unrelated (id int)")
    result = get_result(writer, "BEGIN; INSERT INTO job VALUES (1, 0); COMMIT")
    connection.execute("ROLLBACK")

    assert result == "BEGIN"


def test_ddl_does_not_conflict_with_a_transaction_on_another_table(connect):
    connection, writer = connect(options="-c statement_timeout=2s"), connect()
    writer.execute("BEGIN; INSERT INTO job VALUES (1, 0)")
    result = get_result(connection, "CREATE TABLE unrelated (id int)")

    assert (result, get_result(writer, "COMMIT")) == ("CREATE TABLE", "COMMIT")
