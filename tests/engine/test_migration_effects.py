"""A migration has the effects of its statements, also where the log has their rows in place of their text."""

from contextlib import closing

import apsw
import psycopg
import pytest

from tests.engine.test_migration_replay import Member, migrate_members

STAGING = "CREATE TABLE staging (name TEXT, rank BIGINT);"
SQLITE_SCHEMA = f"""{STAGING}
CREATE TABLE cab (id INTEGER PRIMARY KEY AUTOINCREMENT, plate UNIQUE); INSERT INTO cab VALUES (1, 1), (2, 2);
CREATE TABLE tag (name TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID;
WITH numbers (number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers LIMIT 300)
INSERT INTO tag SELECT 'a' || number FROM numbers"""
POSTGRESQL_SCHEMA = f"""{STAGING}
CREATE TABLE cab (id int PRIMARY KEY, found int, stops text[], remark xml, rate float8, pause interval);
INSERT INTO cab VALUES (1, 1, '{{NULL,"NULL"}}', 'no root element', 0.123456789, '-1 day +2 hours');
CREATE TABLE trip AS TABLE cab; INSERT INTO trip (id, rate) VALUES (2, 0.11), (2, 0.12);
CREATE SEQUENCE number; SELECT setval('number', 9);
CREATE FUNCTION announce() RETURNS int LANGUAGE sql AS $$ NOTIFY jobs; SELECT 2 $$;
CREATE FUNCTION set_author() RETURNS int LANGUAGE sql
    AS $$ SELECT length(set_config('app.author', 'ann', true)) $$;
CREATE PROCEDURE reset_number() LANGUAGE sql AS $$ SELECT setval('number', 4) $$"""
POSTGRESQL_QUERY = """SELECT cab::text FROM cab UNION ALL SELECT trip::text FROM trip
UNION ALL SELECT staging::text FROM staging UNION ALL SELECT last_value::text FROM number ORDER BY 1"""
SETTINGS = """SET LOCAL array_nulls = off; SET LOCAL xmloption = document; SET LOCAL extra_float_digits = -15;
SET LOCAL IntervalStyle = sql_standard; SET LOCAL quote_all_identifiers = on;"""


@pytest.fixture
def members(create_postgresql_database):
    return [Member(create_postgresql_database(), POSTGRESQL_SCHEMA) for _ in range(2)]


@pytest.mark.parametrize(
    "script",
    [
        "UPDATE tag SET name = upper(name)",
        "UPDATE cab SET id = id + 10",
        "INSERT OR REPLACE INTO cab VALUES (70, 5), (6, 5)",
        """INSERT INTO cab (plate) VALUES (7); UPDATE cab SET plate = 9 WHERE id = 1;
        INSERT INTO staging VALUES (changes(), last_insert_rowid());
        INSERT INTO cab VALUES (9, 20), (8, 21); INSERT INTO staging VALUES (changes(), last_insert_rowid());
        DELETE FROM cab WHERE id = 100; INSERT INTO staging VALUES (changes(), last_insert_rowid())""",
    ],
)
def test_sqlite_copies_equal_a_plain_database(tmp_path, script):
    members = [Member(f"sqlite:///{tmp_path}/{name}.db", SQLITE_SCHEMA) for name in "ab"]
    migrate_members(*members, script)
    with closing(apsw.Connection(":memory:")) as plain:
        plain.execute(f"{SQLITE_SCHEMA}; {script}")
        for table in ("cab", "sqlite_sequence", "staging", "tag"):
            query = f"SELECT * FROM {table} ORDER BY 1"
            assert [each.query_rows(query) for each in members] == [plain.execute(query).fetchall()] * 2


def test_temporary_trigger_is_refused_on_sqlite(tmp_path):
    script = """CREATE TEMP TRIGGER shift AFTER INSERT ON cab BEGIN UPDATE cab SET plate = plate + 10; END;
    INSERT INTO cab VALUES (3, 3)"""
    verdict = Member(f"sqlite:///{tmp_path}/a.db", SQLITE_SCHEMA).check_script(script)
    assert "temporary trigger shift" in verdict.refusal


@pytest.mark.parametrize(
    "script",
    [
        f"""{SETTINGS} UPDATE cab SET found = 2; DELETE FROM trip WHERE rate = 0.12;
        ALTER TABLE cab ADD seat serial;
        ALTER TABLE trip ADD names text[] DEFAULT ARRAY[NULL, current_user::text],
            ADD fare float8 DEFAULT 0.123456789 * length(current_user)""",
        """UPDATE cab SET found = set_author();
        DO $$ BEGIN DELETE FROM trip; SET LOCAL TimeZone = 'Asia/Tokyo'; END $$;
        INSERT INTO staging VALUES (current_setting('app.author', true)), (current_setting('TimeZone'))""",
        "CALL reset_number()",
    ],
    ids=["settings of values", "settings as side effects", "sequence"],
)
def test_postgresql_copies_equal_a_plain_database(members, postgresql_url, script):
    migrate_members(*members, script)
    with psycopg.connect(postgresql_url, autocommit=True) as plain:
        plain.execute(f"{POSTGRESQL_SCHEMA}; {script}")
        expected_rows = plain.execute(POSTGRESQL_QUERY).fetchall()
    assert [each.query_rows(POSTGRESQL_QUERY) for each in members] == [expected_rows] * 2


def test_database_default_of_array_nulls_changes_no_value(members):
    for member in members:
        member.execute_directly(f"ALTER DATABASE {member.url.rpartition('/')[2]} SET array_nulls = off")
    migrate_members(*members, "UPDATE cab SET found = 2")
    assert [each.query_rows("SELECT stops FROM cab") for each in members] == [[([None, "NULL"],)]] * 2


@pytest.mark.parametrize(
    "script",
    [
        "SET client_min_messages = warning; UPDATE cab SET found = announce()",
        "DO $$ BEGIN PERFORM announce(); END $$; UPDATE cab SET found = found + 1",
    ],
)
def test_notification_of_a_statement_is_sent_once(members, script):
    with members[0].connect_directly() as listener:
        listener.execute("LISTEN jobs")
        migrate_members(*members, script)
        listener.execute("NOTIFY jobs, 'last'")
        assert [each.payload for each in listener.notifies(timeout=0)] == ["", "last"]
    assert [each.query_rows("SELECT found FROM cab") for each in members] == [[(2,)]] * 2


def test_foreign_table_gets_its_rows(members, postgresql_url):
    options = psycopg.conninfo.conninfo_to_dict(postgresql_url)
    server_options = ", ".join(f"{name} '{options[name]}'" for name in ("host", "port", "dbname"))
    user_options = ", ".join(f"{name} '{options[name]}'" for name in options.keys() & {"user", "password"})
    members[0].execute_directly(
        f"""CREATE EXTENSION postgres_fdw;
        CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS ({server_options});
        CREATE USER MAPPING FOR CURRENT_USER SERVER archive OPTIONS ({user_options});
        CREATE FOREIGN TABLE old_cab (id int) SERVER archive"""
    )
    with psycopg.connect(postgresql_url, autocommit=True) as archive:
        archive.execute("CREATE TABLE old_cab (id int)")
        script = "INSERT INTO old_cab SELECT id FROM cab; INSERT INTO old_cab VALUES (2); DELETE FROM cab"
        migrate_members(*members, script)
        assert archive.execute("TABLE old_cab ORDER BY id").fetchall() == [(1,), (2,)]
    assert [each.query_rows("TABLE cab") for each in members] == [[], []]


def test_script_cannot_change_the_meaning_of_backslashes(members):
    verdict = members[0].check_script("SET standard_conforming_strings = off; UPDATE cab SET found = 2")
    assert "standard_conforming_strings" in verdict.refusal
