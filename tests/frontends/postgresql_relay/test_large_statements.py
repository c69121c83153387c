"""A session's large statements keep their rows compressed."""

import pytest

from tests.frontends.postgresql_relay.member import get_result

INSERT = "INSERT INTO archive.item (id) SELECT 1000 + n + 0 / (n - {}) FROM generate_series({}, {}) AS n"


@pytest.mark.parametrize("effect", ["SELECT 1", "NOTIFY events"])
def test_large_statements_commit_without_the_undone_ones(cluster, connect, effect):
    connection = connect()
    connection.execute(f"BEGIN; {effect}; {INSERT.format(0, 1, 9000)}; SAVEPOINT first")
    assert get_result(connection, INSERT.format(15000, 9001, 15000)) == "22012"
    connection.execute(f"ROLLBACK TO first; {INSERT.format(0, 20001, 20002)}; COMMIT")

    assert get_result(connection, "SELECT count(*), max(id) FROM archive.item WHERE id > 1000") == [
        (9002, 21002)
    ]
    assert connection.execute("DELETE FROM archive.item WHERE id > %s", [1000]).rowcount == 9002
    assert get_result(connection, "SELECT count(*) FROM archive.item WHERE id > 1000") == [(0,)]


def test_statement_over_the_size_limit_is_54000(connect):
    assert get_result(connect(), f"SELECT '{'x' * 2**20}'") == "54000"
