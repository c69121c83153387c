"""Capture and the commit guard, on a connection that sends arbitrary SQL."""

from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.schema.triggers import CAPTURE_SETTINGS
from dejima.engine.refusals import StepError
from tests.support.members import Member

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int); INSERT INTO cab VALUES (1, 10), (2, 20);
CREATE TABLE trip (at timestamptz, day date, length interval, share float8, photo bytea, period tstzrange);
CREATE FUNCTION add_cab() RETURNS int LANGUAGE sql AS 'INSERT INTO cab VALUES (9, 9) RETURNING id';"""
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id = 1"


class CapturedSession:
    def __init__(self, member, connection):
        self.connection, self.capture = connection, member.database.create_capture()
        connection.pgconn.notice_handler = self.capture.handle_notice

    def execute_sql(self, sql):
        try:
            self.connection.execute(sql)
        finally:
            self.capture.move_operations([])

    def confirm_operations(self):
        sql, parameters = self.capture.build_confirmation()
        assert not self.connection.pgconn.exec_params(sql.encode(), parameters).error_message
        return list(self.capture.take_confirmed_operations())


@pytest.fixture(scope="module")
def member(create_postgresql_database):
    with closing(Member(create_postgresql_database(), SCHEMA)) as member:
        yield member


@pytest.fixture
def session(member):
    options = " ".join(f"-c{name}={value}" for name, value in CAPTURE_SETTINGS.items())
    with closing(psycopg.connect(member.url, autocommit=True, options=options)) as connection:
        yield CapturedSession(member, connection)
        connection.execute("ROLLBACK")
    assert member.select_rows("SELECT * FROM cab ORDER BY id") == [(1, 10), (2, 20)]


@pytest.mark.parametrize(
    "sql",
    [
        "SAVEPOINT s; DELETE FROM cab; ROLLBACK TO s",
        "SAVEPOINT s; UPDATE cab SET fare = 0; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
        "DO $$ BEGIN DELETE FROM cab; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END $$",
        "SELECT FROM cab FOR SHARE; SAVEPOINT s",
        "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL IMMEDIATE",
        "RESET ALL; CLOSE ALL",
        """DO $$ BEGIN RAISE INFO USING ERRCODE = 'DJ001', TABLE = 'cab', MESSAGE = 'I(7,7)', DETAIL = 'x';
           RAISE INFO USING ERRCODE = 'DJ003', DETAIL = 'x'; END $$""",
    ],
)
def test_only_the_changes_that_remain_are_confirmed(session, sql):
    for statement in ("BEGIN", INCREMENT, sql, "DELETE FROM cab WHERE id = 2"):
        session.execute_sql(statement)
    assert session.confirm_operations() == [("cab", (1, 10), (1, 11)), ("cab", (2, 20), None)]


def test_forged_image_of_a_changed_row_is_refused(session):
    session.execute_sql(f"BEGIN; {INCREMENT}")
    session.execute_sql(
        """DO $$ BEGIN RAISE INFO USING ERRCODE = 'DJ001', TABLE = 'cab', MESSAGE = 'U(1,10)(1,99)',
        DETAIL = (SELECT concat('U', tableoid, ctid, xmin) FROM cab WHERE id = 1); END $$"""
    )
    with pytest.raises(StepError, match="captured rows differ"):
        session.confirm_operations()


def test_images_do_not_depend_on_session_settings(member, session):
    insert = """INSERT INTO trip VALUES ('2024-02-03 04:05+00', '2024-02-03', 'P-1M2DT-3S', 0.1::float8 + 0.2,
        '\\x5c00', '[2024-02-03 00:00+00,)')"""
    session.execute_sql(
        """BEGIN; SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET bytea_output = escape;
        SET IntervalStyle = sql_standard; SET extra_float_digits = -9; SET client_min_messages = error"""
    )
    session.execute_sql(insert)
    assert session.confirm_operations() == member.run_statements(insert).operations


@pytest.mark.parametrize(
    "sql",
    [
        INCREMENT,
        f"BEGIN; {INCREMENT}; COMMIT AND CHAIN",
        f"DO $$ BEGIN {INCREMENT}; COMMIT; END $$",
        f"BEGIN; {INCREMENT}; SET CONSTRAINTS ALL IMMEDIATE; RESET ALL; COMMIT",
        f"BEGIN; SET CONSTRAINTS ALL IMMEDIATE; {INCREMENT}; COMMIT",
        f"BEGIN; {INCREMENT}; SET session_replication_role = replica; COMMIT",
        f"SET session_replication_role = replica; {INCREMENT}",
        "SET session_replication_role = replica; TRUNCATE cab",
    ],
)
def test_hazard_47_session_cannot_commit_by_itself(session, sql):
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="table cab is managed"):
        session.execute_sql(sql)


def test_hazard_48_held_cursor_cannot_write_during_the_confirmed_commit(session):
    session.execute_sql(f"BEGIN; {INCREMENT}; DECLARE held CURSOR WITH HOLD FOR SELECT add_cab()")
    session.confirm_operations()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute_sql("COMMIT")


def test_confirmed_transaction_commits(member, session):
    session.execute_sql("BEGIN; INSERT INTO trip DEFAULT VALUES; SET CONSTRAINTS ALL IMMEDIATE")
    session.confirm_operations()
    session.execute_sql("COMMIT")
    assert member.select_rows("SELECT count(*) FROM trip") == [(1,)]
    assert not session.connection.execute("TABLE dejima_internal.deferrals").rowcount
