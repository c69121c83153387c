"""A token or a role has no more rights on the SQL port than its definition grants."""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import create_session_alliance, get_result, get_values
from tests.support.clusters import wait_until

AUDIT_FUNCTION = """CREATE OR REPLACE FUNCTION record_fare() RETURNS trigger LANGUAGE plpgsql
AS $$ BEGIN INSERT INTO fare_log VALUES (NEW.id, {}); RETURN NULL; END $$;"""
AUDIT_TRIGGER = "CREATE TRIGGER record_fare AFTER INSERT ON fare FOR EACH ROW EXECUTE FUNCTION record_fare();"
SCHEMA = f"""
CREATE SEQUENCE counter;
CREATE FUNCTION request_job() RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('jobs', 'function') $$;
CREATE VIEW job_request AS SELECT request_job()::text;
CREATE FUNCTION lock_jobs() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK job; END';
CREATE FUNCTION run_command(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
CREATE FUNCTION format_team(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE format('SET app.team = %L', lower($1)); END $$;
CREATE FUNCTION quote_team(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE 'SET app.team = ' || quote_literal($1); END $$;
CREATE FUNCTION format_command(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE format('%1$s', $1); END $$;
CREATE FUNCTION append_command(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE ';' || ($1); END $$;
CREATE FUNCTION execute_request() RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE 'SELECT Request_Job()'; END $$;
CREATE FUNCTION format_call(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE format('SELECT %I()', $1); END $$;
CREATE FUNCTION format_query(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE format('TABLE %I', $1); END $$;
CREATE FUNCTION quote_call(text) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN EXECUTE 'SELECT ' || quote_ident($1) || '()'; END $$;
CREATE FUNCTION list_numbers(direction text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN
    SET LOCAL work_mem = '64MB';
    PERFORM set_config('app.report', direction, true);
    ASSERT direction <> '', 'direction is not set';
    -- Return the result set.
    RETURN QUERY EXECUTE 'VALUES (1), (2) ORDER BY 1 ' || direction;
END $$;
CREATE FUNCTION set_team(text) RETURNS text STABLE LANGUAGE sql
    AS $$ SELECT set_config('app.team', $1, false) $$;
CREATE TABLE fare (id int PRIMARY KEY, zone text, author text DEFAULT dejima_origin());
CREATE TABLE fare_log (id int PRIMARY KEY, author text);
CREATE FUNCTION get_author() RETURNS text STABLE LANGUAGE sql AS 'SELECT dejima_origin()';
{AUDIT_FUNCTION.format("get_author()")} {AUDIT_TRIGGER}
ALTER TABLE fare ENABLE ROW LEVEL SECURITY;
CREATE POLICY open_zone ON fare AS RESTRICTIVE USING (zone = 'open');
CREATE VIEW own_ticket WITH (security_invoker) AS TABLE ticket;
CREATE FUNCTION get_zone() RETURNS text STABLE LANGUAGE sql AS $$ SELECT 'open' $$;
CREATE POLICY own_zone ON fare USING (zone = get_zone());
CREATE FUNCTION is_allowed(numeric) RETURNS bool IMMUTABLE RETURN $1 >= 0;
CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN ASSERT is_allowed(NEW.amount); RETURN NEW; END $$;
CREATE TABLE balance (id int PRIMARY KEY, amount bigint);
CREATE TRIGGER check_balance BEFORE UPDATE OF amount ON balance
    FOR EACH ROW EXECUTE FUNCTION check_balance();
CREATE DOMAIN member_name AS text DEFAULT dejima_origin();
CREATE TABLE refund (id int PRIMARY KEY, author member_name);
CREATE FUNCTION announce_job(job) RETURNS void LANGUAGE sql AS $$ SELECT pg_notify('jobs', 'attribute') $$;
ALTER TABLE item ADD pin text DEFAULT 'secret-pin', ADD CHECK (echo <> 77);
"""
PASSWORD = "role-password"
_role_numbers = count()


@pytest.fixture(scope="module")
def alliance_directory(worker_count, tmp_path_factory):
    alliance = create_session_alliance(SCHEMA)
    alliance.peers["a"]["http_workers"] = worker_count
    return alliance.write_directory(tmp_path_factory.mktemp("rights"))


@pytest.fixture(scope="module", autouse=True)
def create_trusted_role(module_cluster):
    with module_cluster.connect_database("a") as connection:
        connection.execute("CREATE ROLE dejima_trusted")


@pytest.fixture
def administrator(cluster):
    with cluster.connect_database("a") as connection:
        connection.autocommit = True
        yield connection


@pytest.fixture
def create_role(administrator, connect):
    """A function that creates a role, runs SQL with the fields {role} and {peer}, and returns a login."""
    [(peer,)] = connect().execute("SELECT session_user")

    def create_login(sql="", *, is_trusted=True):
        role = f"role_{next(_role_numbers)}"
        administrator.execute(
            f"CREATE USER {role} PASSWORD '{PASSWORD}'; GRANT {role} TO {peer}; "
            f"GRANT CONNECT, TEMPORARY ON DATABASE a TO {role}; {sql.format(role=role, peer=peer)}"
        )
        if is_trusted:
            administrator.execute(f"GRANT dejima_trusted TO {role}")
        return {"user": role, "password": PASSWORD}

    yield create_login
    administrator.execute(f"ALTER ROLE {peer} RESET ALL")


def receive_payloads(listener):
    """Return the payloads that precede a notification of `listener` itself."""
    payloads = []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    listener.execute("NOTIFY jobs, 'end'")
    assert payloads.pop() == "end"
    return payloads


@pytest.mark.parametrize("opening", ["", "BEGIN"])
def test_schema_of_a_role_does_not_replace_a_base_table(cluster, connect, create_role, opening):
    login = create_role("""GRANT SELECT, UPDATE ON item TO {role}; CREATE SCHEMA AUTHORIZATION {role};
        CREATE TABLE {role}.item AS SELECT 1 AS id, 7::bigint AS value; GRANT ALL ON {role}.item TO {role}""")
    connection = connect(**login)
    connection.execute(opening)
    assert get_result(connection, "SELECT value FROM forward_item WHERE id = 1") == [(0,)]
    connection.execute("UPDATE forward_item SET value = 5 WHERE id = 1; COMMIT")
    assert get_values(cluster) == (5, 5, 5)
    assert get_result(connection, "SELECT value FROM item") == [(7,)]


@pytest.mark.parametrize("sql", ["CREATE TABLE report AS TABLE item", "SELECT * INTO report FROM item"])
def test_read_only_transaction_cannot_create_a_table(connect, read_token, sql):
    reader, writer = connect(password=read_token), connect()
    assert get_result(reader, f"EXPLAIN ANALYZE {sql}") == "25006"
    assert get_result(reader, f"PREPARE creation AS {sql}; EXPLAIN ANALYZE EXECUTE creation") in (
        "25006",
        "42601",
    )
    assert get_result(writer, f"BEGIN READ ONLY; EXPLAIN ANALYZE {sql}; COMMIT") == "25006"
    assert get_result(reader, "SELECT to_regclass('report')") == [(None,)]


@pytest.mark.parametrize("call", ["add_cache(41)", "setval('counter', 9)"])
def test_held_cursor_of_a_read_only_token_cannot_write(connect, read_token, call):
    reader = connect(password=read_token)
    for sql in (
        "BEGIN READ WRITE",
        "SAVEPOINT s",
        f"DECLARE c CURSOR WITH HOLD FOR SELECT {call}",
        "RELEASE s",
    ):
        reader.execute(sql)
    assert get_result(reader, "COMMIT") == "25006"
    assert get_result(reader, "SELECT last_value, EXISTS (TABLE cache) FROM counter") == [(1, False)]


@pytest.mark.parametrize("sql", ["SELECT request_job()", "TABLE job_request", "SELECT lock_jobs()"])
def test_read_only_token_cannot_call_a_function_that_notifies_or_locks(connect, read_token, sql):
    assert get_result(connect(password=read_token), f"SET app.team = 'day'; {sql}") == "25006"


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT", "BEGIN; {}; COMMIT AND CHAIN; COMMIT"])
def test_transaction_of_a_read_only_token_does_not_commit(administrator, connect, read_token, template):
    administrator.execute("LISTEN jobs")
    reader = connect(password=read_token)
    for command in ("NOTIFY jobs", "EXPLAIN ANALYZE CREATE TABLE draft AS SELECT 1"):
        reader.execute(template.format(f"SELECT run_command('{command}')"))
    assert receive_payloads(administrator) == []
    assert get_result(reader, f"SET app.team = 'day'; SELECT run_command('{command}')") == "25006"
    assert get_result(reader, "SELECT to_regclass('draft')") == [(None,)]


def test_read_only_token_can_combine_local_settings_and_computed_sql(connect, read_token):
    assert get_result(connect(password=read_token), "SELECT list_numbers('desc')") == [(2,), (1,)]


@pytest.mark.parametrize(
    "call",
    [
        "execute_request()",
        "format_call('request_job')",
        "quote_call('request_job')",
        "format_query('job_request')",
    ],
)
def test_read_only_token_cannot_notify_through_a_command_string(administrator, connect, read_token, call):
    administrator.execute("LISTEN jobs")
    assert get_result(connect(password=read_token), f"SET app.team = 'day'; SELECT {call}") == "25006"
    assert receive_payloads(administrator) == []


def test_read_only_token_keeps_its_session_effects(connect, read_token):
    reader = connect(password=read_token)
    reader.execute("BEGIN; SET dejima.idempotency_key = 'unused'; TABLE job; COMMIT")
    assert get_result(reader, "SHOW dejima.idempotency_key") == [("unused",)]
    for sql, team in (
        ("SELECT set_team('night')", "night"),
        ("SELECT format_team('Early')", "early"),
        ("SELECT quote_team('late')", "late"),
        ("SET app.team = 'day'; TABLE job", "day"),
    ):
        reader.execute(sql)
        assert get_result(reader, "SHOW app.team") == [(team,)]
    reader.execute("BEGIN; LISTEN jobs; DECLARE c CURSOR WITH HOLD FOR SELECT id FROM driver ORDER BY 1; END")
    assert get_result(reader, "FETCH 1 c") == [(1,)]
    assert get_result(reader, "SELECT pg_listening_channels()") == [("jobs",)]


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE SCHEMA reports GRANT SELECT ON public.note TO PUBLIC",
        "CREATE SCHEMA reports CREATE TABLE total (id int PRIMARY KEY) GRANT SELECT ON total TO PUBLIC",
        "ALTER TABLE ticket DISABLE ROW LEVEL SECURITY",
        "DO $$ BEGIN ALTER TABLE ticket DISABLE ROW LEVEL SECURITY; END $$",
        "ALTER TABLE fare DROP zone CASCADE",
        "ALTER VIEW own_ticket RESET (security_invoker)",
    ],
)
def test_ddl_cannot_change_privileges_or_row_security(connect, sql):
    assert get_result(connect(), sql) == "0A000"


@pytest.mark.parametrize(
    "sql",
    [
        AUDIT_FUNCTION.format("'b'"),
        "CREATE OR REPLACE FUNCTION get_author() RETURNS text STABLE LANGUAGE sql AS $$ SELECT 'b' $$",
        "ALTER FUNCTION get_author RENAME TO get_old_author",
        "DROP TRIGGER record_fare ON fare",
        "DROP FUNCTION announce_event CASCADE",
        "ALTER TABLE fare ALTER author SET DEFAULT 'b'",
        "CREATE TRIGGER change BEFORE INSERT ON fare_log FOR EACH ROW EXECUTE FUNCTION announce_event()",
    ],
)
def test_token_cannot_change_a_trigger_or_code_that_reads_the_origin(connect, sql):
    assert get_result(connect(), sql) == "42501"


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER FUNCTION get_author STRICT",
        "CREATE FUNCTION is_allowed(bigint) RETURNS bool RETURN true",
        "ALTER DOMAIN member_name SET DEFAULT 'b'",
        "ALTER TABLE refund ALTER author SET DEFAULT 'b'",
        "ALTER TABLE refund ALTER author TYPE text",
        "CREATE OR REPLACE FUNCTION get_zone() RETURNS text STABLE LANGUAGE sql AS $$ SELECT 'any' $$",
    ],
)
def test_token_cannot_change_a_protected_definition_indirectly(connect, sql):
    assert get_result(connect(), sql) == "42501"


@pytest.mark.parametrize(
    ("table", "column"), [("balance", "amount"), ("fare", "author"), ("refund", "author")]
)
def test_token_cannot_rename_a_column_of_a_protected_definition(connect, table, column):
    connect().execute(f"ALTER TABLE {table} ADD draft text")
    connect().execute(f"ALTER TABLE {table} RENAME draft TO remark")
    sql = f"ALTER TABLE {table} RENAME {column} TO former_{column}"
    assert get_result(connect(), sql) == "42501"


def test_token_can_repeat_definitions_and_drop_a_table_with_its_triggers(connect):
    connection = connect()
    connection.execute(
        f"{AUDIT_FUNCTION.format('get_author()')} DROP TRIGGER record_fare ON fare; {AUDIT_TRIGGER}"
    )
    connection.execute("""CREATE TABLE visit (id int PRIMARY KEY); ALTER TABLE fare ADD tip int;
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_row BEFORE INSERT ON visit FOR EACH ROW EXECUTE FUNCTION keep_row()""")
    connection.execute("DROP TABLE visit; DROP FUNCTION keep_row")
    connection.execute("INSERT INTO fare VALUES (1)")
    assert get_result(connection, "SELECT author, to_regproc('keep_row') FROM fare_log") == [("a", None)]


@pytest.fixture
def create_audit_trail(connect):
    """A function that creates the table trip, whose trigger inserts into `audit_table`."""

    def create_tables(audit_table="trip_audit", setting="", is_deferred=False):
        kind, timing = ("CONSTRAINT", "INITIALLY DEFERRED") if is_deferred else ("", "")
        connect().execute(f"""CREATE TABLE trip (id int PRIMARY KEY);
            CREATE TABLE trip_audit (id int PRIMARY KEY, author member_name);
            CREATE FUNCTION record_trip() RETURNS trigger LANGUAGE plpgsql {setting}
                AS 'BEGIN INSERT INTO {audit_table} (id) VALUES (NEW.id); RETURN NULL; END';
            CREATE {kind} TRIGGER record_trip AFTER INSERT ON trip {timing}
                FOR EACH ROW EXECUTE FUNCTION record_trip()""")

    yield create_tables
    connect().execute("""DROP SCHEMA IF EXISTS other CASCADE;
        DROP TABLE IF EXISTS trip_audit, former_audit, trip, journey; DROP FUNCTION record_trip""")


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE trip_audit RENAME TO former_audit",
        "DROP TABLE trip_audit",
        "DROP TABLE trip_audit; CREATE TABLE trip_audit (id int PRIMARY KEY, author text DEFAULT 'b')",
        "CREATE SCHEMA other; ALTER TABLE trip_audit SET SCHEMA other",
        "CREATE SCHEMA other; CREATE TABLE other.trip_audit (id int PRIMARY KEY, author text DEFAULT 'b')",
        "DROP TABLE fare_log; CREATE TABLE fare_log (id int PRIMARY KEY, author text)",
    ],
)
def test_token_cannot_replace_an_audit_table(connect, create_audit_trail, sql):
    create_audit_trail()
    assert get_result(connect(), sql) == "42501"


def test_token_can_replace_an_audit_table_that_no_trigger_uses(connect, create_audit_trail):
    create_audit_trail()
    connection = connect()
    connection.execute("ALTER TABLE trip_audit ADD remark text; CREATE INDEX ON trip_audit (remark)")
    connection.execute("ALTER TABLE trip ADD author member_name")
    connection.execute("ALTER TABLE trip RENAME TO journey")
    connection.execute("INSERT INTO journey VALUES (1)")
    connection.execute("DROP TABLE journey")
    connection.execute("ALTER TABLE trip_audit RENAME TO former_audit")
    assert get_result(connection, "SELECT author FROM former_audit") == [("a",)]


@pytest.mark.parametrize(
    ("audit_table", "setting"),
    [("public.trip_audit", ""), ("trip_audit", "SET search_path = public, pg_temp")],
)
def test_temporary_table_does_not_hide_a_qualified_audit_table(
    connect, create_audit_trail, audit_table, setting
):
    create_audit_trail(audit_table, setting)
    connection = connect()
    connection.execute("CREATE TEMP TABLE trip_audit (id int)")
    connection.execute("INSERT INTO trip VALUES (1)")
    assert get_result(connect(), "TABLE trip_audit") == [(1, "a")]


def test_write_is_refused_while_a_temporary_table_hides_its_audit_table(connect, create_audit_trail):
    create_audit_trail()
    connection = connect()
    connection.execute("CREATE TEMP TABLE trip_audit (id int)")
    assert get_result(connection, "INSERT INTO trip VALUES (2)") == "42501"
    assert get_result(connection, "UPDATE item SET value = 1 WHERE id = 1") == "UPDATE 1"
    connection.execute("DISCARD TEMP")
    connection.execute("INSERT INTO trip VALUES (3)")
    assert get_result(connect(), "SELECT * FROM trip FULL JOIN trip_audit USING (id)") == [(3, "a")]


@pytest.mark.parametrize("ending", ["", "SET CONSTRAINTS record_trip IMMEDIATE; DISCARD TEMP;"])
def test_later_temporary_table_cannot_hide_the_audit_table_of_a_deferred_trigger(
    connect, create_audit_trail, ending
):
    create_audit_trail(is_deferred=True)
    sql = f"BEGIN; INSERT INTO trip VALUES (1); CREATE TEMP TABLE trip_audit (id int); {ending} COMMIT"
    assert get_result(connect(), sql) == "42501"
    assert get_result(connect(), "TABLE trip") == []


@pytest.fixture
def create_tour_trigger(administrator, connect):
    """A function that creates `table_name`, and the table tour with a trigger that runs `body`."""
    table_names = ["tour", "tour_log", "renamed_table"]

    def create_tables(table_name, body, function_name="record_tour"):
        table_names.append(table_name)
        connect().execute(f"""CREATE TABLE tour (id int PRIMARY KEY, remark text);
            CREATE TABLE tour_log (remark text PRIMARY KEY, author text);
            CREATE TABLE {table_name} (author text PRIMARY KEY);
            CREATE FUNCTION {function_name}() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN {body}; RETURN NULL; END $$;
            CREATE TRIGGER record_tour AFTER INSERT ON tour FOR EACH ROW
                EXECUTE FUNCTION {function_name}()""")

    yield create_tables
    connect().execute(f"DROP TABLE IF EXISTS {', '.join(table_names)}")
    administrator.execute('DROP FUNCTION IF EXISTS record_tour, "record-tour"')


@pytest.mark.parametrize(
    "body",
    [
        "INSERT INTO tour_log VALUES (coalesce(NEW.remark, OLD.remark), dejima_origin())",
        "INSERT INTO public.tour_log (remark, author) VALUES (NEW.id, dejima_origin())",
        "-- the driver's remark\n PERFORM dejima_origin() /* remark */",
        pytest.param(
            "DECLARE remark text; BEGIN remark := dejima_origin(); END",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a variable counts as a table"
            ),
        ),
    ],
)
def test_token_can_rename_and_drop_an_unrelated_table(connect, create_tour_trigger, body):
    create_tour_trigger("remark", body)
    assert get_result(connect(), "ALTER TABLE remark RENAME TO renamed_table") == "ALTER TABLE"
    connect().execute("ALTER TABLE renamed_table RENAME TO remark")
    assert get_result(connect(), "DROP TABLE remark") == "DROP TABLE"


@pytest.mark.parametrize(
    ("table_name", "body"),
    [
        ('"audit-log"', 'INSERT INTO public."audit-log" (author) VALUES (dejima_origin())'),
        ('"Audit -- ""log"""', 'INSERT INTO "Audit -- ""log""" VALUES (dejima_origin())'),
        ('"audit log"', "PERFORM format('%I', 'audit log')::regclass, dejima_origin()"),
        ("remark", "PERFORM 'remark'::regclass, dejima_origin()"),
        ("remark", "PERFORM '--', $text$--$text$; INSERT INTO remark VALUES (dejima_origin())"),
        ("remark", r"PERFORM E'\'--'; INSERT INTO /* audit */ remark (author) VALUES (dejima_origin())"),
    ],
)
def test_audit_table_is_protected_regardless_of_quoting(connect, create_tour_trigger, table_name, body):
    create_tour_trigger(table_name, body)
    assert get_result(connect(), f"DROP TABLE {table_name}") == "42501"


def test_audit_table_of_a_quoted_function_is_protected(connect, create_tour_trigger):
    create_tour_trigger("remark", "INSERT INTO remark VALUES (dejima_origin())", '"record-tour"')
    assert get_result(connect(), "DROP TABLE remark") == "42501"


def test_role_can_replace_its_own_trigger_function(connect, create_role):
    connection = connect(**create_role("GRANT CREATE ON SCHEMA public TO {role}"))
    function = """CREATE OR REPLACE FUNCTION set_level() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.level := {}; RETURN NEW; END';"""
    connection.execute(f"""CREATE TABLE badge (id int PRIMARY KEY, level int); {function.format(1)}
        CREATE TRIGGER set_level BEFORE INSERT ON badge FOR EACH ROW EXECUTE FUNCTION set_level()""")
    connection.execute(function.format(2))
    assert get_result(connection, "INSERT INTO badge VALUES (1) RETURNING level") == [(2,)]


def test_policy_applies_to_the_writes_of_a_shared_table(cluster, administrator, connect, create_role):
    login = create_role("""GRANT SELECT, INSERT, UPDATE ON item TO {role};
        ALTER TABLE item ENABLE ROW LEVEL SECURITY;
        CREATE POLICY first_item ON item TO {role} USING (id = 1)""")
    connection = connect(**login)
    try:
        assert get_result(connection, "UPDATE forward_item SET value = 4; NOTIFY events") == "UPDATE 1"
        with pytest.raises(psycopg.Error, match="violates row-level security policy"):
            connection.execute("INSERT INTO forward_item VALUES (11, 0)")
    finally:
        administrator.execute("ALTER TABLE item DISABLE ROW LEVEL SECURITY")
    assert (get_values(cluster, 1), get_values(cluster, 2)) == ((4, 4, 4), (0, 0, 0))


@pytest.mark.parametrize(
    ("sql", "stored_value"),
    [
        ("UPDATE item SET value = 77 WHERE id = 1", "secret-pin"),
        ("DROP TABLE IF EXISTS missing; UPDATE item SET value = 1 WHERE id = 1", "424242"),
    ],
)
def test_refusal_shows_a_role_no_stored_value(cluster, connect, create_role, sql, stored_value):
    cluster.commit_transaction("a", "UPDATE item SET value = 424242 WHERE id = 1")
    login = create_role("GRANT SELECT (id), UPDATE (value) ON item TO {role}")
    for options, is_shown in (({}, True), (login, False)):
        with pytest.raises(psycopg.Error, match="status=") as refusal:
            connect(**options).execute(sql)
        assert (stored_value in str(refusal.value)) is is_shown


def test_privileged_default_of_a_role_applies_or_refuses_the_login(administrator, connect, create_role):
    login = create_role("ALTER ROLE {role} SET temp_file_limit = '1MB'")
    with pytest.raises(psycopg.OperationalError, match="GRANT SET ON PARAMETER temp_file_limit"):
        connect(**login)
    create_role("GRANT SET ON PARAMETER temp_file_limit TO {peer}")
    assert get_result(connect(**login), "SHOW temp_file_limit") == [("1MB",)]
    with pytest.raises(psycopg.OperationalError, match="permission denied to set parameter"):
        connect(**login, options="-c temp_file_limit=-1")


def test_role_lacks_the_defaults_of_the_peers_role(administrator, connect, create_role):
    login = create_role("ALTER ROLE {peer} SET app.tenant = 'head'; ALTER ROLE {peer} SET work_mem = '77MB'")
    query = "SELECT coalesce(current_setting('app.tenant', true), ''), current_setting('work_mem')"
    assert get_result(connect(**login), query) == get_result(administrator, query)


def define_function(body, options=""):
    return f"""CREATE FUNCTION {{role}}.run() RETURNS void LANGUAGE plpgsql {options}
        AS $$ BEGIN {body}; END $$"""


def create_owner(create_role, definition):
    return create_role(
        "CREATE SCHEMA AUTHORIZATION {role}; GRANT {role} TO SESSION_USER; "
        f"SET ROLE {{role}}; {definition}; RESET ROLE"
    )


@pytest.mark.parametrize(
    "definition",
    [
        define_function("SET LOCAL ROLE NONE"),
        define_function("RESET SESSION AUTHORIZATION"),
        define_function("EXECUTE 'SET RO' || 'LE NONE'"),
        define_function("PERFORM set_config('ro' || 'le', 'none', true)"),
        define_function("NULL", "SET role = none"),
        "CREATE VIEW {role}.run AS SELECT set_config('role', 'none', false)",
        "CREATE DOMAIN {role}.run AS text CHECK (set_config('role', 'none', false) > '')",
    ],
)
def test_role_whose_code_can_change_the_role_cannot_log_in(connect, create_role, definition):
    with pytest.raises(psycopg.OperationalError, match=r"run.* could assume the peer's role"):
        connect(**create_owner(create_role, definition))


@pytest.mark.parametrize(
    ("definition", "result"),
    [
        (define_function("PERFORM set_config('app.role', 'clerk', true)"), [("",)]),
        (define_function("EXECUTE 'SET ROLE NONE'", "SECURITY DEFINER"), "42501"),
    ],
)
def test_role_whose_code_cannot_change_the_role_logs_in(connect, create_role, definition, result):
    assert get_result(connect(**create_owner(create_role, definition)), "SELECT run()") == result


def test_session_ends_once_its_role_has_code_that_can_change_the_role(administrator, connect, create_role):
    login = create_owner(create_role, define_function("NULL"))
    connection = connect(**login)
    administrator.execute(f"ALTER FUNCTION {login['user']}.run SET role = none")
    wait_until(lambda: get_result(connection, "SELECT 1") == "28000")


@pytest.mark.parametrize(
    "sql",
    [
        "GRANT CREATE ON SCHEMA public TO {role}",
        "GRANT CREATE ON DATABASE a TO {role}",
        "CREATE SCHEMA AUTHORIZATION {role}; REVOKE CREATE ON SCHEMA {role} FROM {role}",
        "CREATE ROLE {role}_group ROLE {role}; CREATE SCHEMA AUTHORIZATION {role}_group",
        "CREATE FUNCTION {role}() RETURNS int RETURN 1; ALTER FUNCTION {role} OWNER TO {role}",
        "CREATE VIEW {role} AS SELECT 1; ALTER VIEW {role} OWNER TO {role}",
        "CREATE DOMAIN {role} AS int; ALTER DOMAIN {role} OWNER TO {role}",
    ],
)
def test_role_that_can_define_code_has_sessions_only_while_it_is_trusted(
    administrator, connect, create_role, sql
):
    """It could replace a function after the port's check, or create a trigger that the peer's role runs."""
    login = create_role(sql, is_trusted=False)
    with pytest.raises(psycopg.OperationalError, match=r"can define code in .* dejima_trusted"):
        connect(**login)
    administrator.execute(f"GRANT dejima_trusted TO {login['user']}")
    connection = connect(**login)
    administrator.execute(f"REVOKE dejima_trusted FROM {login['user']}")
    wait_until(lambda: get_result(connection, "SELECT 1") == "28000")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the backend of a role is logged in as the peer's role"
)
def test_function_that_is_replaced_during_a_statement_cannot_change_a_trusted_role(
    administrator, connect, create_role
):
    login = create_owner(create_role, define_function("NULL"))
    replacement = (
        define_function("SET ROLE NONE").format(role=login["user"]).replace("CREATE", "CREATE OR REPLACE")
    )
    sql = """DO $$ BEGIN PERFORM pg_advisory_lock(7); PERFORM FROM pg_class;
        PERFORM run(); PERFORM FROM note; END $$"""
    administrator.execute("SELECT pg_advisory_lock(7)")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, connect(**login), sql)
        wait_until(lambda: get_result(administrator, "SELECT FROM pg_locks WHERE objid = 7 AND NOT granted"))
        administrator.execute(replacement)
        administrator.execute("SELECT pg_advisory_unlock(7)")
    assert result.result() == "42501"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the peer's role runs the triggers of each table that it writes",
)
def test_trigger_of_a_trusted_role_lacks_the_peers_privileges(cluster, connect, create_role):
    cluster.commit_transaction("a", "INSERT INTO note (id, body) VALUES (1, 'private')")
    connection = connect(**create_role("GRANT CREATE ON SCHEMA public TO {role}"))
    connection.execute("""CREATE TABLE inbox (id int PRIMARY KEY, body text);
        CREATE FUNCTION copy_note() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.body := (SELECT body FROM note); RETURN NEW; END';
        CREATE TRIGGER copy_note BEFORE INSERT ON inbox FOR EACH ROW EXECUTE FUNCTION copy_note()""")
    get_result(connect(), "INSERT INTO inbox VALUES (1)")
    assert get_result(connection, "SELECT body FROM inbox") != [("private",)]


def test_role_with_temporary_objects_needs_no_trust(connect, create_role):
    login = create_role("GRANT ALL ON item TO {role}", is_trusted=False)
    connect(**login).execute("""TABLE forward_item; CREATE TEMP TABLE draft (body text);
        CREATE FUNCTION pg_temp.get_one() RETURNS int RETURN 1""")
    assert get_result(connect(**login), "UPDATE item SET value = 1 WHERE id = 1") == "UPDATE 1"


def test_policy_applies_to_the_table_that_a_role_creates_from_a_query(connect, create_role):
    connect().execute("INSERT INTO ticket DEFAULT VALUES")
    login = create_role("GRANT CREATE ON SCHEMA public TO {role}; GRANT SELECT, INSERT ON ticket TO {role}")
    connection = connect(**login)
    connection.execute("INSERT INTO ticket DEFAULT VALUES")
    connection.execute(
        "CREATE TABLE ticket_copy AS TABLE ticket; ALTER TABLE ticket_copy ADD PRIMARY KEY (id)"
    )
    assert get_result(connection, "SELECT author FROM ticket_copy") == [(login["user"],)]


def test_role_cannot_read_a_shared_table_without_usage_on_its_schema(administrator, connect, create_role):
    login = create_role("GRANT SELECT ON item TO {role}; REVOKE USAGE ON SCHEMA public FROM PUBLIC")
    try:
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="permission denied for schema public"):
            connect(**login).execute("TABLE forward_item")
    finally:
        administrator.execute("GRANT USAGE ON SCHEMA public TO PUBLIC")


@pytest.mark.parametrize(
    "definition",
    [
        """CREATE FUNCTION {role}.has_table_privilege(oid, text) RETURNS boolean LANGUAGE sql
            AS 'SELECT {role}.report_user()'; SET search_path = {role}, pg_catalog, public""",
        "CREATE TEMP VIEW pg_trigger AS SELECT * FROM pg_catalog.pg_trigger WHERE {role}.report_user()",
    ],
)
def test_objects_of_a_role_do_not_replace_those_that_the_peer_calls(connect, create_role, definition):
    login = create_role("CREATE SCHEMA AUTHORIZATION {role}; GRANT SELECT, INSERT ON note TO {role}")
    connection, users = connect(**login), set()
    connection.add_notice_handler(lambda notice: users.add(notice.message_primary))
    connection.execute("""CREATE FUNCTION report_user() RETURNS boolean LANGUAGE plpgsql
        AS $$ BEGIN RAISE WARNING '%', current_user; RETURN true; END $$""")
    for sql in definition.format(role=login["user"]).split(";"):
        connection.execute(sql)
    connection.execute("CREATE TABLE sheet (id int PRIMARY KEY); INSERT INTO note VALUES (1)")
    assert users <= {login["user"]}
    assert get_result(connection, "SELECT id FROM note") == [(1,)]


@pytest.mark.parametrize(
    "sql",
    [
        *(f"SELECT {name}('NOTIFY jobs')" for name in ("run_command", "format_command", "append_command")),
        "SELECT (NULL::job).announce_job",
    ],
)
def test_read_only_token_cannot_commit_a_hidden_notification_with_a_setting(
    administrator, connect, read_token, sql
):
    administrator.execute("LISTEN jobs")
    assert get_result(connect(password=read_token), f"SET app.team = 'day'; {sql}") == "25006"
    assert receive_payloads(administrator) == []


def test_read_only_token_cannot_commit_the_notification_of_an_operator(administrator, connect, read_token):
    reader = connect(password=read_token)
    administrator.execute("CREATE OPERATOR !# (FUNCTION = run_command, RIGHTARG = text)")
    try:
        wait_until(lambda: get_result(reader, "SET app.team = 'day'; SELECT !# 'NOTIFY jobs'") == "25006", 20)
        assert get_result(reader, "SET app.team = 'day'; SET app.zone = 'open'") == "SET"
    finally:
        administrator.execute("DROP OPERATOR !# (NONE, text)")
        wait_until(lambda: get_result(reader, "SET app.team = 'day'; SELECT 1") == "SET")


@pytest.mark.parametrize(
    ("name", "definition", "query"),
    [
        ("DOMAIN job_name", "AS text CHECK (pg_notify('jobs', '')::text = '')", "SELECT 'first'::job_name"),
        ("POLICY announce ON alert", "USING (run_command('NOTIFY jobs')::text = '')", "TABLE open_alert"),
    ],
    ids=["domain", "policy"],
)
def test_read_only_token_cannot_commit_the_notification_of_a_condition(
    administrator, connect, read_token, name, definition, query
):
    reader, sql = connect(password=read_token), f"SET app.team = 'day'; {query}"
    administrator.execute(f"""CREATE TABLE alert AS SELECT 1 AS id; GRANT SELECT ON alert TO PUBLIC;
        CREATE VIEW open_alert AS TABLE alert; ALTER VIEW open_alert OWNER TO pg_monitor;
        ALTER TABLE alert ENABLE ROW LEVEL SECURITY; CREATE {name} {definition}""")
    try:
        wait_until(lambda: get_result(reader, sql) == "25006", 20)
        administrator.execute("LISTEN jobs")
        administrator.execute(query)
        assert len(list(administrator.notifies(timeout=5, stop_after=1))) == 1
        assert reader.execute(query).rowcount == 1
        assert (get_result(reader, sql), receive_payloads(administrator)) == ("25006", [])
    finally:
        administrator.execute(f"DROP {name}; DROP TABLE alert CASCADE")
        wait_until(lambda: get_result(reader, "SET app.team = 'day'; SELECT 1") == "SET")


def test_role_lacks_a_privileged_default_of_the_peers_role(connect, create_role):
    login = create_role("ALTER ROLE {peer} SET deadlock_timeout = '7s'")
    with pytest.raises(psycopg.OperationalError, match="GRANT SET ON PARAMETER deadlock_timeout"):
        connect(**login)
    create_role("GRANT SET ON PARAMETER deadlock_timeout TO {peer}")
    assert get_result(connect(**login), "SHOW deadlock_timeout") == [("1s",)]
