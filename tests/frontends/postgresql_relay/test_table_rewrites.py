"""DDL that rewrites or fills a table is accepted as on the server, and changes no other value."""

import pytest

from tests.frontends.postgresql_relay.member import get_result


@pytest.mark.parametrize("encoding", ["SJIS", "LATIN1"])
def test_ddl_keeps_characters_that_the_client_encoding_lacks(connect, encoding):
    text, table = "\u00a5500\u301c unknown", f"price_{encoding}"
    connect().execute(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, label text DEFAULT '{text}', amount int);
        INSERT INTO {table} (id) VALUES (1)"""
    )
    connection = connect(client_encoding=encoding)
    connection.execute(f"ALTER TABLE {table} ALTER amount TYPE bigint")
    connection.execute(
        f"""ALTER TABLE {table} ADD created_at timestamptz DEFAULT now(), ADD unit text DEFAULT '\u00b0';
        UPDATE {table} SET amount = 1"""
    )
    connection.execute(f"INSERT INTO {table} (id) VALUES (2)")
    assert get_result(connect(), f"SELECT label, unit FROM {table}") == [(text, "\u00b0")] * 2


@pytest.mark.parametrize(
    ("table", "events", "body", "statements"),
    [
        ("retyped", "INSERT OR DELETE", "NOTIFY jobs;", "ALTER TABLE retyped ALTER amount TYPE bigint"),
        ("numbered", "INSERT OR DELETE", "NOTIFY jobs;", "ALTER TABLE numbered ADD number serial"),
        (
            "commented",
            "UPDATE",
            "-- Don't notify.\n/* Workers listen. */",
            "ALTER TABLE commented ADD tip int; UPDATE commented SET tip = 1",
        ),
    ],
)
def test_ddl_is_accepted_if_no_trigger_notifies(connect, table, events, body, statements):
    connection = connect()
    connection.execute(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, amount int); INSERT INTO {table} VALUES (1, 2);
        CREATE FUNCTION announce_{table}() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {body} RETURN NULL; END $$;
        CREATE TRIGGER announce AFTER {events} ON {table} FOR EACH ROW EXECUTE FUNCTION announce_{table}()"""
    )
    connection.execute(statements)
    assert get_result(connection, f"SELECT id, amount FROM {table}") == [(1, 2)]


@pytest.mark.parametrize("body", ["PERFORM '--'; NOTIFY jobs;", "PERFORM $a$--$a$; EXECUTE 'NOTIFY jobs';"])
def test_notification_after_a_comment_marker_in_a_string_is_refused(connect, body):
    statements = f"""CREATE TABLE refused (id int);
    CREATE FUNCTION announce_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NULL; END $$;
    CREATE TRIGGER announce AFTER INSERT ON refused FOR EACH ROW EXECUTE FUNCTION announce_row();
    INSERT INTO refused VALUES (1)"""
    assert get_result(connect(), statements) == "0A000"


@pytest.mark.parametrize(
    ("table", "action"),
    [("fare", "ALTER id TYPE bigint"), ("toll", "ADD token uuid DEFAULT gen_random_uuid()")],
)
def test_rewrite_keeps_rows_that_an_insert_would_refuse(connect, table, action):
    connection, query = connect(), f"SELECT ({table}.*)::text FROM {table}"
    connection.execute(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, amount int, remark xml, stops text[]);
        INSERT INTO {table} VALUES (1, -1, 'no root element', '{{NULL}}');
        ALTER TABLE {table} ADD CHECK (amount > 0) NOT VALID"""
    )
    with connection.transaction():
        connection.execute("SET LOCAL xmloption = document; SET LOCAL array_nulls = off")
        connection.execute(f"ALTER TABLE {table} {action}")
        expected_rows = get_result(connection, query)
    assert get_result(connection, query) == expected_rows
    assert get_result(connection, f"INSERT INTO {table} VALUES (2, -1)") == "23514"


def test_row_written_after_ddl_keeps_its_values_in_any_input_settings(connect):
    connection = connect()
    connection.execute(
        """SET LOCAL xmloption = document; SET LOCAL array_nulls = off;
        CREATE TABLE route (remark xml, stops text[]);
        INSERT INTO route VALUES (xmlparse(CONTENT 'no root element'), ARRAY[NULL])"""
    )
    assert get_result(connection, "TABLE route") == [("no root element", [None])]


def test_concurrent_index_may_have_characters_that_the_client_encoding_lacks(connect):
    connection = connect(client_encoding="LATIN1")
    sql = r"CREATE INDEX CONCURRENTLY ranges ON note (id) WHERE body = U&'\301C'"
    assert get_result(connection, sql) == "CREATE INDEX"


def test_select_into_creates_a_table(connect):
    connection = connect()
    assert get_result(connection, "SELECT id, license INTO saved_driver FROM driver") == "SELECT 2"
    assert get_result(connection, "TABLE saved_driver ORDER BY id") == [(1, 1), (2, 2)]


def test_type_change_with_a_varying_cast_commits_the_rows_that_the_session_read(connect):
    connection = connect()
    connection.execute("CREATE TABLE visit (start text); INSERT INTO visit VALUES ('now')")
    with connection.transaction():
        connection.execute("ALTER TABLE visit ALTER start TYPE timestamptz USING start::timestamptz")
        expected_rows = get_result(connection, "TABLE visit")
    assert get_result(connection, "TABLE visit") == expected_rows


def test_type_change_keeps_a_row_that_violates_an_unvalidated_domain_constraint(connect):
    connection = connect()
    connection.execute(
        """CREATE DOMAIN score AS int; CREATE TABLE review (id int PRIMARY KEY, stars score);
        INSERT INTO review VALUES (1, -1)"""
    )
    connection.execute("ALTER DOMAIN score ADD CHECK (VALUE > 0) NOT VALID")
    connection.execute("ALTER TABLE review ALTER id TYPE bigint")
    assert get_result(connection, "TABLE review") == [(1, -1)]


def test_added_default_commits_as_the_session_read_it_in_any_settings(connect):
    connection = connect()
    connection.execute("CREATE TABLE depot (id int); INSERT INTO depot VALUES (1)")
    connection.execute(
        """SET LOCAL array_nulls = off; SET LOCAL extra_float_digits = -15;
        ALTER TABLE depot ADD names text[] DEFAULT ARRAY[NULL, left(current_user, 0)],
            ADD rate float8 DEFAULT 0.125 * sign(length(current_user))"""
    )
    assert get_result(connection, "TABLE depot") == [(1, [None, ""], 0.125)]


def test_write_before_ddl_keeps_its_values_in_any_input_settings(connect):
    connection = connect()
    connection.execute(
        """CREATE TABLE tour (id int PRIMARY KEY, found int, stops text[], remark xml);
        INSERT INTO tour VALUES (1, 0, '{NULL}', 'no root element')"""
    )
    connection.execute("SET array_nulls = off; SET xmloption = document")
    connection.execute("UPDATE tour SET found = 1")
    connection.execute("UPDATE tour SET found = found + 1; ALTER TABLE tour ALTER found TYPE bigint")
    assert get_result(connection, "TABLE tour") == [(1, 2, [None], "no root element")]


def test_table_above_the_row_limit_is_converted_with_an_immutable_function(connect):
    connection = connect()
    connection.execute(
        """CREATE TABLE photo (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, label text, content text);
        ALTER TABLE photo ALTER content SET STORAGE EXTERNAL"""
    )
    connection.execute(
        "INSERT INTO photo (label, content) SELECT 'n7', repeat('x', 100000) FROM generate_series(1, 340)"
    )
    connection.execute(
        """ALTER TABLE photo ALTER id TYPE bigint,
        ALTER label TYPE int USING regexp_replace(label, 'n', '')::int"""
    )
    assert get_result(connection, "SELECT sum(label) FROM photo") == [(7 * 340,)]
