"""Known bugs in which a member's database does too much work at once."""

import sys
from contextlib import closing

import pytest
from msgspec.structs import replace

from dejima.database import waiting
from dejima.database.connect import open_database
from dejima.database.interface import TrialRequest
from dejima.database.managed import ManagedDatabase
from tests.database.members import build_step, define_share

ON_SQLITE = pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
ITEM_SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, value int)"


class CallCounter(waiting.Waiter):
    """Counts the function calls between consecutive chances for the event loop to run."""

    def __init__(self):
        self.call_counts = [0]

    def yield_if_due(self):
        self.call_counts.append(0)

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


def build_bulk_insert(row_count):
    return "INSERT INTO item VALUES " + ", ".join(f"({index}, 1)" for index in range(row_count))


def build_bulk_delete(row_count):
    return "DELETE FROM item WHERE " + " OR ".join(f"id = {index}" for index in range(row_count))


@ON_SQLITE
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a statement is compiled without yielding")
@pytest.mark.parametrize("build_sql", [build_bulk_insert, build_bulk_delete])
def test_bulk_statement_lets_the_event_loop_run(open_member, build_sql):
    member = open_member(ITEM_SCHEMA)
    member.run_statements(build_sql(2))

    small, large = (count_calls_without_yield(member.run_statements, build_sql(size)) for size in (200, 800))

    assert large < 2 * small


@ON_SQLITE
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all shares are compiled without yielding")
def test_installing_many_shares_lets_the_event_loop_run(open_member):
    views = [f"SELECT id, value FROM item WHERE value = {index}" for index in range(24)]
    member = open_member(
        ITEM_SCHEMA, *(define_share(f"g{index}.t", "id, value", view) for index, view in enumerate(views))
    )
    configs = [replace(member.config, shares=member.config.shares[:count]) for count in (4, 24)]
    member.close()
    database = ManagedDatabase(
        lambda *files: open_database(*files, member.url), member.alliance, member.config
    )

    with closing(database.open_handle()):
        small, large = (
            count_calls_without_yield(database.install_shares, member.alliance, each) for each in configs
        )
    member.open()

    assert large < 2 * small


@ON_SQLITE
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each alternation replays the whole session")
def test_session_that_alternates_with_other_writes_does_linear_work(open_member):
    member, operations, statement_count = open_member(ITEM_SCHEMA), [], 100
    initial_write_count = member.database.connection.total_changes()

    for index in range(statement_count):
        step = build_step(f"INSERT INTO item VALUES ({index}, 0)", is_partial=True)
        [trial] = member.database.run_trials([TrialRequest([step], operations, connection_id=1)])
        operations.extend(trial.steps[0].operations)
        member.commit_statements(f"INSERT INTO item VALUES ({-1 - index}, 0)")

    assert member.database.connection.total_changes() - initial_write_count < 20 * statement_count
