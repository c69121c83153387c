"""Known bugs of a PostgreSQL member: row locks of direct readers and huge result rows."""

import mmap
from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.input_limit import InputLimit
from tests.support.members import Member, define_share

SCHEMA = "CREATE TABLE cab (id serial PRIMARY KEY, fare int)"
SHARE = define_share("pool.cab", "id, fare", "SELECT id, fare FROM cab")


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA, SHARE)) as member:
        yield member


def run_change(member, key, old_row, new_row):
    return member.run_incoming(("pool", [("cab", (key,), old_row, new_row)]))


@pytest.mark.xfail(
    strict=True, raises=psycopg.OperationalError, reason="the trial does not test the row lock"
)
def test_incoming_update_does_not_terminate_a_direct_reader_with_a_row_lock(member, postgresql_url):
    member.apply_trial(run_change(member, 1, None, (1, 0)))
    for fare in range(5):  # The member caches the row, and then predicts its updates.
        member.apply_trial(run_change(member, 1, (1, fare), (1, fare + 1)))
    with closing(psycopg.connect(postgresql_url)) as reader:
        reader.execute("SELECT FROM cab WHERE id = 1 FOR SHARE")

        trial = run_change(member, 1, (1, 5), (1, 6))
        if trial.steps[0].refusal is None:
            member.apply_trial(trial)

        assert reader.execute("SELECT fare FROM cab").fetchall() == [(5,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit measures the whole process's memory")
@pytest.mark.parametrize("has_huge_row", [True, False])
def test_row_size_limit_does_not_depend_on_the_memory_of_other_threads(has_huge_row):
    """Each mapping stands for a libpq buffer that has been allocated but not filled."""

    def allocate_buffer():
        return mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE)

    with allocate_buffer() as other_buffer:
        limit = InputLimit(64 << 20)
        if has_huge_row:
            other_buffer.close()
        with allocate_buffer():  # The query's own buffer if `has_huge_row`, and otherwise another thread's.
            assert limit.is_exceeded() == has_huge_row
