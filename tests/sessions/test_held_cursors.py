"""Session effects of a transaction whose backend cannot commit after the vote."""

import pytest

from tests.sessions.member import get_result


@pytest.mark.xfail(strict=True, reason="the rows are replayed without the session effects, with 08007")
def test_slow_held_cursor_commits_with_its_transaction_or_not_at_all(connect):
    connection = connect()
    connection.execute("BEGIN; INSERT INTO note VALUES (1); SET app.level = 2")
    connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT pg_sleep(3)")
    get_result(connection, "COMMIT")
    query = "SELECT count(*), current_setting('app.level', true) = '2' FROM note"
    assert get_result(connection, query) in ([(1, True)], [(0, False)])
