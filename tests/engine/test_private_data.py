"""A putback changes only what the shared change requires."""

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import RejectRule
from dejima.rules.putbacks.triggers import find_overwritten_columns
from tests.support.members import define_share, submit_statements

ITEM_SCHEMA = (
    "CREATE TABLE item (id integer PRIMARY KEY, note text); INSERT INTO item VALUES (1, 'x'), (2, 'y');"
)
REPAIR_SCHEMA = """CREATE TABLE item (id integer PRIMARY KEY, note text, cost int);
CREATE TABLE repair (id int PRIMARY KEY, item_id int REFERENCES item ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO item VALUES (1, 'x', 50), (2, 'y', 60); INSERT INTO repair VALUES (10, 1), (20, 2);"""
REPAIR_QUERY = "SELECT item.id, note, cost FROM repair JOIN item ON item.id = item_id ORDER BY repair.id"
ITEM_VIEW = "SELECT id, note FROM item"
UPSERT = "INSERT INTO item VALUES (new.id, new.parent, 0) ON CONFLICT (id) DO UPDATE SET parent = new.parent"
WRITTEN_DELETE = "DELETE FROM item WHERE id = old.id"


@pytest.fixture
def open_pair(open_member):
    """A function that returns an origin and a receiver. Only the receiver's share has `options`."""

    def open_members(schemas, columns, view, **options):
        origin = open_member(schemas[0], define_share("g.t", columns, view), url=MEMORY_URL)
        return origin, open_member(schemas[-1], define_share("g.t", columns, view, **options))

    return open_members


def test_update_assigns_only_changed_columns(open_pair, database_url):
    schema = """CREATE TABLE item (id integer PRIMARY KEY, at timestamptz, tags json, note text);
        INSERT INTO item VALUES (1, '2026-03-01 09:00:00Z', '{"b": 1,  "a": 2}', NULL);"""
    trigger = "CREATE TRIGGER guard BEFORE UPDATE OF at ON item BEGIN SELECT RAISE(ABORT, 'at'); END"
    if database_url.startswith("postgresql"):
        trigger = """CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'at'; END $$;
            CREATE TRIGGER guard BEFORE UPDATE OF at ON item FOR EACH ROW EXECUTE FUNCTION fail()"""
    origin, receiver = open_pair(
        [schema, schema + trigger], "id, at:timestamp, tags:json, note:text", "SELECT * FROM item"
    )
    [before] = receiver.select_rows("SELECT * FROM item")
    assert submit_statements(origin, receiver, "UPDATE item SET note = 'x'") is None
    assert receiver.select_rows("SELECT * FROM item") == [(*before[:3], "x")]
    assert submit_statements(origin, receiver, "UPDATE item SET at = NULL") is not None


@pytest.mark.parametrize(
    "on_update",
    [
        None,
        UPSERT,
    ],
)
@pytest.mark.parametrize("new_parent", [1, 5])
def test_deletion_does_not_cascade_to_a_reparented_row(open_pair, on_update, new_parent):
    schema = """CREATE TABLE item (
        id int PRIMARY KEY, parent int REFERENCES item ON DELETE CASCADE, cost int);
        INSERT INTO item VALUES (1, NULL, 1), (2, 1, 2), (3, 2, 3), (4, 3, 4);"""
    origin, receiver = open_pair([schema], "id, parent", "SELECT id, parent FROM item", on_update=on_update)
    statements = [
        "INSERT INTO item VALUES (5, 1, NULL)",
        f"UPDATE item SET parent = {new_parent} WHERE id = 3",
    ]
    assert submit_statements(origin, receiver, *statements, "DELETE FROM item WHERE id = 2") is None
    expected_rows = [(1, None, 1), (3, new_parent, 3), (4, 3, 4), (5, 1, None)]
    assert receiver.select_rows("SELECT * FROM item ORDER BY id") == expected_rows


@pytest.mark.parametrize("view", [ITEM_VIEW, f"{ITEM_VIEW} WHERE id >= (SELECT 0)"])
@pytest.mark.parametrize(
    ("sql", "expected_rows"),
    [
        ("UPDATE item SET id = 3 WHERE id = 1", [(3, "x", 50), (2, "y", 60)]),
        ("UPDATE item SET id = id + 10, note = 'z'", [(11, "z", 50), (12, "z", 60)]),
        ("UPDATE item SET id = id - 1", [(0, "x", 50), (1, "y", 60)]),
        ("UPDATE item SET id = id - 1, note = 'x'", [(0, "x", 50), (1, "x", 60)]),
        ("UPDATE item SET id = -id; UPDATE item SET id = 1 - id", [(2, "x", 50), (3, "y", 60)]),
        ("DELETE FROM item WHERE id = 1; UPDATE item SET id = 1", [(1, "y", 60)]),
        ("UPDATE g_t SET id = 3 WHERE id = 1", [(3, "x", 50), (2, "y", 60)]),
    ],
)
def test_key_update_keeps_private_columns_and_rows(open_pair, view, sql, expected_rows):
    origin, receiver = open_pair(
        [ITEM_SCHEMA, REPAIR_SCHEMA], "id, note:text", view, policy={"delete": "remove"}
    )
    assert submit_statements(origin, receiver, *sql.split(";")) is None
    assert receiver.select_rows(REPAIR_QUERY) == expected_rows


def test_exchange_of_keys_does_not_exchange_private_data(open_pair):
    origin, receiver = open_pair([ITEM_SCHEMA, REPAIR_SCHEMA], "id, note:text", ITEM_VIEW)
    statements = ["UPDATE item SET id = -id", "UPDATE item SET id = id + 3"]
    assert submit_statements(origin, receiver, *statements).code == "unique_violation"


def test_deletion_and_unrelated_insertion_are_no_key_update(open_pair):
    origin, receiver = open_pair([ITEM_SCHEMA, REPAIR_SCHEMA], "id, note:text", ITEM_VIEW)
    statements = ["DELETE FROM item WHERE id = 1", "INSERT INTO item VALUES (3, 'x')"]
    assert submit_statements(origin, receiver, *statements) is None
    assert receiver.select_rows(REPAIR_QUERY) == [(2, "y", 60)]


@pytest.mark.parametrize(
    ("options", "offset", "expected_code"),
    [
        ({"on_delete": WRITTEN_DELETE}, 10, "putback_rejected"),
        ({"on_delete": WRITTEN_DELETE}, -1, "putback_rejected"),
        ({"on_delete": WRITTEN_DELETE, "policy": {"key_update": "replace"}}, 10, None),
    ],
)
def test_key_update_that_would_lose_private_data_needs_a_policy(open_pair, options, offset, expected_code):
    origin, receiver = open_pair([ITEM_SCHEMA, REPAIR_SCHEMA], "id, note:text", ITEM_VIEW, **options)
    refusal = submit_statements(origin, receiver, f"UPDATE item SET id = id + {offset}")
    assert (refusal and refusal.code) == expected_code


def test_relay_that_replaces_a_row_passes_the_key_update_on(open_member):
    origin = open_member(ITEM_SCHEMA, define_share("g.t", "id, note:text", ITEM_VIEW), url=MEMORY_URL)
    shares = [
        define_share(f"{group}.t", "id, note:text", ITEM_VIEW, on_delete=WRITTEN_DELETE) for group in "gh"
    ]
    relay = open_member(ITEM_SCHEMA, *shares, url=MEMORY_URL)
    receiver = open_member(REPAIR_SCHEMA, define_share("h.t", "id, note:text", ITEM_VIEW))
    [step] = origin.run_statements("UPDATE item SET id = 3 WHERE id = 1").steps
    [step] = relay.run_incoming(*step.changes.items()).steps
    assert receiver.run_incoming(("h", step.changes["h"])).steps[0].refusal.code == "putback_rejected"


@pytest.mark.parametrize("constraint", ["UNIQUE", "NOT NULL UNIQUE CHECK (driver > 0)"])
def test_unique_values_can_be_rotated(open_pair, constraint):
    schema = """CREATE TABLE item (id int PRIMARY KEY, driver int {});
        INSERT INTO item VALUES (1, 1), (2, 2), (3, 3)"""
    origin, receiver = open_pair(
        [schema.format(""), schema.format(constraint)], "id, driver", "SELECT * FROM item"
    )
    assert submit_statements(origin, receiver, "UPDATE item SET driver = driver % 3 + 1") is None
    assert receiver.select_rows("SELECT * FROM item ORDER BY id") == [(1, 2), (2, 3), (3, 1)]
    assert submit_statements(origin, receiver, "UPDATE item SET driver = 1").code == "unique_violation"


@pytest.mark.parametrize("rule_group", ["g", "h"])
def test_precondition_reads_the_state_before_the_putbacks(open_member, rule_group):
    schema = """CREATE TABLE ride (id int PRIMARY KEY, vehicle_id int);
        CREATE TABLE vehicle (id int PRIMARY KEY, is_busy int); INSERT INTO vehicle VALUES (1, 0), (2, 1);"""
    on_insert = """INSERT INTO ride VALUES (new.id, new.vehicle_id);
        UPDATE vehicle SET is_busy = 1 WHERE id = new.vehicle_id"""
    rule = RejectRule("(SELECT is_busy FROM vehicle WHERE id = new.vehicle_id) = 1", "busy", timing="before")
    shares = [
        define_share(
            f"{group}.t",
            "id, vehicle_id",
            "SELECT * FROM ride",
            on_insert=on_insert,
            reject=(rule,) * (group == rule_group),
        )
        for group in "gh"
    ]
    member = open_member(schema, *shares)
    [free], [busy] = (member.run_incoming(("g", [("t", (7,), None, (7, key))])).steps for key in (1, 2))
    assert (len(free.operations), busy.refusal.message) == (2, "busy")


def test_batch_of_putbacks_is_repeated_in_an_order_that_satisfies_a_constraint(open_pair):
    schema = "CREATE TABLE item (id int PRIMARY KEY, driver int {})"
    origin, receiver = open_pair(
        [schema.format(""), schema.format("UNIQUE")], "id, driver", "SELECT * FROM item"
    )
    insert = f"INSERT INTO item VALUES {', '.join(f'({key}, {key})' for key in range(20))}"
    for sql in (insert, *(f"UPDATE item SET driver = driver + {offset}" for offset in (100, 100, 1))):
        assert submit_statements(origin, receiver, sql) is None
    assert submit_statements(origin, receiver, "UPDATE item SET driver = id % 19").code == "unique_violation"
    assert receiver.select_rows("SELECT * FROM item ORDER BY id") == [(key, key + 201) for key in range(20)]


@pytest.mark.parametrize(
    ("column", "value", "expected"),
    [
        ("at", "CURRENT_TIMESTAMP", [("item", "at")]),
        ("at", "coalesce(NEW.at, CURRENT_TIMESTAMP)", []),
        ("private_at", "CURRENT_TIMESTAMP", []),
    ],
)
def test_trigger_that_overwrites_a_shared_column_is_found(open_member, database_url, column, value, expected):
    trigger = f"CREATE TRIGGER t AFTER UPDATE ON item BEGIN UPDATE item SET {column} = {value}; END"
    if database_url.startswith("postgresql"):
        trigger = f"""CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.{column} := {value}; RETURN NEW; END $$;
            CREATE TRIGGER t BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION touch()"""
    schema = f"CREATE TABLE item (id int PRIMARY KEY, at timestamptz, private_at timestamptz); {trigger}"
    database = open_member(
        schema, define_share("g.t", "id, at:timestamp", "SELECT id, at FROM item")
    ).database
    assert (
        list(find_overwritten_columns(database.views["g_t"].plan, database.executor.backend.catalog))
        == expected
    )


@pytest.mark.parametrize(
    ("shared_type", "sql_type", "value"),
    [
        ("text", "text", """'é"\\' || id"""),
        ("json", "jsonb", "json_object('id', id, 'list', json('[1.50, null]'))"),
        ("decimal", "numeric", "id + 0.25"),
        ("timestamp", "timestamptz", "datetime(id, 'unixepoch')"),
        ("boolean", "boolean", "id % 2"),
        ("bytes", "bytea", "x'00ff'"),
        ("float", "float8", "9e999"),
    ],
)
def test_batch_of_putbacks_stores_exact_values(open_pair, shared_type, sql_type, value):
    schema = f"CREATE TABLE item (id int PRIMARY KEY, value {sql_type})"
    origin, receiver = open_pair([schema], f"id, value:{shared_type}", "SELECT * FROM item")
    for sql in (
        f"INSERT INTO item SELECT id, {value} FROM (SELECT key AS id FROM json_each('{[0] * 10}'))",
        "UPDATE item SET value = NULL",
        f"UPDATE item SET value = {value}",
        "DELETE FROM item WHERE id > 0",
    ):
        assert submit_statements(origin, receiver, sql) is None
        assert sorted(receiver.database.scan_shared_table("g", "t")) == sorted(
            origin.database.scan_shared_table("g", "t")
        )
