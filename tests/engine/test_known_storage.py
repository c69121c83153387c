"""Known bugs of what a member's database stores: its change feed, erased values and timestamps."""

from contextlib import closing
from uuid import uuid4

import pytest
from psycopg.conninfo import make_conninfo

from dejima.backends.postgresql.apply.statistics import StatisticsRefresher
from dejima.engine.commits.feed import MAX_FEED_ROW_COUNT
from dejima.engine.interface import Commit
from dejima.model.transactions import RefusalError
from tests.engine.test_feed_space import expire_all_rows, set_free_bytes
from tests.support.members import Member

NOTE_SCHEMA = "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);"
ERASED_VALUE = "quarrington"


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="the feed omits the table: cursor_expired")
def test_feed_has_every_row_of_a_large_commit(sqlite_url):
    operations = [("note", None, [key, ""]) for key in range(MAX_FEED_ROW_COUNT + 1)]
    with closing(Member(sqlite_url, NOTE_SCHEMA)) as member:
        member.database.apply_commits([Commit("large", operations, [])], 1, 1000.0)

        [commit] = member.reader.read_changes(0, 1)

        assert len(commit.transactions["large"]) == len(operations)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only age limits a PostgreSQL feed")
def test_feed_is_shortened_when_the_postgresql_disk_is_full(postgresql_url, monkeypatch):
    with closing(Member(postgresql_url, NOTE_SCHEMA)) as member:
        member.commit_statements("INSERT INTO note VALUES (1, '')")
        set_free_bytes(monkeypatch, 0)

        expire_all_rows(member, member.database.get_applied_time() + member.config.feed_retention_seconds / 2)

        with pytest.raises(RefusalError, match="no longer retained"):
            member.reader.read_changes(0, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vacuum, and no new samples")
@pytest.mark.parametrize(
    ("condition", "content_sql"),
    [
        ("id = 1", "pg_read_binary_file(pg_relation_filepath('note'))"),
        ("true", "(SELECT string_agg(s::text, '')::bytea FROM pg_stats AS s WHERE tablename = 'note')"),
    ],
    ids=["table_file", "statistics_of_emptied_table"],
)
def test_erased_value_leaves_the_postgresql_server(postgresql_url, connect_directly, condition, content_sql):
    schema = f"{NOTE_SCHEMA} INSERT INTO note VALUES (1, '{ERASED_VALUE}'), (2, 'other'); ANALYZE note"
    with closing(Member(postgresql_url, schema)) as member:
        member.commit_statements(f"DELETE FROM note WHERE {condition}")

        expire_all_rows(member, member.database.get_applied_time() + 2 * member.config.log_retention_seconds)

    connection = connect_directly()
    connection.execute("ANALYZE note; CHECKPOINT")
    [(content,)] = connection.execute(f"SELECT {content_sql}").fetchall()
    assert content.count(ERASED_VALUE.encode()) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ANALYZE skips another role's table")
def test_erased_value_leaves_the_statistics_of_another_roles_table(postgresql_url, connect_directly):
    schema = f"{NOTE_SCHEMA} INSERT INTO note VALUES (1, '{ERASED_VALUE}'), (2, 'other'); ANALYZE note"
    with closing(Member(postgresql_url, schema)) as member:
        member.commit_statements("DELETE FROM note WHERE id = 1")
    connection, role = connect_directly(), f"peer_{uuid4().hex}"
    connection.execute(f"CREATE USER {role} PASSWORD 'secret'; GRANT SELECT, DELETE ON note TO {role}")
    connection.execute(f"GRANT ALL ON DATABASE {connection.info.dbname} TO {role}")

    StatisticsRefresher(make_conninfo(postgresql_url, user=role, password="secret"))._analyze_tables()

    statistics = connection.execute("SELECT s::text FROM pg_stats AS s WHERE tablename = 'note'").fetchall()
    assert ERASED_VALUE not in str(statistics)
