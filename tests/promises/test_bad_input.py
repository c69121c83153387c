"""A refused request changes nothing anywhere, and the peer keeps working."""

import apsw
import psycopg
import pytest

from dejima.backends.mysql.errors import ServerError
from tests.support.alliances import ON_ALL_DATABASES, create_item_alliance

pytestmark = ON_ALL_DATABASES

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
POSTGRESQL_COLUMNS = """SELECT table_name, column_name FROM information_schema.columns
WHERE table_schema = 'public' ORDER BY 1, 2"""
MYSQL_COLUMNS = POSTGRESQL_COLUMNS.replace("'public'", "DATABASE()")


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    return start_module_alliance(create_item_alliance("ab", max_changed_rows=50))


@pytest.fixture
def cluster(module_cluster, postgresql_peers, mysql_peers):
    schema_queries = dict.fromkeys(postgresql_peers, POSTGRESQL_COLUMNS) | dict.fromkeys(
        mysql_peers, MYSQL_COLUMNS
    )

    def read_state():
        return [
            module_cluster.query_database(peer, sql)
            for peer in "ab"
            for sql in (
                "SELECT * FROM item ORDER BY id",
                schema_queries.get(peer, "SELECT sql FROM sqlite_schema"),
            )
        ]

    expected_state = read_state()
    yield module_cluster
    assert read_state() == expected_state
    module_cluster.commit_transaction("b", INCREMENT)


@pytest.mark.parametrize(
    "sql",
    [
        "",
        "UPDTE item SET value = 1",
        "UPDATE missing SET value = 1",
        "UPDATE item SET missing = 1",
        "UPDATE item SET value = :unbound",
        "UPDATE item SET value = 1; DROP TABLE item",
        "DROP TABLE item",
        "CREATE TABLE other (id INTEGER)",
        "ALTER TABLE item ADD COLUMN other",
        "PRAGMA foreign_keys = OFF",
        "ATTACH ':memory:' AS other",
        "VACUUM",
        "TRUNCATE item",
        "SET session_replication_role = replica",
        "SELECT set_config('session_replication_role', 'replica', false)",
        "DO $$ BEGIN DELETE FROM item; END $$",
        "COMMIT",
        "ROLLBACK",
        "SELECT '\x00",
        pytest.param("SELECT " + "(1 + " * 5000 + "1" + ")" * 5000, id="deep nesting"),
        "INSERT INTO item SELECT 100 * a.id + b.id, 0 FROM item AS a, item AS b",
    ],
)
def test_invalid_sql_is_refused(cluster, sql):
    outcome = cluster.submit_transaction("a", INCREMENT, sql)
    assert (outcome["status"], outcome["error"]["peer"]) == ("invalid", "a"), outcome
    assert cluster.send_request("a", "POST", "/v1/query", json={"sql": sql}).status_code == 400


def test_protocol_tables_are_inaccessible(cluster, postgresql_peers, mysql_peers):
    names_sql = (
        """SELECT 'dejima_internal.' || tablename, '"dejima_internal".' || upper(tablename)
        FROM pg_tables WHERE schemaname = 'dejima_internal'"""
        if postgresql_peers
        else """SELECT name, 'main."' || upper(name) || '"'
        FROM sqlite_schema WHERE type = 'table' AND name NOT IN ('item', 'dejima_absent_member')"""
    )
    if mysql_peers:
        names_sql = """SELECT table_name, table_schema || '.`' || table_name || '`'
        FROM information_schema.tables WHERE table_schema = DATABASE()
        AND table_name NOT IN ('item', 'dejima_absent_member')"""
    tables = cluster.query_database("a", names_sql)
    assert tables
    for table, quoted_table in tables:
        for sql in (f"DELETE FROM {table}", f"SELECT count(*) FROM {quoted_table}"):
            assert cluster.submit_transaction("a", sql)["status"] == "invalid"
            assert cluster.send_request("a", "POST", "/v1/query", json={"sql": sql}).status_code == 400


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO item VALUES (2, 0)",
        "UPDATE item SET value = 'text' WHERE id = 2",
        {"sql": "UPDATE item SET value = 7 WHERE id > 5", "expected_row_count": 1},
    ],
)
def test_violated_constraint_type_or_row_count_is_rejected(cluster, statement):
    assert cluster.submit_transaction("a", INCREMENT, statement)["status"] == "rejected"


def test_number_that_a_column_cannot_share_is_rejected(cluster, postgresql_peers):
    """PostgreSQL itself rounds a fraction that a client assigns to an integer column."""
    sql = f"UPDATE item SET value = {2**63 if postgresql_peers else 1.5} WHERE id = 2"
    assert cluster.submit_transaction("a", INCREMENT, sql)["status"] == "rejected"


@pytest.mark.parametrize("body", [b"", b"{", b"\xff", b'{"statements": []}', b'{"statements": [{"sql": 1}]}'])
def test_malformed_body_is_invalid(cluster, body):
    response = cluster.send_request("a", "POST", "/v1/transactions", content=body)
    assert (response.status_code, response.json()["status"]) == (400, "invalid")


def test_query_cannot_write(cluster):
    assert cluster.send_request("a", "POST", "/v1/query", json={"sql": INCREMENT}).status_code == 400


def test_token_of_another_peer_is_unauthorized(cluster):
    headers = {"Authorization": f"Bearer {cluster.manifest.peers['b'].token}"}
    body = {"statements": [{"sql": INCREMENT}]}
    assert cluster.send_request("a", "POST", "/v1/transactions", headers, json=body).status_code == 401


def test_write_that_bypasses_the_peer_is_refused(cluster):
    with pytest.raises((apsw.Error, psycopg.Error, ServerError), match="peer"):
        cluster.query_database("a", INCREMENT)
