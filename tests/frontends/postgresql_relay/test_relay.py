"""The port and a plain database with the same schema get the same messages, and must answer alike."""

import random
import re
import socket
import struct
from contextlib import contextmanager

import psycopg
import pytest

from dejima.sql import wire
from dejima.sql.wire import FLUSH, SYNC, build_message
from tests.frontends.postgresql_relay.member import RESET_STATEMENTS, SCHEMA

STATE_QUERY = "SELECT id, value FROM item ORDER BY 1; TABLE note ORDER BY 1; TABLE archive.item ORDER BY 1"


def build_query(sql):
    return build_message(b"Q", (sql if isinstance(sql, bytes) else sql.encode()) + b"\0")


def build_parse(sql, name=""):
    return build_message(b"P", f"{name}\0{sql}\0\0\0".encode())


def build_bind(name="", portal="", values=()):
    arguments = b"".join(struct.pack("!i", len(value)) + value for value in values)
    return build_message(
        b"B", f"{portal}\0{name}\0".encode() + struct.pack("!HH", 0, len(values)) + arguments + bytes(2)
    )


def build_execute(portal="", max_row_count=0):
    return build_message(b"E", f"{portal}\0".encode() + struct.pack("!i", max_row_count))


def build_extended(sql, *values):
    return build_parse(sql) + build_bind(values=values) + build_message(b"D", b"P\0") + build_execute()


def build_copy(data):
    return build_message(b"d", data) + build_message(b"c")


def normalize_message(message):
    """Omit table OIDs, process ids and source locations."""
    if message[:1] in b"EN":
        return {name: value for name, value in wire.parse_fields(message).items() if name in b"VCMDHP"}
    if message[:1] == b"T":
        return [type_oid for _, _, type_oid in wire.parse_description(message)]
    return message[:1] + message[9 if message[:1] == b"A" else 5 :]


@contextmanager
def open_stream(url):
    with (
        psycopg.connect(url) as connection,
        socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as copy,
    ):
        copy.settimeout(30)
        yield copy.makefile("rwb")


def run_requests(url, requests):
    """Return the responses to each request, which must lead to one ReadyForQuery."""
    transcript = []
    with open_stream(url) as stream:
        for request in [*requests, "ROLLBACK", "RESET ALL", STATE_QUERY]:
            stream.write(build_query(request) if isinstance(request, str) else request)
            stream.flush()
            messages = []
            while not messages or messages[-1][:1] != b"Z":
                header = stream.read(wire.HEADER.size)
                assert header, (request, messages)
                messages.append(header + stream.read(wire.HEADER.unpack(header)[1] - wire.LENGTH.size))
            ordered = [normalize_message(message) for message in messages if message[:1] not in b"AS"]
            notifications = [normalize_message(message) for message in messages if message[:1] == b"A"]
            transcript.append((re.sub(r"(\\x..)+", " ", repr(request[:1000])), ordered, notifications))
    return transcript


@pytest.fixture(scope="module")
def plain_url(create_postgresql_database):
    url = create_postgresql_database()
    with psycopg.connect(url) as connection:
        connection.execute(SCHEMA)
    return url


def assert_same_responses(cluster, plain_url, requests):
    requests = ["SET TimeZone = 'UTC'", *requests]
    for url in (port_url := cluster.manifest.peers["a"].sql_url), plain_url:
        run_requests(url, [";".join(RESET_STATEMENTS)])
    for actual, expected in zip(
        run_requests(port_url, requests), run_requests(plain_url, requests), strict=True
    ):
        if actual != expected:
            pytest.fail(f"{actual=!r:.900}\n{expected=!r:.900}")


SCRIPTS = {
    "prepared_begin": [
        build_parse("BEGIN", "start") + wire.SYNC,
        build_bind("start") + build_message(b"D", b"P\0") + build_execute() + wire.SYNC,
        build_bind("start") + build_execute() + wire.SYNC,
        "INSERT INTO note VALUES (1); ROLLBACK",
        build_bind("start", values=[b"1"]) + build_execute() + wire.SYNC,
        build_bind("start") + build_execute() + wire.SYNC,
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; INSERT INTO note VALUES (2)",
        "COMMIT",
    ],
    "errors": [
        "SELECT 1; SELECT missing FROM item",
        "wat",
        "SELECT 1; /* unterminated",
        "INSERT INTO note VALUES (1); COMMIT; SELECT FROM FROM",
        "INSERT INTO note VALUES (1); INSERT INTO note VALUES (1)",
        "INSERT INTO note (id, parent_id) VALUES (1, 2)",
        "INSERT INTO note VALUES (1); END; /* unterminated",
        "",
        " ; -- nothing",
        "COMMIT",
        "INSERT INTO note VALUES (1); COMMIT; INSERT INTO note VALUES (2); ROLLBACK",
        "BEGIN; BEGIN; COMMIT now",
    ],
    "settings": [
        "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'SQL, DMY'",
        "INSERT INTO note VALUES (1, '', '02/01/2030 09:00') RETURNING written_at",
        "BEGIN; SET search_path = archive; UPDATE item SET value = 4 WHERE id = 1",
        "COMMIT",
        "SHOW search_path",
        "BEGIN; SET LOCAL app.user_name = 'ann'",
        "INSERT INTO public.note VALUES (2, current_setting('app.user_name'))",
        "COMMIT",
        "SHOW app.user_name",
    ],
    "encoding": [
        "SET client_encoding = SJIS",
        build_query("INSERT INTO note VALUES (1, E'表'); SELECT body FROM note".encode("sjis")),
        build_query(
            "NOTIFY channel; UPDATE note SET body = body || 'ソ'; UPDATE item SET value = 1".encode("sjis")
        ),
        "SHOW client_encoding",
    ],
    "savepoints": [
        "BEGIN; INSERT INTO note VALUES (1); SAVEPOINT one; UPDATE item SET value = 2",
        "INSERT INTO note VALUES (2), (1)",
        "SELECT 1",
        "ROLLBACK TO one; INSERT INTO note VALUES (3); COMMIT AND CHAIN",
        "INSERT INTO note VALUES (4)",
    ],
    "code": [
        "DO $$ BEGIN INSERT INTO note VALUES (1); RAISE NOTICE 'inserted'; "
        "BEGIN INSERT INTO note VALUES (2), (1); EXCEPTION WHEN unique_violation THEN NULL; END; END $$",
        "SELECT add_note(5), get_value(1)",
        "PREPARE change (int) AS UPDATE item SET value = 7 WHERE id = $1",
        "EXECUTE change (2); EXECUTE change (1 + 2); DEALLOCATE change; EXECUTE change (4)",
        "EXPLAIN (ANALYZE, COSTS off, TIMING off, SUMMARY off) INSERT INTO archive.item SELECT 3 WHERE false",
        "SELECT name FROM pg_prepared_statements UNION ALL SELECT name FROM pg_cursors",
    ],
    "temporary_tables": [
        "CREATE TEMP TABLE staging (id int PRIMARY KEY)",
        "BEGIN; INSERT INTO staging VALUES (1), (2)",
        "UPDATE item SET value = 3 WHERE id IN (TABLE staging); COMMIT",
        "SELECT id INTO TEMP job FROM staging; CREATE INDEX ON job (id); ALTER TABLE job ADD flag bool",
        "INSERT INTO job VALUES (8); INSERT INTO note SELECT id FROM job",
        "TABLE job; TRUNCATE staging; DROP TABLE IF EXISTS job, staging, missing",
        "DISCARD ALL",
    ],
    "cursors": [
        "BEGIN; UPDATE item SET value = id",
        "DECLARE held CURSOR WITH HOLD FOR SELECT value FROM item ORDER BY id",
        "FETCH 2 held",
        "COMMIT",
        "FETCH 2 held; CLOSE held",
        build_parse("SELECT id FROM item ORDER BY 1")
        + build_bind()
        + (build_execute("", 4) + FLUSH) * 3
        + SYNC,
    ],
    "notifications": [
        "LISTEN events",
        "INSERT INTO event VALUES (1)",
        "BEGIN; UPDATE item SET value = 1 WHERE id = 1; NOTIFY events, 'changed'",
        "COMMIT",
    ],
    "copy": [
        build_query("COPY note (id, body) FROM STDIN; SELECT count(*) FROM note")
        + build_copy(b"1\ta\n2\t\\N\n"),
        build_extended("COPY note (id) FROM STDIN") + SYNC + build_copy(b"3\n") + SYNC,
        build_extended("COPY note (id) FROM STDIN") + SYNC + build_copy(b"4\nx\n") + SYNC,
        build_extended("COPY missing FROM STDIN") + SYNC,
        "COPY (DELETE FROM note WHERE id = 1 RETURNING body) TO STDOUT; COPY note TO STDOUT CSV",
    ],
    "large_values": [
        "INSERT INTO note SELECT id, repeat('é', 200000) FROM item RETURNING body",
        build_extended("UPDATE note SET body = $1 WHERE id = 1", b"x" * 2_000_000) + SYNC,
        "DELETE FROM note WHERE length(body) = 200000",
        f"SELECT 1; INSERT INTO note VALUES {', '.join(f'({100 + index})' for index in range(2000))}",
    ],
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gets_the_responses_of_the_plain_database(cluster, plain_url, name):
    assert_same_responses(cluster, plain_url, SCRIPTS[name])


def generate_request(generator):
    def choose_statement():
        number = generator.randint(1, 4)
        return generator.choice(
            [
                *(
                    "BEGIN",
                    "BEGIN",
                    "COMMIT",
                    "COMMIT",
                    "ROLLBACK",
                    "SAVEPOINT one",
                    "ROLLBACK TO one",
                    "RELEASE one",
                ),
                *(
                    "SELECT 1 / (id - 3) FROM generate_series(1, 4) AS id",
                    "SELECT id FROM note ORDER BY 1",
                    "SHOW app.level",
                ),
                f"INSERT INTO note VALUES ({number}) RETURNING id",
                f"DELETE FROM note WHERE id = {number}",
                f"UPDATE item SET value = (value + {number}) % 10 WHERE id = {number}",
                f"SELECT add_note({number})",
                f"SET app.level = {number}",
                "",
            ]
        )

    def choose_messages():
        name, portal = generator.choice(["", "s"]), generator.choice(["", "p"])
        return generator.choice(
            [
                *(build_extended(choose_statement()) for _ in range(4)),
                build_parse(choose_statement(), name),
                build_bind(name, portal) + build_execute(portal, generator.randint(0, 1)),
                build_bind(name, portal),
                build_execute(portal),
                build_message(b"C", f"S{name}\0".encode()),
                FLUSH,
            ]
        )

    count = generator.randint(1, 4)
    if generator.random() < 0.4:
        return "; ".join(choose_statement() for _ in range(count))
    return b"".join(choose_messages() for _ in range(count)) + SYNC


@pytest.mark.parametrize("seed", range(10))
def test_random_messages_get_the_responses_of_the_plain_database(cluster, plain_url, seed):
    generator = random.Random(seed)
    requests = [generate_request(generator) for _ in range(60)]
    with psycopg.connect(plain_url) as connection:
        if connection.info.server_version >= 18_00_00:  # An Execute of a failed Query's portal can crash it.
            close_portal = build_message(b"C", b"P\0") + SYNC
            requests = [
                each
                for request in requests
                for each in ([request, close_portal] if isinstance(request, str) else [request])
            ]
    assert_same_responses(cluster, plain_url, requests)


def test_portal_of_a_failed_query_is_not_executed(cluster):
    failing_query = "BEGIN; SELECT 1 / (id - 3) FROM generate_series(1, 4) AS id"
    requests = [failing_query, build_execute() + SYNC]
    _, (_, [error, status], _), *_ = run_requests(cluster.manifest.peers["a"].sql_url, requests)
    assert (error[b"C"], status) == (b"25P02", b"ZE")
