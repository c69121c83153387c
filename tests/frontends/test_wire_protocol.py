import psycopg
import pytest

from dejima.frontends.sqlite_sessions.syntax import split_statements, translate_statement
from dejima.model.transactions import Outcome, StatementResult, Status
from tests.frontends.stub_peer import create_refusal


@pytest.fixture
def connection(peer):
    with psycopg.connect(peer.sql_url, autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize(
    ("outcome", "expected_sqlstate"),
    [
        (Outcome(Status.PENDING), "08007"),
        (Outcome(Status.COMMITTED, "id", [StatementResult(["a"], [("text",)], 1, ["integer"])]), "08007"),
        (create_refusal(Status.OVERLOADED, "conflict"), "40001"),
        (create_refusal(Status.REJECTED), "23000"),
        (create_refusal(Status.UNAVAILABLE), "58000"),
        (create_refusal(Status.OVERLOADED), "53000"),
        (create_refusal(Status.INVALID, message="a\0b"), "42000"),
    ],
)
def test_outcome_has_its_documented_sqlstate(peer, connection, outcome, expected_sqlstate):
    peer.outcomes.append(outcome)
    with pytest.raises(psycopg.Error) as raised:
        connection.execute("UPDATE cab")

    assert raised.value.sqlstate == expected_sqlstate
    assert connection.execute("UPDATE cab").rowcount == 1


def test_transaction_in_one_query_string_is_one_shot(peer, connection):
    connection.execute(
        "BEGIN; SET LOCAL dejima.idempotency_key = 'k'; SET LOCAL statement_timeout = '2s';"
        "UPDATE a; DELETE b; COMMIT; UPDATE c"
    )

    requests = [
        (len(request.statements), request.idempotency_key, request.timeout_seconds)
        for request in peer.requests
    ]
    assert requests == [(2, "k", 2), (1, None, 30)]


@pytest.mark.parametrize(
    "sql", ["SET search_path = other", "SET TIME ZONE 'Asia/Tokyo'", "COMMIT PREPARED 'a'"]
)
def test_unsupported_command_is_not_ignored(connection, sql):
    with pytest.raises(psycopg.Error, match="supported"):
        connection.execute(sql)


@pytest.mark.skipif(psycopg.pq.version() < 180000, reason="needs libpq 18")
def test_newer_protocol_version_is_negotiated_down(peer):
    with psycopg.connect(peer.sql_url, max_protocol_version="latest") as connection:
        assert connection.pgconn.full_protocol_version == 30000


def test_quoted_text_is_neither_split_nor_rewritten():
    quoted = "'a'';$1--', \";$1\", [;$1], `;$1`"
    first, second = split_statements(f"SELECT {quoted}, $2; /* ; */ SELECT 2 -- ;")

    assert translate_statement(first).sql == f"SELECT {quoted}, :p2"
    assert second == "SELECT 2"


def test_casts_become_conversions_on_sqlite():
    translation = translate_statement(r"SELECT '\x00ff'::bytea, E'a\n''', NULL::int, $1::NUMERIC(9, 2)")

    assert translation.sql == "SELECT :c0, :c1, NULL, :p1"
    assert translation.constants == {"c0": b"\0\xff", "c1": "a\n'"}
