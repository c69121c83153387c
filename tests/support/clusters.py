"""Drives real node processes through their public interfaces."""

import json
import logging
import os
import signal
import ssl
import subprocess
import sys
import time
from contextlib import closing

import apsw
import httpx
import psycopg

from dejima.config.peer import SQLITE_PREFIX
from dejima.tools import cluster
from dejima.tools.manifest import RunDirectory, read_manifest
from dejima.tools.processes import get_running_pid

TIMEOUT_SECONDS = 60

logger = logging.getLogger(__name__)


def wait_until(predicate, timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_seconds} s"
        time.sleep(0.02)
    return result


def run_command(*arguments, **options):
    """Run `dejima ARGUMENTS` and return the completed process. No command may print a traceback."""
    command = [sys.executable, "-m", "dejima", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=240, check=False, **options)
    assert "Traceback" not in process.stderr, process.stderr
    return process


def connect_database(url):
    """Return a context manager for a connection in autocommit mode, whose `execute` returns a cursor."""
    if url.startswith("mysql"):
        from tests.support.mysql import DirectConnection

        return closing(DirectConnection(url))
    if not url.startswith(SQLITE_PREFIX):
        return psycopg.connect(url, autocommit=True)
    connection = apsw.Connection(url.removeprefix(SQLITE_PREFIX))
    connection.set_busy_timeout(1000 * TIMEOUT_SECONDS)
    return closing(connection)


def reset_items(cluster):
    """Start the stopped nodes of an item alliance, wait until every peer can write, and zero all values."""
    cluster.start_all_nodes()
    for peer in cluster.manifest.peers:
        cluster.commit_when_available(peer, "UPDATE item SET value = value + 1")
    cluster.commit_when_available("a", "UPDATE item SET value = 0")
    return cluster


class RunningCluster:
    """A thread-safe client of every peer. It never retries, so a test sees each outcome."""

    def __init__(self, directory):
        self.directory = directory
        self.manifest = read_manifest(directory)
        self._tls_context = ssl.create_default_context(cafile=self.manifest.authority_file)

    def send_request(self, peer, method, path, headers=(), **options):
        """Return the response. Log a refusal, which pytest shows if the test fails."""
        entry, token = self.manifest.nodes[peer], self.manifest.peers[peer.partition(".")[0]].token
        headers = {"Authorization": f"Bearer {token}", **dict(headers)}
        # A pool that threads share can close a connection that one of them has just taken.
        with httpx.Client(verify=self._tls_context, timeout=2 * TIMEOUT_SECONDS, trust_env=False) as http:
            response = http.request(method, entry.http_url + path, headers=headers, **options)
        if response.is_error:
            logger.warning("%s %s at %s: %d %.500s", method, path, peer, response.status_code, response.text)
        return response

    def submit_transaction(self, peer, *statements, idempotency_key=None, timeout_ms=1000 * TIMEOUT_SECONDS):
        """Return the response body, whatever its status. A statement is SQL text or its JSON object."""
        body = {
            "statements": [{"sql": entry} if isinstance(entry, str) else entry for entry in statements],
            "timeout_ms": timeout_ms,
        }
        headers = {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        return self.send_request(peer, "POST", "/v1/transactions", headers, json=body).json()

    def commit_transaction(self, peer, *statements, **options):
        outcome = self.submit_transaction(peer, *statements, **options)
        assert outcome["status"] == "committed", outcome
        return outcome

    def commit_when_available(self, peer, *statements, **options):
        """Retry `unavailable`: a peer learns that a neighbor has restarted only from its next message.

        With an idempotency key, a peer that is not ready reports that as `key_history_unknown`.
        """

        def get_final_outcome():
            outcome = self.submit_transaction(peer, *statements, **options)
            is_key_unknown = (outcome.get("error") or {}).get("code") == "key_history_unknown"
            return not (outcome["status"] == "unavailable" or is_key_unknown) and outcome

        outcome = wait_until(get_final_outcome)
        assert outcome["status"] == "committed", outcome
        return outcome

    def query_rows(self, peer, sql, **parameters):
        body = {"sql": sql, "parameters": parameters, "timeout_ms": 1000 * TIMEOUT_SECONDS}
        response = self.send_request(peer, "POST", "/v1/query", json=body)
        assert response.status_code == 200, response.text
        return [tuple(row) for row in response.json()["rows"]]

    def query_all_peers(self, sql, **parameters):
        return {peer: self.query_rows(peer, sql, **parameters) for peer in self.manifest.peers}

    def connect_database(self, peer):
        """Open the peer's database directly, as its member's application would."""
        return connect_database(self.manifest.nodes[peer].database_url)

    def query_database(self, peer, sql):
        with self.connect_database(peer) as connection:
            return connection.execute(sql).fetchall()

    def corrupt_database(self, peer, sql):
        """Write as a faulty disk would, without the peer and its guard triggers."""
        with self.connect_database(peer) as connection:
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
            connection.execute(sql)

    def get_status(self, peer):
        return self.send_request(peer, "GET", "/v1/status").json()

    def assert_copies_equal(self):
        from dejima.tools.verify import verify_alliance

        differences = verify_alliance(self.directory).differences
        assert not differences, "\n".join(differences)

    def read_log(self, name):
        """Return the JSON entries that node `name` has logged in all its runs."""
        lines = RunDirectory(self.directory).get_log_file(name).read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith("{")]

    def reload_node(self, name):
        """Send SIGHUP, and return the event that the node logs for it."""

        def list_reloads():
            events = (entry["event"] for entry in self.read_log(name))
            return [event for event in events if event in ("credentials_reloaded", "reload_failed")]

        reload_count = len(list_reloads())
        os.kill(self.manifest.nodes[name].pid, signal.SIGHUP)
        return wait_until(lambda: list_reloads()[reload_count:])[0]

    def is_running(self, name):
        return get_running_pid(RunDirectory(self.directory).get_pid_file(name)) is not None

    def kill_node(self, name):
        cluster.stop_node(self.directory, name, signal.SIGKILL)

    def stop_node(self, name):
        cluster.stop_node(self.directory, name)

    def pause_node(self, name):
        os.kill(self.manifest.nodes[name].pid, signal.SIGSTOP)

    def resume_node(self, name):
        os.kill(self.manifest.nodes[name].pid, signal.SIGCONT)

    def start_node(self, name, *, wait=True):
        self.manifest = cluster.start_node(self.directory, name)
        if wait:
            cluster.wait_until_ready(self.directory, [name])

    def stop_all_nodes(self, signal_number=signal.SIGTERM):
        cluster.stop_cluster(self.directory, signal_number)

    def start_all_nodes(self):
        self.manifest = cluster.start_cluster(self.directory)
