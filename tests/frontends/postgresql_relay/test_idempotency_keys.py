"""The idempotency key of a transaction is the value of the server's setting."""

import asyncio
from uuid import uuid4

import asyncpg
import psycopg
import pytest

from tests.frontends.postgresql_relay.member import create_session_alliance, get_result, get_values

KEY = "dejima.idempotency_key"
INCREMENT = "UPDATE item SET value = value + 100 WHERE id = 1"
SCHEMA = f"""
CREATE TABLE request (id int PRIMARY KEY, key text DEFAULT current_setting('{KEY}'), stamp int);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN UPDATE job SET worker = 1; RETURN NEW; END';
CREATE FUNCTION count_jobs() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM job';
CREATE FUNCTION set_key(text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('{KEY}', $1, false) $$;
CREATE FUNCTION set_level() RETURNS text LANGUAGE sql
    AS $$ SELECT set_config('app.level', abs(2)::text, false) $$;
CREATE FUNCTION set_local_level() RETURNS text LANGUAGE sql
    AS $$ SELECT set_config('app.level', abs(2)::text, true) $$;
CREATE FUNCTION claim_job() RETURNS int LANGUAGE sql AS 'DELETE FROM job RETURNING id';
"""


@pytest.fixture(scope="module")
def alliance_directory(worker_count, tmp_path_factory):
    alliance = create_session_alliance(SCHEMA)
    alliance.peers["a"]["http_workers"] = worker_count
    return alliance.write_directory(tmp_path_factory.mktemp("keys"))


@pytest.fixture
def key():
    return str(uuid4())


def get_outcome(connection, key):
    return connection.execute("SELECT dejima_outcome(%s)", [key]).fetchone()[0]


@pytest.mark.parametrize(
    "statements",
    [
        ["SELECT set_key('{}')", INCREMENT],
        ["BEGIN", "SELECT set_key('{}')", INCREMENT, "COMMIT"],
        [f"DO $$ BEGIN PERFORM set_config('{KEY}', '{{}}', false); END $$", INCREMENT],
        [f"SET {KEY} = '{{}}'", "SELECT stamp FROM request", "SELECT count_jobs()", INCREMENT],
        [f"SET {KEY} = '{{}}'", f"BEGIN; SAVEPOINT a; RESET {KEY}; ROLLBACK TO a", INCREMENT, "END"],
        [f"BEGIN; SET LOCAL {KEY} = '{{}}'; SAVEPOINT a; SET {KEY} = 'b'; ROLLBACK TO a", INCREMENT, "END"],
    ],
)
def test_repeated_statements_apply_their_write_once(cluster, connect, key, statements):
    for connection in (connect(), connect()):
        for sql in statements:
            connection.execute(sql.format(key))
    assert (get_outcome(connection, key), get_values(cluster)) == ("committed", (100, 100, 100))


@pytest.mark.parametrize(
    "statements",
    [
        [f"SELECT set_config('{KEY}', %s, false) WHERE false"],
        ["BEGIN", f"SELECT set_config('{KEY}', %s, 't')", "COMMIT"],
        ["BEGIN", f"SELECT set_config('{KEY}', %s, 1 = 1)", "COMMIT"],
    ],
)
def test_used_key_does_not_reach_a_later_write(cluster, connect, key, statements):
    connection = connect()
    connection.execute(f"SELECT set_config('{KEY}', %s, false)", [key])
    connection.execute(INCREMENT)
    for sql in statements:
        connection.execute(sql, [key] * sql.count("%s"))
    connection.execute(INCREMENT)
    assert get_values(cluster) == (200, 200, 200)


@pytest.mark.parametrize("ending", ["COMMIT AND CHAIN; ROLLBACK", "ROLLBACK AND CHAIN; ROLLBACK", "COMMIT"])
@pytest.mark.parametrize("reset", ["", f"RESET {KEY}"])
def test_setting_is_empty_after_a_write(connect, key, ending, reset):
    connection = connect()
    connection.execute(f"SELECT set_config('{KEY}', %s, false)", [key])
    connection.execute(f"BEGIN; {INCREMENT}; {reset}; {ending}")
    assert get_result(connection, "SELECT current_setting(%s)", [KEY]) == [("",)]


def test_write_that_fails_at_parse_clears_the_key(cluster, connect, key):
    async def run_writes():
        connection = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        await connection.execute(f"SET {KEY} = '{key}'")
        with pytest.raises(asyncpg.UndefinedColumnError):
            await connection.execute("UPDATE item SET missing = $1", 1)
        await connection.execute(INCREMENT)
        await connection.close()

    asyncio.run(run_writes())
    assert get_outcome(connect(), key) is None


def test_column_default_reads_the_current_key(connect, key):
    connection = connect()
    for index, sql in enumerate([f"SELECT set_config('{KEY}', '{key}', false)", "", f"SET {KEY} = 'x{key}'"]):
        connection.execute(sql)
        connection.execute("INSERT INTO request VALUES (%s)", [index])
    assert get_result(connection, "SELECT key FROM request ORDER BY id") == [(key,), ("",), (f"x{key}",)]


@pytest.mark.parametrize("prepare", [False, True])
@pytest.mark.parametrize(
    ("sql", "expected_result"),
    [
        ("VACUUM job", "VACUUM"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN"),
        ("SELECT 1 / 0", "22012"),
        ("BEGIN", "BEGIN"),
    ],
)
def test_key_is_set_and_cleared_outside_the_next_transaction(connect, key, sql, expected_result, prepare):
    """The peer sends those assignments to the backend together with the client's next statement."""
    connection = connect(prepare_threshold=0 if prepare else None)
    for first_sql, expected_key in ((f"SET {KEY} = '{key}'", key), (INCREMENT, "")):
        connection.execute(first_sql, prepare=False)
        assert get_result(connection, sql) == expected_result
        connection.rollback()
        assert get_result(connection, f"SHOW {KEY}") == [(expected_key,)]
    assert get_outcome(connection, key) == "committed"


def test_last_transaction_id_is_current_under_a_bound_name(connect):
    connection, name = connect(), "dejima.last_transaction_id"
    connection.execute(INCREMENT)
    actual = get_result(connection, "SELECT current_setting(%s)", [name])
    assert actual == get_result(connection, f"SHOW {name}") != [("",)]


def test_outcome_through_a_portal_that_runs_in_a_later_request(cluster, connect, key):
    async def fetch_outcome():
        connection = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        async with connection.transaction():
            row = await (await connection.cursor("SELECT dejima_outcome($1)", key)).fetchrow()
        await connection.close()
        return row[0]

    connect().execute(f"SET {KEY} = '{key}'; {INCREMENT}")
    assert asyncio.run(fetch_outcome()) == "committed"


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_uuid_parameter_names_one_key(connect, placeholder):
    connection, key = connect(), uuid4()
    connection.execute(f"SELECT set_config('{KEY}', {placeholder}::text, false)", [key])
    connection.execute(INCREMENT)
    assert get_outcome(connection, str(key)) == "committed"
    assert get_result(connection, f"SELECT dejima_outcome({placeholder})", [key]) == [("committed",)]


def test_call_of_a_writer_uses_the_key_even_without_changed_rows(connect, key):
    connection = connect()
    connection.execute(f"SET {KEY} = '{key}'")
    connection.execute("SELECT claim_job()")
    assert (get_outcome(connection, key), get_result(connection, f"SHOW {KEY}")) == ("committed", [("",)])


@pytest.mark.parametrize("is_interactive", [False, True])
@pytest.mark.parametrize(("function", "expected"), [("set_level", "08007"), ("set_local_level", None)])
def test_retry_reports_a_lost_setting_of_a_function(
    cluster, connect, key, function, expected, is_interactive
):
    def run_transaction():
        connection, sql = connect(), f"BEGIN; SELECT set_key('{key}'); SELECT {function}(); {INCREMENT};"
        try:
            for request in [sql, "COMMIT"] if is_interactive else [f"{sql} COMMIT"]:
                connection.execute(request)
        except psycopg.Error as error:
            return error.sqlstate

    assert [run_transaction(), run_transaction(), get_values(cluster)] == [None, expected, (100, 100, 100)]


def test_key_of_the_startup_message_is_used_once(cluster, connect, key):
    connection = connect(options=f"-c {KEY}={key}")
    for sql in (INCREMENT, "RESET ALL", INCREMENT):
        connection.execute(sql)
    assert (get_outcome(connection, key), get_values(cluster)) == ("committed", (200, 200, 200))


@pytest.mark.parametrize("sql", [f"SET {KEY} = '{{}}'", "SELECT set_key('{}')"])
def test_key_that_is_too_long_is_refused_and_cleared(cluster, connect, sql):
    connection = connect()
    assert get_result(connection, sql.format("x" * 5000)) == "22023"
    assert get_result(connection, INCREMENT) == "UPDATE 1"
