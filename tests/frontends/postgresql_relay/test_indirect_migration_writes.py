"""In a transaction with DDL, statements that write although their text shows no write."""

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result

WRITING_CURSOR = "DECLARE jobs CURSOR FOR SELECT append_job(7)"


@pytest.fixture(scope="module", autouse=True)
def create_writers(module_cluster):
    with module_cluster.connect_database("a") as connection:
        connection.execute("""CREATE FUNCTION append_job(int) RETURNS int LANGUAGE sql
                AS 'INSERT INTO job SELECT count(*), $1 FROM job RETURNING 0';
            CREATE OPERATOR @# (FUNCTION = append_job, RIGHTARG = int)""")
    with psycopg.connect(module_cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute("""CREATE TABLE booking (id int);
            CREATE FUNCTION book_job() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM append_job(NEW.id); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER book_job AFTER INSERT ON booking INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION book_job()""")


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("INSERT INTO booking VALUES (7)", "SET CONSTRAINTS ALL IMMEDIATE"),
        (WRITING_CURSOR, "FETCH jobs"),
        ("", "SELECT @# 7"),
    ],
)
def test_indirect_write_commits_after_a_rollback_of_the_first_ddl_statement(connect, before, after):
    connection = connect()
    script = f"""BEGIN; INSERT INTO note VALUES (1); {before};
        SAVEPOINT s; CREATE TABLE draft (); ROLLBACK TO s; {after}; COMMIT"""
    for sql in script.split(";"):
        connection.execute(sql)
    assert get_result(connection, "SELECT worker FROM job") == [(7,)]


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (WRITING_CURSOR, "FETCH jobs"),
        (WRITING_CURSOR, "MOVE jobs"),
        ("", "SELECT @# 7"),
        ("", "EXPLAIN ANALYZE SELECT @# 7"),
        ("PREPARE new_job AS SELECT @# 7", "EXECUTE new_job"),
    ],
)
def test_unrecorded_indirect_write_is_refused(connect, before, after):
    connection = connect()
    connection.execute(f"BEGIN; {before}; CREATE TABLE draft ()")
    with connection.cursor("counts") as cursor:
        assert cursor.execute("SELECT count(*) FROM job WHERE id > %s", [0]).fetchall() == [(0,)]
    assert get_result(connection, after) == "0A000"


def test_statements_without_writes_follow_a_rollback_of_all_ddl(connect):
    script = """BEGIN; SAVEPOINT s; CREATE TABLE draft (); ROLLBACK TO s; SET CONSTRAINTS ALL IMMEDIATE;
        DECLARE jobs CURSOR FOR TABLE job; FETCH jobs; COMMIT"""
    connection = connect()
    assert [connection.execute(sql).statusmessage for sql in script.split(";")][-1] == "COMMIT"
