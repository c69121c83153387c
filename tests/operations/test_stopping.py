"""A node that stops, on SIGTERM or after a failed write to its disk, acknowledges nothing falsely."""

import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from uuid import uuid4

import httpx
import pytest

from tests.support.alliances import create_item_alliance
from tests.support.clusters import reset_items, wait_until
from tests.support.load import submit_continuously

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"
WITNESSES = ("witness_1", "witness_2", "witness_3")


@pytest.fixture(scope="module", params=[0, 1], ids="http_workers={}".format)
def module_cluster(start_module_alliance, request):
    alliance = create_item_alliance("ab", "bc")
    for name in "ab":
        alliance.peers[name]["http_workers"] = request.param
    return start_module_alliance(alliance)


@pytest.fixture
def cluster(module_cluster):
    return reset_items(module_cluster)


def wait_for_exit_code(pid):
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def test_sigterm_finishes_running_writes_and_refuses_new_ones(cluster):
    pid = cluster.manifest.peers["b"].pid
    for witness in WITNESSES:
        cluster.pause_node(witness)
    with ThreadPoolExecutor() as pool:
        running_write = pool.submit(cluster.submit_transaction, "b", INCREMENT)
        wait_until(lambda: cluster.get_status("c")["undecided_attempts"])
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: cluster.send_request("b", "GET", "/health").status_code == 503)
        refusals = [
            cluster.submit_transaction(peer, "UPDATE item SET value = 1 WHERE id = 2") for peer in "ab"
        ]
        for witness in WITNESSES:
            cluster.resume_node(witness)

    assert running_write.result()["status"] == "committed"
    assert [(entry["status"], entry["error"]["code"]) for entry in refusals] == [
        ("unavailable", "draining")
    ] * 2
    assert wait_for_exit_code(pid) == 0


def test_restart_under_load_applies_exactly_the_acknowledged_writes(cluster):
    with submit_continuously(cluster, "aacc", INCREMENT) as statuses:
        cluster.stop_node("b")
        cluster.start_node("b")

    assert set(statuses) == {"committed", "unavailable"}
    assert cluster.query_all_peers(SELECT_VALUE) == {peer: [(statuses.count("committed"),)] for peer in "abc"}


@pytest.mark.parametrize("name", ["a", "b", "witness_1"])
def test_failed_disk_write_stops_the_node_without_a_false_outcome(cluster, name):
    """Past the file size limit, a synchronous write to the log or the database fails as on a full disk."""
    entry = cluster.manifest.nodes[name]
    max_file_bytes = Path(entry.log_file).stat().st_size + 2000
    resource.prlimit(entry.pid, resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))
    statuses = {}
    while cluster.is_running(name):
        key = str(uuid4())
        try:
            statuses[key] = cluster.submit_transaction("a", INCREMENT, idempotency_key=key, timeout_ms=500)[
                "status"
            ]
        except httpx.TransportError:
            statuses[key] = "pending"

    assert wait_for_exit_code(entry.pid) == 1
    last_line = Path(entry.log_file).read_text().splitlines()[-1]
    assert last_line.startswith("error: ") and ("File too large" in last_line or "I/O error" in last_line)
    cluster.start_node(name)
    for key in [key for key, status in statuses.items() if status == "pending"]:
        statuses[key] = cluster.commit_when_available("a", INCREMENT, idempotency_key=key)["status"]
    expected_rows = [(list(statuses.values()).count("committed"),)]
    assert cluster.query_all_peers(SELECT_VALUE) == dict.fromkeys("abc", expected_rows)
