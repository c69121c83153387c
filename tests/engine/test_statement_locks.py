"""Statements lock what they read, and mean what they mean in the plain database."""

import psycopg
import pytest

from dejima.model.changes import EXCLUSIVE, READ
from dejima.model.transactions import Statement
from dejima.sql.lists import expand_list_parameters
from tests.support.members import have_conflict

SCHEMA = """
CREATE TABLE shift (id integer PRIMARY KEY, depot integer, hours integer);
CREATE INDEX shift_depot ON shift (depot);
CREATE TABLE depot (id integer PRIMARY KEY, driver_id integer);
CREATE TABLE driver (id integer PRIMARY KEY);
INSERT INTO shift VALUES (1, 7, 8), (2, 7, 8), (3, 9, 8);
INSERT INTO depot VALUES (1, 2);
INSERT INTO driver VALUES (2);
"""

on_postgresql = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
on_sqlite = pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)


def list_locked_shifts(member, sql):
    """Return the ids of the shifts that cannot be updated while the locks of `sql` are held."""
    trial = member.run_statements(sql)
    assert trial.steps[0].refusal is None, sql
    writes = {key: member.run_statements(f"UPDATE shift SET hours = 0 WHERE id = {key}") for key in (1, 2, 3)}
    return [key for key, write in writes.items() if have_conflict(trial, write)]


@on_postgresql
def test_postgresql_statements_lock_the_rows_that_they_read(open_member):
    member = open_member(SCHEMA)
    merge = "MERGE INTO shift USING (VALUES (2)) v (n) ON id = n WHEN MATCHED AND hours > 9 THEN DELETE"
    expected_ids = {
        "SELECT hours FROM depot, driver d JOIN shift USING (id) WHERE depot.id = 1 AND d.id = driver_id": [
            2
        ],
        "SELECT hours FROM (driver NATURAL JOIN shift) WHERE id = 2": [2],
        "SELECT (SELECT hours FROM depot d, driver JOIN shift ON shift.id = driver_id WHERE d.id = 1)"
        " FROM (SELECT 3 AS driver_id) AS o": [3],
        "SELECT a FROM (SELECT * FROM depot AS d (x, id) JOIN shift USING (id)) AS s (a) WHERE a = 2": [2],
        "SELECT hours FROM shift WHERE id = ANY ('{1,3}')": [1, 3],
        "WITH gone AS (DELETE FROM shift WHERE id = 2 AND hours > 9 RETURNING id) SELECT 1": [2],
        "WITH shift AS (UPDATE shift SET hours = 1 WHERE depot = 7 AND false RETURNING id)"
        " INSERT INTO driver SELECT id FROM shift": [1, 2],
        merge: [2],
    }
    assert {sql: list_locked_shifts(member, sql) for sql in expected_ids} == expected_ids


def test_negative_number_locks_only_its_row(open_member):
    member = open_member(SCHEMA)
    assert list_locked_shifts(member, "UPDATE shift SET hours = 1 WHERE id IN (-1, 3)") == [3]
    assert list_locked_shifts(member, "SELECT (SELECT hours FROM shift WHERE id = -1)") == []
    sql = "SELECT hours FROM shift WHERE id = -:id"
    assert list_locked_shifts(member, Statement(sql, {"id": -2})) == [2]
    assert list_locked_shifts(member, Statement(sql, {"id": -2.0})) == [1, 2, 3]
    insertion = member.run_statements("INSERT INTO shift VALUES (-1, 7, 8)")
    assert have_conflict(member.run_statements("SELECT hours FROM shift WHERE id = -1"), insertion)


@on_sqlite
@pytest.mark.parametrize("first_column", ["(d.id)", "d.id COLLATE BINARY", "likely(d.id)"])
def test_uncertain_column_name_locks_the_table(open_member, first_column):
    sql = f"SELECT hours FROM (SELECT {first_column}, s.id, hours FROM depot d, shift s) WHERE id = 1"
    assert list_locked_shifts(open_member(SCHEMA), sql) == [1, 2, 3]


def test_update_by_key_from_a_subquery_locks_the_range_of_the_subquery(open_member):
    sql = (
        "UPDATE shift SET hours = 1 WHERE id = (SELECT id FROM shift WHERE depot = 7 ORDER BY hours LIMIT 1)"
    )
    assert list_locked_shifts(open_member(SCHEMA), sql) == [1, 2]


def test_locking_clauses_exclude_each_other_through_any_index(open_member):
    member = open_member(SCHEMA)
    expected_conflicts = {
        ("id = 1 FOR UPDATE", "id = 1 FOR NO KEY UPDATE NOWAIT"): True,
        ("id = 1 FOR UPDATE", "id = 2 FOR UPDATE"): False,
        ("id = 1 FOR UPDATE OF shift", "depot = 7 FOR UPDATE"): True,
        ("id = 1 FOR UPDATE", "hours = 8 FOR SHARE"): True,
        ("id = 1 FOR SHARE", "depot = 7 FOR KEY SHARE"): False,
        ("depot = 9 FOR UPDATE", "depot = 7 FOR UPDATE"): False,
    }
    for conditions, expected_conflict in expected_conflicts.items():
        trials = [member.run_statements(f"SELECT id FROM shift WHERE {each}") for each in conditions]
        assert all(trial.steps[0].results[0].rows for trial in trials)
        assert have_conflict(*trials) == expected_conflict, conditions


@on_postgresql
def test_session_plans_cover_any_text(open_member):
    planner = open_member(SCHEMA).database.executor.planner.sessions
    for sql, expected_locks in {
        "UPDATE shift SET hours = 1 WHERE id = $1": {
            ("shift(id)", 2): EXCLUSIVE,
            ("shift", "for update"): READ,
        },
        "SELECT * FROM scratch /* a /* b */ */, shift WHERE shift.id = 3": {("shift(id)", 3): READ},
        "DELETE FROM public.shift WHERE CURRENT OF c": {("shift",): READ},
        "SELECT (ARRAY[1])[1 :hours] FROM shift WHERE id = 1": {("shift",): READ},
        "SELECT id INTO TEMP scratch FROM driver": {("driver",): READ},
        "SELECT id FROM shift ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED": {},
    }.items():
        plan, literals = planner.plan_statement(sql)
        locks = {}
        plan.add_locks({0: "2", **literals}, locks, None)
        assert locks == expected_locks, sql


@on_postgresql
def test_lifted_literals_keep_their_meaning(open_member, postgresql_url):
    member = open_member(f"{SCHEMA} CREATE TABLE output (a text, b text)")
    sources = [
        "SELECT DISTINCT ON (1) depot, 1 FROM shift",
        "SELECT id / 2, count(*) FROM shift GROUP BY id / 2",
        "SELECT DISTINCT depot + 1, 'x' FROM shift ORDER BY depot + 1",
        "VALUES (concat('a', 1), jsonb_build_object('a', 'b'))",
        "VALUES ('a' IS NULL, ('a', 1))",
        "VALUES (pg_typeof(-2147483648), current_timestamp(0) IS NULL)",
        "VALUES ('1'::interval day, CAST('2' AS interval hour))",
        "VALUES ('2020-01-01 12:00' BETWEEN date '2019-01-01' AND timestamp '2020-01-01 06:00', 1.50)",
    ]
    with psycopg.connect(postgresql_url) as connection:
        connection.execute("CREATE TEMP TABLE output (a text, b text)")
        for sql in (f"INSERT INTO output {source} RETURNING *" for source in sources):
            [step] = member.run_statements(sql).steps
            assert step.refusal is None, sql
            assert sorted(step.results[0].rows) == sorted(connection.execute(sql)), sql
        connection.rollback()


def test_list_parameter_of_in_is_a_list_of_values(open_member):
    member = open_member(SCHEMA)
    dialect = member.database.executor.backend.catalog.dialect
    for operator, ids, expected_ids in [
        ("IN", [3, 1, 8], [1, 3]),
        ("IN", [], []),
        ("NOT IN", [3, 1, 8], [2]),
        ("NOT IN", [], [1, 2, 3]),
        ("NOT IN", [1, None], []),
    ]:
        parameters = {"ids": ids}
        sql = expand_list_parameters(f"SELECT id FROM shift WHERE id {operator} (:ids)", parameters, dialect)
        [result] = member.run_statements(Statement(sql, parameters)).steps[0].results
        assert sorted(key for (key,) in result.rows) == expected_ids


@on_postgresql
@pytest.mark.parametrize(
    ("timing", "body", "expected_ids"),
    [
        ("AFTER", "UPDATE shift SET hours = 1 WHERE id = NEW.id AND hours > 9", [3]),
        (
            "AFTER",
            "SELECT hours INTO n FROM shift WHERE id = NEW.id; n := (SELECT 1 FROM shift WHERE id = 1)",
            [1, 3],
        ),
        ("BEFORE", "IF NOT EXISTS (SELECT FROM shift WHERE id = NEW.id) THEN RAISE 'idle'; END IF", [3]),
        ("BEFORE", "PERFORM FROM shift WHERE id = NEW.id; IF FOUND THEN RETURN NULL; END IF", [1, 2, 3]),
        ("BEFORE", "NEW.id = 1; PERFORM FROM shift WHERE id = NEW.id; NEW.id = 3", [1, 2, 3]),
        ("AFTER", "SELECT 1 INTO NEW.id; PERFORM FROM shift WHERE id = NEW.id", [1, 2, 3]),
        ("AFTER", "FOR n IN SELECT hours FROM shift WHERE id = NEW.id LOOP END LOOP", [1, 2, 3]),
        ("AFTER", "INSERT INTO shift VALUES (NEW.id + 10)", []),
    ],
)
def test_trigger_locks_the_rows_that_its_statements_name(open_member, timing, body, expected_ids):
    member = open_member(f"""{SCHEMA} INSERT INTO driver VALUES (3);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE n integer; BEGIN {body}; RETURN NEW; END $$;
        CREATE TRIGGER t {timing} INSERT OR UPDATE ON driver FOR EACH ROW EXECUTE FUNCTION f();
        """)
    for sql in (
        "UPDATE driver SET id = 3 WHERE id = 3",
        "INSERT INTO driver VALUES (3) ON CONFLICT (id) DO UPDATE SET id = 3",
    ):
        assert list_locked_shifts(member, sql) == expected_ids, sql


@on_postgresql
@pytest.mark.parametrize(
    ("body", "expected_ids"),
    [
        ("INSERT INTO audit (shift) VALUES (NEW.id)", []),
        ("UPDATE audit SET shift = 1 WHERE shift = NEW.id", []),
        ("INSERT INTO audit (shift) SELECT id FROM shift WHERE id = NEW.id", [3]),
        ("INSERT INTO audit (shift) SELECT count(*) FROM ONLY shift", [1, 2, 3]),
        ("INSERT INTO audit (shift) SELECT 1 WHERE EXISTS (TABLE shift)", [1, 2, 3]),
    ],
)
def test_trigger_does_not_lock_a_table_for_a_column_of_that_name(open_member, body, expected_ids):
    member = open_member(f"""{SCHEMA} CREATE TABLE audit (shift integer);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NULL; END $$;
        CREATE TRIGGER t AFTER INSERT ON driver FOR EACH ROW EXECUTE FUNCTION f()""")
    assert list_locked_shifts(member, "INSERT INTO driver VALUES (3)") == expected_ids


@on_postgresql
def test_upsert_with_a_timestamp_trigger_locks_one_row(open_member):
    member = open_member(f"""{SCHEMA} ALTER TABLE shift ADD updated_at timestamptz;
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
        CREATE TRIGGER t BEFORE INSERT OR UPDATE ON shift FOR EACH ROW EXECUTE FUNCTION touch()""")
    assert list_locked_shifts(member, "INSERT INTO shift (id) VALUES (2) ON CONFLICT DO NOTHING") == [2]


def test_join_from_a_written_row_locks_its_new_partner(open_member):
    join = "SELECT hours FROM depot JOIN shift ON shift.id = driver_id WHERE depot.id = 1"
    trial = open_member(SCHEMA).run_statements("UPDATE depot SET driver_id = 3 WHERE id = 1", join)
    assert [key for key in trial.locks if key[0] == "shift(id)"] == [("shift(id)", 3)]
