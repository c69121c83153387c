"""A PostgreSQL database as its other users and its administrator see it."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from dejima.backends.postgresql.schema.installation import uninstall_objects
from dejima.errors import (
    ConfigurationError,
    DatabaseUnavailableError,
    DejimaError,
    FormatVersionError,
    StorageError,
)
from dejima.model.transactions import RefusalError, Status
from dejima.tools import postgresql
from tests.backends.postgresql.test_adapter import (
    BYPASS_GUARDS,
    CAB_SCHEMA,
    CAB_SHARE,
    INCREMENT,
    define_trigger,
)
from tests.support.clusters import wait_until
from tests.support.members import define_share, have_conflict

pytestmark = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)

SCHEMA = f"""{CAB_SCHEMA} CREATE TABLE cache (id int);
CREATE TABLE note (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE note_low PARTITION OF note FOR VALUES FROM (0) TO (10);"""


@pytest.fixture
def member(open_member):
    return open_member(SCHEMA, CAB_SHARE, exempt_tables=("cache",))


def test_hazard_30_direct_writes_cannot_take_a_key_after_the_vote(member, connect_directly):
    trial = member.run_statements("INSERT INTO note VALUES (1)")
    connection = connect_directly()
    connection.execute("CREATE TABLE note_high PARTITION OF note DEFAULT")
    for sql in (
        *(
            "INSERT INTO note VALUES (1)",
            "INSERT INTO note_low VALUES (1)",
            "INSERT INTO note_high VALUES (11)",
        ),
        *(INCREMENT, "DELETE FROM cab", "TRUNCATE cab", "TRUNCATE note_low"),
    ):
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="managed by the dejima peer fleet"):
            connection.execute(sql)
    member.apply_trial(trial)
    member.database.check_server()
    member.commit_statements("INSERT INTO note VALUES (11)")
    assert connection.execute("SELECT id FROM note ORDER BY id").fetchall() == [(1,), (11,)]


def test_check_that_stays_true_over_time_is_accepted(open_member):
    member = open_member(
        "CREATE TABLE t (n int, at timestamptz CHECK (at <= now() AND n < 5 AND now() >= at))"
    )
    assert member.commit_statements("INSERT INTO t VALUES (1, now())").results[0].row_count == 1


def test_columns_may_be_named_old_and_new(open_member):
    member = open_member("CREATE TABLE audit (id serial PRIMARY KEY, old text, new text)")
    member.commit_statements("INSERT INTO audit (old, new) VALUES ('a', 'b'), ('c', 'd')")
    member.commit_statements("UPDATE audit SET new = 'e'", "DELETE FROM audit WHERE old = 'c'")
    assert member.select_rows("SELECT * FROM audit") == [(1, "a", "e")]


def test_apply_looks_up_rows_although_the_statistics_show_an_empty_table(open_member, connect_directly):
    member = open_member("CREATE TABLE item (id int PRIMARY KEY, value int) WITH (autovacuum_enabled = off)")
    connection = connect_directly()
    trial = member.run_statements("INSERT INTO item SELECT generate_series(1, 2000), 0")
    member.run_statements("SELECT 1")  # Waits for the rollback of the first trial.
    connection.execute("VACUUM (ANALYZE, TRUNCATE off) item")
    member.apply_trial(trial)

    operations = member.run_statements("UPDATE item SET value = 1 WHERE id <= 10").operations
    [(sql, rows)] = member.database.executor.backend.store.replayer.list_statements(operations)
    apply_connection = member.database.apply_connection
    plan, _ = apply_connection.execute_command(apply_connection.get_command(f"EXPLAIN ANALYZE {sql}"), [rows])
    assert not any("Rows Removed" in line for (line,) in plan), "\n".join(line for (line,) in plan)


def test_exempt_table_takes_direct_writes_and_no_transactions(member, open_member, connect_directly):
    connection = connect_directly()
    connection.execute("TRUNCATE cache; INSERT INTO cache VALUES (1)")
    assert member.select_rows("SELECT * FROM cache") == [(1,)]
    assert member.get_refusal("DELETE FROM cache").code == "exempt_table"
    member.close()
    open_member(SCHEMA, exempt_tables=("note",))
    connection.execute("TRUNCATE note_low; INSERT INTO note VALUES (1)")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("DELETE FROM cache")


def test_restart_does_not_recreate_the_triggers(member, connect_directly):
    connection, sql = (
        connect_directly(),
        "SELECT oid FROM pg_trigger WHERE tgrelid = 'cab'::regclass ORDER BY oid",
    )
    triggers = connection.execute(sql).fetchall()
    member.restart()
    assert connection.execute(sql).fetchall() == triggers


def test_hazard_27_row_lock_refuses_a_trial_but_cannot_block_apply(member, connect_directly):
    trial = member.run_statements(INCREMENT)
    connection = connect_directly()
    connection.execute("BEGIN; SELECT * FROM cab FOR SHARE")
    refusal = member.get_refusal("UPDATE cab SET fare = 0 WHERE id = 2")
    assert (refusal.status, refusal.code) == (Status.UNAVAILABLE, "database_busy")
    member.apply_trial(trial)
    assert member.select_rows("SELECT fare FROM cab WHERE id = 1") == [(11,)]
    with pytest.raises(psycopg.OperationalError):
        connection.execute("COMMIT")


def test_hazard_27_missing_privilege_is_reported_before_anything_is_installed(open_member, connect_directly):
    connection = connect_directly()
    role = connection.info.dbname
    connection.execute(f"CREATE USER {role} PASSWORD 'secret'; ALTER DATABASE {role} OWNER TO {role}")
    url = f"postgresql://{role}:secret@127.0.0.1:{connection.info.port}/{role}"
    with pytest.raises(ConfigurationError, match="session_replication_role"):
        open_member(SCHEMA, url=url)
    connection.execute(INCREMENT)


def test_apply_of_a_missing_row_stores_nothing(member, connect_directly):
    trial = member.run_statements("UPDATE cab SET fare = 0")
    connect_directly().execute(f"{BYPASS_GUARDS}; DELETE FROM cab WHERE id = 2")
    with pytest.raises(StorageError, match="missing row"):
        member.apply_trial(trial)
    assert (member.database.get_applied_position(), member.select_rows("SELECT fare FROM cab")) == (
        0,
        [(10,)],
    )


def test_schema_change_stops_trials_until_a_restart(member, connect_directly):
    connection = connect_directly()
    connection.execute("CREATE INDEX ON cab (fare); ALTER TABLE cache ADD x int; ANALYZE")
    member.database.check_server()
    assert member.get_refusal(INCREMENT) is None
    connection.execute("ALTER TABLE cab ADD color text")
    assert member.get_refusal(INCREMENT).code == "schema_changed"
    member.restart()
    member.commit_statements(INCREMENT)
    connection.execute("CREATE UNIQUE INDEX ON cab (fare)")
    member.database.check_server()
    assert member.get_refusal(INCREMENT).code == "schema_changed"


def test_client_sql_cannot_reach_the_session_or_the_peers_tables(member):
    for sql in (
        "SELECT set_config('session_replication_role', 'replica', false)",
        'SELECT pg_catalog."pg_advisory_lock"(1)',
        "SELECT (1).pg_advisory_lock",
        "SELECT query_to_xml('SELECT 1', true, true, '')",
        "SELECT * FROM dejima_internal.results",
        "UPDATE pg_settings SET setting = 'off' WHERE name = 'default_transaction_read_only'",
        "WITH d AS (DELETE FROM pool_cab RETURNING 1) SELECT * FROM d",
        "SET lock_timeout = 0",
        "SELECT 1\0",
        "SELECT 1; SELECT 2",
        "SELECT :unbound",
        "SELECT $1",
        "SELECT repeat('x', 100000) FROM generate_series(1, 10000)",
    ):
        assert member.get_refusal(sql).status == Status.INVALID, sql
        with pytest.raises(RefusalError):
            member.select_rows(sql)
    member.commit_statements(INCREMENT)
    assert member.select_rows("SELECT sum(fare) FROM cab") == [(31,)]


def test_interrupt_cancels_a_query(member):
    with ThreadPoolExecutor() as pool:
        query = pool.submit(member.select_rows, "SELECT count(*) FROM pg_proc a, pg_proc b, pg_proc c")
        wait_until(lambda: member.reader.interrupt() or query.done())
    assert query.exception().refusal.code == "query_canceled"


def test_reader_serves_nothing_once_the_writer_has_lost_its_connection(member, connect_directly):
    member.select_rows("SELECT 1")
    connect_directly().execute(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
        "WHERE datname = current_database() AND application_name = 'dejima'"
    )
    for _ in range(2):
        with pytest.raises(RefusalError, match="unreadable"):
            member.select_rows("SELECT 1")
    member.database.check_server()
    assert member.select_rows("SELECT 1") == [(1,)]


def test_second_peer_cannot_attach_and_uninstall_removes_everything(member, connect_directly):
    with pytest.raises(DatabaseUnavailableError, match="running peer"):
        uninstall_objects(member.url)
    member.close()
    uninstall_objects(member.url)
    connection = connect_directly()
    connection.execute(INCREMENT)
    assert connection.execute("SELECT count(*) FROM pg_trigger").fetchone() == (0,)
    assert connection.execute("SELECT to_regclass('dejima_absent_member')").fetchone() == (None,)


def test_peer_attaches_after_a_migration_and_to_a_restored_dump(member, open_member, postgresql_directory):
    member.close()
    postgresql.run_script(member.url, "ALTER TABLE cab ALTER fare TYPE bigint, DROP plate, ADD n serial")
    member.open()
    member.commit_statements("INSERT INTO cab VALUES (3, 30)")
    url = postgresql.create_database(postgresql_directory, "restored")
    dump = subprocess.check_output([postgresql.get_program_path("pg_dump"), member.url], text=True)
    postgresql.run_script(url, dump)
    restored = open_member(SCHEMA, CAB_SHARE, url=url, exempt_tables=("cache",))
    restored.commit_statements(
        "INSERT INTO note VALUES (1)", "UPDATE note SET id = 2", "DELETE FROM cab WHERE n < 3"
    )
    assert restored.select_rows("SELECT * FROM cab, note") == [(3, 30, 3, 2)]
    assert restored.database.get_applied_position() == 2


def test_unknown_format_version_is_refused(member, connect_directly):
    connect_directly().execute("UPDATE dejima_internal.format SET version = 99")
    with pytest.raises(FormatVersionError):
        member.restart()


DYNAMIC_TRIGGER = define_trigger("AFTER UPDATE", "EXECUTE 'SELECT FROM no' || 'te'")


@pytest.mark.parametrize(
    ("addition", "cause"),
    [
        (DYNAMIC_TRIGGER, "tables cannot be determined"),
        (define_trigger("AFTER UPDATE", "INSERT INTO cache VALUES (1)"), "exempt table cache"),
        (
            define_trigger("AFTER UPDATE", "NULL") + "ALTER TABLE cab ENABLE ALWAYS TRIGGER react",
            "fire again",
        ),
        ("ALTER TABLE cache ADD FOREIGN KEY (id) REFERENCES cab", "one is exempt"),
        ("CREATE TABLE t (at timestamptz CHECK (at >= now() - interval '1s'))", "t_at_check can pass"),
        ("CREATE DOMAIN d AS date CHECK (CURRENT_DATE < VALUE); CREATE TABLE t (day d)", "d_check can pass"),
        ("CREATE TABLE t (name text CHECK (name = current_setting('a.b')))", "t_name_check can pass"),
        ("CREATE UNLOGGED TABLE t (id int)", "unlogged"),
        ("CREATE TABLE t () INHERITS (cab)", "inheritance"),
        ("CREATE RULE r AS ON DELETE TO cab DO INSTEAD NOTHING", "rule"),
        ("CREATE TABEL t", "syntax error"),
    ],
    ids=lambda value: value[-24:],
)
def test_unmanageable_schema_is_a_configuration_error(open_member, addition, cause):
    with pytest.raises(ConfigurationError, match=cause):
        open_member(SCHEMA + addition, exempt_tables=("cache",))


def test_declared_tables_of_a_function_are_locked(open_member):
    member = open_member(SCHEMA + DYNAMIC_TRIGGER, function_tables={"react": ("note",)})
    assert have_conflict(
        member.run_statements(INCREMENT), member.run_statements("INSERT INTO note VALUES (1)")
    )


def test_function_that_writes_an_exempt_table_cannot_be_called(open_member):
    function = (
        "CREATE FUNCTION fill() RETURNS int LANGUAGE sql AS 'INSERT INTO cache VALUES (1) RETURNING id'"
    )
    member = open_member(SCHEMA + function, exempt_tables=("cache",))
    assert member.get_refusal("SELECT fill()").status == Status.INVALID


@pytest.mark.parametrize(("shared_type", "cause"), [("timestamp", "AT TIME ZONE"), ("text", "add a CAST")])
def test_view_column_must_have_the_shared_type(open_member, database_url, shared_type, cause):
    share = define_share("g.t", f"id, at:{shared_type}", "SELECT * FROM t")
    url = f"{database_url}?options=-cTimeZone%3DEurope/Berlin"
    with pytest.raises(ConfigurationError, match=cause):
        open_member("CREATE TABLE t (id int PRIMARY KEY, at timestamp)", share, url=url)


def test_text_that_is_not_utf8_is_refused_at_the_first_start(open_member, database_url):
    name = database_url.rpartition("/")[2]
    postgresql.run_script(database_url, f"CREATE DATABASE {name}_ascii ENCODING SQL_ASCII TEMPLATE template0")
    with pytest.raises(DejimaError, match="table cab has text that is not valid UTF-8"):
        open_member(f"{CAB_SCHEMA} UPDATE cab SET plate = chr(233) WHERE id = 1", url=f"{database_url}_ascii")


def test_only_a_role_that_can_read_all_tables_can_dump_the_peers_tables(member, connect_directly):
    connection = connect_directly()
    role, dump = connection.info.dbname, [postgresql.get_program_path("pg_dump"), member.url]
    connection.execute(f"CREATE ROLE {role}; GRANT SELECT ON ALL TABLES IN SCHEMA public TO {role}")
    member.restart()
    assert b"COPY dejima_internal.commits" in subprocess.check_output([*dump, f"--role={role}"])
    connection.execute(f"REVOKE SELECT ON cab FROM {role}")
    member.restart()
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(f"SET ROLE {role}; TABLE dejima_internal.commits")
