"""The port against the server itself, and the rules that only the port has."""

import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from uuid import uuid4

import pymysql
import pytest
from pymysql.constants import CLIENT, COMMAND

from dejima.backends.mysql.installation import run_script
from dejima.tools import mysql
from tests.frontends.mysql_port.fleet import (
    BROKEN_CAB_ID,
    RESET_STATEMENTS,
    SCHEMA,
    create_fleet_alliance,
    fetch_rows,
    get_booked_ids,
    get_login,
)
from tests.support.clusters import run_command, wait_until

BOOK_SQL = "UPDATE cab SET status = 'booked' WHERE id = "
ADD_RIDE_SQL = "INSERT INTO ride (id, cab_id, note, photo) VALUES "
SCRIPTS = {
    "types": ["SELECT * FROM sample ORDER BY id", "BEGIN", "SELECT * FROM sample ORDER BY id", "COMMIT"],
    "names": [
        "SELECT COUNT(`id`), 'a' 'b', \"c\", NULL, 1--1 a, 2--/**/1 b, 1 || 0 d, 1 && 0 e FROM `cab`",
        "SELECT id FROM cab WHERE id IN (@@autocommit, 2 + @@SESSION.sql_auto_is_null) ORDER BY id",
        "/* first */ SELECT 1 /*!50001 + 2 */ /*!999999 + 4 */ AS a # last",
        "(SELECT id FROM cab ORDER BY id LIMIT 1, 1) UNION ALL (SELECT 7);",
        "WITH c AS (SELECT id FROM cab) SELECT max(id) FROM c",
    ],
    "strings": [
        ADD_RIDE_SQL + r"""(1, 1, 'a\'b''c\\ \0\n\Z\% :x ? -- ;', "d""e'\""), (2, 1, N'é', _binary'é\0')""",
        ADD_RIDE_SQL.encode() + b"(3, 1, _utf8mb4'\xc3\xa9', '\xff\xfe\\'')",
        ADD_RIDE_SQL + f"(4, 1, '{'é' * 600_000}', _binary X'{'ab' * 600_000}')",
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES,ANSI_QUOTES,PIPES_AS_CONCAT'",
        r"""INSERT INTO "ride" (id, cab_id, note) VALUES (5, 1, 'a\' || 'b')""",
        "SET sql_mode = DEFAULT, NAMES latin1",
        ADD_RIDE_SQL.encode() + b"(6, 1, '%b', '\xe9\x80')" % bytes(range(128, 256)),
        "SELECT id, note, photo FROM ride ORDER BY id",
    ],
    "patterns": [
        ADD_RIDE_SQL + r"(1, 1, '1%', NULL), (2, 1, '12', NULL), (3, 1, '1\\2', '1\\\\_')",
        *(
            f"SELECT id, note LIKE {pattern} a FROM ride WHERE note NOT LIKE {pattern} OR id > 0 ORDER BY id"
            for pattern in (
                *(
                    r"'1\%'",
                    r"BINARY '1' '\%'",
                    r"CONCAT('1', '\\\\', '_')",
                    "ride.photo",
                    "'1!%' ESCAPE '!'",
                ),
                *(r"CASE WHEN note LIKE '_\%' THEN '1\%' END", r"_utf8mb4'1\%' COLLATE utf8mb4_bin"),
            )
        ),
    ],
    "row counts": [
        BOOK_SQL + "1",
        "UPDATE cab SET status = 'booked' WHERE id < 3",
        "SELECT ROW_COUNT()",
        *["INSERT INTO cab (id) VALUES (1) ON DUPLICATE KEY UPDATE status = 'away'"] * 2,
        "REPLACE INTO cab VALUES (2, 'away', 'D')",
        "DELETE FROM cab WHERE id > 1",
    ],
    "errors": [
        "INSERT INTO cab (id, plate) VALUES (9, 'a')",
        "INSERT INTO cab (id, status) VALUES (9, NULL)",
        "UPDATE cab SET status = 'far too long' WHERE id = 1",
        ADD_RIDE_SQL + "(1, 99, NULL, NULL)",
        "INSERT INTO ride (id, cab_id, fare) VALUES (1, 1, -1)",
        *("SELECT missing FROM cab", "UPDATE cab SET missing = 1", "SELECT * FROM missing"),
        *("DELETE FROM missing", "SELECT FROM WHERE", "SELECT 'a\\'", "SELECT ?", "SELECT 1; SELECT 2", " "),
        *("SELECT @@missing", "SET missing = 1", "ROLLBACK TO missing"),
    ],
    "failed statement": [
        *("BEGIN", BOOK_SQL + "1", "INSERT INTO cab (id, plate) VALUES (8, 'Z'), (9, 'A')"),
        *("SELECT * FROM cab ORDER BY id", BOOK_SQL + "2", "COMMIT"),
    ],
    "savepoints": [
        *("SET autocommit = 0", BOOK_SQL + "1", "SAVEPOINT a", "SAVEPOINT `A`", BOOK_SQL + "2"),
        *("SAVEPOINT b", "ROLLBACK TO SAVEPOINT a", "ROLLBACK TO b", "RELEASE SAVEPOINT a", "ROLLBACK TO a"),
        "COMMIT",
    ],
    "implicit commits": [
        *("SET @@session.autocommit = OFF", BOOK_SQL + "1", "ROLLBACK", BOOK_SQL + "2", "START TRANSACTION"),
        *("DELETE FROM cab WHERE id = 3", "SET autocommit = 1", "ROLLBACK"),
    ],
    "access modes": [
        *("START TRANSACTION READ ONLY", BOOK_SQL + "1", "SET TRANSACTION READ WRITE", "COMMIT"),
        *("SET TRANSACTION READ ONLY", "BEGIN", BOOK_SQL + "1", "COMMIT", BOOK_SQL + "2"),
        *("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY", BOOK_SQL + "1"),
    ],
    "zero dates": [
        *("INSERT INTO ride (id, cab_id, start_time) VALUES (1, 1, '0000-00-00')", "SELECT * FROM ride"),
        *("SET sql_mode = 'TRADITIONAL'", "UPDATE ride SET start_time = '2030-00-01'"),
    ],
    "row limits": [
        *("SET sql_select_limit = 1", "SELECT id FROM cab ORDER BY id LIMIT 2"),
        *("SELECT id FROM (SELECT id FROM cab LIMIT 9) c ORDER BY id", "SET sql_select_limit = DEFAULT"),
        "/*M! SET STATEMENT max_statement_time = 90.5, sql_select_limit = 2 FOR */ "
        "SELECT id FROM cab ORDER BY id",
    ],
    "metadata": ["SHOW CREATE TABLE `sample`", "DESCRIBE cab", "SHOW FULL COLUMNS FROM ride LIKE 'f%'"],
}


@pytest.fixture(scope="module")
def reference_url(mysql_directory):
    run_script(url := mysql.create_member_database(mysql_directory, uuid4().hex), SCHEMA)
    return url


def record_response(connection, sql):
    """Without converters, the rows have the server's text."""
    with connection.cursor() as cursor:
        try:
            row_count = cursor.execute(sql)
        except pymysql.Error as error:
            return sql[:100], error.args[0], error.sqlstate
        columns = [(each[0], each[1], *each[5:]) for each in cursor.description or ()]
        is_in_transaction = None if columns else connection.server_status & 3
        return sql[:100], row_count, columns, cursor.fetchall(), is_in_transaction


@pytest.mark.parametrize(
    ("name", "client_flag"), [*((name, 0) for name in SCRIPTS), ("row counts", CLIENT.FOUND_ROWS)]
)
def test_responses_equal_those_of_the_server(connect, reference_url, name, client_flag):
    mysql.run_sql(reference_url, ";".join(RESET_STATEMENTS))
    port, server = (
        connect(url, client_flag=client_flag, conv={}, use_unicode=False) for url in (None, reference_url)
    )
    for sql in [*SCRIPTS[name], "SELECT * FROM cab ORDER BY id"]:
        assert record_response(port, sql) == record_response(server, sql)


def get_error(connection, sql):
    with pytest.raises(pymysql.Error) as raised:
        fetch_rows(connection, sql)
    return raised.value.args


def test_insert_ids_belong_to_the_session(connect):
    first, second = connect(), connect()
    cursor = first.cursor()
    cursor.execute("INSERT INTO ride (id, cab_id) VALUES (0, 1), (NULL, 1)")
    generated_id = cursor.lastrowid
    fetch_rows(second, "INSERT INTO ride (cab_id) VALUES (2)")
    cursor.execute("INSERT INTO ride (id, cab_id, fare) VALUES (-5, 3, LAST_INSERT_ID())")
    assert cursor.lastrowid == 2**64 - 5
    cursor.execute("SELECT LAST_INSERT_ID()")
    assert (cursor.description[0][0], cursor.fetchone()) == ("LAST_INSERT_ID()", (generated_id,))
    assert fetch_rows(first, "SELECT id, fare FROM ride WHERE cab_id <> 2 ORDER BY id") == [
        *[(-5, generated_id), (generated_id, None), (generated_id + 1, None)]
    ]
    fetch_rows(first, "UPDATE ride SET fare = LAST_INSERT_ID(77) WHERE id = -5")
    assert fetch_rows(first, "SELECT LAST_INSERT_ID()") == [(77,)]


def test_argument_of_last_insert_id_is_the_insert_id(connect):
    cursor = connect().cursor()
    cursor.execute("INSERT INTO cab (plate) VALUES ('B') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)")
    assert cursor.lastrowid == 2
    cursor.execute("INSERT INTO ride (id, cab_id, fare) VALUES (1, 1, 2)")
    for expected_id in (1, 0):
        cursor.execute("UPDATE ride SET fare = LAST_INSERT_ID(fare - 1)")
        assert cursor.lastrowid == expected_id
        assert fetch_rows(cursor.connection, "SELECT LAST_INSERT_ID()") == [(expected_id,)]


def test_partner_rejects_the_commit(cluster, connect):
    connection = connect(autocommit=False)
    fetch_rows(connection, BOOK_SQL + "1")
    fetch_rows(connection, f"UPDATE pool_vehicle SET status = 'booked' WHERE id = {BROKEN_CAB_ID}")
    message = "out of service (status=rejected code=rule_rejected peer=dispatcher)"
    assert get_error(connection, "COMMIT") == (1644, message)
    fetch_rows(connection, BOOK_SQL + "2")
    connection.commit()
    assert get_booked_ids(cluster) == [2]


def test_conflict_rolls_back_the_whole_transaction(cluster, connect):
    connection = connect(autocommit=False)
    fetch_rows(connection, BOOK_SQL + "2")
    fetch_rows(connection, "SELECT status FROM cab WHERE id = 1")
    cluster.commit_transaction("dispatcher", "UPDATE car SET status = 'away' WHERE id = 1")
    assert get_error(connection, BOOK_SQL + "1")[0] == 1213
    connection.commit()
    assert get_booked_ids(cluster) == []


def test_locking_reads_skip_or_refuse_held_rows(connect):
    first, second = connect(autocommit=False), connect(autocommit=False)
    claim_sql = "SELECT id FROM cab WHERE status = 'free' LIMIT 1 FOR UPDATE SKIP LOCKED"
    [(first_id,)], [(second_id,)] = fetch_rows(first, claim_sql), fetch_rows(second, claim_sql)
    assert first_id != second_id
    assert get_error(second, f"SELECT * FROM cab WHERE id = {first_id} FOR UPDATE NOWAIT")[0] == 1205


def test_idempotency_key_applies_a_write_once(connect):
    connection, key = connect(), uuid4().hex
    insert_ids = []
    for _ in range(2):
        fetch_rows(connection, "SET @dejima_idempotency_key = %s", [key])
        fetch_rows(connection, "INSERT INTO ride (cab_id) VALUES (1)")
        insert_ids.append((connection.insert_id(),))
    assert insert_ids == fetch_rows(connection, "SELECT id FROM ride") * 2
    assert fetch_rows(connection, "SELECT dejima_outcome(%s)", [key]) == [("committed",)]
    assert fetch_rows(connection, "SELECT @dejima_idempotency_key") == [(None,)]


def test_read_token_reads_a_snapshot_and_cannot_write(cluster, connect, read_token):
    connection, sql = connect(password=read_token, autocommit=False), "SELECT status FROM cab WHERE id = 1"
    assert fetch_rows(connection, sql) == [("free",)]
    cluster.commit_transaction("fleet", BOOK_SQL + "1")
    assert fetch_rows(connection, sql) == [("free",)]
    fetch_rows(connection, "START TRANSACTION READ WRITE")
    assert fetch_rows(connection, sql) == [("booked",)]
    for write in (BOOK_SQL + "2", "/*!UPDATE*/ cab SET status = 'x'", f"{sql} LOCK IN SHARE MODE"):
        assert get_error(connection, write)[0] == 1792


def test_slow_query_of_a_transaction_moves_to_a_reader(cluster, connect):
    connection = connect(autocommit=False)
    assert fetch_rows(connection, "SELECT status, SLEEP(0.1) FROM cab WHERE id = 1") == [("free", 0)]
    fetch_rows(connection, BOOK_SQL + "1")
    connection.commit()
    assert get_booked_ids(cluster) == [1]


def test_timeout_and_kill_stop_a_query(connect, read_token):
    connection, other = connect(), connect()
    sql, kill_sql = "SELECT SLEEP(100) FROM cab", f"KILL QUERY {connection.thread_id()}"
    assert get_error(connect(password=read_token), kill_sql)[0] == 1094
    with ThreadPoolExecutor() as pool:
        future = pool.submit(get_error, connection, sql)
        wait_until(lambda: fetch_rows(other, kill_sql) or future.done())
    assert future.result()[0] == 1317
    fetch_rows(connection, "SET max_execution_time = 10")
    assert get_error(connection, sql)[0] == 3024


@pytest.mark.parametrize(
    ("sql", "number", "cause"),
    [
        ("CREATE TABLE t (a INT)", 1235, "DDL"),
        ("LOCK TABLES cab WRITE", 1235, "LOCK"),
        ("SET @a = 1", 1235, "user variable"),
        ("SET GLOBAL max_connections = 1", 1235, "SET GLOBAL"),
        ("SET foreign_key_checks = 0", 1231, "foreign_key_checks"),
        ("SET time_zone = '+09:00'", 1231, "only UTC"),
        ("SET sql_mode = 'HIGH_NOT_PRECEDENCE'", 1231, "sql_mode"),
        ("SET NAMES sjis", 1115, "utf8mb4"),
        ("SHOW GRANTS", 1235, "SHOW"),
        ("SHOW TABLES WHERE (SELECT count(*) FROM dejima_commits)", 1235, "SHOW"),
        ("SELECT * FROM dejima_commits", 1146, "belongs to the peer"),
        ("SELECT /*!GET_LOCK*/('a', 0)", 1235, "get_lock"),
        ("INSERT IGNORE INTO cab (id) VALUES (1)", 1235, "IGNORE"),
        ("SELECT /*! /*! 1 */ */", 1064, "nested"),
        (";; SELECT 1", 1064, "empty"),
        ("USE mysql", 1049, "Unknown database"),
        pytest.param("SELECT 1" + " + 1" * 300_000, 1105, "max_sql_length", id="long statement"),
    ],
)
def test_unsupported_statement_is_refused(connect, sql, number, cause):
    connection = connect()
    actual_number, message = get_error(connection, sql)
    assert actual_number == number and cause in message, message
    assert fetch_rows(connection, "SELECT count(*) FROM cab") == [(3,)]


def test_script_stops_at_its_first_error(cluster, connect):
    cursor = connect(client_flag=CLIENT.MULTI_STATEMENTS).cursor()
    assert cursor.execute(f"{BOOK_SQL}1; SELECT ';'; {BOOK_SQL}{BROKEN_CAB_ID}; {BOOK_SQL}2") == 1
    assert cursor.nextset() and cursor.fetchall() == ((";",),)
    with pytest.raises(pymysql.Error, match="out of service"):
        cursor.nextset()
    assert get_booked_ids(cluster) == [1]


def test_row_longer_than_a_packet_arrives_whole(connect):
    sql = "SELECT REPEAT('a', 9000000), REPEAT('b', 9000000) UNION ALL SELECT '', ''"
    assert fetch_rows(connect(), sql) == [("a" * 9_000_000, "b" * 9_000_000), ("", "")]


def test_prepared_query_with_a_limit_may_repeat_a_column_name(connect):
    connection = connect()
    sql = "SELECT a.id, b.id FROM cab a JOIN cab b ON b.id = a.id + 1 ORDER BY a.id LIMIT 1"
    connection._execute_command(COMMAND.COM_STMT_PREPARE, sql)
    statement_id, column_count = struct.unpack_from("<xIH", connection._read_packet().get_all_data())
    for _ in range(column_count and column_count + 1):
        connection._read_packet()
    connection._execute_command(COMMAND.COM_STMT_EXECUTE, struct.pack("<IBI", statement_id, 0, 1))
    *_, row, _ = [connection._read_packet().get_all_data() for _ in range(6)]
    assert struct.unpack("<xxii", row) == (1, 2)


def test_prepared_parameters_stay_values(connect):
    connection, text = connect(), b"\\' OR 1 -- ?"
    connection._execute_command(COMMAND.COM_STMT_PREPARE, "INSERT INTO ride VALUES (1, 1, ?, NULL, ?, NULL)")
    statement_id, *_ = [connection._read_packet().get_all_data()[1:5] for _ in range(4)]

    def execute_insert(decimal):
        header = statement_id + struct.pack("<BIBBHH", 0, 1, 0, 1, 246, 253)
        connection._execute_command(COMMAND.COM_STMT_EXECUTE, header + bytes([len(decimal)]) + decimal)
        connection._read_ok_packet()

    for decimal in (b"1, NULL, 'x', NULL) #", b"12.50"):
        for part in (text[:3], text[3:]):
            connection._execute_command(COMMAND.COM_STMT_SEND_LONG_DATA, statement_id + b"\1\0" + part)
        if decimal != b"12.50":
            with pytest.raises(pymysql.Error, match="is not a decimal"):
                execute_insert(decimal)
    execute_insert(b"12.50")
    assert fetch_rows(connection, "SELECT CAST(fare AS CHAR), note FROM ride") == [("12.50", text.decode())]


@pytest.mark.parametrize(
    ("options", "number"),
    [({"password": "wrong"}, 1045), ({"password": ""}, 1045), ({"user": "root"}, 1045), ({"db": "x"}, 1049)],
)
def test_refused_login_runs_no_query(cluster, options, number):
    login = get_login(cluster.manifest.peers["fleet"].sql_url)
    login |= {"database": options["db"]} if "db" in options else options
    connection = pymysql.Connection(**login, ssl_disabled=True, defer_connect=True)
    write_packet, query = connection.write_packet, b"\3" + BOOK_SQL.encode() + b"1"

    def write_login_and_query(payload):
        header = struct.pack("<I", len(payload) | 1 << 24)
        connection._write_bytes(header + payload + struct.pack("<I", len(query)) + query)
        connection._next_seq_id, connection.write_packet = 2, write_packet

    connection.write_packet = write_login_and_query
    with pytest.raises(pymysql.Error) as raised:
        connection.connect()
    assert raised.value.args[0] == number
    cluster.commit_transaction("fleet", BOOK_SQL + "2")
    assert get_booked_ids(cluster) == [2]


@pytest.mark.parametrize(("data", "number"), [(b"\xff\xff\xff\0", 1153), (b"\2\0\0\0\x17\1", 1835)])
def test_oversized_or_malformed_packet_ends_the_session(cluster, connect, data, number):
    connection = connect(autocommit=False)
    fetch_rows(connection, BOOK_SQL + "1")
    connection._write_bytes(data)
    assert struct.unpack_from("<BH", connection._rfile.read(), 4) == (0xFF, number)
    assert get_booked_ids(cluster) == []


def test_tls_revocation_and_drain(start_alliance, mysql_url):
    alliance = create_fleet_alliance(mysql_url, client_certificate_file="node.pem")
    cluster = start_alliance(alliance, deployed=True)
    cluster.commit_when_available("fleet", *RESET_STATEMENTS)
    login, authority_file = (
        get_login(cluster.manifest.peers["fleet"].sql_url),
        cluster.manifest.authority_file,
    )
    with pytest.raises(pymysql.Error, match="requires TLS"):
        pymysql.connect(**login, ssl_disabled=True)
    for plugin in ("mysql_native_password", "caching_sha2_password"):
        options = [f"--{name}={value}" for name, value in login.items()]
        options += [
            f"--ssl-ca={authority_file}",
            f"--default-auth={plugin}",
            "-Ne",
            "SELECT count(*) FROM cab",
        ]
        assert subprocess.check_output(["mysql", "--no-defaults", *options]) == b"3\n"

    login |= {"ssl_ca": authority_file, "ssl_verify_cert": True, "ssl_verify_identity": True}
    token = run_command("token", "create", cluster.directory / "fleet", "fleet", "--read-only").stdout.strip()
    cluster.reload_node("fleet")
    with closing(pymysql.connect(**login | {"password": token})) as reader:
        (cluster.get_private_directory("fleet") / "read_tokens").write_text("")
        cluster.reload_node("fleet")
        assert get_error(reader, "SELECT 1") == (1045, "the token was revoked")
    with closing(pymysql.connect(**login)) as writer:
        fetch_rows(writer, BOOK_SQL + "1")
        cluster.stop_node("fleet")
        assert get_error(writer, "COMMIT")[0] == 1213
    assert get_booked_ids(cluster) == []


def test_server_outside_utc_needs_an_explicit_time_zone(start_alliance, mysql_directory, mysql_url):
    administrator_url = mysql.get_database_url(mysql_directory, "")
    mysql.run_sql(administrator_url, "SET GLOBAL time_zone = '+09:00'")
    try:
        cluster = start_alliance(create_fleet_alliance(mysql_url))
        connection = pymysql.connect(**get_login(cluster.manifest.peers["fleet"].sql_url), ssl_disabled=True)
    finally:
        mysql.run_sql(administrator_url, "SET GLOBAL time_zone = DEFAULT")
    with connection:
        sql = "SELECT hour(a_timestamp) FROM sample WHERE id = 2"
        assert "time_zone='+09:00'" in get_error(connection, sql)[1]
        fetch_rows(connection, "SET time_zone = '+00:00'")
        assert len(fetch_rows(connection, sql)) == 1
