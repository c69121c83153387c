"""The changes that a member sends add up to the view that its database recomputes."""

import pytest

from dejima.engine.copies.range_digests import KeyRanges, summarize_rows
from dejima.engine.interface import Step
from dejima.errors import ConfigurationError
from tests.engine.test_amendments import (
    NEW_TIME,
    OLD_TIME,
    POSTGRESQL_TRIGGER,
    SCHEMA,
    SQLITE_TRIGGER,
    build_delta,
    define_rides,
)
from tests.engine.test_key_updates import READ_ONLY
from tests.support.members import define_share

ON_POSTGRESQL = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)


def commit_and_list_changes(member, sql):
    return [change[2:] for change in member.commit_statements(sql).changes.get("g", [])]


@ON_POSTGRESQL
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_row_with_a_real_value_is_found_in_a_join(open_member, key):
    schema = f"""CREATE TABLE sensor (id int PRIMARY KEY, site int); INSERT INTO sensor VALUES (1, 7);
        CREATE TABLE reading (sensor_id int, value real {key})"""
    view = "SELECT site AS id, max(value) AS peak FROM reading JOIN sensor ON id = sensor_id GROUP BY site"
    member = open_member(schema, define_share("g.t", "id, peak:float", view, **READ_ONLY))
    assert commit_and_list_changes(member, "INSERT INTO reading VALUES (1, 20.1)") == [(None, (7, 20.1))]
    assert commit_and_list_changes(member, "DELETE FROM reading") == [((7, 20.1), None)]


@ON_POSTGRESQL
def test_real_key_is_found(open_member):
    schema = "CREATE TABLE item (size real PRIMARY KEY, total int)"
    grouped = "SELECT size, count(*) AS total FROM item GROUP BY size"
    member = open_member(
        schema,
        define_share("g.t", "size:float, total", grouped, key=["size"], **READ_ONLY),
        define_share("h.t", "size:float, total", "SELECT * FROM item", key=["size"]),
    )
    assert commit_and_list_changes(member, "INSERT INTO item VALUES (0.1, 5)") == [(None, (0.1, 1))]
    member.apply_trial(member.run_incoming(("h", [("t", (0.1,), (0.1, 5), (0.1, 6))])))
    assert member.select_rows("SELECT * FROM item") == [(0.1, 6)]


@ON_POSTGRESQL
def test_deferred_constraints_find_a_real_value(open_member):
    member = open_member(
        """CREATE TABLE item (id int PRIMARY KEY, rank real UNIQUE INITIALLY DEFERRED);
        CREATE TABLE size (value real PRIMARY KEY);
        CREATE TABLE part (id int PRIMARY KEY, size real REFERENCES size INITIALLY DEFERRED);
        INSERT INTO item VALUES (1, 0.1)"""
    )
    assert member.get_refusal("INSERT INTO item VALUES (2, 0.1)").code == "unique_violation"
    assert member.get_refusal("INSERT INTO part VALUES (1, 0.1)").code == "foreign_key_violation"


@ON_POSTGRESQL
@pytest.mark.parametrize("condition", ["", "WHERE id > (SELECT 0)"])
def test_both_zeros_are_one_float_but_two_texts(open_member, condition):
    share = define_share("g.t", "id, delay:float", f"SELECT id, delay FROM item {condition}")
    text_view = f"SELECT id, CAST(delay AS text) AS delay FROM item {condition}"
    member = open_member(
        "CREATE TABLE item (id int PRIMARY KEY, delay float8); INSERT INTO item VALUES (1, 0)",
        share,
        define_share("h.t", "id, delay:text", text_view, **READ_ONLY),
    )
    summary = summarize_rows(member.database.scan_shared_table("g", "t"), share[1], KeyRanges())
    changes = member.commit_statements("UPDATE item SET delay = round(delay - 0.3)").changes
    assert changes == {"h": [("t", (1,), (1, "0"), (1, "-0"))]}
    assert summarize_rows(member.database.scan_shared_table("g", "t"), share[1], KeyRanges()) == summary


@ON_POSTGRESQL
@pytest.mark.parametrize(
    ("condition", "is_refused"),
    [
        ("at > 'now'", True),
        ("CAST(at AS date) IN ('2000-01-01', ' Tomorrow ')", True),
        ("at < timestamptz 'yesterday 10:00'", True),
        ("at < CAST(CAST('today' AS text) AS date)", True),
        ("note = 'now' OR urgency = 'today'", False),
    ],
)
def test_view_with_a_clock_literal_is_refused(open_member, condition, is_refused):
    schema = """CREATE TYPE urgency AS ENUM ('today', 'later');
        CREATE TABLE item (id int PRIMARY KEY, at timestamptz, note text, urgency urgency)"""
    share = define_share("g.t", "id", f"SELECT id FROM item WHERE {condition}", **READ_ONLY)
    if is_refused:
        with pytest.raises(ConfigurationError, match="current time"):
            open_member(schema, share)
    else:
        member = open_member(schema, share)
        assert commit_and_list_changes(member, "INSERT INTO item (id, note) VALUES (1, 'now')") == [
            (None, (1,))
        ]


@pytest.mark.parametrize("source", ["item", "(SELECT id, trim(at) AS at, note FROM item) AS trimmed"])
def test_stored_text_that_a_view_would_read_as_the_current_time_is_refused(open_member, database_url, source):
    template = "CAST({} AS timestamptz)" if database_url.startswith("postgresql") else "datetime({})"
    conversion = template.format("CASE WHEN note <> 'x' THEN at END")
    member = open_member(
        "CREATE TABLE item (id int PRIMARY KEY, at text, note text)",
        define_share("g.t", "id, at:timestamp", f"SELECT id, {conversion} AS at FROM {source}", **READ_ONLY),
    )
    member.commit_statements("INSERT INTO item VALUES (1, '2027-01-09 10:00:00', 'now')")
    for sql in ("INSERT INTO item VALUES (2, 'now', 'now')", "UPDATE item SET at = 'NOW'"):
        refusal = member.get_refusal(sql)
        assert refusal and refusal.code == "invalid_value"


def test_generated_column_follows_an_agreed_value(open_member, database_url):
    trigger = SQLITE_TRIGGER if database_url.startswith("sqlite") else POSTGRESQL_TRIGGER
    column = "is_recent BOOLEAN GENERATED ALWAYS AS (changed > '2022-01-01 00:00:00+00') STORED"
    member = open_member(
        SCHEMA.replace("TIMESTAMPTZ", f"TIMESTAMPTZ, {column}").replace(
            " VALUES", " (job_no, fare, changed) VALUES"
        )
        + trigger,
        define_rides(),
        define_share("g.t", "id, is_recent:boolean", "SELECT job_no AS id, is_recent FROM job", **READ_ONLY),
    )
    incoming = [build_delta(101, OLD_TIME), build_delta(101, NEW_TIME, 2, updated_at="hub")]
    trial = member.run_steps([Step(incoming=incoming, origin="app")])
    member.apply_trial(trial)
    assert not trial.steps[0].get_net_changes().get("g")
    assert sorted(member.database.scan_shared_table("g", "t")) == [(1, False), (2, False)]


@ON_POSTGRESQL
@pytest.mark.parametrize(
    ("sql_type", "shared_type", "first", "second"),
    [
        ("text[]", "text", "{a,b}", "{c}"),
        ("inet", "text", "192.0.2.0/24", "192.0.2.0/25"),
        ("interval", "text", "1 day", "02:00:00"),
        ("smallint", "boolean", True, False),
    ],
)
def test_derived_putback_converts_to_the_type_of_the_column(
    open_member, sql_type, shared_type, first, second
):
    member = open_member(
        f"CREATE TABLE item (id int PRIMARY KEY, value {sql_type})",
        define_share("g.t", f"id, value:{shared_type}", "SELECT * FROM item"),
    )
    for before, after in [(None, (1, first)), ((1, first), (1, second))]:
        member.apply_trial(member.run_incoming(("g", [("t", (1,), before, after)])))
        assert list(member.database.scan_shared_table("g", "t")) == [after]


@ON_POSTGRESQL
@pytest.mark.parametrize("sql_type", ["jsonb", "text"])
def test_only_a_whole_json_string_stands_for_the_current_time(open_member, sql_type):
    view = "SELECT id, CAST(CAST(details AS jsonb) ->> 'at' AS timestamptz) AS at FROM item"
    member = open_member(
        f"CREATE TABLE item (id int PRIMARY KEY, details {sql_type})",
        define_share("g.t", "id, at:timestamp", view, **READ_ONLY),
    )
    member.commit_statements("""INSERT INTO item VALUES (1, '{"at": "2027-01-09", "now": "call me now"}')""")
    assert member.get_refusal("""INSERT INTO item VALUES (2, '{"at": "now"}')""").code == "invalid_value"
