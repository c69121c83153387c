"""A notification of the member's code is delivered with its commit, or its write is refused."""

from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.schema.installation import uninstall_objects
from dejima.engine.interface import Commit
from tests.backends.postgresql.test_adapter import CAB_SCHEMA, CAB_SHARE, INCREMENT, define_trigger
from tests.backends.postgresql.test_member_code import UNDONE, define_function
from tests.support.members import Member, build_step

DELIVERED = {
    "plain_call": """PERFORM pg_notify('events', E'a "b" \\\\ (c),\\n''é'''), pg_notify('events', NULL)""",
    "plain_statement": """NOTIFY events; NOTIFY "Events", 'it''s "a" \\ b\n(c)'""",
    "dynamic_statement": "EXECUTE format('NOTIFY %I, %L', 'Events', 'a\\b''c')",
    "own_search_path": "PERFORM pg_notify('events', 'a')",
    "empty_path": "PERFORM pg_notify('events', 'a')",
    "dollar_quotes": "NOTIFY events /* why */, $p$it''s$p$",
    "undone_call": UNDONE.format("PERFORM pg_notify('events', 'no')")
    + "; PERFORM pg_notify('events', 'yes')",
    "mixed": "NOTIFY events, '1'; PERFORM pg_notify('events', '2'), undone_call(); NOTIFY events, '3'",
}
REFUSED = {
    "qualified_call": "PERFORM pg_catalog.pg_notify('events', 'a')",
    "undone_statement": UNDONE.format("NOTIFY events"),
    "undone_by_caller": UNDONE.format("PERFORM plain_statement()"),
    "hidden_statement": "SET LOCAL client_min_messages = error; NOTIFY events",
    "reordered_path": "PERFORM pg_notify('events', 'a')",
}


@pytest.fixture(scope="module")
def member(create_postgresql_database):
    schema = CAB_SCHEMA + "".join(define_function(*item) for item in (DELIVERED | REFUSED).items())
    schema += "ALTER FUNCTION own_search_path SET search_path = public SECURITY DEFINER;"
    schema += "ALTER FUNCTION empty_path SET search_path = '';"
    schema += "ALTER FUNCTION reordered_path SET search_path = public, pg_catalog;"
    schema += define_trigger("AFTER UPDATE", "PERFORM pg_notify('events', NEW.fare::text)")
    with closing(Member(create_postgresql_database(), schema, CAB_SHARE)) as member:
        yield member


@pytest.fixture
def listener(member):
    with psycopg.connect(member.url, autocommit=True) as connection:
        connection.execute('LISTEN events; LISTEN "Events"')
        yield connection


def collect_notifications(listener, sql="SELECT 1"):
    received = []
    listener.add_notify_handler(received.append)
    listener.execute(sql)
    listener.execute("NOTIFY events, 'end'")
    listener.remove_notify_handler(received.append)
    return [(each.channel, each.payload) for each in received[:-1]]


@pytest.mark.parametrize("name", DELIVERED)
def test_commit_sends_what_the_plain_database_sends(member, listener, name):
    expected = collect_notifications(listener, f"SELECT {name}()")
    trial = member.run_statements(f"SELECT {name}()")
    assert trial.steps[0].refusal is None and collect_notifications(listener) == []
    member.apply_trial(trial)
    assert collect_notifications(listener) == expected != []


def test_incoming_change_notifies_and_a_refused_step_does_not(member, listener):
    [(fare,)] = member.select_rows("SELECT fare FROM cab WHERE id = 1")
    member.apply_trial(member.run_incoming(("pool", [("cab", (1,), (1, fare), (1, 70))])))
    update = "UPDATE cab SET fare = {} WHERE id = 1".format
    steps = [build_step(update(71)), build_step(update(72), "SELECT 1 / 0"), build_step(update(73))]
    member.apply_trial(member.run_steps(steps))
    assert [payload for _, payload in collect_notifications(listener)] == ["70", "71", "73"]


def test_equal_notifications_of_different_transactions_are_all_sent(member, listener):
    expected = collect_notifications(listener, "SELECT plain_call(), plain_call()")
    trial = member.run_steps([build_step("SELECT plain_call(), plain_call()")] * 3)
    sizes = {index: len(step.operations) for index, step in enumerate(trial.steps)}
    commit = Commit("batch", trial.operations, [], step_sizes=sizes)
    member.database.apply_commits([commit] * 2, member.database.get_applied_position() + 2, 1000.0)
    assert collect_notifications(listener) == expected * 6


@pytest.mark.parametrize("call", [*(f"{name}()" for name in REFUSED), "current_schema"])
def test_write_that_cannot_be_reproduced_is_refused(member, call):
    assert member.get_refusal(INCREMENT, f"SELECT {call}").code == "uncaptured_effect"
    assert member.get_refusal(INCREMENT) is None


def test_search_path_of_a_function_is_extended_until_the_peer_is_uninstalled(postgresql_url):
    schema = CAB_SCHEMA + define_trigger("AFTER UPDATE", "PERFORM pg_notify('events', '')")
    with closing(
        Member(postgresql_url, schema + "ALTER FUNCTION react SET search_path = public", CAB_SHARE)
    ) as member:
        [warning] = member.database.list_schema_warnings()
        assert "trigger react on table cab" in warning and "dejima_internal_notify, pg_catalog" in warning
        member.restart()
        assert not member.database.list_schema_warnings() and member.get_refusal(INCREMENT) is None
    uninstall_objects(postgresql_url)
    with psycopg.connect(postgresql_url) as connection:
        [(settings,)] = connection.execute("SELECT proconfig FROM pg_proc WHERE proname = 'react'")
    assert settings == ["search_path=public"]


def test_notifications_of_one_batch_arrive_in_commit_order(member, listener):
    payloads = ["1", "2", "1", "1", "3", "2"]
    trial = member.run_steps([build_step(f"UPDATE cab SET fare = {each} WHERE id = 1") for each in payloads])
    sizes = {index: len(step.operations) for index, step in enumerate(trial.steps)}
    commit = Commit("batch", trial.operations, [], step_sizes=sizes)
    member.database.apply_commits([commit], member.database.get_applied_position() + 1, 1000.0)
    assert collect_notifications(listener) == [("events", each) for each in payloads]
