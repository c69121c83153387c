"""One wide result row must not exhaust the peer's memory."""

import tracemalloc

import pytest

from dejima.engine import refusals
from dejima.model.transactions import RefusalError, Statement
from tests.support.members import define_share


@pytest.fixture
def member(open_member):
    return open_member("CREATE TABLE t (id int PRIMARY KEY)", define_share("g.t", "id", "SELECT id FROM t"))


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
def test_sqlite_refuses_a_wide_row_before_allocating_it(member):
    sql = "SELECT " + ", ".join(["zeroblob(30000000)"] * 10)
    tracemalloc.start()
    try:
        assert member.get_refusal(sql).code == "invalid_sql"
        with pytest.raises(RefusalError):
            member.reader.execute_query(Statement(sql), 5)
        assert tracemalloc.get_traced_memory()[1] < 30_000_000
    finally:
        tracemalloc.stop()
    sql = "SELECT length(zeroblob(60000000))"
    assert member.reader.execute_query(Statement(sql), 5).rows == [(60_000_000,)]
    assert member.get_refusal("SELECT 1, 2, 3, 4, 5, 6", sql) is None


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
def test_postgresql_reader_releases_the_buffer_of_a_refused_result(member, monkeypatch):
    monkeypatch.setattr(refusals, "MAX_RESULT_BYTES", 1000)
    with pytest.raises(RefusalError):
        member.reader.execute_query(Statement("SELECT repeat('x', 2000)"), 5)
    assert member.reader.connection is None
    assert member.reader.execute_query(Statement("SELECT count(*) FROM g_t"), 5).rows == [(0,)]
