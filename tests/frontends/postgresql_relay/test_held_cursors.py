"""A held cursor computes its rows before the vote, so it commits with its transaction or not at all."""

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values

WRITE = "BEGIN; UPDATE item SET value = 1 WHERE id = 1"


def test_slow_held_cursor_commits_with_its_transaction(connect):
    connection = connect()
    connection.execute("BEGIN; INSERT INTO note VALUES (1); SET app.level = 2")
    connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 7, pg_sleep(1.5)")

    assert get_result(connection, "COMMIT") == "COMMIT"
    assert get_result(connection, "SELECT count(*), current_setting('app.level') FROM note") == [(1, "2")]
    assert get_result(connection, "FETCH held") == [(7, "")]


def test_held_cursor_that_fails_aborts_its_transaction(cluster, connect):
    connection = connect()
    connection.execute(f"{WRITE}; DECLARE held CURSOR WITH HOLD FOR SELECT 1 / (id - 5) FROM item")

    assert get_result(connection, "COMMIT") == "22012"
    assert get_values(cluster) == (0, 0, 0)


def test_rows_that_a_held_cursor_writes_commit_with_its_transaction(cluster, connect):
    connect().execute(f"{WRITE}; DECLARE held CURSOR WITH HOLD FOR SELECT add_note(1); COMMIT")

    assert (get_values(cluster), cluster.query_rows("a", "SELECT id FROM note")) == ((1, 1, 1), [(1,)])


def test_held_cursor_that_failed_in_a_savepoint_does_not_abort_its_transaction(cluster, connect):
    connection = connect()
    connection.execute(f"{WRITE}; DECLARE held CURSOR WITH HOLD FOR SELECT 1 / (id - 5) FROM item")
    assert get_result(connection, "SAVEPOINT one; FETCH ALL held") == "22012"

    connection.execute("ROLLBACK TO one; COMMIT")

    assert get_values(cluster) == (1, 1, 1)


@pytest.mark.parametrize("options", ["", "NO SCROLL", "INSENSITIVE SCROLL"])
@pytest.mark.parametrize("row_count", [0, 3])
@pytest.mark.parametrize("fetch_count", [0, 1, 3, 4])
def test_held_cursor_keeps_its_position(connect, options, row_count, fetch_count):
    connection = connect()
    query = f"SELECT id, id FROM item WHERE id <= {row_count} ORDER BY 1 DESC FOR READ ONLY -- comment"
    connection.execute(f'{WRITE}; DECLARE "no" {options} CURSOR WITH HOLD FOR {query}')
    rows = get_result(connection, f'FETCH {fetch_count} "no"')

    connection.execute("COMMIT")

    assert rows + get_result(connection, 'FETCH ALL "no"') == [(key, key) for key in range(row_count, 0, -1)]


def test_named_cursor_of_a_driver_reads_a_shared_table_with_parameters(connect):
    connection = connect()
    with connection.cursor("held", withhold=True) as cursor:
        with connection.transaction():
            cursor.execute("SELECT id, value FROM forward_item WHERE id < %s ORDER BY id", [3])
            connection.execute("UPDATE item SET value = 1 WHERE id = 2")

        assert (cursor.fetchall(), cursor.description[1].name) == ([(1, 0), (2, 0)], "value")


def test_held_cursor_with_a_locking_clause_is_refused_as_by_the_server(connect):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="WITH HOLD"):
        connect().execute("BEGIN; DECLARE held CURSOR WITH HOLD FOR TABLE item FOR UPDATE")
