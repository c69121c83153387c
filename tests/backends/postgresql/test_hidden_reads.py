"""A trial locks what the server reads for it, also where the statement's text does not show that."""

from contextlib import ExitStack, closing
from contextvars import Context
from unittest.mock import patch

import psycopg
import pytest

from dejima.backends.postgresql.trials.audit import Auditor
from dejima.model.transactions import Statement
from tests.backends.postgresql.test_adapter import define_trigger
from tests.support.members import Member, have_conflict


@pytest.fixture
def open_member(postgresql_url):
    with ExitStack() as stack:
        yield lambda schema: stack.enter_context(closing(Member(postgresql_url, schema)))


TARIFFS = """CREATE TABLE tariff (id int PRIMARY KEY, zone int NOT NULL, customer int, fare int,
    UNIQUE NULLS NOT DISTINCT (zone, customer));
INSERT INTO tariff VALUES (1, 5, NULL, 10); CREATE TABLE cab (id int);"""
UPSERT = "INSERT INTO tariff VALUES (2, 5, NULL, 0) ON CONFLICT (zone, customer) "


@pytest.mark.parametrize(
    "sql",
    [
        UPSERT + "DO NOTHING",
        UPSERT + "DO UPDATE SET fare = 0 WHERE tariff.fare > 10",
        "INSERT INTO cab VALUES (1)",
    ],
    ids=["do_nothing", "skipped_update", "trigger"],
)
def test_skipped_upsert_locks_the_row_with_its_null_key(open_member, sql):
    member = open_member(TARIFFS + define_trigger("AFTER INSERT", UPSERT + "DO NOTHING"))
    trial = member.run_statements(sql)
    assert trial.steps[0].refusal is None and "tariff" not in [each[0] for each in trial.operations]
    assert have_conflict(trial, member.run_statements("DELETE FROM tariff WHERE id = 1"))


@pytest.mark.parametrize(
    ("constraint", "code", "remedy"),
    [
        ("UNIQUE", "unique_violation", "DELETE FROM cab WHERE id = 2"),
        ("REFERENCES stand", "foreign_key_violation", "INSERT INTO stand VALUES (8)"),
    ],
)
def test_failure_locks_a_column_that_a_trigger_assigns(open_member, constraint, code, remedy):
    schema = f"""CREATE TABLE stand (id int PRIMARY KEY); INSERT INTO stand VALUES (7);
        CREATE TABLE cab (id int PRIMARY KEY, fare int, slot int {constraint});
        INSERT INTO cab VALUES (1, 0, NULL), (2, 0, 7);"""
    member = open_member(schema + define_trigger("BEFORE UPDATE", "NEW.slot := NEW.fare"))
    trial = member.run_statements(f"UPDATE cab SET fare = {7 if constraint == 'UNIQUE' else 8} WHERE id = 1")
    assert trial.steps[0].refusal.code == code
    assert have_conflict(trial, member.run_statements(remedy))


FLEET = """CREATE TABLE driver (id int PRIMARY KEY, is_on_duty bool); INSERT INTO driver VALUES (1, true);
CREATE TABLE cab (id int PRIMARY KEY, driver_id int); INSERT INTO cab VALUES (7, 1);
CREATE VIEW active_driver AS SELECT id FROM driver WHERE is_on_duty;
CREATE FUNCTION is_active(int) RETURNS bool STABLE LANGUAGE sql
    AS 'SELECT is_on_duty FROM driver WHERE id = $1';
ALTER TABLE cab ENABLE ROW LEVEL SECURITY;"""
SELECT_CAB, INSERT_CAB = "SELECT driver_id FROM cab WHERE id = 7", "INSERT INTO cab VALUES (8, 1)"


@pytest.mark.parametrize(
    ("policy", "sql"),
    [
        ("USING (driver_id IN (SELECT id FROM driver WHERE is_on_duty))", SELECT_CAB),
        ("USING (driver_id IN (TABLE active_driver))", SELECT_CAB),
        ("USING (is_active(driver_id))", SELECT_CAB),
        ("USING (true) WITH CHECK (driver_id IN (TABLE active_driver))", INSERT_CAB),
    ],
    ids=["subquery", "view", "function", "with_check"],
)
def test_tables_of_a_new_policy_are_audited(open_member, policy, sql):
    member = open_member(FLEET)
    with psycopg.connect(member.url, autocommit=True) as connection:
        connection.execute("CREATE POLICY own ON cab USING (cab.driver_id = 1)")
        member.database.check_server()
        assert member.database.pool.auditor.find_scope(sql) is None
        connection.execute(f"CREATE POLICY available ON cab {policy}")
    member.database.check_server()
    assert member.database.pool.auditor.find_scope(sql).reachable_tables == {"driver"}


def test_immutable_function_of_an_extension_locks_the_table_that_it_reads(open_member):
    function = "FUNCTION is_active(int)"
    member = open_member(f"{FLEET} ALTER {function} IMMUTABLE; ALTER EXTENSION plpgsql ADD {function}")
    trial = member.run_statements("SELECT is_active(driver_id) FROM cab WHERE id = 7")
    assert have_conflict(trial, member.run_statements("UPDATE driver SET is_on_duty = false WHERE id = 1"))


def test_compiled_immutable_function_of_an_extension_locks_the_table_that_it_reads(open_member):
    function = "FUNCTION export_table(regclass, bool, bool, text)"
    member = open_member(f"""{FLEET}
        CREATE {function} RETURNS xml IMMUTABLE STRICT LANGUAGE internal AS 'table_to_xml';
        ALTER EXTENSION plpgsql ADD {function}""")
    trial = member.run_statements("SELECT export_table('dri' || 'ver', true, true, '')::text")
    if trial.steps[0].refusal:
        pytest.fail(f"the query is refused: {trial.steps[0].refusal}")
    assert have_conflict(trial, member.run_statements("UPDATE driver SET is_on_duty = false WHERE id = 1"))


@pytest.mark.parametrize("call", ["crosstab2", "@@@"])
def test_immutable_c_function_locks_the_table_that_it_reads(open_member, call):
    member = open_member(f"""{FLEET} CREATE EXTENSION tablefunc; ALTER FUNCTION crosstab2 IMMUTABLE;
        CREATE OPERATOR @@@ (FUNCTION = crosstab2, RIGHTARG = text)""")
    trial = member.run_statements(f"SELECT ({call}('SELECT id::text, ''a'', ''b'' FROM dri' || 'ver'))::text")
    if trial.steps[0].refusal:
        pytest.fail(f"the query is refused: {trial.steps[0].refusal}")
    assert have_conflict(trial, member.run_statements("UPDATE driver SET is_on_duty = false WHERE id = 1"))


REPORTS = f"""{FLEET} CREATE DOMAIN query_text AS text; CREATE TYPE pair AS (name text, value text);
CREATE FUNCTION run_query(query_text) RETURNS SETOF pair IMMUTABLE LANGUAGE c AS 'tablefunc', 'crosstab';
ALTER EXTENSION plpgsql ADD FUNCTION run_query;
CREATE OPERATOR + (FUNCTION = run_query, RIGHTARG = query_text);
CREATE TABLE report (id int PRIMARY KEY, title text, source query_text);
INSERT INTO report VALUES (1, '', 'SELECT id::text, ''a'', ''b'' FROM driver'),
    (2, '', 'SELECT id::text, ''a'', title FROM report');
CREATE VIEW result AS SELECT id, (+source)::text AS line FROM report;"""


@pytest.mark.parametrize("query", ["SELECT (+source)::text FROM report", "SELECT line FROM result"])
def test_operator_of_an_extensions_type_locks_what_it_reads(open_member, query):
    member = open_member(REPORTS)
    trial, update = (
        member.run_statements(f"{query} WHERE id = 1"),
        "UPDATE report SET title = 'x' WHERE id = 2",
    )
    assert trial.steps[0].refusal is None
    assert have_conflict(trial, member.run_statements("DELETE FROM driver WHERE id = 1"))
    without_operator = member.run_statements("SELECT source FROM report WHERE id = 1")
    assert not have_conflict(without_operator, member.run_statements(update))
    assert member.database.pool.auditor.find_scope(f"{update} + 0") is None


@pytest.mark.parametrize("query", ["SELECT (+source)::text FROM report", "SELECT line FROM result"])
def test_operator_locks_other_rows_of_its_statements_table(open_member, query):
    member = open_member(REPORTS)
    trial = member.run_statements(f"{query} WHERE id = 2")
    assert not have_conflict(trial, member.run_statements("DELETE FROM driver WHERE id = 1"))
    if trial.steps[0].refusal:
        pytest.fail(f"the query is refused: {trial.steps[0].refusal}")
    assert have_conflict(trial, member.run_statements("UPDATE report SET title = 'x' WHERE id = 1"))


def test_operator_on_a_domain_column_locks_what_it_reads(open_member):
    member = open_member(f"""{REPORTS} CREATE DOMAIN checked_query AS query_text;
        CREATE DOMAIN saved_query AS checked_query;
        CREATE TABLE job (id int PRIMARY KEY, steps saved_query[]);
        INSERT INTO job SELECT id, ARRAY[source::saved_query] FROM report""")
    trial = member.run_statements("SELECT (+steps[1])::text FROM job WHERE id = 1")
    assert trial.steps[0].refusal is None
    assert have_conflict(trial, member.run_statements("DELETE FROM driver WHERE id = 1"))


def test_compiled_cast_of_an_extension_is_audited(open_member):
    member = open_member(f"""{FLEET} CREATE TYPE pair AS (name text, value text);
        CREATE FUNCTION convert_pair(pair) RETURNS bytea IMMUTABLE LANGUAGE c AS 'fuzzystrmatch', 'soundex';
        ALTER EXTENSION plpgsql ADD FUNCTION convert_pair;
        CREATE CAST (pair AS bytea) WITH FUNCTION convert_pair""")
    assert member.database.pool.auditor.find_scope("SELECT '(a,b)'::pair::bytea") is not None
    assert member.database.pool.auditor.find_scope("SELECT 'a'::bytea") is None


CLAIM_SCHEMA = """CREATE TABLE ride (id int PRIMARY KEY);
CREATE TABLE cab (id int PRIMARY KEY, ride_id int, fare int); INSERT INTO cab VALUES (1, NULL, 0);
""" + define_trigger(
    "AFTER INSERT",
    """UPDATE cab SET ride_id = NEW.id
    WHERE id = (SELECT id FROM cab WHERE ride_id IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED)""",
    "ride",
)


@pytest.mark.parametrize("is_replayed", [False, True])
@pytest.mark.parametrize("other_sql", ["INSERT INTO ride VALUES (2)", "UPDATE cab SET fare = 1"])
def test_claim_of_a_trigger_skips_no_row_of_another_trial(open_member, other_sql, is_replayed):
    member = open_member(CLAIM_SCHEMA)
    database, other_trial = member.database, Context()
    base = member.run_statements(other_sql).operations if is_replayed else ()

    def begin_other_trial():
        database.executor.locks = {}
        database.backend.begin_trial(base)
        database.executor.execute_statement(Statement("SELECT * FROM cab" if is_replayed else other_sql))

    other_trial.run(begin_other_trial)
    refusal = member.get_refusal("INSERT INTO ride VALUES (1)")
    other_trial.run(database.backend.end_trial)
    assert refusal.code in ("database_busy", "database_contended")  # The protocol repeats such a trial.
    assert ("cab", (1, None, 0), (1, 1, 0)) in member.commit_statements(
        "INSERT INTO ride VALUES (1)"
    ).operations


@pytest.mark.parametrize(
    "extension",
    [
        "vector",
        pytest.param("other", marks=pytest.mark.xfail(strict=True, reason="only the symbol is compared")),
    ],
)
def test_integer_addition_beside_an_extensions_column_locks_only_its_row(open_member, extension):
    """A renamed bundled module replaces pgvector, which the server may lack."""
    member = open_member(f"""{FLEET} CREATE EXTENSION cube;
        CREATE OPERATOR + (FUNCTION = cube_union, LEFTARG = cube, RIGHTARG = cube);
        UPDATE pg_extension SET extname = '{extension}' WHERE extname = 'cube';
        CREATE TABLE page (id int PRIMARY KEY, version int, embedding cube);
        INSERT INTO page VALUES (1, 1), (2, 1)""")
    update = "UPDATE page SET embedding = '(1, 1)', version = version + 1 WHERE id = {}"
    trials = [member.run_statements(update.format(key)) for key in (1, 2)]
    assert [trial.steps[0].refusal for trial in trials] == [None, None]
    assert not have_conflict(*trials)


FUNCTION_COUNT = 200


def test_call_graph_is_not_traversed_for_each_function(open_member):
    functions = "".join(
        f"CREATE FUNCTION f{index + 1}() RETURNS bigint LANGUAGE sql AS 'SELECT f{index}()';"
        for index in range(FUNCTION_COUNT)
    )
    with patch.object(Auditor, "_find_names", autospec=True, side_effect=Auditor._find_names) as find_names:
        member = open_member(f"""{FLEET} CREATE SEQUENCE ticket;
            CREATE FUNCTION f0() RETURNS bigint RETURN nextval('ticket'); {functions}""")
        assert member.run_statements("SELECT 1").steps[0].refusal is None
        [text] = member.database.pool.auditor.draw_sources.list_texts({f"f{FUNCTION_COUNT}"})
    assert "ticket" in text
    assert find_names.call_count < FUNCTION_COUNT
