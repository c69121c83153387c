"""Functions and schema changes whose effects the peer cannot derive from the text of a statement."""

from contextlib import ExitStack, closing
from random import Random

import psycopg
import pytest

from dejima.engine.interface import Commit, Step
from tests.backends.postgresql.test_adapter import CAB_SCHEMA, CAB_SHARE, INCREMENT, define_trigger
from tests.support.members import Member, build_step, define_share, have_conflict


def define_function(name, body):
    return f"""CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql
        AS $$ DECLARE n int; BEGIN {body}; RETURN n; END $$;"""


UNDONE = "BEGIN {}; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END"
READS = {
    "dynamic": "EXECUTE 'SELECT fare FROM c' || 'ab WHERE id = 1' INTO n",
    "shared_table": "n := (SELECT fare FROM pool_cab WHERE id = 1)",
    "undone": UNDONE.format("EXECUTE 'SELECT fare FROM cab' INTO n"),
    "by_ctid": "EXECUTE 'SELECT fare FROM cab WHERE ctid = ''(0,1)''' INTO n",
    "undone_by_ctid": UNDONE.format("EXECUTE 'SELECT fare FROM cab WHERE ctid = ''(0,1)''' INTO n"),
    "unique_test": UNDONE.format("EXECUTE 'INSERT INTO cab VALUES (1)'"),
}
EFFECTS = {
    "large_object": "n := lo_from_bytea(0, 'abc')",
    "new_table": "CREATE TABLE archive AS TABLE cab",
    "new_comment": "COMMENT ON TABLE cab IS 'x'",
    "exempt_write": "EXECUTE 'INSERT INTO cache VALUES (1)'",
    "replica_role": "SET LOCAL session_replication_role = replica",
}
FUNCTIONS = READS | EFFECTS | {"set_user": "PERFORM set_config('app.user', 'ann', true)"}


@pytest.fixture(scope="module")
def member(create_postgresql_database):
    schema = f"""{CAB_SCHEMA} CREATE TABLE cache (id int); CREATE TABLE note (id int PRIMARY KEY, n int);
    INSERT INTO note VALUES (1), (2); CREATE EXTENSION tablefunc;
    CREATE EXTENSION citext;
    CREATE FUNCTION add_fare(int, int) RETURNS int STABLE RETURN $1 + (SELECT fare FROM cab WHERE id = $2);
    CREATE AGGREGATE sum_fare(int) (SFUNC = add_fare, STYPE = int, INITCOND = 0);
    CREATE OPERATOR + (FUNCTION = add_fare, LEFTARG = int, RIGHTARG = int);
    CREATE FUNCTION cab_fare(note) RETURNS int STABLE RETURN add_fare(0, $1.id);"""
    schema += "".join(define_function(*item) for item in FUNCTIONS.items())
    options = {"exempt_tables": ("cache",), "function_tables": dict.fromkeys([*FUNCTIONS, "sum_fare"], ())}
    with closing(Member(create_postgresql_database(), schema, CAB_SHARE, **options)) as member:
        yield member


INDIRECT_CALLS = ("sum_fare(1)", "0 OPERATOR(public.+) 1", "note.cab_fare FROM note WHERE id = 1")
CROSSTAB = "* FROM crosstab('SELECT id, 1, fare FROM cab') AS fares (id int, fare int)"


@pytest.mark.parametrize("call", [*(f"{name}()" for name in READS), *INDIRECT_CALLS, CROSSTAB])
def test_hazard_60_server_reports_the_reads_that_no_plan_has(member, call):
    trial = member.run_statements(f"SELECT {call}")
    assert trial.steps[0].refusal is None
    assert have_conflict(trial, member.run_statements("DELETE FROM cab WHERE id = 1"))


def test_extension_function_without_queries_needs_no_report(postgresql_url):
    """The shared `member` has an operator that reads a table, so all its statements need a report."""
    schema = f'{CAB_SCHEMA} CREATE EXTENSION tablefunc; CREATE EXTENSION "uuid-ossp"'
    with closing(Member(postgresql_url, schema)) as member:
        find_scope = member.database.pool.auditor.find_scope
        assert find_scope("SELECT uuid_generate_v4()") is None
        assert find_scope(f"SELECT {CROSSTAB}").reachable_tables == {"cab"}


def test_reported_reads_keep_the_row_locks_of_the_statement_itself(member):
    trials = [member.run_statements(f"UPDATE note SET n = add_fare(0, 1) WHERE id = {key}") for key in (1, 2)]
    assert all(trial.operations for trial in trials) and not have_conflict(*trials)


@pytest.mark.parametrize("name", EFFECTS)
def test_effect_that_operations_do_not_reproduce_is_refused(member, name):
    assert member.get_refusal(INCREMENT, f"SELECT {name}()").code == "uncaptured_effect"
    assert member.get_refusal("SELECT dynamic()") is None


def test_new_function_that_writes_a_new_table_is_refused(member):
    with psycopg.connect(member.url) as connection:
        connection.execute(
            "CREATE TABLE fresh (id int);" + define_function("fill", "INSERT INTO fresh VALUES (1)")
        )
    assert member.get_refusal("SELECT fill()").code == "uncaptured_effect"


WRITE_CACHE = """CREATE FUNCTION write_cache() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO cache VALUES (1); RETURN NULL; END';"""


@pytest.mark.parametrize(
    "view",
    [
        "CREATE VIEW entry AS TABLE cache",
        "CREATE VIEW inner_view AS TABLE cache; CREATE VIEW entry AS TABLE inner_view",
        """CREATE VIEW entry AS SELECT id FROM cab;
        CREATE RULE redirect AS ON INSERT TO entry DO INSTEAD INSERT INTO cache VALUES (1)""",
        f"""{WRITE_CACHE} CREATE VIEW entry AS SELECT id FROM cab;
        CREATE TRIGGER redirect INSTEAD OF INSERT ON entry FOR EACH ROW EXECUTE FUNCTION write_cache()""",
    ],
    ids=["updatable", "nested", "rule", "trigger"],
)
def test_write_of_an_unmanaged_table_through_a_view_is_refused(postgresql_url, view):
    schema = f"{CAB_SCHEMA} CREATE TABLE cache (id int); {view}"
    with closing(Member(postgresql_url, schema, CAB_SHARE, managed_tables="shared")) as member:
        assert member.get_refusal("INSERT INTO entry VALUES (1)").code == "uncaptured_effect"


@pytest.mark.parametrize("is_replaced", [False, True])
def test_trigger_that_writes_a_new_table_is_refused(postgresql_url, is_replaced):
    function = WRITE_CACHE.replace("INSERT INTO cache VALUES (1);", "") if is_replaced else WRITE_CACHE
    trigger = "CREATE TRIGGER copy AFTER UPDATE ON cab FOR EACH ROW EXECUTE FUNCTION write_cache()"
    with closing(Member(postgresql_url, CAB_SCHEMA + function + trigger)) as member:
        with psycopg.connect(member.url) as connection:
            connection.execute("CREATE TABLE cache (id int)")
            if is_replaced:
                connection.execute(WRITE_CACHE.replace("CREATE", "CREATE OR REPLACE"))
        member.database.check_server()
        assert member.get_refusal(INCREMENT).code in ("uncaptured_effect", "schema_changed")


def test_steps_of_a_batch_share_no_settings(member):
    read = "SELECT nullif(current_setting('app.user', true), '')"
    steps = [build_step("SELECT set_user()", read), build_step(INCREMENT, read)] * 2
    results = member.database.run_trial(steps).steps
    assert [result.results[1].rows for result in results] == [[("ann",)], [(None,)]] * 2


PARTITIONED_SCHEMA = """CREATE TYPE color AS ENUM ('red');
CREATE TABLE cab (id int PRIMARY KEY, fare int, color color) PARTITION BY LIST (id);
CREATE TABLE cab_1 PARTITION OF cab FOR VALUES IN (1); CREATE TABLE cab_2 PARTITION OF cab FOR VALUES IN (2);
CREATE TABLE trip (id int PRIMARY KEY, cab_id int REFERENCES cab);
CREATE UNIQUE INDEX ON trip ((id + cab_id));
CREATE TABLE log (day int) PARTITION BY LIST (day); CREATE TABLE log_1 PARTITION OF log FOR VALUES IN (1);
INSERT INTO cab VALUES (1, 10), (2, 20); INSERT INTO log VALUES (1);""" + define_trigger(
    "AFTER UPDATE", "NULL"
)


@pytest.fixture
def open_member(postgresql_url):
    with ExitStack() as stack:
        connection = stack.enter_context(psycopg.connect(postgresql_url, autocommit=True))
        yield lambda schema: (
            stack.enter_context(closing(Member(postgresql_url, schema, CAB_SHARE))),
            connection,
        )


def test_maintenance_does_not_stop_writes(open_member):
    member, connection = open_member(PARTITIONED_SCHEMA)
    for sql in (
        *("REINDEX TABLE CONCURRENTLY trip", "REINDEX TABLE CONCURRENTLY cab", "VACUUM FULL cab, trip"),
        *("CREATE TABLE cab_3 PARTITION OF cab FOR VALUES IN (3)", "DROP TABLE log_1", "ANALYZE cab"),
        *(
            "ALTER TYPE color ADD VALUE 'blue'",
            "CREATE INDEX ON cab (fare)",
            "ALTER INDEX trip_pkey RENAME TO key",
        ),
    ):
        connection.execute(sql)
        member.commit_statements(INCREMENT)
        member.database.check_server()
        assert member.database.get_problem() == "", sql
    member.commit_statements("INSERT INTO cab VALUES (3, 30)")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="cab_3"):
        connection.execute("TRUNCATE cab_3 CASCADE")
    connection.execute("CREATE UNIQUE INDEX ON cab_3 (fare)")
    assert member.get_refusal(INCREMENT).code == "schema_changed"


@pytest.mark.parametrize(
    ("sql", "cause"),
    [
        ("ALTER TABLE cab DETACH PARTITION cab_2", "a partition of table cab"),
        (
            "CREATE TABLE t (LIKE cab); INSERT INTO t VALUES (3); ALTER TABLE cab ATTACH PARTITION t DEFAULT",
            "a partition",
        ),
        ("CREATE TABLE t PARTITION OF cab (UNIQUE (fare)) DEFAULT", "a unique index"),
        ("CREATE TABLE t (id int REFERENCES cab ON DELETE CASCADE)", "a referencing foreign key"),
        ("CREATE UNIQUE INDEX ON cab_1 (fare)", "a unique index"),
        ("ALTER TABLE trip ADD CHECK (to_timestamp(id) > now())", "a constraint of table trip"),
        ("CREATE TABLE t () INHERITS (trip)", "the definition of table trip"),
        ("ALTER TABLE trip DISABLE TRIGGER USER; ALTER TABLE trip ENABLE TRIGGER USER", "a trigger"),
        (define_trigger("AFTER UPDATE", "NULL", name="second"), "a trigger of table cab"),
        (
            "CREATE OR REPLACE FUNCTION react() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'",
            "function react",
        ),
    ],
    ids=lambda value: value[-20:],
)
def test_next_trial_notices_a_schema_change(open_member, sql, cause):
    member, connection = open_member(PARTITIONED_SCHEMA)
    member.commit_statements(INCREMENT)
    connection.execute(sql)
    assert member.get_refusal(INCREMENT).code == "schema_changed"
    assert cause in member.database.get_problem()


def test_periodic_check_notices_a_renamed_enum_label(open_member):
    member, connection = open_member(PARTITIONED_SCHEMA)
    member.database.check_server()
    connection.execute("ALTER TYPE color RENAME VALUE 'red' TO 'green'")
    member.database.check_server()
    assert "an enum label of table cab" in member.database.get_problem()


def test_new_check_applies_to_updates_of_cached_rows(open_member):
    member, connection = open_member(CAB_SCHEMA)
    update = "pool", [("cab", (1,), (1, 10), (1, 99))]
    assert member.run_incoming(update).operations == member.run_incoming(update).operations != []
    member.database.check_server()
    connection.execute("ALTER TABLE cab ADD CHECK (fare < 50)")
    member.database.check_server()
    assert member.run_incoming(update).steps[0].refusal.code == "check_violation"


def test_new_index_applies_to_incoming_values(postgresql_url):
    schema = "CREATE TABLE note (id int PRIMARY KEY, body text); INSERT INTO note VALUES (1, '')"
    share = define_share("g.t", "id, body:text", "SELECT * FROM note")
    update = "g", [("t", (1,), (1, ""), (1, Random(0).randbytes(2000).hex()))]
    with closing(Member(postgresql_url, schema, share)) as member:
        assert member.run_incoming(update).operations
        with psycopg.connect(postgresql_url, autocommit=True) as connection:
            connection.execute("CREATE INDEX CONCURRENTLY ON note (body)")
        member.database.check_server()
        assert "index row" in member.run_incoming(update).steps[0].refusal.detail


def test_read_only_server_refuses_writes_until_it_takes_them_again(open_member):
    member, _ = open_member(CAB_SCHEMA)
    for setting, expected_code in (("on", "storage_failure"), ("off", None)):
        member.database.apply_connection.change_settings({"default_transaction_read_only": setting})
        member.database.check_server()
        assert getattr(member.get_refusal(INCREMENT), "code", None) == expected_code


def test_asynchronous_commit_is_flushed_before_its_confirmation(open_member):
    member, connection = open_member(CAB_SCHEMA)
    assert member.database.apply_connection.fetch_rows("SHOW synchronous_commit") == [("off",)]
    member.commit_statements(INCREMENT)
    [(location,)] = connection.execute("SELECT pg_current_wal_insert_lsn()")
    assert member.database.needs_sync
    member.database.sync_commits()
    assert connection.execute("SELECT pg_current_wal_flush_lsn() >= %s", [location]).fetchone() == (True,)


@pytest.mark.parametrize("value", ["nextval('free')", "nextval('cab_n_seq')", "DEFAULT"])
def test_recovery_restores_a_sequence_that_an_update_advanced(open_member, value):
    member, connection = open_member(f"{CAB_SCHEMA} CREATE SEQUENCE free; ALTER TABLE cab ADD n serial")
    sql = f"UPDATE cab SET n = {value} WHERE id = 1 RETURNING n"
    trial = member.run_statements(sql)
    [(number,)] = trial.steps[0].results[0].rows
    assert member.database.run_trial([Step([])], trial.operations).steps[0].refusal is None
    connection.execute("ALTER SEQUENCE free RESTART; ALTER SEQUENCE cab_n_seq RESTART")
    member.restart()
    member.apply_trial(trial)
    assert member.commit_statements(sql).results[0].rows == [(number + 1,)]
    assert [len(rows) for rows in member.reader.read_changes(0, 1)[0].transactions.values()] == [1]


@pytest.mark.parametrize(
    ("options", "keys", "expected_key"),
    [("", range(1, 400), 400), ("", (2, 10**6), 3), ("(START 3 INCREMENT 10)", (3, 13, 24), 23)],
)
def test_sequence_skips_incoming_keys_of_its_own_range(open_member, options, keys, expected_key):
    member, _ = open_member(
        f"\\restrict abc\nCREATE TABLE cab (id int GENERATED BY DEFAULT AS IDENTITY {options} PRIMARY KEY, "
        "fare int);\n\\unrestrict abc\n"
    )
    member.apply_trial(member.run_incoming(("pool", [("cab", (key,), None, (key, 0)) for key in keys])))
    assert member.commit_statements("INSERT INTO cab DEFAULT VALUES RETURNING id").results[0].rows == [
        (expected_key,)
    ]


def test_migration_changes_the_type_of_a_column_that_shared_views_read(open_member):
    member, _ = open_member(CAB_SCHEMA)
    member.select_rows("SELECT * FROM pool_cab")
    member.database.apply_migration(
        Commit("m", [], [], migration="ALTER TABLE cab ALTER fare TYPE bigint"), 1, 1000.0
    )
    member.restart()
    member.commit_statements("UPDATE pool_cab SET fare = 5000000000")
    assert member.select_rows("SELECT max(fare) FROM pool_cab") == [(5000000000,)]


def test_later_connections_define_the_shared_views_once_they_are_used(open_member):
    member, _ = open_member(CAB_SCHEMA)
    with member.database.pool.use_connection():
        assert member.get_refusal("SELECT * FROM pool_cab").code == "database_busy"
        assert member.get_refusal("SELECT * FROM pool_cab") is None
    member.database.pool.close_unused_runners()
    assert member.get_refusal("SELECT * FROM pool_cab") is None


def test_update_with_a_pure_xml2_function_locks_only_its_row(open_member):
    member, _ = open_member(f"""{CAB_SCHEMA} CREATE EXTENSION xml2;
        CREATE TABLE page (id int PRIMARY KEY, title text); INSERT INTO page VALUES (1), (2)""")
    update = "UPDATE page SET title = xpath_string('<a>b</a>', '/a') WHERE id = {}"
    trials = [member.run_statements(update.format(key)) for key in (1, 2)]
    assert [len(trial.operations) for trial in trials] == [1, 1]
    assert not have_conflict(*trials)
    assert member.database.pool.auditor.find_scope("SELECT xpath_table()").reachable_tables == {"cab", "page"}
