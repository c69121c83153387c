"""The SQL port analyzes a bulk statement outside the event loop."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import psycopg
import pytest

from dejima.frontends.postgresql_relay.channel import RelayedError
from dejima.frontends.postgresql_relay.transaction import Transaction
from dejima.frontends.sqlite_sessions import syntax
from dejima.sql.templates import BULK_SQL_LENGTH


@pytest.mark.parametrize(("value_sql", "parameters"), [("1", None), ("%s", [1])], ids=["query", "parse"])
def test_only_a_bulk_statement_is_translated_on_another_thread(peer, monkeypatch, value_sql, parameters):
    threads, translate_statement = [], syntax.translate_statement

    def record_thread(sql):
        threads.append(threading.current_thread())
        return translate_statement(sql)

    monkeypatch.setattr(syntax, "translate_statement", record_thread)

    with psycopg.connect(peer.sql_url, autocommit=True) as connection:
        for row_count in (1, 10_000):
            connection.execute(f"INSERT INTO cab VALUES ({value_sql})" + ", (1)" * row_count, parameters)

    assert [thread is peer.thread for thread in threads] == [True, False]


def test_relay_plans_the_locks_of_a_failed_bulk_statement_on_another_thread():
    threads, transaction, execution = [], AsyncMock(_planner=Mock()), Mock(calls=[])
    execution.statement = Mock(
        query="x" * BULK_SQL_LENGTH, may_write=False, targets=set(), shared_tables=set()
    )
    transaction.locks.error = None
    transaction._send_command.side_effect = RelayedError({b"C": b"23505", b"M": b"duplicate key"})
    transaction._planner.add_failure_locks = lambda *_: threads.append(threading.current_thread())

    with pytest.raises(RelayedError):
        asyncio.run(Transaction._execute_query(transaction, execution, Mock(audit_scope=None), {}, None))

    assert [thread is threading.current_thread() for thread in threads] == [False]
    transaction.locks.acquire_locks.assert_awaited_once()
