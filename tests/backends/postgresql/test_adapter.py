"""Capture, locks and replay on the schemas that real PostgreSQL applications have."""

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from dejima.engine.interface import Commit, Step
from dejima.model.transactions import Statement, Status
from tests.support.members import build_step, define_share, have_conflict

pytestmark = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)

CAB_SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int, plate text UNIQUE);
INSERT INTO cab VALUES (1, 10, 'a'), (2, 20, 'b');"""
CAB_SHARE = define_share("pool.cab", "id, fare", "SELECT id, fare FROM cab", on_delete="reject")
BYPASS_GUARDS = "SET session_replication_role = replica; SET dejima.is_replay = on"
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id = 1"


def define_trigger(timing, body, table="cab", name="react", options=""):
    kind = "CONSTRAINT TRIGGER" if options else "TRIGGER"
    return f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE {kind} {name} {timing} ON {table} {options} FOR EACH ROW EXECUTE FUNCTION {name}();"""


REPLAY_SCHEMAS = {
    "unique_values": "CREATE TABLE a (id int PRIMARY KEY, x int UNIQUE); CREATE TABLE b (id int, x int);",
    "foreign_key_actions": """CREATE TABLE a (id int PRIMARY KEY, x int REFERENCES a ON DELETE SET NULL);
        CREATE TABLE b (id int PRIMARY KEY, x int REFERENCES a ON DELETE CASCADE ON UPDATE CASCADE);""",
    "deferred_keys": """CREATE TABLE a (id int PRIMARY KEY, x int UNIQUE INITIALLY DEFERRED);
        CREATE TABLE b (id int PRIMARY KEY DEFERRABLE, x int REFERENCES a INITIALLY DEFERRED);""",
    "no_keys": """CREATE TABLE a (id int UNIQUE, x int); CREATE INDEX ON a (x);
        CREATE TABLE b (id int, x int REFERENCES a (id) ON DELETE CASCADE); CREATE INDEX ON b (x, id);""",
    "partitions": """CREATE TABLE a (id int PRIMARY KEY, x int) PARTITION BY RANGE (id);
        CREATE TABLE a_low PARTITION OF a FOR VALUES FROM (0) TO (2);
        CREATE TABLE a_other (x int, id int NOT NULL); ALTER TABLE a ATTACH PARTITION a_other DEFAULT;
        CREATE TABLE b (id int, x int REFERENCES a ON UPDATE CASCADE) PARTITION BY LIST (x);
        CREATE TABLE b_one PARTITION OF b FOR VALUES IN (1); CREATE TABLE b_other PARTITION OF b DEFAULT;""",
    "generated_columns": """CREATE TABLE a (
            id int PRIMARY KEY, x int, parity int GENERATED ALWAYS AS (x % 2) STORED UNIQUE);
        CREATE TABLE b (id int PRIMARY KEY, x int REFERENCES a,
            EXCLUDE USING gist (int4range(x, x + 2) WITH &&));""",
    "triggers": "CREATE TABLE a (id int PRIMARY KEY, x int); CREATE TABLE b (id int PRIMARY KEY, x int);"
    + define_trigger("AFTER UPDATE", "UPDATE a SET x = x + 1 WHERE id = NEW.id + 1", "a")
    + define_trigger(
        "BEFORE INSERT",
        """BEGIN UPDATE b SET x = 3; INSERT INTO b VALUES (NEW.x, 0);
           EXCEPTION WHEN OTHERS THEN RETURN NULL; END""",
        "a",
        "try_insert",
    ),
}
WRITES = [
    "INSERT INTO {} VALUES (:id, :x)",
    "INSERT INTO {} VALUES (:id, :x), (:id + 1, :id)",
    "UPDATE {} SET x = :x WHERE id = :id",
    "UPDATE {} SET id = :id WHERE id = :x",
    "UPDATE {} SET x = NULL WHERE id >= :id",
    "DELETE FROM {} WHERE id = :id",
]
writes = st.builds(
    Statement,
    st.sampled_from([sql.format(table) for sql in WRITES for table in "ab"]),
    st.fixed_dictionaries({"id": st.integers(0, 3), "x": st.sampled_from([1, 2, 0, 3, None])}),
)


@pytest.mark.parametrize("schema", REPLAY_SCHEMAS.values(), ids=REPLAY_SCHEMAS)
def test_replay_and_apply_reproduce_the_state_of_the_trial(open_member, schema):
    member = open_member(schema)
    read_state = "SELECT 'a' || a::text FROM a UNION ALL SELECT 'b' || b::text FROM b ORDER BY 1"

    @settings(max_examples=40, deadline=None, database=None, suppress_health_check=list(HealthCheck))
    @given(st.lists(st.lists(writes, min_size=1, max_size=3), min_size=4, max_size=10))
    def check_transactions(transactions):
        seed = "INSERT INTO a VALUES (1, 1), (2, 2)"
        member.commit_statements("DELETE FROM b", "DELETE FROM a", seed, "INSERT INTO b VALUES (0, 1)")
        trial = member.database.run_trial([build_step(*each) for each in [*transactions, [read_state]]])
        assert {step.refusal.status for step in trial.steps if step.refusal} <= {Status.REJECTED}
        expected_rows = trial.steps[-1].results[0].rows
        replayed = member.database.run_trial([build_step(read_state)], trial.operations)
        assert (replayed.steps[0].results[0].rows, replayed.operations) == (expected_rows, [])
        member.apply_trial(trial)
        assert member.select_rows(read_state) == expected_rows

    check_transactions()


def test_hazard_25_batch_that_names_one_row_twice_applies_both(open_member):
    member = open_member(CAB_SCHEMA)
    operations, commits = [], []
    for sql in (INCREMENT, "UPDATE cab SET fare = fare * 2", INCREMENT):
        trial = member.database.run_trial([build_step(sql)], operations)
        operations += trial.operations
        commits.append(Commit(sql, trial.operations, []))
    member.database.apply_commits(commits, 3, 1000.0)
    assert len(operations) == 4
    assert member.select_rows("SELECT fare FROM cab ORDER BY id") == [(23,), (40,)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_private_columns_of_any_type_are_applied_exactly(open_member, key):
    values = {
        "text": """'a,"b")(\\ ''é'""",
        "varchar(3)": "''",
        "char(4)": "'ab'",
        "bit(3)": "'101'",
        "bytea": "'\\x005c22'",
        "float8": "'-0'",
        "real": "'NaN'",
        "double precision": "'-Infinity'",
        "numeric(30, 10)": "'1.5'",
        "json": """'{"b": 1e2,  "b": "\\u0000"}'""",
        "jsonb": "'null'",
        "text[]": """'[0:1]={NULL,"NULL"}'""",
        "pair": "'(,)'",
        "mood": "'free'",
        "positive": "'3'",
        "timestamptz": "'0044-03-15 12:00+01 BC'",
        "timestamp": "'infinity'",
        "interval": "'-1 month 2 days -3 us'",
        "inet": "'10.0.0.1'",
        "xml": """'<?xml version="1.0"?>\n\n\n<a/>'""",
        "money": "'1.25'",
        "point": "'(0.1,2)'",
        "tstzrange": "'[2024-01-01,)'",
    }
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(values))
    member = open_member(f"""CREATE TYPE pair AS (a int, b text); CREATE TYPE mood AS ENUM ('free');
        CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TABLE t (id int {key}, {columns})""")
    assignments = ", ".join(f"c{index} = {value}" for index, value in enumerate(values.values()))
    member.commit_statements("INSERT INTO t (id, c5) VALUES (1, 0)")
    step = member.commit_statements(
        f"UPDATE t SET {assignments} RETURNING t::text",
        f"INSERT INTO t VALUES (2, {', '.join(values.values())}) RETURNING t::text",
    )
    assert member.select_rows("SELECT t::text FROM t ORDER BY id") == [each.rows[0] for each in step.results]
    member.commit_statements("DELETE FROM t")
    assert member.select_rows("SELECT count(*) FROM t") == [(0,)]


def test_putback_is_derived_for_schemas_quoted_names_and_enums(open_member):
    schema = """CREATE SCHEMA "Fleet Data"; CREATE TYPE "Fleet Data".state AS ENUM ('free', 'booked');
        CREATE TABLE "Fleet Data"."Cab's" (
            "No" int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "order" "Fleet Data".state NOT NULL,
            serial_no bigint GENERATED ALWAYS AS IDENTITY, "100%" numeric(6, 2));
        CREATE INDEX ON "Fleet Data"."Cab's" ("order")"""
    view = """SELECT "No" AS id, "order" AS status, "100%" AS fare FROM "Fleet Data"."Cab's" """
    member = open_member(schema, define_share("g.cab", "id, status:text, fare:float", view))
    free, booked = (7, "free", 1.5), (7, "booked", 2.0)
    for before, after in ((None, free), (free, booked)):
        trial = member.run_incoming(("g", [("cab", (7,), before, after)]))
        assert trial.steps[0].refusal is None
        member.apply_trial(trial)
    member.commit_statements("""UPDATE "Fleet Data"."Cab's" SET serial_no = DEFAULT""")
    assert member.select_rows("""SELECT * FROM "Fleet Data"."Cab's" """) == [(7, "booked", 2, "2.00")]
    refusal = member.run_incoming(("g", [("cab", (7,), booked, (7, "secret", 2.0))])).steps[0].refusal
    assert refusal.message == "column status: the value is invalid for its type"


def test_unqualified_names_follow_the_search_path(open_member, database_url):
    url = f"{database_url}?options=-csearch_path%3Dapp"
    member = open_member(f"CREATE SCHEMA app; {CAB_SCHEMA}", CAB_SHARE, url=url)
    trial = member.run_statements(INCREMENT)
    assert trial.steps[0].changes == {"pool": [("cab", (1,), (1, 10), (1, 11))]}
    assert have_conflict(trial, member.run_statements("SELECT fare FROM app.cab WHERE id = 1"))
    assert member.run_incoming(*trial.steps[0].changes.items()).operations == trial.operations


def test_recovery_advances_a_sequence_past_generated_keys_only(open_member, connect_directly):
    member = open_member("CREATE TABLE ride (id serial PRIMARY KEY)")
    insert = "INSERT INTO ride DEFAULT VALUES RETURNING id"
    decided = member.run_statements(insert, "INSERT INTO ride VALUES (1000000)")
    prepared = member.run_statements(insert)
    assert not have_conflict(decided, prepared)
    for recover, expected_key in (
        (lambda: member.apply_trial(decided), 2),
        (lambda: member.database.reserve_keys(prepared.operations), 3),
    ):
        connect_directly().execute("ALTER SEQUENCE ride_id_seq RESTART")
        member.restart()
        recover()
        assert member.run_statements(insert).steps[0].results[0].rows == [(expected_key,)]


@pytest.mark.parametrize(
    ("definition", "first", "second"),
    [
        ("x int4range, EXCLUDE USING gist (x WITH &&)", "'[1,5)'", "'[4,9)'"),
        ("x int UNIQUE NULLS NOT DISTINCT", "NULL", "NULL"),
        ("x numeric UNIQUE", "1.0", "1.00"),
        ("x interval UNIQUE", "'1 day'", "'24 hours'"),
    ],
)
def test_insertions_that_cannot_both_be_applied_conflict(open_member, definition, first, second):
    member = open_member(f"CREATE TABLE t (id serial PRIMARY KEY, {definition})")
    trials = [member.run_statements(f"INSERT INTO t (x) VALUES ({value})") for value in (first, second)]
    assert all(trial.operations for trial in trials) and have_conflict(*trials)


def test_trigger_locks_the_tables_that_it_reads_but_not_those_that_it_appends_to(open_member):
    member = open_member(
        f"""{CAB_SCHEMA} CREATE TABLE audit (id serial PRIMARY KEY, fare int); CREATE TABLE cap (fare int);
        CREATE FUNCTION get_cap() RETURNS int RETURN (SELECT min(fare) FROM cap);"""
        + define_trigger("BEFORE UPDATE", "INSERT INTO audit (fare) VALUES (least(NEW.fare, get_cap()))")
    )
    trial = member.run_statements(INCREMENT)
    assert have_conflict(trial, member.run_statements("INSERT INTO cap VALUES (5)"))
    assert not have_conflict(trial, member.run_statements("UPDATE cab SET fare = 0 WHERE id = 2"))
    member.apply_trial(member.database.run_trial([Step(trial.operations)]))
    assert member.select_rows("SELECT fare FROM audit") == [(11,)]


def test_deferred_trigger_fires_once_after_all_statements(open_member):
    body = """IF (SELECT sum(fare) FROM cab) <> 30 THEN RAISE 'unbalanced'; END IF;
              INSERT INTO audit VALUES (NEW.id)"""
    trigger = define_trigger("AFTER UPDATE", body, options="INITIALLY DEFERRED")
    member = open_member(f"{CAB_SCHEMA} CREATE TABLE audit (id int); {trigger}", CAB_SHARE)
    assert member.get_refusal(INCREMENT).detail == "unbalanced"
    incoming = member.run_incoming(("pool", [("cab", (1,), (1, 10), (1, 11))]))
    assert incoming.steps[0].refusal.code == "constraint_violation"
    transfer = build_step(INCREMENT, "UPDATE cab SET fare = fare - 1 WHERE id = 2")
    first, second = member.database.run_trial([transfer, transfer]).steps
    assert second.refusal is None
    member.apply_trial(member.database.run_trial([Step(first.client_operations)]))
    assert member.select_rows("SELECT id FROM audit ORDER BY id") == [(1,), (2,)]


def test_deferred_unique_constraint_is_checked_after_replay(open_member):
    member = open_member(CAB_SCHEMA.replace("UNIQUE", "UNIQUE INITIALLY DEFERRED"))
    first_half = build_step("UPDATE cab SET plate = 'b' WHERE id = 1", is_partial=True)
    operations = member.database.run_trial([first_half]).operations
    assert member.database.run_trial([Step(operations)]).steps[0].refusal.code == "unique_violation"
    second_half = build_step("UPDATE cab SET plate = 'a' WHERE id = 2", replay=operations)
    member.apply_trial(member.database.run_trial([second_half]))
    assert member.select_rows("SELECT id FROM cab ORDER BY plate") == [(2,), (1,)]


def test_trial_and_apply_take_one_round_trip_each(open_member):
    member = open_member(f"{CAB_SCHEMA} ALTER TABLE cab ADD CHECK (fare >= 0)", CAB_SHARE)
    member.audits_deltas = False
    connections = member.database.trial_connection, member.database.apply_connection
    for fare in range(10, 20):
        counts = [connection.round_trip_count for connection in connections]
        trial = member.run_incoming(("pool", [("cab", (1,), (1, fare), (1, fare + 1))]))
        member.database.apply_commits([Commit("t", trial.operations, [("key", b"")])], fare, 1000.0)
    assert [connection.round_trip_count - 1 for connection in connections] == counts
    assert member.select_rows("SELECT fare FROM cab WHERE id = 1") == [(20,)]


@pytest.fixture
def trained_member(open_member):
    """A member that has seen that nothing follows the statement of `add_fare`."""
    member = open_member(f"{CAB_SCHEMA} ALTER TABLE cab ADD CHECK (fare >= 0)", CAB_SHARE)
    for _ in range(5):
        member.database.run_trial([add_fare(1)])
    return member


def add_fare(amount, expected_row_count=1):
    sql = "UPDATE cab SET fare = fare + :amount WHERE id = 1 RETURNING fare, random()"
    return build_step(Statement(sql, {"amount": amount}, expected_row_count))


def get_fares(steps):
    return [step.refusal.code if step.refusal else step.results[0].rows[0][0] for step in steps]


@pytest.mark.parametrize(
    ("second_step", "expected"),
    [
        (add_fare(1), [12, 13, 14, 15]),
        (add_fare(-99), [12, "check_violation", 13, 14]),
        (add_fare(5, expected_row_count=0), [12, "unexpected_row_count", 13, 14]),
    ],
)
def test_steps_of_a_batch_share_one_round_trip_until_a_refusal(trained_member, second_step, expected):
    database = trained_member.database
    base = database.run_trial([add_fare(1)]).operations
    for _ in range(2):  # The first pass prepares the replay of `base`.
        round_trip_count = database.trial_connection.round_trip_count
        trial = database.run_trial([add_fare(1), second_step, add_fare(1), add_fare(1)], base)
        assert get_fares(trial.steps) == expected
    assert trial.steps[1].refusal or database.trial_connection.round_trip_count == round_trip_count + 1


def test_every_stored_key_is_found_while_the_key_filter_is_rebuilt(open_member):
    member = open_member(CAB_SCHEMA)
    keys = list(map(str, range(2500)))
    member.apply_trial(member.run_statements(), [(key, b"result") for key in keys])
    member.restart()
    for _ in range(3):
        assert all(map(member.database.get_result, keys))
        member.database.check_server()
    round_trip_count = member.database.apply_connection.round_trip_count
    assert not any(member.database.get_result(f"new-{key}") for key in keys)
    assert member.database.apply_connection.round_trip_count < round_trip_count + 5


def test_statements_of_one_transaction_see_one_time(open_member):
    member = open_member(CAB_SCHEMA)
    sql = f"{INCREMENT} RETURNING now()"
    for _ in range(10):
        member.run_statements(sql)
    first, second = member.commit_statements(sql, sql).results
    assert first.rows == second.rows


@pytest.mark.parametrize(
    ("assignment", "expected"),
    [
        ("plate = concat('x', 1, fare)", (10, "x110")),
        ("plate = jsonb_build_object('a', 'b')->>'a' || 'c'", (10, "bc")),
        ("fare = fare * 1.5, plate = left('xyz', 2)", (15, "xy")),
        ("fare = 30000000000 / 10000000000", (3, "a")),
    ],
)
def test_literals_keep_their_types_as_parameters(open_member, assignment, expected):
    step = open_member(CAB_SCHEMA).commit_statements(f"UPDATE cab SET {assignment} WHERE id = 1 RETURNING *")
    assert step.results[0].rows == [(1, *expected)]


def test_literal_now_is_not_frozen_by_preparation(open_member):
    member = open_member(CAB_SCHEMA)
    sql = "SELECT timestamptz 'now'"
    assert member.select_rows(sql) != member.select_rows(sql)
    assert member.run_statements(sql).steps[0].results != member.run_statements(sql).steps[0].results
