"""The periodic queries of a PostgreSQL member's catalog, beside direct DDL."""

import psycopg
import pytest

from tests.database.test_postgresql import CAB_SCHEMA, CAB_SHARE


@pytest.mark.xfail(
    strict=True, raises=psycopg.OperationalError, reason="their wait counts as a blocked apply"
)
@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
def test_idle_peer_leaves_direct_ddl_of_an_unmanaged_table_running(open_member, connect_directly):
    schema = f"{CAB_SCHEMA} CREATE TABLE invoice (id int, amount int DEFAULT 0);"
    member = open_member(schema, CAB_SHARE, managed_tables="shared")
    connection = connect_directly()
    connection.execute("CREATE INDEX ON invoice (amount)")
    connection.execute("BEGIN; ALTER TABLE invoice ADD tax int")

    member.database.check_server()

    assert connection.execute("COMMIT").statusmessage == "COMMIT"
