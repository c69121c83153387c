"""A write to a shared table either reaches its base tables or fails."""

import pytest

from tests.frontends.postgresql_relay.member import create_session_alliance, get_result, get_values

UPDATE = "UPDATE forward_item SET value = 7 WHERE id = 1"
WRITES = [
    UPDATE,
    "INSERT INTO forward_item VALUES (11, 7)",
    "DELETE FROM forward_item WHERE id = 1",
    "DELETE FROM forward_item WHERE false",
    f"WITH changed AS ({UPDATE} RETURNING id) TABLE changed",
    f"EXPLAIN ANALYZE {UPDATE}",
    "SELECT update_shared_table()",
]
SCHEMA = f"""
CREATE FUNCTION update_shared_table() RETURNS int LANGUAGE plpgsql AS 'BEGIN {UPDATE}; RETURN 5; END';
CREATE FUNCTION undo_update() RETURNS int LANGUAGE plpgsql
    AS 'BEGIN {UPDATE}; RAISE raise_exception; EXCEPTION WHEN raise_exception THEN RETURN 5; END';
CREATE FUNCTION copy_cache() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {UPDATE}; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER copy_cache AFTER INSERT ON cache INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION copy_cache();
"""


@pytest.fixture(scope="module")
def alliance_directory(tmp_path_factory):
    return create_session_alliance(SCHEMA).write_directory(tmp_path_factory.mktemp("read_only"))


@pytest.mark.parametrize(
    ("has_read_token", "first_sql"),
    [
        (True, "SELECT 1"),
        (True, "BEGIN READ WRITE"),
        (False, "SET default_transaction_read_only = on"),
        (False, "BEGIN READ ONLY"),
        (False, "BEGIN; TABLE item; SET TRANSACTION READ ONLY"),
    ],
)
def test_read_only_transaction_refuses_the_write(cluster, connect, read_token, has_read_token, first_sql):
    connection = connect(password=read_token) if has_read_token else connect()
    connection.execute("TABLE forward_item")
    for sql in WRITES:
        connection.execute(first_sql)
        assert get_result(connection, sql) == "25006", sql
        connection.rollback()
    assert get_values(cluster) == (0, 0, 0)


def test_first_use_in_a_read_only_block_is_refused_as_a_write(connect):
    connection = connect()
    connection.execute("BEGIN READ ONLY")
    assert get_result(connection, UPDATE) == "25006"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT update_shared_table()",
        "INSERT INTO cache VALUES (1)",
        "UPDATE back_item SET value = update_shared_table() WHERE id = 2",
        "CREATE TABLE draft (id int PRIMARY KEY); SELECT update_shared_table()",
    ],
)
def test_write_by_a_function_is_refused(cluster, connect, sql):
    connection = connect()
    connection.execute("UPDATE forward_item SET value = 1 WHERE id = 3")
    assert get_result(connection, sql) == "0A000"
    assert get_result(connection, f"UPDATE forward_item SET value = 2 WHERE false; {sql}") == "0A000"
    assert get_values(cluster) == (0, 0, 0)


@pytest.mark.parametrize("result", [0, 5])
def test_write_by_a_function_is_refused_over_http(cluster, result):
    sql = f"UPDATE back_item SET value = 1 WHERE id = 2 AND (SELECT update_shared_table()) = {result}"
    assert cluster.submit_transaction("a", sql)["status"] == "rejected"
    assert get_values(cluster) == (0, 0, 0)


def test_write_by_a_function_to_the_target_of_its_statement_is_refused(cluster, connect):
    sql = "UPDATE forward_item SET value = undo_update() WHERE id = 2"
    assert get_result(connect(), sql) == "0A000"
    assert "writes a shared table" in cluster.submit_transaction("a", sql)["error"]["message"]
    assert get_values(cluster) == (0, 0, 0)


def test_parameters_in_the_error_context_are_no_function_call(cluster, connect):
    connection = connect()
    connection.execute("SET log_parameter_max_length_on_error = -1")
    connection.execute("UPDATE forward_item SET value = length(%s) WHERE id = 1", ["a\nb"])
    assert get_values(cluster) == (3, 3, 3)
