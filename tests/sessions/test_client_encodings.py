"""The peer's own statements and lookups do not depend on the client's encoding."""

import pytest

from tests.sessions.member import create_session_alliance, get_result
from tests.support.alliances import ITEM_VIEW

pytestmark = pytest.mark.xfail(strict=True, reason="The peer's calls use the client's encoding.")

CITY_NAMES = ["Łódź", "10\u301c12", "\xa5500"]
"""LATIN1 lacks the first two. SJIS merges each of the last two with another name."""
SCHEMA = f"""
CREATE TABLE city (name text PRIMARY KEY, fare int);
CREATE TABLE ride (id int PRIMARY KEY, city_name text, value bigint);
INSERT INTO city SELECT unnest(ARRAY{CITY_NAMES}), 25;
INSERT INTO ride SELECT id, name, 0 FROM unnest(ARRAY{CITY_NAMES}) WITH ORDINALITY AS t (name, id);
INSERT INTO ride VALUES (4, 'Oslo', 0);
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
def test_claim_locks_the_stored_key(connect, name):
    claimer, reader = connect(client_encoding="SJIS"), connect(options="-c lock_timeout=200ms")
    claimer.execute("BEGIN")
    query = f"SELECT name FROM city WHERE length(name) = {len(name)} AND ascii(name) = {ord(name[0])}"
    assert len(get_result(claimer, f"{query} LIMIT 1 FOR UPDATE SKIP LOCKED")) == 1
    reader.execute("BEGIN")
    assert get_result(reader, "SELECT fare FROM city WHERE name = %s", [name]) == "55P03"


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
