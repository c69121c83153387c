"""A client logs in to the SQL port with its own database role."""

import subprocess

import psycopg
import pytest

from dejima.tools.postgresql import get_program_path
from tests.frontends.postgresql_relay.member import get_result, get_values

ROLES_SQL = """
CREATE USER clerk PASSWORD 'pässword'; CREATE USER viewer PASSWORD 'pässword';
CREATE USER outsider PASSWORD 'pässword';
ALTER ROLE clerk SET app.team = 'night';
GRANT CONNECT ON DATABASE a TO clerk, viewer, outsider;
GRANT CREATE ON SCHEMA public TO clerk; CREATE ROLE dejima_trusted ROLE clerk;
GRANT SELECT ON item TO clerk, viewer;
GRANT UPDATE (value) ON item TO clerk;
GRANT INSERT ON cache, ticket TO clerk;
GRANT SELECT ON ticket TO clerk;
DO $$ BEGIN
    EXECUTE format('GRANT clerk, viewer TO %s',
        (SELECT relowner::regrole FROM pg_class WHERE relname = 'ticket'));
END $$
"""


@pytest.fixture(scope="module", autouse=True)
def create_roles(module_cluster):
    with module_cluster.connect_database("a") as connection:
        connection.execute(ROLES_SQL)


@pytest.fixture
def connect_as(connect):
    return lambda user: connect(user=user, password="pässword")


@pytest.mark.parametrize(
    ("user", "password", "message"),
    [
        ("clerk", "wrong", "password authentication failed"),
        ("nobody", "pässword", "password authentication failed"),
        ("outsider", "pässword", 'run GRANT "outsider" TO "peer_a'),
    ],
)
def test_login_needs_the_password_and_a_role_that_the_peer_can_assume(connect, user, password, message):
    with pytest.raises(psycopg.OperationalError, match=message):
        connect(user=user, password=password)


def test_role_keeps_its_identity_and_its_default_settings(connect_as):
    connection = connect_as("clerk")
    for sql in ("RESET ROLE", "RESET ALL", "DISCARD ALL", "UPDATE item SET value = 1; NOTIFY events"):
        connection.execute(sql)
        assert get_result(connection, "SELECT current_user, current_setting('app.team')") == [
            ("clerk", "night")
        ]
    for sql in ("SET ROLE NONE", "RESET SESSION AUTHORIZATION", "SET SESSION AUTHORIZATION DEFAULT"):
        assert get_result(connection, sql) == "42501"


def test_server_enforces_privileges_and_row_security(connect, connect_as):
    clerk, viewer = connect_as("clerk"), connect_as("viewer")
    connect().execute("DELETE FROM ticket; INSERT INTO ticket DEFAULT VALUES")
    clerk.execute("INSERT INTO ticket DEFAULT VALUES")
    assert get_result(clerk, "SELECT author FROM ticket") == [("clerk",)]
    assert get_result(viewer, "SELECT value FROM forward_item WHERE id = 1") == [(0,)]
    for sql in (
        "TABLE note",
        "UPDATE item SET value = 1",
        "DELETE FROM cache",
    ):
        assert get_result(viewer, sql) == "42501"
    with pytest.raises(psycopg.Error, match="permission denied for table item"):
        viewer.execute("UPDATE forward_item SET value = 1")


@pytest.mark.parametrize("effect", ["SELECT 1", "NOTIFY events"])
def test_returning_change_is_written_with_the_peers_privileges(cluster, connect_as, effect):
    connect_as("clerk").execute(f"UPDATE item SET value = 5 WHERE id = 1; {effect}")
    assert get_values(cluster) == (5, 5, 5)


def test_each_role_has_its_own_idempotency_keys(cluster, connect, connect_as):
    for connection in (connect(), connect_as("clerk"), connect_as("clerk")):
        connection.execute("SET dejima.idempotency_key = 'same'")
        assert get_result(connection, "SHOW dejima.idempotency_key") == [("same",)]
        connection.execute("UPDATE item SET value = value + 1 WHERE id = 1")
        assert get_result(connection, "SELECT dejima_outcome('same')") == [("committed",)]
    assert get_result(connect_as("viewer"), "SELECT dejima_outcome('same')") == [(None,)]
    assert get_values(cluster) == (2, 2, 2)


def test_role_owns_the_table_that_it_creates(connect_as):
    connection = connect_as("clerk")
    connection.execute("CREATE TABLE draft (id serial PRIMARY KEY); INSERT INTO draft DEFAULT VALUES")
    connection.execute("INSERT INTO draft DEFAULT VALUES")
    query = "SELECT id, tableowner FROM draft, pg_tables WHERE tablename = 'draft' ORDER BY id"
    assert get_result(connection, query) == [(1, "clerk"), (2, "clerk")]


def test_dump_through_the_port_equals_a_direct_one(cluster, read_token):
    def run_dump(url):
        process = subprocess.run(
            [get_program_path("pg_dump"), url], capture_output=True, text=True, check=False
        )
        assert process.returncode == 0, process.stderr
        return [line for line in process.stdout.splitlines() if "restrict " not in line]

    assert run_dump(cluster.manifest.peers["a"].sql_url) == run_dump(cluster.manifest.nodes["a"].database_url)


@pytest.mark.parametrize("options", [["--format=directory", "--jobs=2"], ["--inserts"]])
def test_dump_of_the_peers_tables_needs_a_read_write_token(cluster, read_token, tmp_path, options):
    entry = cluster.manifest.peers["a"]
    for token, expected_code in ((entry.token, 0), (read_token, 1)):
        arguments = [f"--file={tmp_path / str(expected_code)}", entry.sql_url.replace(entry.token, token)]
        assert (
            subprocess.run([get_program_path("pg_dump"), *options, *arguments], check=False).returncode
            == expected_code
        )
