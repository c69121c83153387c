import json
import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from dejima.client import Client
from dejima.frontends import limits
from dejima.model.transactions import Outcome, Status
from tests.frontends.stub_peer import READ_TOKEN, SLOW_SQL, WAIT_SECONDS, WRITE_TOKEN, create_refusal
from tests.support.clusters import wait_until


def create_transaction(**parameters):
    return {"statements": [{"sql": "UPDATE cab", "parameters": parameters}]}


def format_request(*headers, **parameters):
    body = json.dumps(create_transaction(**parameters))
    lines = ["POST /v1/transactions HTTP/1.1", f"authorization: bearer {WRITE_TOKEN}", *headers]
    return "\r\n".join([*lines, f"Content-Length: {len(body)}", "", body]).encode()


def exchange_bytes(peer, data):
    with peer.open_socket(peer.http_port) as connection:
        connection.sendall(data)
        return connection.makefile("rb").read()


def test_committed_transaction_has_the_documented_body(peer, http):
    body = create_transaction(id=7) | {"timeout_ms": 250}
    response = http.post("/v1/transactions", json=body, headers={"Idempotency-Key": "a/b c"})

    expected_result = {"columns": ["id"], "rows": [[7]], "row_count": 1}
    assert response.json() == {"status": "committed", "transaction_id": "id", "results": [expected_result]}
    assert (peer.requests[0].idempotency_key, peer.requests[0].timeout_seconds) == ("a/b c", 0.25)
    assert http.get("/v1/transactions/a%2Fb%20c").status_code == 200
    assert http.get("/v1/transactions/other").status_code == 404


@pytest.mark.parametrize(
    ("status", "status_code"),
    [("rejected", 409), ("unavailable", 503), ("overloaded", 429), ("invalid", 400)],
)
def test_refusal_has_its_status_code_and_detail(peer, http, status, status_code):
    peer.outcomes.append(create_refusal(Status(status), detail="database text"))
    response = http.post("/v1/transactions", json=create_transaction())

    assert (response.status_code, response.json()["status"]) == (status_code, status)
    assert response.json()["error"] == {"code": "code", "message": "message: database text", "peer": "fleet"}


def test_every_path_except_health_requires_a_token(peer, http):
    paths = "/ /v1/status /v1/changes /v1/transactions/k /metrics /console /console/overview /openapi.json"
    for authorization in ("", "Bearer", "Bearer wrong", f"Basic {WRITE_TOKEN}", f"Bearer {WRITE_TOKEN[:-1]}"):
        http.headers["Authorization"] = authorization
        assert {http.get(path).status_code for path in paths.split()} == {401}
        assert http.post("/v1/transactions", json=create_transaction()).status_code == 401
        assert http.get("/health").status_code == 200
    assert peer.requests == []


def test_read_token_cannot_write(peer, http):
    http.headers["Authorization"] = f"Bearer {READ_TOKEN}"

    assert http.post("/v1/query", json={"sql": "SELECT 1"}).status_code == 200
    assert http.post("/v1/transactions", json=create_transaction()).status_code == 403
    assert peer.requests == []


def test_reads_are_refused_while_the_peer_is_not_ready(peer, http):
    peer.status.state = "starting"

    assert http.post("/v1/query", json={"sql": "SELECT 1"}).json()["error"]["code"] == "not_ready"
    assert {http.get(path).status_code for path in ("/health", "/v1/changes", "/v1/transactions/k")} == {503}
    assert http.get("/v1/status").json()["state"] == "starting"


def test_tagged_values_round_trip(peer, http):
    body = create_transaction(
        a={"$bytes": "AP8="}, b={"$float": "-Infinity"}, c={"$integer": str(2**63 - 1)}, d={"k": [1]}
    )
    [row] = http.post("/v1/transactions", json=body).json()["results"][0]["rows"]

    assert list(peer.requests[0].statements[0].parameters.values()) == [
        b"\0\xff",
        -float("inf"),
        2**63 - 1,
        '{"k":[1]}',
    ]
    assert row == [{"$bytes": "AP8="}, {"$float": "-Infinity"}, 2**63 - 1, '{"k":[1]}']


def test_invalid_body_never_reaches_the_peer(peer, http):
    bodies = [
        {"statements": []},
        {"statements": [{"sql": "x"}] * (limits.MAX_STATEMENT_COUNT + 1)},
        {"statements": [{"sql": "x", "expected_rows": 1}]},
        {"statements": [{"sql": "x", "expected_row_count": -1}]},
        {"statements": [{"sql": "x", "expected_row_count": 2**64}]},
        create_transaction() | {"timeout_ms": limits.MAX_TIMEOUT_MS + 1},
        create_transaction(a=2**63),
        create_transaction(a={"$bytes": "!"}),
        create_transaction(a="\ud800"),
        create_transaction(a="x" * limits.MAX_REQUEST_BYTES),
    ]
    nested_body = '{"statements": [{"sql": "x", "parameters": {"a": ' + "[" * 100_000
    for content in [*map(json.dumps, bodies), "", "{", b'{"\xff": 1}', nested_body]:
        response = http.post("/v1/transactions", content=content)
        assert (response.status_code, response.json()["status"]) == (400, "invalid"), content[:100]
    assert peer.requests == []


def test_oversized_head_is_refused_before_it_ends(peer):
    response = exchange_bytes(peer, b"GET /health HTTP/1.1\r\nA: " + b"a" * 2 * limits.MAX_HEADER_BYTES)

    assert response.startswith(b"HTTP/1.1 400") and b"max_header_bytes" in response


def test_oversized_chunked_body_and_result_are_refused(http, monkeypatch):
    monkeypatch.setattr(limits, "MAX_REQUEST_BYTES", 1000)
    monkeypatch.setattr(limits, "MAX_RESULT_BYTES", 100)

    assert "max_request_bytes=1000" in http.post("/v1/query", content=iter([b" " * 600] * 2)).text
    assert (
        "max_result_bytes=100"
        in http.post("/v1/query", json={"sql": "", "parameters": {"a": "a" * 100}}).text
    )


def test_connection_past_the_limit_is_overloaded(peer, http, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONNECTION_COUNT", 1)
    http.get("/health")

    assert exchange_bytes(peer, format_request()).startswith(b"HTTP/1.1 429")
    assert http.get("/health").status_code == 200
    assert peer.requests == []


def test_pipelined_requests_run_and_respond_in_order(peer):
    peer.outcomes.append(None)
    data = b"".join(format_request(index=index) for index in range(300)) + b"not HTTP\r\n"
    with ThreadPoolExecutor() as pool:
        responses = pool.submit(exchange_bytes, peer, data)
        wait_until(lambda: peer.held_replies)
        assert len(peer.requests) == 1
        peer.call_on_loop(peer.held_replies[0], Outcome(Status.PENDING))

    assert re.findall(rb"HTTP/1.1 (\d+)", responses.result()) == [b"202", *[b"200"] * 299, b"400"]
    assert list(map(int, re.findall(rb"\[\[(\d+)", responses.result()))) == list(range(1, 300))


def test_continue_precedes_the_body(peer):
    head, separator, body = format_request("Expect: 100-continue").partition(b"\r\n\r\n")
    with peer.open_socket(peer.http_port) as connection:
        connection.sendall(head + separator)
        assert connection.recv(1000) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(body)
        assert connection.recv(1000).startswith(b"HTTP/1.1 200")


def test_upgrade_offer_is_ignored(peer):
    offer = format_request("Connection: Upgrade", "Upgrade: h2c", "Idempotency-Key: k", id=1)
    responses = exchange_bytes(peer, offer + format_request("Connection: close", id=2))

    assert responses.count(b"HTTP/1.1 200") == 2
    assert [request.idempotency_key for request in peer.requests] == ["k", None]


def test_slow_query_does_not_delay_a_write(peer, http):
    with ThreadPoolExecutor() as pool:
        query = pool.submit(http.post, "/v1/query", json={"sql": SLOW_SQL, "timeout_ms": 200_000})
        assert peer.slow_query_started.wait(WAIT_SECONDS)
        assert http.post("/v1/transactions", json=create_transaction()).status_code == 200
        assert not query.done()
        peer.slow_query_released.set()
    assert query.result().status_code == 200


def test_query_timeout_and_full_queue_are_refusals(http, monkeypatch):
    query = {"sql": SLOW_SQL, "timeout_ms": 5}
    assert http.post("/v1/query", json=query).json()["error"]["code"] == "query_timeout"
    monkeypatch.setattr(limits, "MAX_QUEUED_QUERY_COUNT", 0)
    assert http.post("/v1/query", json=query).status_code == 429


def test_close_waits_for_a_running_request(peer):
    peer.outcomes.append(None)
    with peer.open_socket(peer.http_port) as connection:
        connection.sendall(format_request())
        connection.shutdown(socket.SHUT_WR)
        wait_until(lambda: peer.held_replies)
        closed = peer.begin_close()
        peer.call_on_loop(peer.held_replies[0], Outcome(Status.COMMITTED))
        closed.result(WAIT_SECONDS)
        assert connection.recv(1000).startswith(b"HTTP/1.1 200")


def format_head(request_line, *headers):
    return "\r\n".join([request_line, f"Authorization: Bearer {WRITE_TOKEN}", *headers, "", ""]).encode()


def test_trailers_are_ignored(peer):
    head = format_head(
        "POST /v1/transactions HTTP/1.1", "Idempotency-Key: header", "Transfer-Encoding: chunked"
    )
    body = json.dumps(create_transaction()).encode()
    chunks = b"%x\r\n%b\r\n0\r\nIdempotency-Key: trailer\r\n\r\n" % (len(body), body)
    exchange_bytes(peer, head + chunks + format_request("Connection: close"))

    assert [request.idempotency_key for request in peer.requests] == ["header", None]


@pytest.mark.parametrize(
    ("data", "expected_cause"),
    [
        (
            b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + b"a: b\r\n" * 20_000,
            b"header_bytes",
        ),
        (
            format_head("POST / HTTP/1.1", "Transfer-Encoding: chunked") + b"0\r\n" + b"a" * 99_000,
            b"header_bytes",
        ),
        (format_request(*(f"h{index}: v" for index in range(200))), b"max_header_count"),
        (format_request("Idempotency-Key: a", "idempotency-key: b"), b"is repeated"),
        (format_request('Idempotency-Key: "a', "Connection: close"), b"not a quoted string"),
        (b"GET / HTTP/1.1\r\n\r\n" * 100, b"too many pipelined"),
    ],
    ids=lambda value: str(len(value)),
)
def test_ambiguous_or_unbounded_fields_are_refused(peer, data, expected_cause):
    assert expected_cause in exchange_bytes(peer, data)
    assert peer.requests == []


def test_quoted_idempotency_key_is_unquoted(peer, http):
    http.post("/v1/transactions", json=create_transaction(), headers={"Idempotency-Key": r'"a\"b\\"'})
    with Client(peer.url, WRITE_TOKEN) as client:
        client.execute_statement("UPDATE cab", idempotency_key='"é\\"')

    assert [request.idempotency_key for request in peer.requests] == ['a"b\\', '"é\\"']


def test_head_gets_the_headers_of_get_with_an_absolute_target_too(peer):
    requests = format_head("HEAD /health HTTP/1.1") + format_head(f"GET {peer.url}/health HTTP/1.1")
    responses = exchange_bytes(peer, requests + format_head("HEAD /v1/changes HTTP/1.1")).split(b"\r\n\r\n")

    assert responses[0].startswith(b"HTTP/1.1 200") and responses[0] == responses[1]
    assert responses[2].startswith(b'{"status":"ready"}HTTP/1.1 200') and responses[3:] == [b""]


def test_feed_is_not_chunked_in_http_1_0(peer):
    with peer.open_socket(peer.http_port) as connection, connection.makefile("rb") as response:
        connection.sendall(format_head("GET /v1/changes HTTP/1.0"))

        assert b"chunked" not in b"".join(iter(response.readline, b"\r\n"))
        assert response.readline().startswith(b"id: ")


def test_value_limit_ignores_punctuation_in_strings(http):
    value = [[]] * limits.MAX_JSON_VALUE_COUNT

    assert "max_json_value_count" in http.post("/v1/transactions", json=create_transaction(a=value)).text
    assert http.post("/v1/transactions", json=create_transaction(a=f'"{value}')).status_code == 200
