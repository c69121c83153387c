"""A key update is recognized on every path, and no putback destroys private data on the way."""

import pytest

from dejima.backends.connect import MEMORY_URL
from tests.engine.test_private_data import (
    ITEM_SCHEMA,
    ITEM_VIEW,
    REPAIR_QUERY,
    REPAIR_SCHEMA,
    WRITTEN_DELETE,
)
from tests.support.members import build_step, define_share, submit_statements

ITEM_SHARE = define_share("g.t", "id, note:text", ITEM_VIEW)
READ_ONLY = {"on_insert": "reject", "on_update": "reject", "on_delete": "reject"}
CAB_SCHEMA = "CREATE TABLE cab (id int PRIMARY KEY, seats int); INSERT INTO cab VALUES (1, 4);"
RADIO_SCHEMA = """CREATE TABLE radio (cab_id int PRIMARY KEY {}, channel int, serial text);
INSERT INTO radio VALUES (1, 16, 'S-1');"""
VEHICLE_SCHEMA = (
    "CREATE TABLE item (id int PRIMARY KEY, seats int, channel int); INSERT INTO item VALUES (1, 4, 16)"
)
PARTITIONED_SCHEMA = """CREATE TABLE item (id serial PRIMARY KEY, note text) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF item FOR VALUES FROM (0) TO (10);
CREATE TABLE high PARTITION OF item FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id);
CREATE TABLE high_1 PARTITION OF high FOR VALUES FROM (10) TO (20);
CREATE TABLE high_2 PARTITION OF high FOR VALUES FROM (20) TO (30);
INSERT INTO item VALUES (1, 'x'), (2, 'y');"""


@pytest.fixture
def open_origin(open_member):
    """A function that returns a member which shares the whole table `item`."""
    return lambda schema, columns: open_member(
        schema, define_share("g.t", columns, "SELECT * FROM item"), url=MEMORY_URL
    )


@pytest.mark.parametrize(
    "view",
    [
        "SELECT DISTINCT id, note FROM item",
        "SELECT id, max(note) AS note FROM item GROUP BY id",
        "SELECT DISTINCT CAST(id AS bigint) AS id, note FROM item",
        "SELECT id, note FROM (SELECT DISTINCT id + 0 AS id, note FROM item) AS inner_item",
    ],
)
def test_key_update_under_a_view_that_groups_by_a_unique_key(open_member, view):
    origin = open_member(ITEM_SCHEMA, define_share("g.t", "id, note:text", view, **READ_ONLY))
    receiver = open_member(REPAIR_SCHEMA, ITEM_SHARE, url=MEMORY_URL)
    assert submit_statements(origin, receiver, "UPDATE item SET id = 3 WHERE id = 1") is None
    assert receiver.select_rows(REPAIR_QUERY) == [(3, "x", 50), (2, "y", 60)]


def test_row_that_changes_its_group_is_no_key_update(open_member):
    view = "SELECT id / 10 AS id, max(note) AS note FROM item GROUP BY id / 10"
    member = open_member(ITEM_SCHEMA, define_share("g.t", "id, note:text", view, **READ_ONLY))
    changes = member.commit_statements("UPDATE item SET id = 10 WHERE id = 1").changes
    assert changes == {"g": [("t", (1,), None, (1, "x"))]}


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
@pytest.mark.parametrize(
    ("statements", "expected_rows"),
    [
        (["UPDATE item SET id = id + 10"], [(11, "x", 50), (12, "y", 60)]),
        (
            ["UPDATE item SET id = 11 WHERE id = 1", "UPDATE item SET id = 21, note = 'z' WHERE id = 11"],
            [(21, "z", 50), (2, "y", 60)],
        ),
        (["DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (11, 'x')"], [(2, "y", 60)]),
    ],
)
def test_key_update_across_partitions(open_member, statements, expected_rows):
    origin = open_member(PARTITIONED_SCHEMA, ITEM_SHARE)
    receiver = open_member(REPAIR_SCHEMA, ITEM_SHARE, url=MEMORY_URL)
    assert submit_statements(origin, receiver, *statements) is None
    assert receiver.select_rows(REPAIR_QUERY) == expected_rows
    assert sorted(origin.select_rows(ITEM_VIEW)) == sorted(receiver.select_rows(ITEM_VIEW))


@pytest.mark.parametrize(
    ("join", "reference"),
    [
        ("JOIN", ""),
        ("LEFT JOIN", ""),
        ("JOIN", "REFERENCES cab ON UPDATE CASCADE"),
        ("LEFT JOIN", "REFERENCES cab ON UPDATE CASCADE"),
    ],
)
def test_key_update_moves_the_rows_of_a_key_join(open_member, open_origin, join, reference):
    origin = open_origin(VEHICLE_SCHEMA, "id, seats, channel")
    share = define_share(
        "g.t", "id, seats, channel", f"SELECT id, seats, channel FROM cab {join} radio ON cab_id = id"
    )
    receiver = open_member(CAB_SCHEMA + RADIO_SCHEMA.format(reference), share)
    assert submit_statements(origin, receiver, "UPDATE item SET id = 2, seats = 5, channel = 17") is None
    assert receiver.select_rows("SELECT * FROM cab") == [(2, 5)]
    assert receiver.select_rows("SELECT * FROM radio") == [(2, 17, "S-1")]


def test_chain_of_key_joins_keeps_the_row_that_leads_to_a_value(open_member, open_origin):
    origin = open_origin("CREATE TABLE item (id int PRIMARY KEY, channel int, gain int)", "id, channel, gain")
    schema = """CREATE TABLE cab (id int PRIMARY KEY);
        CREATE TABLE radio (cab_id int PRIMARY KEY, channel int);
        CREATE TABLE antenna (radio_id int PRIMARY KEY, gain int)"""
    view = """SELECT id, channel, gain
        FROM cab LEFT JOIN radio ON cab_id = id LEFT JOIN antenna ON radio_id = cab_id"""
    receiver = open_member(schema, define_share("g.t", "id, channel, gain", view))
    for sql, expected_radios in [
        ("INSERT INTO item VALUES (1, NULL, 3)", [(1, None)]),
        ("UPDATE item SET channel = 9", [(1, 9)]),
        ("UPDATE item SET channel = NULL", [(1, None)]),
        ("UPDATE item SET gain = NULL", []),
        ("UPDATE item SET gain = 4", [(1, None)]),
    ]:
        assert submit_statements(origin, receiver, sql) is None
        assert receiver.select_rows("SELECT * FROM radio") == expected_radios


@pytest.mark.parametrize("gain", ["gain", "gain + 1 AS gain"])
def test_chain_of_key_joins_satisfies_its_foreign_keys(open_member, open_origin, gain):
    origin = open_origin("CREATE TABLE item (id int PRIMARY KEY, channel int, gain int)", "id, channel, gain")
    schema = """CREATE TABLE cab (id int PRIMARY KEY);
        CREATE TABLE radio (cab_id int PRIMARY KEY REFERENCES cab, channel int);
        CREATE TABLE antenna (radio_id int PRIMARY KEY REFERENCES radio, gain int)"""
    view = f"""SELECT id, channel, {gain}
        FROM cab LEFT JOIN radio ON cab_id = id LEFT JOIN antenna ON radio_id = cab_id"""
    receiver = open_member(schema, define_share("g.t", "id, channel, gain", view))
    for sql in [
        "INSERT INTO item VALUES (1, 9, 3)",
        "INSERT INTO item VALUES (2, NULL, 3), (3, NULL, NULL)",
        "UPDATE item SET channel = NULL, gain = NULL",
        "UPDATE item SET channel = 9, gain = 4",
        "UPDATE item SET channel = NULL",
        "DELETE FROM item",
    ]:
        assert submit_statements(origin, receiver, sql) is None
        assert sorted(receiver.select_rows(view)) == sorted(origin.select_rows("SELECT * FROM item"))


@pytest.mark.parametrize("constraint", ["", "REFERENCES radio ON UPDATE CASCADE"])
@pytest.mark.parametrize("offset", [0, 10])
def test_chain_of_key_joins_keeps_the_row_that_leads_to_private_data(
    open_member, open_origin, constraint, offset
):
    origin = open_origin("CREATE TABLE item (id int PRIMARY KEY, channel int, gain int)", "id, channel, gain")
    schema = f"""CREATE TABLE cab (id int PRIMARY KEY);
        CREATE TABLE radio (cab_id int PRIMARY KEY, channel int);
        CREATE TABLE antenna (radio_id int PRIMARY KEY {constraint}, gain int, serial text DEFAULT 'S-1')"""
    tables = "cab LEFT JOIN radio ON cab_id = id LEFT JOIN antenna ON radio_id = cab_id"
    columns = "id, channel, gain"
    receiver = open_member(schema, define_share("g.t", columns, f"SELECT {columns} FROM {tables}"))
    assert submit_statements(origin, receiver, "INSERT INTO item VALUES (1, 9, 3), (2, 9, NULL)") is None
    update = f"UPDATE item SET id = id + {offset}, channel = NULL, gain = NULL"
    assert submit_statements(origin, receiver, update) is None
    rows = receiver.select_rows(f"SELECT cab_id, serial FROM {tables} ORDER BY id")
    assert rows == [(1 + offset, "S-1"), (None, None)]


def test_chain_of_key_joins_inserts_a_referenced_last_table_first(open_member, open_origin):
    origin = open_origin("CREATE TABLE item (id int PRIMARY KEY, channel int, gain int)", "id, channel, gain")
    schema = """CREATE TABLE cab (id int PRIMARY KEY);
        CREATE TABLE antenna (radio_id int PRIMARY KEY, gain int);
        CREATE TABLE radio (cab_id int PRIMARY KEY REFERENCES antenna, channel int)"""
    view = """SELECT id, channel, gain
        FROM cab LEFT JOIN radio ON cab_id = id LEFT JOIN antenna ON radio_id = cab_id"""
    receiver = open_member(schema, define_share("g.t", "id, channel, gain", view))
    assert submit_statements(origin, receiver, "INSERT INTO item VALUES (1, 9, 3)") is None
    assert receiver.select_rows(view) == [(1, 9, 3)]


@pytest.mark.parametrize(
    "options", [{"on_delete": "DELETE FROM cab WHERE id = old.id"}, {"policy": {"parent": "insert"}}]
)
def test_key_update_does_not_separate_a_joined_row_with_private_data(open_member, open_origin, options):
    origin = open_origin(VEHICLE_SCHEMA, "id, seats, channel")
    view = "SELECT id, seats, channel FROM cab LEFT JOIN radio ON cab_id = id"
    receiver = open_member(
        CAB_SCHEMA + RADIO_SCHEMA.format(""), define_share("g.t", "id, seats, channel", view, **options)
    )
    assert submit_statements(origin, receiver, "UPDATE item SET id = 2").code == "putback_rejected"


@pytest.mark.parametrize(
    ("view", "expected_code"),
    [
        ("SELECT id, mills / 10 AS value FROM item", "putback_rejected"),
        (
            "SELECT id, 1234 AS value FROM item WHERE mills IN (12340, 12345)",
            "putback_rejected",
        ),
        ("SELECT id, mills - 11111 AS value FROM item", None),
    ],
)
def test_hidden_part_of_a_column_is_private_data(open_member, open_origin, view, expected_code):
    schema = "CREATE TABLE item (id int PRIMARY KEY, {} int); INSERT INTO item VALUES (1, {})"
    origin = open_origin(schema.format("value", 1234), "id, value")
    on_insert = f"INSERT INTO item VALUES (new.id, {12340 if expected_code else 12345})"
    share = define_share("g.t", "id, value", view, on_insert=on_insert, on_delete=WRITTEN_DELETE)
    receiver = open_member(schema.format("mills", 12345), share)
    refusal = submit_statements(origin, receiver, "UPDATE item SET id = 2")
    assert (refusal and refusal.code) == expected_code
    assert receiver.select_rows("SELECT mills FROM item") == [(12345,)]


def test_open_transaction_cannot_replace_a_key_through_a_shared_table(open_member):
    member = open_member(
        ITEM_SCHEMA, define_share("g.t", "id, note:text", ITEM_VIEW, on_delete=WRITTEN_DELETE)
    )
    [result] = member.run_steps([build_step("UPDATE g_t SET id = 3 WHERE id = 1", is_partial=True)]).steps
    assert result.refusal.code == "unsupported_key_update"


@pytest.mark.parametrize(
    "statements",
    [
        ["UPDATE g_t SET id = id + 1"],
        ["UPDATE g_t SET id = -id", "UPDATE g_t SET id = 1 - id"],
    ],
)
def test_replayed_update_of_a_shared_table_is_a_key_update(open_member, statements):
    origin = open_member(ITEM_SCHEMA, ITEM_SHARE)
    receiver = open_member(REPAIR_SCHEMA, ITEM_SHARE, url=MEMORY_URL)
    operations = origin.run_steps([build_step(*statements, is_partial=True)]).operations
    [result] = origin.run_steps([build_step(replay=operations)]).steps
    receiver.apply_trial(receiver.run_incoming(*result.changes.items()))
    assert receiver.select_rows(REPAIR_QUERY) == [(2, "x", 50), (3, "y", 60)]


def test_relay_passes_on_an_exchange_of_the_keys_of_equal_rows(open_member):
    equal_notes = "UPDATE item SET note = 'x';"
    origin = open_member(ITEM_SCHEMA + equal_notes, ITEM_SHARE, url=MEMORY_URL)
    next_share = define_share("h.t", "id, note:text", ITEM_VIEW)
    relay = open_member(ITEM_SCHEMA + equal_notes, ITEM_SHARE, next_share, url=MEMORY_URL)
    receiver = open_member(REPAIR_SCHEMA + equal_notes, next_share)
    [step] = origin.run_statements("UPDATE item SET id = -id", "UPDATE item SET id = id + 3").steps
    [step] = relay.run_incoming(*step.changes.items()).steps
    assert receiver.run_incoming(("h", step.changes["h"])).steps[0].refusal.code == "putback_rejected"


def test_exchange_of_unique_values_keeps_private_references(open_member, open_origin):
    schema = (
        "CREATE TABLE item (id int PRIMARY KEY, plate text {}); INSERT INTO item VALUES (1, 'A'), (2, 'B');"
    )
    fines = """CREATE TABLE fine (id int PRIMARY KEY, plate text REFERENCES item (plate) ON UPDATE CASCADE);
        INSERT INTO fine VALUES (1, 'A'), (2, 'B')"""
    origin = open_origin(schema.format(""), "id, plate:text")
    share = define_share("g.t", "id, plate:text", "SELECT * FROM item")
    receiver = open_member(schema.format("UNIQUE") + fines, share)
    sql = "UPDATE item SET plate = CASE id WHEN 1 THEN 'B' ELSE 'A' END"
    assert submit_statements(origin, receiver, sql) is None
    assert receiver.select_rows("SELECT * FROM fine ORDER BY id") == [(1, "B"), (2, "A")]


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
@pytest.mark.parametrize(
    ("sql", "expected_code"),
    [
        ("INSERT INTO item VALUES (3, 'Z')", "unique_violation"),
        ("UPDATE item SET id = 3 WHERE id = 1", "unique_violation"),
        ("UPDATE item SET plate = 'C' WHERE id = 1", "unique_violation"),
        ("UPDATE item SET plate = CASE id WHEN 1 THEN 'B' ELSE 'A' END", None),
        ("INSERT INTO item VALUES (4, 'D'), (5, 'E')", None),
    ],
)
def test_conflict_clause_does_not_replace_a_row(open_member, open_origin, sql, expected_code):
    origin = open_origin(
        "CREATE TABLE item (id int PRIMARY KEY, plate text); INSERT INTO item VALUES (1, 'A'), (2, 'B')",
        "id, plate:text",
    )
    schema = """CREATE TABLE item (id INTEGER PRIMARY KEY ON CONFLICT REPLACE,
            plate text UNIQUE ON CONFLICT REPLACE, pooled boolean, cost int);
        CREATE TABLE last_insertion (id INTEGER PRIMARY KEY, item_id int);
        CREATE TRIGGER t AFTER INSERT ON item
            BEGIN INSERT OR REPLACE INTO last_insertion VALUES (1, NEW.id); END;
        INSERT INTO item VALUES (1, 'A', true, 10), (2, 'B', true, 20), (3, 'C', false, 30)"""
    receiver = open_member(
        schema, define_share("g.t", "id, plate:text", "SELECT id, plate FROM item WHERE pooled")
    )
    refusal = submit_statements(origin, receiver, sql)
    assert (refusal and refusal.code) == expected_code
    assert receiver.select_rows("SELECT id, cost FROM item WHERE id < 4") == [(1, 10), (2, 20), (3, 30)]


def test_key_update_under_a_view_that_groups_by_a_joined_key(open_member):
    legs = """CREATE TABLE leg (id int PRIMARY KEY, item_id int REFERENCES item ON UPDATE CASCADE);
        INSERT INTO leg VALUES (1, 1), (2, 2)"""
    view = "SELECT item_id AS id, max(note) AS note FROM leg JOIN item ON item.id = item_id GROUP BY item_id"
    origin = open_member(ITEM_SCHEMA + legs, define_share("g.t", "id, note:text", view, **READ_ONLY))
    receiver = open_member(REPAIR_SCHEMA, ITEM_SHARE, url=MEMORY_URL)
    assert submit_statements(origin, receiver, "UPDATE item SET id = 3 WHERE id = 1") is None
    assert receiver.select_rows(REPAIR_QUERY) == [(3, "x", 50), (2, "y", 60)]


@pytest.mark.parametrize(
    "view",
    [
        "SELECT DISTINCT item_id AS id, note FROM label",
        "SELECT id, label.note FROM item LEFT JOIN label ON item_id = id AND kind = 'day'",
    ],
)
def test_replacement_is_refused_for_private_data_in_a_merged_or_filtered_table(
    open_member, open_origin, view
):
    schema = """CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
        CREATE TABLE label (item_id int, kind text, note text, cost int, PRIMARY KEY (item_id, kind));
        INSERT INTO label VALUES (1, 'day', 'x', 50), (2, 'day', 'y', 60)"""
    options = {
        "on_insert": """INSERT INTO item VALUES (new.id);
            INSERT INTO label VALUES (new.id, 'day', new.note, NULL)""",
        "on_delete": f"{WRITTEN_DELETE}; DELETE FROM label WHERE item_id = old.id",
    }
    receiver = open_member(schema, define_share("g.t", "id, note:text", view, **options))
    origin = open_origin(ITEM_SCHEMA, "id, note:text")
    assert (
        submit_statements(origin, receiver, "UPDATE item SET id = 3 WHERE id = 1").code == "putback_rejected"
    )


@pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)
def test_move_is_not_paired_with_the_deletion_of_a_trigger(open_member):
    trigger = """CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN DELETE FROM item WHERE id = 2; RETURN NEW; END $$;
        CREATE TRIGGER t BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION purge()"""
    member = open_member(PARTITIONED_SCHEMA + trigger, ITEM_SHARE)
    assert member.get_refusal("UPDATE item SET id = 11 WHERE id = 1").code == "uncaptured_effect"


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
@pytest.mark.parametrize(
    ("body", "key", "expected_code"),
    [
        ("UPDATE item SET cost = 0 WHERE id = 4", 3, "unique_violation"),
        ("DELETE FROM item WHERE id = 4", 5, None),
    ],
)
def test_trigger_neither_hides_nor_imitates_a_replaced_row(open_member, body, key, expected_code):
    schema = f"""CREATE TABLE item (id INTEGER PRIMARY KEY ON CONFLICT REPLACE, pooled boolean, cost int);
        INSERT INTO item VALUES (3, false, 30), (4, false, 40);
        CREATE TRIGGER t BEFORE INSERT ON item BEGIN {body}; END"""
    member = open_member(schema, define_share("g.t", "id", "SELECT id FROM item WHERE pooled"))
    refusal = member.run_incoming(("g", [("t", (key,), None, (key,))])).steps[0].refusal
    assert (refusal and refusal.code) == expected_code
