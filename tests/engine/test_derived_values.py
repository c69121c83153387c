"""A deleted value leaves the full-text indexes and the planner statistics."""

from contextlib import closing

import apsw
import pytest

from dejima.backends.sqlite import erasure
from tests.engine.test_feed_space import expire_all_rows
from tests.support.clusters import wait_until
from tests.support.members import Member

ERASED_WORD = "quarrington"
SEARCH_SCHEMA = """CREATE TABLE post (id INTEGER PRIMARY KEY, body TEXT); CREATE INDEX by_body ON post (body);
CREATE VIRTUAL TABLE search USING fts5 (body, content = post, content_rowid = id);
CREATE TRIGGER add_words AFTER INSERT ON post BEGIN
    INSERT INTO search (rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER remove_words AFTER DELETE ON post BEGIN
    INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body); END;
INSERT INTO post VALUES (1, 'quarrington'), (2, 'other'); ANALYZE;"""


@pytest.mark.parametrize("query", ["SELECT block FROM search_data", "SELECT sample FROM sqlite_stat4"])
def test_sweep_removes_a_deleted_word(tmp_path, monkeypatch, query):
    monkeypatch.setattr(erasure, "MERGE_PAGE_COUNT", 1)
    path = tmp_path / "member.db"
    with (
        closing(Member(f"sqlite:///{path}", SEARCH_SCHEMA)) as member,
        closing(apsw.Connection(str(path))) as reader,
    ):
        for key in range(3, 10):
            body = " ".join(f"a{key}b{index}" for index in range(2000))
            member.commit_statements(f"INSERT INTO post VALUES ({key}, 'other {body}')")
        member.commit_statements("DELETE FROM post WHERE id = 1")
        assert ERASED_WORD in str(reader.execute(query).fetchall())

        expire_all_rows(member, member.database.get_applied_time())

        assert ERASED_WORD not in str(reader.execute(query).fetchall())
        member.commit_statements("INSERT INTO post VALUES (1, 'other')")
        assert reader.execute("SELECT count(*) FROM search('other')").get == 9
        reader.execute("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)")


def test_sweep_replaces_the_samples_of_a_postgresql_table(postgresql_url, connect_directly):
    schema = f"""CREATE TABLE post (id int PRIMARY KEY, body text);
        INSERT INTO post VALUES (1, '{ERASED_WORD}'), (2, 'other'); ANALYZE post"""
    with closing(Member(postgresql_url, schema)) as member:
        connection, query = connect_directly(), "SELECT s::text FROM pg_stats AS s WHERE tablename = 'post'"
        member.commit_statements("DELETE FROM post WHERE id = 1")
        assert ERASED_WORD in str(connection.execute(query).fetchall())

        for seconds in (0, member.config.log_retention_seconds):
            expire_all_rows(member, member.database.get_applied_time() + seconds)

        wait_until(lambda: ERASED_WORD not in str(connection.execute(query).fetchall()))
