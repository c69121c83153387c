"""A peer whose HTTP port is served by a worker process."""

import json
import resource
import signal
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from itertools import islice
from pathlib import Path
from threading import Event

import httpx
import psutil
import pytest

from dejima.client import Client
from dejima.frontends.limits import MAX_CONNECTION_COUNT
from tests.support.alliances import create_note_alliance
from tests.support.clusters import TIMEOUT_SECONDS, reset_items, wait_until
from tests.support.deployments import invoke_command

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM ab_item WHERE id = 1"
RESET_ON_CLOSE = struct.pack("ii", 1, 0)


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    return start_module_alliance(create_note_alliance("ab", http_workers=1))


@pytest.fixture
def cluster(module_cluster):
    return reset_items(module_cluster)


def get_worker(cluster):
    [worker] = psutil.Process(cluster.manifest.peers["a"].pid).children()
    return worker


def has_exited(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@contextmanager
def pause_peer(cluster):
    cluster.pause_node("a")
    try:
        wait_until(lambda: psutil.Process(cluster.manifest.peers["a"].pid).status() == psutil.STATUS_STOPPED)
        yield
    finally:
        cluster.resume_node("a")


def open_client(cluster):
    entry = cluster.manifest.peers["a"]
    return Client(entry.http_url, entry.token, timeout_seconds=TIMEOUT_SECONDS)


def test_worker_reads_every_committed_write_without_its_peer(cluster):
    for expected_value, origin in enumerate("ab" * 10, 1):
        cluster.commit_transaction(origin, INCREMENT)
        with pause_peer(cluster):
            assert cluster.query_rows("a", SELECT_VALUE) == [(expected_value,)]


def test_worker_that_lags_behind_a_reload_accepts_the_new_token(cluster):
    url, worker = httpx.URL(cluster.manifest.peers["a"].http_url), get_worker(cluster)
    headers = {"Authorization": f"Bearer {invoke_command('token', 'create', cluster.directory, 'a')}"}

    with closing(HTTPConnection(url.host, url.port, timeout=TIMEOUT_SECONDS)) as connection:

        def send_query():
            connection.request("POST", "/v1/query", json.dumps({"sql": SELECT_VALUE}), headers)

        def read_status_code():
            with connection.getresponse() as response:
                response.read()
                return response.status

        send_query()
        assert read_status_code() == 401
        worker.suspend()
        try:
            wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
            send_query()  # The worker finds this request before the peer's message.
            assert cluster.reload_node("a") == "credentials_reloaded"
        finally:
            worker.resume()
        assert read_status_code() == 200


def test_values_and_stored_outcomes_cross_the_channel_unchanged(cluster):
    values = [None, -(2**63), 0.1, "é\0", {"$bytes": "AP8="}, {"$float": "Infinity"}, "x" * 3_000_000]
    parameters = {f"p{index}": value for index, value in enumerate(values)}
    statement = {"sql": f"SELECT :{', :'.join(parameters)}", "parameters": parameters}

    outcome = cluster.commit_transaction("a", statement, INCREMENT, idempotency_key="key")

    assert outcome["results"][0]["rows"] == [values]
    assert cluster.send_request("a", "GET", "/v1/transactions/key").json() == outcome


def test_integer_that_the_channel_cannot_carry_does_not_stop_the_worker(cluster):
    worker = get_worker(cluster)

    outcome = cluster.submit_transaction("a", {"sql": INCREMENT, "expected_row_count": 2**64})

    assert outcome["status"] == "invalid"
    assert get_worker(cluster) == worker


def test_worker_limits_the_abandoned_requests_that_wait_for_a_paused_peer(cluster):
    url = httpx.URL(cluster.manifest.peers["a"].http_url)
    worker = get_worker(cluster)
    request = b"GET /health HTTP/1.1\r\n\r\n"
    with pause_peer(cluster):
        for _ in range(MAX_CONNECTION_COUNT // 256):
            expected_bytes = worker.io_counters().read_chars + 256 * len(request)
            with ExitStack() as connections:
                for _ in range(256):
                    connection = connections.enter_context(socket.create_connection((url.host, url.port)))
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
                    connection.sendall(request)
                wait_until(lambda minimum=expected_bytes: worker.io_counters().read_chars >= minimum)

        outcome = cluster.submit_transaction("a", INCREMENT)

    assert (outcome["status"], outcome["error"]["code"]) == ("overloaded", "too_many_connections")
    wait_until(lambda: cluster.send_request("a", "GET", "/health").status_code == 200)
    assert cluster.query_rows("a", SELECT_VALUE) == [(0,)]


@pytest.mark.parametrize(
    ("method", "path", "headers", "expected_status_code"),
    [
        ("POST", "/v1/transactions", {"Authorization": "Bearer wrong"}, 401),
        ("GET", "/v1/status", {"Authorization": "Bearer wrong"}, 401),
        ("POST", "/v1/transactions", {}, 400),
        ("GET", "/v1/query", {}, 405),
        ("GET", "/v1/changes?cursor=999999", {}, 400),
        ("GET", "/unknown", {}, 404),
        ("GET", "/console", {}, 200),
    ],
)
def test_request_has_its_documented_status_code(cluster, method, path, headers, expected_status_code):
    assert cluster.send_request("a", method, path, headers).status_code == expected_status_code


def test_monitoring_includes_the_requests_of_workers(cluster):
    def sum_metric(name):
        lines = cluster.send_request("a", "GET", "/metrics").text.splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith(f"dejima_{name}{{"))

    transaction_count, query_count = sum_metric("transactions_total"), sum_metric("queries_total")
    outcome = cluster.commit_transaction("a", INCREMENT)
    cluster.query_rows("a", SELECT_VALUE)

    overview = cluster.send_request("a", "GET", "/console/overview").json()
    assert overview["transactions"][0]["transaction_id"] == outcome["transaction_id"]
    assert sum_metric("transactions_total") == transaction_count + 1
    wait_until(lambda: sum_metric("queries_total") > query_count)


def test_change_feed_continues_after_its_consumer_fell_behind(cluster):
    bodies = [str(index) * 1_000_000 for index in range(10)]
    with open_client(cluster) as client:
        feed = client.stream_changes(cluster.get_status("a")["position"])
        assert cluster.commit_transaction("b", INCREMENT)["transaction_id"] == next(feed).transaction_id
        for body in bodies:
            client.execute_statement("INSERT INTO note (body) VALUES (:body)", {"body": body})

        assert [event.changes[0].new["body"] for event in islice(feed, len(bodies))] == bodies


def test_write_of_a_killed_worker_keeps_its_outcome(cluster):
    worker = get_worker(cluster)
    cluster.pause_node("b")
    with ThreadPoolExecutor() as pool:
        write = pool.submit(cluster.submit_transaction, "a", INCREMENT, idempotency_key="started")
        wait_until(lambda: cluster.get_status("a")["open_request_count"])
        worker.kill()
    cluster.resume_node("b")

    assert isinstance(write.exception(), httpx.TransportError)
    wait_until(lambda: cluster.query_rows("b", SELECT_VALUE) == [(1,)])
    cluster.commit_transaction("a", INCREMENT, idempotency_key="started")
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]
    entry = next(entry for entry in cluster.read_log("a") if entry.get("pid") == worker.pid)
    assert (entry["event"], entry["exit_code"]) == ("http_worker_exited", -signal.SIGKILL)


def test_unread_write_of_a_killed_worker_never_runs(cluster):
    """It could otherwise commit after another worker has relayed the refusal of its retry."""
    worker = get_worker(cluster)
    statement = {"sql": INCREMENT + " " * 10_000}
    with pause_peer(cluster), ThreadPoolExecutor() as pool:
        initial_bytes = worker.io_counters().write_chars
        write = pool.submit(cluster.submit_transaction, "a", statement, idempotency_key="unread")
        wait_until(lambda: worker.io_counters().write_chars > initial_bytes + len(statement["sql"]))
        worker.kill()
        wait_until(lambda: has_exited(worker) and worker.num_threads() == 1)

    assert isinstance(write.exception(), httpx.TransportError)
    assert cluster.send_request("a", "GET", "/v1/transactions/unread").status_code == 404


def test_killed_peer_ends_even_a_paused_worker_and_refuses_nothing(cluster):
    worker = get_worker(cluster)
    cluster.pause_node("b")
    with ThreadPoolExecutor() as pool:
        write = pool.submit(cluster.submit_transaction, "a", INCREMENT, idempotency_key="orphaned")
        wait_until(lambda: cluster.get_status("a")["open_request_count"])
        worker.suspend()
        cluster.kill_node("a")
    cluster.resume_node("b")

    assert isinstance(write.exception(), httpx.TransportError)
    wait_until(lambda: has_exited(worker))
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT, idempotency_key="orphaned")
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]


def test_worker_that_is_killed_during_its_start_is_replaced(cluster):
    peer, worker = psutil.Process(cluster.manifest.peers["a"].pid), get_worker(cluster)
    worker.kill()
    wait_until(lambda: peer.children() not in ([], [worker]))

    get_worker(cluster).kill()

    cluster.commit_transaction("a", INCREMENT)
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]


def test_replacement_worker_needs_no_certificate_file(start_alliance):
    cluster = start_alliance(
        create_note_alliance("ab", http_workers=1, client_certificate_file="node.pem"), deployed=True
    )
    cluster.commit_transaction("a", INCREMENT)
    (cluster.get_private_directory("a") / "node.pem").unlink()

    get_worker(cluster).kill()

    wait_until(lambda: any(entry["event"] == "http_worker_exited" for entry in cluster.read_log("a")))
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]


def test_worker_that_cannot_start_stops_the_peer(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", http_workers=1))
    peer = psutil.Process(cluster.manifest.peers["a"].pid)

    def kill_workers():
        with suppress(psutil.NoSuchProcess):
            for worker in peer.children():
                worker.kill()
        return not cluster.is_running("a")

    wait_until(kill_workers)
    assert "an HTTP worker of a failed to start" in Path(cluster.manifest.peers["a"].log_file).read_text()


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], indirect=True, ids=["sqlite", "postgresql"])
def test_no_query_uses_the_old_view_on_a_migrated_table(start_alliance, postgresql_peers):
    cluster = start_alliance(create_note_alliance("ab", http_workers=2), deployed=True)
    cluster.commit_transaction("a", INCREMENT)
    cluster.alliance.get_share("a", "ab")["view"] = "SELECT id, amount AS value FROM item"
    cluster.write_configuration("a")
    (cluster.get_private_directory("a") / "migration.sql").write_text(
        "ALTER TABLE item RENAME value TO amount;"
    )
    is_finished = Event()

    def query_repeatedly():
        while not is_finished.is_set():
            assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(query_repeatedly) for _ in range(4)]
        try:
            invoke_command("reconfigure", cluster.directory / "a")
        finally:
            is_finished.set()

    assert [reader.exception() for reader in readers] == [None] * len(readers)
    assert cluster.query_rows("a", "SELECT amount FROM item WHERE id = 1") == [(1,)]
    with pause_peer(cluster):
        assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]
    cluster.alliance.peers["a"]["http_workers"] = 1
    cluster.write_configuration("a")
    assert cluster.reload_node("a") == "reload_failed"


def test_worker_runs_the_queries_of_a_postgresql_member(start_alliance, postgresql_url):
    cluster = start_alliance(create_note_alliance("ab", http_workers=1, database=postgresql_url))

    for expected_value, origin in enumerate("ab" * 3, 1):
        cluster.commit_when_available(origin, INCREMENT)
        with pause_peer(cluster):
            assert cluster.query_rows("a", SELECT_VALUE) == [(expected_value,)]


def test_workers_share_the_connection_limit(start_alliance):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    entry = start_alliance(create_note_alliance("ab", http_workers=2)).manifest.peers["a"]
    statuses = []
    with ExitStack() as stack:
        for _ in range(MAX_CONNECTION_COUNT + 1):
            connection = stack.enter_context(closing(HTTPConnection(entry.http_url.removeprefix("http://"))))
            connection.request(
                "POST", "/v1/query", b'{"sql": "SELECT 1"}', {"Authorization": f"Bearer {entry.token}"}
            )
            statuses.append(connection.getresponse().status)
    assert statuses[0] == 200
    assert statuses.count(200) <= MAX_CONNECTION_COUNT
