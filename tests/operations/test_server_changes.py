"""A peer's PostgreSQL server stops, becomes read-only, or returns with an older state."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from dejima.engine.commits.metadata import TIMELINES
from dejima.engine.commits.timelines import read_history, write_history
from dejima.engine.interface import Commit
from dejima.errors import DatabaseUnavailableError
from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.members import Member

SCHEMA = "CREATE TABLE item (id int PRIMARY KEY)"
INSERT_NOTE = "INSERT INTO note VALUES ({}, 'text')"
SETTINGS = {"fsync": "off"}


@pytest.fixture
def start_server(tmp_path_factory):
    """Returns the directory, the port and the URL of a new server."""
    with ExitStack() as cleanup:

        def start_server():
            directory, [port] = tmp_path_factory.mktemp("server"), allocate_ports(1)
            url = postgresql.start_server(directory, port, SETTINGS)
            cleanup.callback(postgresql.stop_server, directory, "immediate")
            return directory, port, url

        yield start_server


def run_sql(url, *statements):
    with psycopg.connect(url, autocommit=True) as connection:
        for sql in statements:
            connection.execute(sql)


def test_server_that_lacks_the_last_timeline_has_another_history(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        database = member.database
        write_history(database, read_history(database).begin_timeline(0))
        database.apply_connection.close()
        database.check_server()
        assert not database.get_problem()

        run_sql(postgresql_url, f"DELETE FROM dejima_internal.metadata WHERE name = '{TIMELINES}'")
        database.apply_connection.close()

        with pytest.raises(DatabaseUnavailableError, match="another history"):
            database.check_server()


@pytest.mark.parametrize("is_applying", [False, True])
def test_read_only_host_is_left_for_a_writable_one(start_server, is_applying, monkeypatch):
    (_, first_port, first_url), (_, second_port, second_url) = start_server(), start_server()
    run_sql(second_url, f"ALTER ROLE dejima PASSWORD '{conninfo_to_dict(first_url)['password']}'")
    url = first_url.replace(f":{first_port}/", f":{first_port},127.0.0.1:{second_port}/")
    Member(url.replace(f"127.0.0.1:{first_port},", ""), SCHEMA).close()
    with closing(Member(url, SCHEMA)) as member:
        database = member.database
        database.check_server()
        run_sql(first_url, "ALTER SYSTEM SET default_transaction_read_only = on", "SELECT pg_reload_conf()")
        wait_until(lambda: database.apply_connection.fetch_rows("SHOW transaction_read_only") == [("on",)])
        monkeypatch.setattr("dejima.engine.waiting.sleep", lambda _: pytest.fail("the apply is repeated"))

        with pytest.raises(DatabaseUnavailableError, match="another history"):
            database.apply_commits([Commit("t", [], [])], 1, 0.0) if is_applying else database.check_server()


def test_keyed_requests_end_while_the_server_is_down(start_server, start_alliance):
    directory, port, url = start_server()
    cluster = start_alliance(create_note_alliance("ab", database=url))

    def submit_note(index):
        options = {"idempotency_key": f"key-{index}", "timeout_ms": 500}
        return cluster.submit_transaction("a", INSERT_NOTE.format(index), **options)

    for index in range(6):
        cluster.commit_transaction("a", INSERT_NOTE.format(index), idempotency_key=f"key-{index}")
    postgresql.stop_server(directory)
    wait_until(lambda: cluster.get_status("a").get("database_problem"))

    with ThreadPoolExecutor(7) as pool:
        lookup = pool.submit(cluster.send_request, "a", "GET", "/v1/transactions/key-0")
        assert {each["error"]["code"] for each in pool.map(submit_note, range(6))} == {"key_history_unknown"}
        assert lookup.result().json()["status"] == "pending"
    assert submit_note(6)["status"] == "unavailable"

    postgresql.start_server(directory, port, SETTINGS)
    wait_until(lambda: submit_note(0)["status"] == "committed")
    assert cluster.query_rows("a", "SELECT count(*) FROM note") == [(6,)]
