"""A peer that shares its cores leaves its client ports to a worker once they are busy."""

import os
from contextlib import closing
from http.client import HTTPConnection

import psutil
import psycopg
import pytest

from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"
SITE_CUSTOMIZATION = """
from dejima.config import cores
cores.count_usable_cores = lambda: 4
cores.IdleCoreMeter.measure_idle_cores = lambda self: 4
from dejima.server.workers import scaling
scaling.SAMPLE_INTERVAL_SECONDS, scaling.MIN_DELEGATING_UTILIZATION = 0.05, 0
scaling.MIN_QUERIES_PER_SAMPLE = scaling.PORT_SAMPLE_COUNT = 1
"""
"""Makes one query count as a high load."""


def is_served_by(process, connection):
    [address] = [each.laddr for each in psutil.Process().net_connections() if each.fd == connection.fileno()]
    return any(each.raddr == address for each in process.net_connections())


@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
def test_new_connections_go_to_the_worker_and_open_ones_continue(
    start_alliance, request, tmp_path, monkeypatch, database
):
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr("dejima.tools.launches.count_usable_cores", lambda: 1)
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["http_workers"] = 0
    if database == "postgresql":
        alliance.peers["a"].update(database=request.getfixturevalue("postgresql_url"), trial_workers=0)
    cluster = start_alliance(alliance.write_directory(tmp_path / "alliance"))
    entry = cluster.manifest.peers["a"]
    peer = psutil.Process(entry.pid)

    def find_serving_worker():
        assert cluster.query_rows("a", SELECT_VALUE) == [(0,)]
        workers = [child for child in peer.children() if "dejima.server.workers" in child.cmdline()]
        with closing(HTTPConnection(entry.http_url.removeprefix("http://"))) as connection:
            connection.request("GET", "/health")
            socket = connection.sock
            is_open = not connection.getresponse().will_close
            return next((worker for worker in workers if is_open and is_served_by(worker, socket)), None)

    def commit_in_worker():
        with psycopg.connect(entry.sql_url) as connection:
            if is_served := is_served_by(worker, connection):
                connection.execute(INCREMENT)
            return is_served

    with psycopg.connect(entry.sql_url) as earlier_connection:
        assert is_served_by(peer, earlier_connection)
        worker = wait_until(find_serving_worker)
        earlier_connection.execute(INCREMENT)
    if database == "postgresql":
        wait_until(commit_in_worker)
    else:
        cluster.commit_transaction("a", INCREMENT)

    assert cluster.reload_node("a") == "credentials_reloaded"
    assert cluster.query_all_peers(SELECT_VALUE) == {"a": [(2,)], "b": [(2,)]}
    cluster.stop_node("a")
    assert cluster.read_log("a")[-1]["event"] == "stopped"
