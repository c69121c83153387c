"""The connections on which trials run."""

from contextlib import closing

from dejima.backends.postgresql.connection import build_call
from tests.support.members import Member

SCHEMA = "CREATE TABLE cab (id int PRIMARY KEY); INSERT INTO cab VALUES (1)"
LOCK_ROW = "SELECT id FROM cab FOR UPDATE"


def test_slow_rollback_does_not_block_the_next_trial_on_another_connection(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        pool = member.database.pool

        def lock_row():
            with pool.use_connection() as connection:
                connection.queue.append(build_call("BEGIN"))
                assert connection.fetch_rows(LOCK_ROW) == [(1,)]
                connection.queue += map(build_call, ("SELECT pg_sleep(0.2)", "ROLLBACK"))
                return connection.backend_pid

        first_pid = lock_row()
        with pool.expect_role_switch():
            assert lock_row() != first_pid
        assert lock_row() == first_pid
