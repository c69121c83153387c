"""The peer's own statements and lookups do not depend on the client's encoding."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from dejima.backends.postgresql.sessions.encodings import find_codec, is_ambiguous
from tests.frontends.postgresql_relay.member import (
    create_session_alliance,
    get_result,
    pause_witnesses,
    wait_until_locked,
)
from tests.support.alliances import ITEM_VIEW
from tests.support.clusters import wait_until

CITY_NAMES = ["Łódź", "10\u301c12", "\xa5500"]
"""LATIN1 lacks the first two. SJIS merges each of the last two with another name."""
SCHEMA = f"""
CREATE TABLE city (name text PRIMARY KEY, fare int);
CREATE TABLE ride (id int PRIMARY KEY, city_name text, value bigint);
INSERT INTO city SELECT unnest(ARRAY{CITY_NAMES}), 25;
INSERT INTO ride SELECT id, name, 0 FROM unnest(ARRAY{CITY_NAMES}) WITH ORDINALITY AS t (name, id);
INSERT INTO ride VALUES (4, 'Oslo', 0);
CREATE TABLE visit (id int PRIMARY KEY, name text REFERENCES city INITIALLY DEFERRED,
    ride_id int CONSTRAINT "Łódź" REFERENCES ride INITIALLY DEFERRED);
CREATE TABLE "ulice_Łodzi" (id int PRIMARY KEY);
CREATE FUNCTION count_streets() RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count(*) FROM "ulice_Łodzi"); END';
"""
RIDE_VIEW = "SELECT id, value FROM ride WHERE city_name NOT IN ('Łódź', '10\u301c12', '\xa5500')"


@pytest.fixture(scope="module")
def alliance_directory(worker_count, tmp_path_factory):
    alliance = create_session_alliance(SCHEMA)
    alliance.peers["a"]["http_workers"] = worker_count
    alliance.add_peer(
        "c", "CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT); INSERT INTO item VALUES (4, 0);"
    )
    alliance.add_group("rides", {"a": RIDE_VIEW, "c": ITEM_VIEW})
    return alliance.write_directory(tmp_path_factory.mktemp("encodings"))


@pytest.mark.parametrize("encoding", ["LATIN1", "SJIS"])
@pytest.mark.parametrize("first_sql", ["SELECT 1", "BEGIN"])
def test_shared_view_keeps_its_literals(connect, encoding, first_sql):
    connection = connect(client_encoding=encoding)
    connection.execute(first_sql)
    assert get_result(connection, "SELECT id FROM rides_item") == [(4,)]
    assert get_result(connection, "SHOW client_encoding") == [(encoding,)]


@pytest.mark.parametrize("encoding", ["LATIN1", "SJIS"])
def test_read_only_block_refuses_a_view_that_the_encoding_would_change(connect, encoding):
    connection = connect(client_encoding=encoding)
    connection.execute("BEGIN READ ONLY")
    assert get_result(connection, "SELECT id FROM rides_item") == "0A000"
    connection.execute("ROLLBACK")
    connection.execute("SELECT FROM rides_item")
    connection.execute("BEGIN READ ONLY")
    assert get_result(connection, "SELECT id FROM rides_item") == [(4,)]


@pytest.mark.parametrize(("encoding", "ride_id"), [("LATIN1", 1), ("SJIS", 2), ("SJIS", 3)])
def test_join_locks_the_stored_key(connect, encoding, ride_id):
    reader, writer = connect(client_encoding=encoding), connect(options="-c lock_timeout=200ms")
    reader.execute("BEGIN")
    query = f"SELECT fare FROM ride JOIN city ON name = city_name WHERE id = {ride_id}"
    assert get_result(reader, query) == [(25,)]
    update = "UPDATE city SET fare = fare WHERE name = %s"
    assert get_result(writer, update, [CITY_NAMES[ride_id - 1]]) == "55P03"
    assert get_result(writer, update, [CITY_NAMES[ride_id - 2]]) == "UPDATE 1"


@pytest.mark.parametrize("name", CITY_NAMES[1:])
def test_claim_waits_for_an_undecided_write_of_its_row(cluster, connect, name):
    claimer, writer = connect(client_encoding="SJIS", options="-c lock_timeout=200ms"), connect()
    writer.execute("BEGIN; UPDATE item SET value = 1 WHERE id = 1")
    writer.execute("UPDATE city SET fare = fare WHERE name = %s", [name])
    query = f"SELECT name FROM city WHERE ascii(name) = {ord(name[0])}"
    with ThreadPoolExecutor() as pool, pause_witnesses(cluster), cluster.connect_database("a") as direct:
        commit = pool.submit(writer.execute, "COMMIT")
        wait_until(lambda: get_result(direct, f"{query} FOR UPDATE SKIP LOCKED") == [(name,)])
        wait_until_locked(connect, "city")  # The request for the write lock is concurrent with the rollback.
        assert get_result(claimer, f"BEGIN; {query} LIMIT 1 FOR UPDATE SKIP LOCKED") == "55P03"
    commit.result()


def test_script_is_read_in_the_encoding_that_preceded_it(connect):
    connection = connect()
    connection.execute("SET client_encoding = LATIN1; INSERT INTO note VALUES (1, 'é')")
    connection.execute("SET client_encoding = UTF8; INSERT INTO note VALUES (2, 'é')")
    assert get_result(connection, "SET client_encoding = LATIN1; INSERT INTO note VALUES (3, 'Ł')") == "0A000"
    assert get_result(connection, "SELECT body FROM note") == [("é",), ("é",)]


def test_role_has_its_default_encoding(cluster, connect):
    [(peer_role,)] = get_result(connect(), "SELECT session_user")
    with cluster.connect_database("a") as connection:
        connection.execute(
            f"CREATE USER legacy PASSWORD 'password'; GRANT legacy TO {peer_role}; "
            "GRANT CONNECT ON DATABASE a TO legacy; ALTER ROLE legacy SET client_encoding = 'LATIN1'"
        )
    for options, expected in (({}, b"\xe9"), ({"client_encoding": "UTF8"}, b"\xc3\xa9")):
        connection = connect(user="legacy", password="password", **options)
        assert connection.pgconn.exec_(b"SELECT chr(233)").get_value(0, 0) == expected


def test_rollback_and_errors_keep_the_client_encoding(connect):
    connection = connect(client_encoding="LATIN1")
    connection.execute("BEGIN; SET LOCAL client_encoding = WIN1252; SELECT FROM rides_item")
    assert get_result(connection, "SHOW client_encoding") == [("WIN1252",)]
    connection.execute("COMMIT")
    assert get_result(connection, "SELECT 'é', chr(233) FROM rides_item") == [("é", "é")]
    with pytest.raises(psycopg.IntegrityError, match=r"\(name\)=\(é\) is not present"):
        connection.execute("INSERT INTO visit VALUES (1, 'é')")
    assert get_result(connection, "SHOW client_encoding") == [("LATIN1",)]


def test_names_of_the_schema_may_be_outside_the_client_encoding(connect):
    connection = connect(client_encoding="LATIN1")
    assert get_result(connection, "INSERT INTO note VALUES (count_streets())") == "INSERT 0 1"
    connection.execute("BEGIN; SET LOCAL search_path = archive; UPDATE item SET value = 1; COMMIT")
    connection.execute("BEGIN; CREATE TABLE later (id int); INSERT INTO later VALUES (1); COMMIT")
    assert get_result(connection, "SELECT note.id, later.id FROM note, later") == [(0, 1)]


@pytest.mark.parametrize("encoding", ["SJIS", "SHIFT_JIS_2004", "EUC_JP"])
def test_characters_that_the_server_merges_are_ambiguous(connect, encoding):
    connection = connect()
    connection.execute(
        "CREATE FUNCTION pg_temp.convert_back(int, name) RETURNS text LANGUAGE plpgsql AS 'BEGIN "
        "RETURN convert_from(convert_to(chr($1), $2), $2); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'"
    )
    query = "SELECT result FROM generate_series(1, 65535) AS code, pg_temp.convert_back(code, %s) AS result"
    rows = get_result(connection, f"{query} WHERE ascii(result) <> code", [encoding])
    assert {is_ambiguous(text, find_codec(encoding)) for (text,) in rows} == {True}
