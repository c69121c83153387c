from contextlib import ExitStack

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import RESET_STATEMENTS, create_session_alliance
from tests.support.clusters import run_command


def pytest_generate_tests(metafunc):
    """Workers serve the SQL port. Where locks and commits matter, the peer process serves a second run."""
    if "worker_count" in metafunc.fixturenames:
        has_second_run = metafunc.module.__name__.endswith(
            ("test_transactions", "test_commit_locks", "test_row_locks")
        )
        metafunc.parametrize("worker_count", [2, 0] if has_second_run else [2], scope="module")


@pytest.fixture(scope="module")
def alliance_directory(worker_count, tmp_path_factory):
    alliance = create_session_alliance()
    alliance.peers["a"]["http_workers"] = worker_count
    return alliance.write_directory(tmp_path_factory.mktemp("sessions"))


@pytest.fixture(scope="module")
def read_token(alliance_directory):
    return run_command("token", "create", alliance_directory, "a", "--read-only").stdout.strip()


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance, alliance_directory, read_token):
    return start_module_alliance(alliance_directory)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.commit_when_available("a", *RESET_STATEMENTS)
    yield module_cluster
    assert [entry for entry in module_cluster.read_log("a") if entry["level"] == "error"] == []


@pytest.fixture
def connect(cluster):
    """A function that opens a connection to the SQL port of a, in autocommit mode."""
    with ExitStack() as cleanup:

        def open_connection(**options):
            connection = psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True, **options)
            cleanup.callback(connection.close)
            return connection

        yield open_connection
