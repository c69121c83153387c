"""A peer whose mirror is another process, in its own directory."""

import resource
import shutil

import psutil
import pytest

from dejima.errors import DejimaError
from dejima.runtime.mirror_protocol import CHUNK_BYTES
from dejima.tools.readiness import wait_until_ready
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import MIRROR_PROCESS

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
INSERT_NOTE = "INSERT INTO note (body) VALUES ('private')"
SELECT_STATE = "SELECT value, (SELECT count(*) FROM note) FROM item WHERE id = 1"


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    return start_module_alliance(create_note_alliance("ab", mirror=MIRROR_PROCESS), deployed=True)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start_all_nodes()
    module_cluster.commit_when_available("a", "UPDATE item SET value = 0", "DELETE FROM note")
    return module_cluster


def replace_disk(cluster, name):
    cluster.pause_node(name)
    for child in psutil.Process(cluster.manifest.nodes[name].pid).children(recursive=True):
        child.kill()  # A process that folds the log would briefly outlive its node, and write to the disk.
    cluster.kill_node(name)
    shutil.rmtree(cluster.manifest.nodes[name].data_directory)


def test_peer_with_an_empty_disk_recovers_private_data_and_idempotency_keys(cluster):
    outcome = cluster.commit_transaction("a", INCREMENT, idempotency_key="shared")
    cluster.commit_transaction("a", INSERT_NOTE)

    replace_disk(cluster, "a")
    cluster.start_node("a")

    assert cluster.commit_when_available("a", INCREMENT, idempotency_key="shared") == outcome
    assert cluster.query_rows("a", SELECT_STATE) == [(1, 1)]


def test_peer_with_an_old_disk_catches_up_across_compactions(cluster, tmp_path):
    data_directory = cluster.manifest.peers["a"].data_directory
    cluster.stop_node("a")
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.start_node("a")
    for _ in range(40):
        cluster.commit_when_available("a", INCREMENT, "INSERT INTO note (body) VALUES (zeroblob(1 << 20))")

    replace_disk(cluster, "a")
    shutil.copytree(tmp_path / "old", data_directory)
    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_STATE) == [(40, 40)]
    assert any("the log has no record of" in entry.get("cause", "") for entry in cluster.read_log("a"))


def test_empty_mirror_is_rebuilt_before_the_next_acknowledgement(cluster):
    cluster.commit_transaction("a", INCREMENT, INSERT_NOTE)
    replace_disk(cluster, "a.mirror")
    cluster.start_node("a.mirror")
    cluster.commit_when_available("a", INSERT_NOTE)

    replace_disk(cluster, "a")
    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_STATE) == [(1, 2)]


def test_starting_peer_waits_for_a_mirror_that_fails_on_the_first_frame(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", mirror=MIRROR_PROCESS), deployed=True)
    max_file_bytes = 1 << 16  # Above the size of SQLite's WAL index, and below the end of the log.
    cluster.commit_transaction("a", f"INSERT INTO note (body) VALUES (zeroblob({max_file_bytes}))")
    cluster.stop_node("a")
    resource.prlimit(cluster.manifest.nodes["a.mirror"].pid, resource.RLIMIT_FSIZE, (max_file_bytes,) * 2)
    cluster.start_node("a", wait=False)
    wait_until(lambda: not cluster.is_running("a.mirror"))

    cluster.start_node("a.mirror")

    wait_until_ready(cluster.directory)
    cluster.commit_when_available("a", INCREMENT)
    replace_disk(cluster, "a")
    cluster.start_node("a")
    assert cluster.query_rows("a", SELECT_STATE) == [(1, 1)]


def test_hazard_33_local_write_is_invisible_until_the_mirror_has_it(cluster):
    cluster.pause_node("a.mirror")

    outcome = cluster.submit_transaction("a", INSERT_NOTE, timeout_ms=300)

    assert outcome["status"] in ("pending", "unavailable")
    wait_until(lambda: cluster.get_status("a")["state"] == "mirror_unavailable")
    assert cluster.query_rows("a", SELECT_STATE) == cluster.query_database("a", SELECT_STATE) == [(0, 0)]
    assert cluster.submit_transaction("a", INSERT_NOTE)["error"]["code"] == "mirror_unavailable"
    assert "a is mirror_unavailable" in run_command("status", cluster.directory / "a").stdout
    replace_disk(cluster, "a")
    cluster.kill_node("a.mirror")
    cluster.start_all_nodes()
    assert cluster.query_rows("a", SELECT_STATE) == [(0, 0)]


def test_frame_of_many_chunks_reaches_the_mirror_and_returns_from_it(cluster):
    insert = "INSERT INTO note (body) SELECT randomblob(:size) FROM item"
    cluster.commit_transaction("a", {"sql": insert, "parameters": {"size": CHUNK_BYTES // 3}})
    replace_disk(cluster, "a.mirror")
    wait_until(lambda: cluster.get_status("a")["state"] == "mirror_unavailable")
    cluster.start_node("a.mirror")
    wait_until(lambda: cluster.get_status("a")["state"] == "ready")

    replace_disk(cluster, "a")
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT sum(length(body)) FROM note") == [(10 * (CHUNK_BYTES // 3),)]


def test_idle_peer_without_its_mirror_is_unhealthy_and_blames_no_other_node(cluster):
    cluster.kill_node("a.mirror")

    wait_until(lambda: cluster.send_request("a", "GET", "/health").status_code == 503)

    assert cluster.send_request("a", "GET", "/health").json()["error"]["code"] == "mirror_unavailable"
    assert cluster.get_status("a")["unreachable_nodes"] == []


def test_only_a_current_mirror_vouches_for_its_peer(cluster):
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.stop_all_nodes()
    cluster.start_node("a.mirror")
    cluster.start_node("a")
    cluster.commit_transaction("a", INSERT_NOTE)
    assert cluster.query_rows("a", SELECT_STATE) == [(0, 2)]

    cluster.kill_node("a")
    replace_disk(cluster, "a.mirror")
    cluster.start_node("a.mirror")
    for _ in range(2):  # The second time, the mirror is a copy of the disk in question.
        cluster.start_node("a", wait=False)
        with pytest.raises(DejimaError, match="starting"):
            wait_until_ready(cluster.directory, ["a"], 4.0)
        cluster.kill_node("a")

    cluster.start_all_nodes()
    assert cluster.query_rows("a", SELECT_STATE) == [(0, 2)]
