"""Seeded mutations of valid input. A decoder may refuse one, but only with its own error."""

import socket
from contextlib import closing, suppress
from decimal import Decimal

import psycopg
import pytest
from hypothesis import given, settings, strategies
from psycopg.types.numeric import dump_decimal_to_numeric_binary
from pygwire import messages

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.frontends.context import InvalidRequestError
from dejima.frontends.http.bodies import decode_transaction
from dejima.frontends.pgwire import scram
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sqlite_sessions import copy_formats, syntax, values
from dejima.frontends.sqlite_sessions.numeric import decode_numeric, encode_numeric
from dejima.frontends.sqlite_sessions.statements import PreparedStatement
from tests.frontends.stub_peer import READ_TOKEN, WRITE_TOKEN
from tests.support.mutations import generate_mutations

BODY = b'{"statements": [{"sql": "x", "parameters": {"a": {"$bytes": "AP8="}, "b": [1e3, "\\u00e9"]}}]}'
SCRIPT = rb"SET a = E'''\x41'; /* ; */ UPDATE t SET a = $1::int, b = '\x00'::bytea, c = $q$;$q$ -- ;"


def prepare_script(data):
    return [PreparedStatement(sql, ()) for sql in syntax.split_statements(data.decode("latin-1"))]


def parse_copy(options, data):
    return list(
        copy_formats.parse_rows(copy_formats.parse_copy_statement(f"COPY t FROM STDIN {options}"), data)
    )


DECODERS = {
    "json": (BODY, lambda data: decode_transaction(data, None, SQLITE_DIALECT)),
    "script": (SCRIPT, prepare_script),
    "copy_options": (
        b"(FORMAT csv, DELIMITER '|', QUOTE '^', HEADER)",
        lambda data: parse_copy(data.decode("latin-1"), b"a\nb"),
    ),
    "copy_csv": (b'1,"a""b\n",\r\n2,"",x\n\\.\n', lambda data: parse_copy("CSV", data)),
    "copy_text": (b"1\t\\N\t\\x41\\101\\\\", lambda data: parse_copy("", data)),
    "copy_binary": (
        copy_formats.BINARY_HEADER + b"\0\1\0\0\0\1a\xff\xff",
        lambda data: parse_copy("BINARY", data),
    ),
    "scram": (b"n,,n=,r=abcdef", scram.ScramExchange),
}


@pytest.mark.parametrize("name", DECODERS)
def test_decoder_raises_only_its_own_error(name):
    valid_input, decode_input = DECODERS[name]
    accepted_count = 0
    for mutation in generate_mutations(valid_input, 3000):
        with suppress(SqlError, InvalidRequestError):
            decode_input(mutation)
            accepted_count += 1
    assert 0 < accepted_count < 3000


@pytest.mark.parametrize("oid", values.WIRE_TYPES)
def test_decoded_value_has_a_bindable_type(oid):
    for valid_input in (
        bytes(4),
        bytes(8),
        bytes(16),
        b"\\x00ff",
        b"a\\\\\\001",
        b"-1.5e3",
        b"2030-01-02 03:04+05",
    ):
        for index, mutation in enumerate(generate_mutations(valid_input, 200)):
            with suppress(SqlError):
                assert type(values.decode_value(mutation, oid, is_binary=index % 2)) in values.VALUE_TYPES


@settings(derandomize=True, deadline=None, max_examples=300)
@given(strategies.integers(-(10**45), 10**45), strategies.integers(-50, 20))
def test_numeric_codec_agrees_with_psycopg(coefficient, exponent):
    number = Decimal(f"{coefficient}E{exponent}")
    loader = psycopg.adapters.get_loader(1700, psycopg.pq.Format.BINARY)(1700)

    assert loader.load(encode_numeric(str(number))) == number
    assert decode_numeric(bytes(dump_decimal_to_numeric_binary(number))) == format(number, "f")


def send_until_closed(connection, data):
    with connection, suppress(ConnectionError):
        connection.sendall(data)
        with suppress(OSError):  # The server may have closed first.
            connection.shutdown(socket.SHUT_WR)
        while connection.recv(65536):
            pass


def test_malformed_http_affects_only_its_connection(peer, http):
    authorization = f"Authorization: Bearer {WRITE_TOKEN}\r\n".encode()
    requests = (
        b"POST /v1/transactions HTTP/1.1\r\n%bIdempotency-Key: k\r\nConnection: upgrade\r\nUpgrade: h2c\r\n"
        b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\nGET /v1/changes?cursor=0 HTTP/1.1\r\n%b\r\n"
    ) % (authorization, len(BODY), BODY, authorization)
    for mutation in generate_mutations(requests, 1000):
        send_until_closed(peer.open_socket(peer.http_port), mutation)

    assert 0 < len(peer.requests) < 1000
    assert http.get("/health").status_code == 200


def test_malformed_sql_message_affects_only_its_connection(peer):
    startup = [messages.SSLRequest(), messages.StartupMessage({"user": "dejima"})]
    startup += [messages.SASLInitialResponse(scram.MECHANISM, b"n,,n=,r=a"), messages.SASLResponse(b"c=biws")]
    for mutation in generate_mutations(b"".join(message.to_wire() for message in startup), 500):
        send_until_closed(peer.open_socket(peer.sql_port), mutation)

    queries = [messages.Parse("s", "SELECT $1", [20]), messages.Bind("", "s", [1], [bytes(8)], [1])]
    queries += [messages.Describe("P"), messages.Execute("", 1), messages.Close("S", "s"), messages.Sync()]
    queries += [messages.Query("BEGIN; SHOW timezone; SAVEPOINT a; ROLLBACK TO a; COMMIT")]
    for mutation in generate_mutations(b"".join(message.to_wire() for message in queries), 300):
        with closing(psycopg.connect(peer.sql_url, password=READ_TOKEN)) as connection:
            authenticated_socket = socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM)
            authenticated_socket.settimeout(60)
            send_until_closed(authenticated_socket, mutation)

    with psycopg.connect(peer.sql_url, autocommit=True) as connection:
        assert connection.execute("SELECT %s", [1]).fetchall() == [(1,)]
