"""Known bugs in which a member's database does unbounded work, or refuses a valid change."""

import sys
from contextlib import closing

import pytest
from msgspec.structs import replace

from dejima.database import waiting
from dejima.database.chunks import MAX_INLINE_BYTES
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
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the operations' bytes are measured")
def test_small_rows_with_wide_view_rows_make_a_step_large(open_member):
    view = "SELECT i.id, i.value, c.terms FROM item i JOIN contract c ON c.id = i.contract_id"
    member = open_member(
        f"""CREATE TABLE contract (id int PRIMARY KEY, terms text);
        CREATE TABLE item (id int PRIMARY KEY, value int, contract_id int NOT NULL REFERENCES contract);
        INSERT INTO contract VALUES (1, hex(zeroblob({MAX_INLINE_BYTES // 16})));
        INSERT INTO item VALUES {", ".join(f"({index}, 0, 1)" for index in range(10))}""",
        define_share("g.t", "id, value, terms:text", view),
    )

    def get_refusal(condition):
        step = build_step(f"UPDATE item SET value = 1 WHERE {condition}", max_row_count=1000)
        return member.run_steps([step]).steps[0].refusal

    assert get_refusal("id = 1") is None
    assert getattr(get_refusal("id < 10"), "code", None) == "transaction_too_large"


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each row's putback checks the constraint")
def test_incoming_swap_satisfies_a_deferrable_exclusion_constraint(open_member):
    member = open_member(
        """CREATE TABLE slot (id int PRIMARY KEY, low int NOT NULL, high int NOT NULL,
            EXCLUDE USING gist (int4range(low, high) WITH &&) DEFERRABLE);
        INSERT INTO slot VALUES (1, 9, 10), (2, 10, 11)""",
        define_share("g.t", "id, low, high", "SELECT id, low, high FROM slot"),
    )
    changes = [("t", (1,), (1, 9, 10), (1, 10, 11)), ("t", (2,), (2, 10, 11), (2, 9, 10))]

    assert member.run_incoming(("g", changes)).steps[0].refusal is None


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
