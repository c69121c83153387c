"""Large writes that the server holds in an open transaction until their decision."""

from contextlib import closing

import psycopg
import pytest

from dejima.engine.chunks.encoding import ChunkList
from dejima.engine.interface import Commit
from tests.support.members import Member

SCHEMA = "CREATE TABLE cab (id int PRIMARY KEY, fare int); INSERT INTO cab VALUES (1, 10), (2, 20), (3, 30)"
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id IN ({})"
SELECT_FARES = "SELECT fare FROM cab ORDER BY id"
STAGES = "FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'"


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        yield member


@pytest.fixture
def connection(postgresql_url):
    with closing(psycopg.connect(postgresql_url, autocommit=True)) as connection:
        yield connection


@pytest.fixture
def chunks(member):
    operations = ChunkList(rows_per_chunk=1)
    operations.add_rows(member.run_statements(INCREMENT.format("1, 2")).operations)
    return tuple(operations.chunks)


def stage_chunks(member, chunks):
    return all(member.database.stage_chunks(7, [chunk], len(chunks)) for chunk in chunks)


def apply_chunks(member, chunks):
    position = member.database.get_applied_position() + 1
    member.database.apply_commits(
        [Commit("large", [], [("key", b"result")], chunks=chunks)], position, 1000.0
    )
    assert member.database.get_result("key") == b"result"


def test_apply_commits_the_stage_after_an_earlier_commit(member, connection, chunks):
    assert stage_chunks(member, chunks)
    stage_xids = connection.execute(f"SELECT backend_xid {STAGES}").fetchall()
    member.commit_statements(INCREMENT.format(3))
    assert member.select_rows(SELECT_FARES) == [(10,), (20,), (31,)]
    apply_chunks(member, chunks)
    assert member.select_rows(SELECT_FARES) == [(11,), (21,), (31,)]
    assert connection.execute("SELECT DISTINCT xmin::text FROM cab WHERE id < 3").fetchall() == stage_xids


def test_apply_replays_the_operations_of_a_lost_stage(member, connection, chunks):
    assert stage_chunks(member, chunks)
    assert connection.execute(f"SELECT pg_terminate_backend(pid, 60000) {STAGES}").fetchall() == [(True,)]
    apply_chunks(member, chunks)
    assert member.select_rows(SELECT_FARES) == [(11,), (21,), (30,)]


@pytest.mark.parametrize("is_discarded", [False, True])
def test_stage_of_another_revision_is_not_committed(member, chunks, is_discarded):
    assert stage_chunks(member, chunks)
    if is_discarded:
        member.database.discard_stage(7)
    apply_chunks(member, chunks[:1])
    assert member.select_rows(SELECT_FARES) == [(11,), (20,), (30,)]


def test_stage_gives_way_to_the_lock_of_a_direct_reader(member, connection, chunks):
    connection.execute("BEGIN; SELECT FROM cab WHERE id = 2 FOR SHARE")
    assert not stage_chunks(member, chunks)
    connection.execute("COMMIT")
    apply_chunks(member, chunks)
    assert member.select_rows(SELECT_FARES) == [(11,), (21,), (30,)]
