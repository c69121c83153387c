"""A SQLite member's SQL port translates a bulk statement outside the event loop."""

import threading

import psycopg
import pytest

from dejima.api.postgres.emulation import syntax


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
