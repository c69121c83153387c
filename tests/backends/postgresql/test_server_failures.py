"""A mixed alliance whose PostgreSQL server crashes, fails over or loses commits."""

import itertools
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import psutil
import pytest

from dejima.tools import postgresql
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {} RETURNING value"
INSERT_NOTE = "INSERT INTO note DEFAULT VALUES RETURNING id"


class Servers:
    """A primary, and the port and directory of a copy that can take over."""

    def __init__(self, directory):
        self.primary, self.standby = directory / "primary", directory / "standby"
        [self.standby_port] = allocate_ports(1)

    def create_database(self, name):
        address, _, _ = postgresql.create_database(self.primary, name).rpartition("/")
        return f"{address},127.0.0.1:{self.standby_port}/{name}"

    def kill_primary(self):
        pid_file = self.primary / "data" / "postmaster.pid"
        postmaster = psutil.Process(int(pid_file.read_text().split()[0]))
        postmaster.suspend()
        for process in [*postmaster.children(), postmaster]:
            with suppress(psutil.NoSuchProcess):
                process.kill()
                wait_until(lambda process=process: process.status() == psutil.STATUS_ZOMBIE)
        pid_file.unlink()

    def copy_primary(self):
        url = postgresql.get_database_url(self.primary, "postgres")
        options = [f"--dbname={url}", f"--pgdata={self.standby}/data", "--checkpoint=fast", "--no-sync"]
        subprocess.run([postgresql.get_program_path("pg_basebackup"), *options], check=True)
        shutil.copy(self.primary / "password", self.standby)
        subprocess.run(["chown", "-R", str(self.primary.stat().st_uid), self.standby], check=True)


@pytest.fixture
def servers(tmp_path):
    servers = Servers(tmp_path)
    yield servers
    for directory in (servers.primary, servers.standby):
        postgresql.stop_server(directory, "immediate")


@pytest.fixture
def cluster(servers, start_alliance):
    alliance = create_item_alliance("ab", "bc")
    for name in "ac":
        alliance.peers[name]["database"] = servers.create_database(name)
    alliance.schemas["a"] += "CREATE TABLE note (id serial PRIMARY KEY);"
    return start_alliance(alliance)


def commit_with_retries(cluster, peer, sql, key):
    """Return the first value of the result."""

    def submit_once():
        with suppress(httpx.TransportError):
            outcome = cluster.submit_transaction(peer, sql, idempotency_key=key)
            assert outcome["status"] not in ("rejected", "invalid"), outcome
            return outcome["status"] == "committed" and outcome

    return wait_until(submit_once, 180)["results"][0]["rows"][0][0]


def test_killing_the_server_under_load_loses_and_repeats_nothing(servers, cluster):
    values, is_finished = {1: [], 2: [], 3: []}, threading.Event()

    def increment_repeatedly(peer, item_id):
        for number in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            sql, key = INCREMENT.format(item_id), f"{item_id}-{number}"
            values[item_id].append(commit_with_retries(cluster, peer, sql, key))

    def wait_for_commits():
        expected_count = len(values[1]) + 20
        wait_until(lambda: len(values[1]) >= expected_count or any(each.done() for each in writers), 120)

    with ThreadPoolExecutor(9) as pool:
        writers = [pool.submit(increment_repeatedly, peer, item_id) for peer in "abc" for item_id in values]
        try:
            for _ in range(2):
                wait_for_commits()
                servers.kill_primary()
                servers.create_database("a")
            wait_for_commits()
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()

    assert all(sorted(returned) == list(range(1, len(returned) + 1)) for returned in values.values())
    expected_rows = [(len(returned),) for returned in values.values()]
    for peer in "abc":
        assert (
            cluster.query_database(peer, "SELECT value FROM item WHERE id < 4 ORDER BY id") == expected_rows
        )


def test_failover_to_a_lagging_copy_recovers_rows_keys_and_sequences(servers, cluster):
    commit_with_retries(cluster, "a", INCREMENT.format(1), "copied")
    servers.copy_primary()
    for sql in (INCREMENT.format(1), INSERT_NOTE):
        commit_with_retries(cluster, "a", sql, sql)

    servers.kill_primary()
    postgresql.start_server(servers.standby, servers.standby_port)

    assert commit_with_retries(cluster, "a", INSERT_NOTE, INSERT_NOTE) == 1
    assert commit_with_retries(cluster, "a", INSERT_NOTE, "new") == 2
    assert commit_with_retries(cluster, "c", INCREMENT.format(1), "new") == 3
    cluster.assert_copies_equal()
