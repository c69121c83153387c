"""A notification of the member's code is delivered with its commit, or its write is refused."""

from contextlib import closing

import psycopg
import pytest

from tests.database.members import Member, build_step
from tests.database.test_postgresql import CAB_SCHEMA, CAB_SHARE, INCREMENT, define_trigger
from tests.postgresql.test_member_code import UNDONE, define_function

DELIVERED = {
    "plain_call": """PERFORM pg_notify('events', E'a "b" \\\\ (c),\\n''é'''), pg_notify('events', NULL)""",
    "plain_statement": """NOTIFY events; NOTIFY "Events", 'it''s "a" \\ b\n(c)'""",
    "dynamic_statement": "EXECUTE format('NOTIFY %I, %L', 'Events', 'a\\b''c')",
    "undone_call": UNDONE.format("PERFORM pg_notify('events', 'no')")
    + "; PERFORM pg_notify('events', 'yes')",
    "mixed": "NOTIFY events, '1'; PERFORM pg_notify('events', '2'), undone_call(); NOTIFY events, '3'",
}
REFUSED = {
    "qualified_call": "PERFORM pg_catalog.pg_notify('events', 'a')",
    "undone_statement": UNDONE.format("NOTIFY events"),
    "undone_by_caller": UNDONE.format("PERFORM plain_statement()"),
    "hidden_statement": "SET LOCAL client_min_messages = error; NOTIFY events",
    "own_search_path": "PERFORM pg_notify('events', 'a')",
}


@pytest.fixture(scope="module")
def member(create_postgresql_database):
    schema = CAB_SCHEMA + "".join(define_function(*item) for item in (DELIVERED | REFUSED).items())
    schema += "ALTER FUNCTION own_search_path SET search_path = public;"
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


@pytest.mark.parametrize("call", [*(f"{name}()" for name in REFUSED), "current_schema"])
def test_write_that_cannot_be_reproduced_is_refused(member, call):
    assert member.get_refusal(INCREMENT, f"SELECT {call}").code == "uncaptured_effect"
    assert member.get_refusal(INCREMENT) is None


def test_warning_names_a_trigger_whose_notification_cannot_be_captured(postgresql_url):
    schema = CAB_SCHEMA + define_trigger("AFTER UPDATE", "PERFORM pg_notify('events', '')")
    setting = "ALTER FUNCTION react SET search_path = {}public".format
    with closing(Member(postgresql_url, schema + setting(""), CAB_SHARE)) as member:
        [warning] = member.database.list_schema_warnings()
        assert "trigger react on table cab" in warning and "dejima_internal_notify, pg_catalog" in warning
        with psycopg.connect(postgresql_url) as connection:
            connection.execute(setting("dejima_internal_notify, pg_catalog, "))
        member.restart()
        assert not member.database.list_schema_warnings() and member.get_refusal(INCREMENT) is None
