"""Transactions with DDL that also write through triggers, rules and inheritance."""

import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_note_alliance

SCHEMA = """
CREATE TABLE history (id int);
CREATE FUNCTION add_history() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO public.history VALUES (NEW.id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER add_history AFTER INSERT ON note INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION add_history();
CREATE TABLE stop (number int PRIMARY KEY INITIALLY DEFERRED, name text);
INSERT INTO stop VALUES (1, 'first'), (2, 'second');
CREATE TABLE audit (id int);
CREATE TABLE replicated (id int);
CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER add_audit AFTER INSERT ON replicated FOR EACH ROW EXECUTE FUNCTION add_audit();
ALTER TABLE replicated ENABLE ALWAYS TRIGGER add_audit;
CREATE TABLE trip (id int);
CREATE TABLE old_trip () INHERITS (trip);
INSERT INTO trip VALUES (1);
INSERT INTO old_trip VALUES (1);
CREATE TABLE archive (id int);
REVOKE TRIGGER ON archive FROM CURRENT_USER;
"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables=["note", "stop"])
    alliance.schemas["a"] += SCHEMA
    return start_module_alliance(alliance)


@pytest.mark.parametrize(
    ("statements", "query", "expected_rows"),
    [
        ("INSERT INTO note VALUES (1); ALTER TABLE item ADD a int", "TABLE history", [(1,)]),
        ("ALTER TABLE item ADD e int; UPDATE ONLY trip SET id = 2", "TABLE trip ORDER BY 1", [(1,), (2,)]),
        (
            """ALTER TABLE item ADD b int; UPDATE stop SET number = 2 WHERE name = 'first';
            ALTER TABLE item ADD c int; UPDATE stop SET number = 1 WHERE name = 'second'""",
            "TABLE stop ORDER BY number",
            [(1, "second"), (2, "first")],
        ),
    ],
)
def test_commit_has_all_rows(connect, statements, query, expected_rows):
    connection = connect()
    with connection.transaction():
        for sql in statements.split(";"):
            connection.execute(sql)
    assert get_result(connection, query) == expected_rows


@pytest.mark.parametrize("table", ["archive", "replicated"])
def test_write_that_cannot_be_repeated_is_refused(connect, table):
    connection = connect()
    assert (
        get_result(connection, f"ALTER TABLE item ADD {table} int; INSERT INTO {table} VALUES (2)") == "0A000"
    )
    assert get_result(connection, f"TABLE {table}") == []


def test_commit_has_the_rows_of_a_rule_that_was_created_directly(cluster, connect):
    connection = connect()
    with cluster.connect_database("a") as direct:
        direct.execute("CREATE TABLE ruled (id int); CREATE TABLE copied (id int)")
        direct.execute(
            "CREATE RULE copy_row AS ON INSERT TO ruled DO ALSO INSERT INTO copied VALUES (NEW.id)"
        )
    with connection.transaction():
        for sql in (
            "CREATE TABLE extra (id int)",
            "INSERT INTO ruled VALUES (1)",
            "ALTER TABLE item ADD d int",
        ):
            connection.execute(sql)
    assert get_result(connection, "TABLE copied") == [(1,)]
