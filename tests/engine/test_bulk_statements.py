"""The analysis of a long statement lets the event loop run. Function calls stand for time."""

import sys
from contextlib import closing
from unittest.mock import Mock

import apsw
import pytest

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.parameters import order_parameters
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine import waiting
from dejima.engine.interface import Step
from dejima.model.transactions import Statement
from dejima.sql.catalog import Catalog, Table
from dejima.sql.definitions import Column
from dejima.sql.names import NameResolver
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

ITEM_SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, value int); INSERT INTO item VALUES (-1, 0)"


class CallCounter(waiting.Waiter):
    """Counts the function calls between consecutive chances for the event loop to run."""

    def __init__(self):
        self.call_counts = [0]

    def yield_if_due(self):
        self.call_counts.append(0)

    def run_in_thread(self, call):
        sys.setprofile(None)
        try:
            return call()
        finally:
            self.call_counts.append(0)
            sys.setprofile(self.record_event)

    def record_event(self, frame, event, argument):
        self.call_counts[-1] += event == "call"


def count_calls_without_yield(function, *arguments):
    previous = waiting.replace_waiter(counter := CallCounter())
    sys.setprofile(counter.record_event)
    try:
        function(*arguments)
    finally:
        sys.setprofile(None)
        waiting.replace_waiter(previous)
    return max(counter.call_counts)


def build_failing_insert(row_count):
    return "INSERT INTO item VALUES " + ", ".join(["(-1, 1000000000000)"] * row_count)


def build_bulk_delete(row_count):
    return "DELETE FROM item WHERE " + " OR ".join(f"value = {10**9 + index}" for index in range(row_count))


@pytest.mark.parametrize("build_sql", [build_failing_insert, build_bulk_delete])
def test_bulk_statement_blocks_the_event_loop_less_than_a_shorter_one(open_member, build_sql):
    member = open_member(ITEM_SCHEMA)
    member.run_statements(build_sql(2))

    small, large = (count_calls_without_yield(member.run_statements, build_sql(size)) for size in (100, 900))

    assert large < small


def test_columns_of_a_chain_of_alternatives_are_resolved_with_linear_work():
    catalog = Catalog(SQLITE_DIALECT, {"item": Table("item", (Column("value", "int"),), ())})

    def count_calls(row_count):
        columns = list(parse_statement(build_bulk_delete(row_count), SQLITE_SYNTAX).find_all(exp.Column))
        references = []
        call_count = count_calls_without_yield(
            references.extend, map(NameResolver(catalog).resolve_column, columns)
        )
        assert {(each.source.name, each.column_index) for each in references} == {("item", 0)}
        return call_count

    assert count_calls(400) < 5 * count_calls(100)


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
@pytest.mark.parametrize(("parameter_count", "thread_call_count"), [(5000, 0), (5001, 1)])
def test_sqlite_compiles_many_parameters_on_another_thread(
    open_member, monkeypatch, parameter_count, thread_call_count
):
    member, parameters = open_member(ITEM_SCHEMA), {f"p{index}": -index for index in range(parameter_count)}
    sql = f"DELETE FROM item WHERE id IN (:{', :'.join(parameters)})"
    step = Step(statements=[Statement(sql, parameters)])
    member.run_steps([step])
    monkeypatch.setattr(waiting, "run_in_thread", run_in_thread := Mock(wraps=waiting.run_in_thread))

    assert member.run_steps([step]).steps[0].results[0].row_count == 1
    assert run_in_thread.call_count == thread_call_count


@pytest.mark.parametrize(("prefix", "expected_type"), [(":", list), ("@", dict)])
def test_sqlite_binds_many_parameters_by_position(prefix, expected_type):
    parameters = {f"p{index}": index for index in range(6000)}
    rows = ", ".join(f"(:{name})" for name in reversed(parameters))
    sql = f"VALUES (':p1') /* :p2 */, ({prefix}p7), {rows}, (:p7)"
    ordered = order_parameters(sql, parameters)
    with closing(apsw.Connection(":memory:")) as connection:
        assert connection.execute(sql, ordered).get == [":p1", 7, *reversed(range(6000)), 7]
    assert type(ordered) is expected_type
