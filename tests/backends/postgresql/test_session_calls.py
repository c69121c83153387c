"""How the errors of the peer's own calls in a session's backend are classified."""

from unittest.mock import Mock

import pytest

from dejima.backends.postgresql.errors import ServerError
from dejima.backends.postgresql.sessions.calls import RELEASE
from dejima.backends.postgresql.sessions.connection import SessionConnection
from dejima.backends.postgresql.sessions.runner import run_calls
from dejima.errors import DatabaseUnavailableError
from dejima.sql import wire


def create_connection(response):
    """The connection receives `response` in one read after each request, and no end of file."""
    connection = SessionConnection(Mock(), Mock())
    connection.is_closed = False
    connection._transport = Mock(is_closing=lambda: False, write=lambda _: connection.data_received(response))
    return connection


def build_error(severity, sqlstate):
    return wire.build_error({b"S": severity, b"V": severity, b"C": sqlstate, b"M": b"message"})


def test_backend_that_is_terminated_right_after_its_reply_is_unavailable():
    response = wire.READY_MESSAGES[wire.IN_TRANSACTION] + build_error(b"FATAL", b"57P01")

    with pytest.raises(DatabaseUnavailableError, match="backend has ended"):
        run_calls(create_connection(response), [RELEASE])


def test_failed_call_raises_its_sqlstate():
    response = build_error(b"ERROR", b"23514") + wire.READY_MESSAGES[wire.FAILED]

    with pytest.raises(ServerError) as raised:
        run_calls(create_connection(response), [RELEASE])

    assert raised.value.sqlstate == "23514"
