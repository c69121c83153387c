"""Session effects that are lost when a backend cannot commit after the vote."""

import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Only the rows of a decided commit are replayed"
)
def test_setting_and_rows_commit_together_if_the_cursor_of_a_function_fails(cluster, connect):
    connection = connect(application_name="old")
    connection.execute("BEGIN; UPDATE item SET value = 1 WHERE id = 1; SET application_name = 'new'")
    connection.execute("SELECT hold_cursor('SELECT 1 / (value - 1) FROM item')")
    get_result(connection, "COMMIT")

    state = get_values(cluster), get_result(connection, "SHOW application_name")
    assert state in (((0, 0, 0), [("old",)]), ((1, 1, 1), [("new",)]))
