"""Clients get bounded memory and descriptors, and lose them with their token."""

import json
import multiprocessing
from contextlib import ExitStack, suppress

import psycopg
import pytest

from dejima.client import Client
from dejima.frontends import limits
from dejima.runtime import descriptors
from tests.frontends.stub_peer import WRITE_TOKEN
from tests.frontends.test_http import format_head, format_request
from tests.support.clusters import wait_until

MIB = 1 << 20
LARGE_QUERY = {"sql": "SELECT :a", "parameters": {"a": "x" * 12 * MIB}}


def list_connections(peer, port_index=0):
    return peer.call_on_loop(list, peer.apis.listeners[port_index].connections)


def count_remaining_bytes(connection):
    byte_count = 0
    with suppress(ConnectionResetError):
        while data := connection.recv(MIB):
            byte_count += len(data)
    return byte_count


def test_slow_readers_cause_refusals_until_they_are_disconnected(peer, http, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BUFFERED_BYTES", 40 * MIB)
    monkeypatch.setattr(limits, "REQUEST_MEMORY_FACTOR", 1)
    monkeypatch.setattr(limits, "SLOW_CLIENT_SECONDS", 3600)
    body = json.dumps(LARGE_QUERY).encode()
    with ExitStack() as stack:
        readers = [stack.enter_context(peer.open_socket(peer.http_port)) for _ in range(2)]
        for reader in readers:
            reader.sendall(format_head("POST /v1/query HTTP/1.1", f"Content-Length: {len(body)}") + body)
            assert reader.recv(12) == b"HTTP/1.1 200"

        assert http.post("/v1/query", content=body).json()["error"]["code"] == "buffers_full"
        assert http.post("/v1/query", json={"sql": "SELECT 1"}).status_code == 200
        monkeypatch.setattr(limits, "SLOW_CLIENT_SECONDS", 0)
        for _ in range(5):
            assert http.post("/v1/query", content=body).status_code == 200
        assert count_remaining_bytes(readers[0]) < 12 * MIB


def test_incomplete_requests_count_until_their_connection_closes(peer, http, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BUFFERED_BYTES", 6 * MIB)
    monkeypatch.setattr(limits, "SLOW_CLIENT_SECONDS", 3600)
    query = {"sql": "SELECT 1" + " " * MIB}
    with peer.open_socket(peer.http_port) as connection:
        connection.sendall(format_request(a="x" * MIB)[:-1])
        wait_until(lambda: any(each.reserved_request_bytes > 4 * MIB for each in list_connections(peer)))
        assert http.post("/v1/query", json=query).status_code == 429
    wait_until(lambda: http.post("/v1/query", json=query).status_code == 200)


def test_unauthenticated_connections_cannot_exclude_a_client(peer, http, monkeypatch):
    monkeypatch.setattr(descriptors, "_unauthenticated_transports", {})
    monkeypatch.setattr(descriptors, "MAX_UNAUTHENTICATED_COUNT", 4)
    monkeypatch.setattr(limits, "MAX_CONNECTION_COUNT", 1)
    with ExitStack() as stack:
        oldest = stack.enter_context(peer.open_socket(peer.sql_port))
        wait_until(lambda: list_connections(peer, 1))
        for _ in range(20):
            stack.enter_context(peer.open_socket(peer.http_port))

        assert http.get("/v1/status").status_code == 200
        assert count_remaining_bytes(oldest) == 0
        assert len(list_connections(peer)) <= 5


def test_token_is_revoked_between_the_head_and_the_body(peer):
    request = format_request()
    with peer.open_socket(peer.http_port) as connection:
        connection.sendall(request[:-1])
        wait_until(lambda: any(each.access for each in list_connections(peer)))
        peer.reload_credentials(write_tokens=("new-token",))
        connection.sendall(request[-1:])

        assert connection.recv(12) == b"HTTP/1.1 401"
    assert peer.requests == []


def test_revocation_closes_an_idle_sql_connection(peer):
    connection = psycopg.connect(peer.sql_url, autocommit=True)
    peer.reload_credentials(write_tokens=(), read_tokens=(WRITE_TOKEN,))
    wait_until(lambda: not list_connections(peer, 1))

    with pytest.raises(psycopg.OperationalError, match="revoked"):
        connection.execute("SELECT 1")


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_forked_client_opens_its_own_connection(peer):
    with Client(peer.url, WRITE_TOKEN) as client:
        client.execute_query("SELECT 1")
        peer.outcomes.append(None)
        child = multiprocessing.get_context("fork").Process(target=client.execute_statement, args=["UPDATE"])
        child.start()
        try:
            wait_until(lambda: peer.held_replies)
            assert len(list_connections(peer)) == 2
            assert client.execute_query("SELECT :a", {"a": 7}).rows == [(7,)]
        finally:
            child.kill()
            child.join()
            peer.drop_connections()
