"""Fixtures that run an alliance on real processes.

def test_write_reaches_the_end_of_a_chain(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc"))
    cluster.commit_transaction("a", "UPDATE item SET value = 5 WHERE id = 1")
    assert cluster.query_rows("c", "SELECT value FROM item WHERE id = 1") == [(5,)]
"""

import gc
import shutil
import signal
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path
from uuid import uuid4

import psycopg
import pytest

from dejima.tools import mysql, postgresql
from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.ports import allocate_ports
from dejima.verification.bench.mysql_sql import convert_schema
from tests.support.clusters import RunningCluster
from tests.support.deployments import DeployedAlliance
from tests.support.fork_server import ForkServers
from tests.support.members import AuditedMember
from tests.support.mysql import is_excluded

BACKENDS = ["sqlite", "postgresql", "mysql"]
LOG_TAIL_LENGTH = 4000
SLOWEST_PATHS = (
    "tests/operations/test_restored_",
    "tests/protocol/test_simulation.py",
    "tests/frontends/postgresql_relay/test_rights.py",
    "tests/frontends/postgresql_relay/test_prepared_transactions.py",
    "tests/replication/test_schedules.py",
    "tests/replication/test_failover.py",
    "tests/backends/postgresql/test_former_primary.py",
    "tests/engine/test_view_deltas.py",
    "tests/operations/",
    "tests/protocol/",
    "tests/replication/",
    "tests/frontends/postgresql_relay/",
    "tests/backends/",
    "tests/promises/",
)
"""Prefixes of test ids, in the order in which their files start."""


def pytest_addoption(parser):
    parser.addoption("--fail-on-skip", action="store_true", help="Fail the run if any test is skipped.")
    parser.addoption(
        "--attempt-workers",
        type=int,
        default=0,
        help="Give each peer of a scripted scenario this many workers.",
    )
    parser.addoption(
        "--update-records", action="store_true", help="Rewrite the files of tests/costs/records."
    )


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """The test modules and items last for the session, so the garbage collector need never visit them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


def pytest_collection_modifyitems(items):
    """Start with `SLOWEST_PATHS`, so that all workers finish at about the same time."""
    items[:] = [item for item in items if not is_excluded(item)]
    items.sort(key=lambda item: [not item.nodeid.startswith(prefix) for prefix in SLOWEST_PATHS])


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if session.config.getoption("--fail-on-skip") and reporter and reporter.stats.get("skipped"):
        reporter.write_line("\nThe run fails because of --fail-on-skip.", red=True)
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


def _print_logs(directory):
    """pytest shows this output only for a failed test."""
    for log_file in sorted(directory.glob(".run/logs/*.log")):
        print(f"--- {log_file}\n{log_file.read_text(errors='replace')[-LOG_TAIL_LENGTH:]}")


@pytest.fixture(scope="session", autouse=True)
def fork_servers():
    """It must see the environment before any other fixture changes it. Its processes start on demand."""
    with closing(ForkServers()) as servers:
        yield servers


@pytest.fixture(scope="module", autouse=True)
def reserve_ports():
    """No concurrent test gets a port that this module or its commands have allocated, until it ends."""
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner,
        pytest.MonkeyPatch.context() as environment,
    ):
        environment.setenv("DEJIMA_PORT_OWNER", str(owner.pid))
        yield
        owner.kill()


def _manage_clusters(request, tmp_path_factory, postgresql_peers, mysql_peers, default_worker_count):
    fork_servers = request.getfixturevalue("fork_servers")
    with ExitStack() as cleanup:

        def start_alliance(alliance, *, debug=True, deployed=False):
            """Start an `AllianceBuilder` or a directory. `debug` puts exception text in the node logs.

            `deployed` returns a `DeployedAlliance`, whose nodes run from separate directories.
            """
            directory = alliance if isinstance(alliance, Path) else tmp_path_factory.mktemp("alliance")
            for name in alliance.peers.keys() & postgresql_peers if postgresql_peers else ():
                alliance.peers[name]["database"] = request.getfixturevalue("create_postgresql_database")()
                alliance.schemas[name] = alliance.schemas[name].replace("INTEGER PRIMARY", "SERIAL PRIMARY")
            for name in alliance.peers.keys() & mysql_peers if mysql_peers else ():
                server_directory = request.getfixturevalue("mysql_directory")
                alliance.peers[name]["database"] = mysql.create_member_database(server_directory, uuid4().hex)
                schema = alliance.schemas[name].replace("INTEGER PRIMARY", "INTEGER AUTO_INCREMENT PRIMARY")
                alliance.schemas[name] = convert_schema(schema)
            for peer in () if deployed or isinstance(alliance, Path) else alliance.peers.values():
                peer.setdefault("http_workers", default_worker_count)
                peer.setdefault("trial_workers", default_worker_count)
                if default_worker_count:
                    peer.setdefault("attempt_placement", "workers")
            environment = cleanup.enter_context(pytest.MonkeyPatch.context())
            environment.setenv("DEJIMA_DEBUG", "1" if debug else "")
            cleanup.callback(_print_logs, directory)
            cleanup.callback(stop_cluster, directory, signal.SIGKILL)
            if deployed:
                cluster = DeployedAlliance(alliance, directory)
                with fork_servers.replace_starts(cluster):
                    cluster.start_all_nodes()
            else:
                with fork_servers.replace_starts():
                    start_cluster(directory if alliance is directory else alliance.write_directory(directory))
                cluster = RunningCluster(directory)
            return cluster

        yield start_alliance


@pytest.fixture
def start_alliance(request, tmp_path_factory, postgresql_peers, mysql_peers, default_worker_count):
    """A function that starts an alliance and returns its `RunningCluster`, which ends with the test."""
    yield from _manage_clusters(
        request, tmp_path_factory, postgresql_peers, mysql_peers, default_worker_count
    )


@pytest.fixture(scope="module")
def start_module_alliance(request, tmp_path_factory, postgresql_peers, mysql_peers, default_worker_count):
    """Like `start_alliance`, for a cluster that the tests of one module share."""
    yield from _manage_clusters(
        request, tmp_path_factory, postgresql_peers, mysql_peers, default_worker_count
    )


@pytest.fixture(scope="session")
def postgresql_directory(tmp_path_factory):
    """The directory of a running server without fsync, which tests share and so must not stop."""
    directory = tmp_path_factory.mktemp("postgresql")
    postgresql.start_server(directory, allocate_ports(1)[0], {"fsync": "off", "timezone": "UTC"})
    yield directory
    postgresql.stop_server(directory, "immediate")
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def create_postgresql_database(postgresql_directory):
    """A function that returns the URL of an empty database."""
    return lambda: postgresql.create_database(postgresql_directory, f"test_{uuid4().hex}")


@pytest.fixture
def postgresql_url(create_postgresql_database):
    url = create_postgresql_database()
    yield url
    address, _, name = url.rpartition("/")
    postgresql.run_script(f"{address}/postgres", f"DROP DATABASE {name} WITH (FORCE)")


@pytest.fixture(scope="session")
def mysql_directory(tmp_path_factory):
    """Like `postgresql_directory`, for the `mysqld` on PATH."""
    directory = tmp_path_factory.mktemp("mysql")
    mysql.ensure_server(directory, mysql.SCRATCH_SETTINGS)
    yield directory
    mysql.stop_server(directory, signal.SIGKILL)
    shutil.rmtree(directory)


@pytest.fixture
def mysql_url(mysql_directory):
    """The database compares text exactly, as the other back ends do by default."""
    name, collation = uuid4().hex, "utf8mb4_nopad_bin" if mysql.is_mariadb() else "utf8mb4_0900_bin"
    yield mysql.create_member_database(mysql_directory, name, f"COLLATE {collation}")
    sql = f"SET lock_wait_timeout = 10; DROP DATABASE {mysql.get_database_name(name)}"
    mysql.run_sql(mysql.get_database_url(mysql_directory, ""), sql)


@pytest.fixture(scope="module")
def postgresql_peers(request):
    """The peers that `start_alliance` moves to PostgreSQL. `ON_MIXED_DATABASES` parametrizes this."""
    return getattr(request, "param", ())


@pytest.fixture(scope="module")
def mysql_peers(request):
    """Like `postgresql_peers`. Their databases have the server's default collation, which ignores case."""
    return getattr(request, "param", ())


@pytest.fixture(scope="module")
def default_worker_count(request):
    """The workers of each kind that `start_alliance` gives a peer, whatever the number of cores."""
    return getattr(request, "param", 0)


@pytest.fixture
def sqlite_url(tmp_path):
    return f"sqlite:///{tmp_path}/member.db"


@pytest.fixture(params=BACKENDS)
def database_url(request):
    """The URL of an empty database."""
    return request.getfixturevalue(f"{request.param}_url")


@pytest.fixture
def open_member(database_url):
    """Conformance tests take this fixture and run on every back end. See `CONFORMANCE_MODULES` for MySQL."""
    with ExitStack() as stack:

        def open_member(schema, *shares, url=database_url, **options):
            schema = convert_schema(schema) if url.startswith("mysql") else schema
            return stack.enter_context(closing(AuditedMember(url, schema, *shares, **options)))

        yield open_member


@pytest.fixture
def connect_directly(postgresql_url):
    """A function that opens a PostgreSQL connection, as another application of the member would."""
    with ExitStack() as stack:
        yield lambda: stack.enter_context(closing(psycopg.connect(postgresql_url, autocommit=True)))
