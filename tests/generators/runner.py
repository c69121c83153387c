"""The command line, seeds and processes that the generators have in common.

A generator is a function of a `Case` that raises an exception if it finds a fault. It uses only the public
interfaces of the peers, so the interpreter of another release tests that release.
"""

import argparse
import itertools
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from contextlib import ExitStack
from functools import cache
from pathlib import Path
from random import Random
from uuid import uuid4

import psycopg

from dejima.tools import postgresql
from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.ports import allocate_ports
from tests.support.clusters import RunningCluster


class Case:
    """The resources of one seed. `cleanup` releases them when the generator returns."""

    def __init__(self, seed, directory, cleanup, counts, get_server_directory, get_mysql_directory=None):
        self.seed = seed
        self.random = Random(seed)
        self.directory = directory
        self.cleanup = cleanup
        self.counts = counts
        """The coverage of the whole run by label, for the summary."""
        self._get_server_directory = get_server_directory
        self.get_mysql_directory = get_mysql_directory
        """Set with --mysql. It returns the directory of a running server, which all cases share."""

    def create_mysql_database(self):
        from dejima.tools import mysql

        return mysql.create_member_database(self.get_mysql_directory(), uuid4().hex)

    def create_postgresql_database(self):
        """Return the URL of an empty database on a server without fsync, which all cases share."""
        url = postgresql.create_database(self._get_server_directory(), f"case_{uuid4().hex}")
        self.cleanup.callback(_drop_database, url)
        return url

    def start_alliance(self, alliance, postgresql_peers=(), mysql_peers=()):
        """Start an `AllianceBuilder` with `postgresql_peers` on PostgreSQL. Return its `RunningCluster`."""
        for name in postgresql_peers:
            alliance.peers[name]["database"] = self.create_postgresql_database()
        for name in mysql_peers:
            alliance.peers[name]["database"] = self.create_mysql_database()
        directory = alliance.write_directory(Path(tempfile.mkdtemp(prefix="alliance-", dir=self.directory)))
        self.cleanup.callback(stop_cluster, directory, signal.SIGKILL)
        start_cluster(directory)
        return RunningCluster(directory)


def _drop_database(url):
    address, _, name = url.rpartition("/")
    with psycopg.connect(f"{address}/postgres", autocommit=True) as connection:
        connection.execute(f"DROP DATABASE IF EXISTS {name} WITH (FORCE)")


def run_generator(run_case, description, *, supports_mysql=False):
    """Call `run_case` for consecutive seeds, print a summary, and exit with status 1 if any seed failed."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument(
        "--duration", type=float, default=0, help="start seeds for this many seconds; by default, only one"
    )
    parser.set_defaults(mysql=False)
    if supports_mysql:
        parser.add_argument("--mysql", action="store_true", help="put a member of each seed on MySQL")
    arguments = parser.parse_args()
    os.environ["DEJIMA_DEBUG"] = "1"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    deadline, counts, failed_seeds = time.monotonic() + arguments.duration, Counter(), []
    with ExitStack() as resources:

        @cache
        def get_server_directory():
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="dejima-server-")))
            postgresql.start_server(directory, allocate_ports(1)[0], {"fsync": "off", "timezone": "UTC"})
            resources.callback(postgresql.stop_server, directory, "immediate")
            return directory

        @cache
        def get_mysql_directory():
            from dejima.tools import mysql

            directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="dejima-mysql-")))
            resources.callback(mysql.stop_server, directory, signal.SIGKILL)
            mysql.ensure_server(directory, mysql.SCRATCH_SETTINGS)
            return directory

        servers = get_server_directory, get_mysql_directory if arguments.mysql else None
        for seed in itertools.count(arguments.seed):
            directory = Path(tempfile.mkdtemp(prefix=f"dejima-seed-{seed}-"))
            try:
                with ExitStack() as cleanup:
                    run_case(Case(seed, directory, cleanup, counts, *servers))
            except Exception:
                failed_seeds.append(seed)
                print(f"FAIL {seed=}, files in {directory}\n{traceback.format_exc()}", flush=True)
            else:
                shutil.rmtree(directory)
            if time.monotonic() >= deadline:
                break
    for label, count in sorted(counts.items()):
        print(f"{count:8} {label}")
    print(f"seeds {arguments.seed} to {seed}, {failed_seeds=}")
    sys.exit(bool(failed_seeds))
