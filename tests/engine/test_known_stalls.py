"""Known bugs in which a member's database does too much work at once."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from dejima.backends.connect import open_database
from dejima.engine.interface import TrialRequest
from dejima.engine.reconfigurable_database import ManagedDatabase
from tests.engine.test_bulk_statements import count_calls_without_yield
from tests.support.members import build_step, define_share

ON_SQLITE = pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
ITEM_SCHEMA = "CREATE TABLE item (id int PRIMARY KEY, value int)"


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
