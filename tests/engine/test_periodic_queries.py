"""The periodic queries of a PostgreSQL member's catalog, beside direct DDL."""

import pytest

from dejima.config.model import Retention
from tests.backends.postgresql.test_adapter import CAB_SCHEMA, CAB_SHARE, INCREMENT
from tests.support.members import have_conflict

pytestmark = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)

FUNCTIONS = """CREATE FUNCTION get_fare() RETURNS int STABLE LANGUAGE sql AS 'SELECT max(fare) FROM cab';
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"""
FUNCTION = "CREATE FUNCTION settle() RETURNS void BEGIN ATOMIC {}; END"
INSERT = "INSERT INTO invoice VALUES (1)"


@pytest.fixture
def member(open_member):
    schema = f"""{CAB_SCHEMA} {FUNCTIONS} CREATE TABLE invoice (id int, amount int DEFAULT 0);
    CREATE TABLE draft (id serial CHECK (id > 0))"""
    return open_member(schema, CAB_SHARE, managed_tables="shared")


@pytest.mark.parametrize(
    ("definition", "sql", "field"),
    [
        ("CREATE INDEX ON invoice (amount)", INSERT, "is_unmanaged"),
        ("ALTER TABLE invoice ADD tax text DEFAULT get_fare()", INSERT, "may_reach_managed"),
        ("ALTER TABLE invoice ADD tax text CHECK (get_fare() > 0)", INSERT, "may_reach_managed"),
        ("CREATE POLICY own ON invoice USING (id IN (SELECT id FROM cab))", INSERT, "may_reach_managed"),
        ("CREATE POLICY own ON invoice WITH CHECK (id < get_fare())", INSERT, "may_reach_managed"),
        (
            "CREATE TRIGGER t AFTER INSERT ON invoice WHEN (get_fare() > 0) EXECUTE FUNCTION keep_row()",
            INSERT,
            "may_reach_managed",
        ),
        ("CREATE VIEW bill AS SELECT fare FROM invoice, cab", "TABLE bill", "may_reach_managed"),
        (FUNCTION.format("DELETE FROM invoice"), "SELECT settle()", "calls_writer"),
        (FUNCTION.format("SELECT pg_notify('a', '') FROM invoice"), "SELECT settle()", "needs_write_token"),
        (
            FUNCTION.format("SELECT set_config('a.b', 'c', false) FROM invoice"),
            "SELECT settle()",
            "has_session_effect",
        ),
        (
            FUNCTION.format("SELECT ts_stat('SELECT set_config(1)') FROM invoice"),
            "SELECT settle()",
            "may_change_session",
        ),
        (  # It uses only the row type of the locked table.
            "CREATE VIEW bill AS SELECT (NULL::invoice).amount, get_fare()",
            "TABLE bill",
            "may_reach_managed",
        ),
    ],
)
def test_peer_reads_a_new_definition_during_direct_ddl(member, connect_directly, definition, sql, field):
    connection = connect_directly()
    connection.execute(definition)
    connection.execute("BEGIN; ALTER TABLE invoice ADD total int; ALTER TABLE draft ADD total int")

    member.database.check_server()

    assert getattr(member.database.sessions.classify_statement(sql), field)
    assert member.database.sessions.classify_statement("INSERT INTO draft VALUES (1)").is_unmanaged
    member.commit_statements(INCREMENT)
    assert connection.execute("COMMIT").statusmessage == "COMMIT"


def test_peer_reads_a_definition_again_once_its_table_is_unlocked(member, connect_directly):
    connection, sessions = connect_directly(), member.database.sessions
    connection.execute(FUNCTION.format("SELECT set_config('a.b', 'c', true) FROM invoice"))
    with connection.transaction():
        connection.execute("LOCK invoice")
        member.database.check_server()
        version = sessions.classifier_version
        member.database.check_server()
        assert sessions.classifier_version is version

    member.database.check_server()

    assert not sessions.classify_statement("SELECT settle()").has_session_effect


def test_trial_audits_a_function_that_was_read_during_direct_ddl(member, connect_directly):
    connection = connect_directly()
    connection.execute(INSERT)
    connection.execute("CREATE FUNCTION sum_fares() RETURNS int RETURN (SELECT sum(fare) FROM cab, invoice)")
    with connection.transaction():
        connection.execute("LOCK invoice")
        member.commit_statements(INCREMENT)

    trial = member.run_statements("UPDATE cab SET fare = sum_fares() WHERE id = 2")

    assert have_conflict(trial, member.run_statements(INCREMENT))


@pytest.mark.parametrize("table", ["commits", "results"])
def test_idle_peer_permits_maintenance_of_its_own_tables(member, connect_directly, table):
    def run_periodic_queries():
        member.database.check_server()
        member.database.expire_rows(0.0, Retention(1, 1, 1))

    run_periodic_queries()
    connection = connect_directly()
    connection.execute(f"BEGIN; REINDEX TABLE dejima_internal.{table}")

    run_periodic_queries()

    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    member.commit_statements(INCREMENT)


def test_peer_checks_a_new_partition_after_direct_ddl_on_its_sibling(open_member, connect_directly):
    schema = """CREATE TABLE cab (id int PRIMARY KEY, fare int) PARTITION BY HASH (id);
    CREATE TABLE cab_0 PARTITION OF cab FOR VALUES WITH (MODULUS 2, REMAINDER 0)"""
    member, connection = open_member(schema, CAB_SHARE), connect_directly()
    connection.execute("""CREATE TABLE cab_1 (LIKE cab); INSERT INTO cab_1 VALUES (3); DELETE FROM cab_1;
        ALTER TABLE cab ATTACH PARTITION cab_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)""")
    connection.execute("BEGIN; REINDEX TABLE cab_0")

    member.database.check_server()

    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    member.commit_statements("INSERT INTO cab VALUES (3, 0)")


def test_summary_has_the_untyped_literals_of_a_definition(member, connect_directly):
    connection = connect_directly()
    query = "ts_stat(concat('', ' ', 'id', 'äb', NULL, 'set_config(1)', ''::text, -1))"
    connection.execute(FUNCTION.format(f"SELECT {query} FROM invoice"))
    connection.execute("BEGIN; LOCK invoice")

    member.commit_statements(INCREMENT)
    member.database.check_server()

    assert member.database.sessions.classify_statement("SELECT settle()").may_change_session
