"""A Datalog putback stores exact values in the right rows, and its constraints see every column type."""

import pytest

from dejima.model.changes import create_key_update_marker
from tests.engine.test_datalog import commit_changes, define_rules

RIDE_RULES = """source ride('REF':int, 'CAB':string). view v('REF':int, 'CAB':string).
    v(R, C) :- ride(R, C).
    +ride(R, C) :- v(R, C), not ride(R, C).
    -ride(R, C) :- ride(R, C), not v(R, C)."""
ITEM_RULES = """source item('ID':int). view v('ID':int).
    v(I) :- item(I). +item(I) :- v(I), not item(I). -item(I) :- item(I), not v(I)."""
ITEM_SCHEMA = "CREATE TABLE item (id BIGINT PRIMARY KEY);"

on_postgresql = pytest.mark.parametrize("database_url", ["postgresql"], indirect=True)


@pytest.fixture(params=[("cab", "ref"), ("ref", "cab")], ids="-".join)
def ride_member(request, open_member, tmp_path):
    """The parameter is the order in which the unique indexes are created."""
    schema = "CREATE TABLE ride (ref BIGINT NOT NULL, cab TEXT, card TEXT);"
    schema += "".join(f"CREATE UNIQUE INDEX i{i} ON ride ({name});" for i, name in enumerate(request.param))
    schema += "INSERT INTO ride VALUES (1, 'X', 'one'), (2, 'Y', 'two')"
    return open_member(schema, define_rules(tmp_path, "ref, cab:text", RIDE_RULES, key=["ref"]))


def select_rides(member):
    return member.select_rows("SELECT * FROM ride ORDER BY ref")


def test_moved_unique_value_leaves_private_columns(ride_member):
    commit_changes(ride_member, ("t", (1,), (1, "X"), (1, "Z")), ("t", (2,), (2, "Y"), (2, "X")))
    assert select_rides(ride_member) == [(1, "Z", "one"), (2, "X", "two")]


def test_new_row_does_not_inherit_private_columns(ride_member):
    commit_changes(ride_member, ("t", (1,), (1, "X"), None), ("t", (3,), None, (3, "X")))
    assert select_rides(ride_member) == [(2, "Y", "two"), (3, "X", None)]


def test_key_update_keeps_private_columns(ride_member):
    marker = create_key_update_marker("t", (1,), (3,))
    commit_changes(ride_member, ("t", (1,), (1, "X"), None), ("t", (3,), None, (3, "X")), marker)
    assert select_rides(ride_member) == [(2, "Y", "two"), (3, "X", "one")]


@pytest.mark.parametrize(
    ("changes", "key_updates", "expected"),
    [
        (
            [((1, "X"), (2, "X")), ((2, "Y"), None), (None, (1, "Z"))],
            ["XZ", "YX"],
            [(1, "Z", "one"), (2, "X", "two")],
        ),
        (
            [((1, "X"), (3, "X")), (None, (1, "Z"))],
            ["XZ"],
            [(1, "Z", "one"), (2, "Y", "two"), (3, "X", None)],
        ),
        ([((1, "X"), (2, "X")), ((2, "Y"), None)], ["YX"], [(2, "X", "two")]),
    ],
    ids=["updated", "inserted", "deleted"],
)
def test_shared_key_passes_to_another_row(open_member, tmp_path, changes, key_updates, expected):
    schema = "CREATE TABLE ride (ref BIGINT PRIMARY KEY, cab TEXT NOT NULL UNIQUE, card TEXT);"
    schema += "INSERT INTO ride VALUES (1, 'X', 'one'), (2, 'Y', 'two')"
    member = open_member(schema, define_rules(tmp_path, "ref, cab:text", RIDE_RULES, key=["cab"]))
    commit_changes(
        member,
        *(("t", (old or new)[1:], old, new) for old, new in changes),
        *(create_key_update_marker("t", (old,), (new,)) for old, new in key_updates),
    )
    assert select_rides(member) == expected


@pytest.mark.parametrize(
    ("definition", "type_name", "values"),
    [
        ("TEXT", "string", ("X", "Y", "Z")),
        ("TEXT NOT NULL", "string", ("X", "Y", "Z")),
        ("DATE NOT NULL", "string", ("2030-01-01", "2030-01-02", "2030-01-03")),
        ("SMALLINT NOT NULL CHECK (cab > 0)", "int", (7, 8, 9)),
    ],
)
def test_unique_values_rotate(open_member, tmp_path, definition, type_name, values):
    schema = f"CREATE TABLE ride (ref BIGINT PRIMARY KEY, cab {definition} UNIQUE, card BIGINT);"
    schema += "".join(f"INSERT INTO ride VALUES ({i}, {value!r}, {i});" for i, value in enumerate(values))
    columns = "ref, cab" if type_name == "int" else "ref, cab:text"
    share = define_rules(tmp_path, columns, RIDE_RULES.replace("string", type_name), key=["ref"])
    member = open_member(schema, share)
    commit_changes(member, *(("t", (i,), (i, values[i]), (i, values[i - 1])) for i in range(3)))
    assert select_rides(member) == [(i, values[i - 1], i) for i in range(3)]


@on_postgresql
@pytest.mark.parametrize(
    ("column_type", "type_name", "exact", "inexact"),
    [
        ("char(3)", "string", "'to'", "'north'"),
        ("varchar(3)[]", "string", "'{top}'", "'{north}'"),
        ("bit(2)", "string", "'10'", "'101'"),
        ("date", "string", "'2030-01-01'", "'2030-01-01 10:00'"),
        ("timestamptz(0)", "string", "'2030-01-01T10:00Z'", "'2030-01-01T10:00:00.6Z'"),
        ("numeric(5,1)", "string", "'1.50'", "'1.26'"),
        ("numeric(5,1)", "real", "1.2", "1.26"),
        ("real", "real", "1.26", "1.123456789"),
        ("integer", "real", "2.0", "1.5"),
        ("double precision", "int", "3", "9007199254740993"),
    ],
)
def test_private_value_is_never_shortened(open_member, tmp_path, column_type, type_name, exact, inexact):
    rules = f"""{ITEM_RULES} source ledger('ID':int, 'VALUE':{type_name}).
        +ledger(1, {exact}) :- +item(1). +ledger(2, {inexact}) :- +item(2)."""
    schema = f"{ITEM_SCHEMA} CREATE TABLE ledger (id BIGINT PRIMARY KEY, value {column_type})"
    member = open_member(schema, define_rules(tmp_path, "id", rules))
    commit_changes(member, ("t", (1,), None, (1,)))
    assert member.select_rows(f"SELECT id FROM ledger WHERE value = CAST({exact} AS {column_type})") == [(1,)]
    assert member.run_incoming(("g", [("t", (2,), None, (2,))])).steps[0].refusal.status == "rejected"


@on_postgresql
@pytest.mark.parametrize(
    ("column_type", "value", "other_value"),
    [
        ("timestamptz", "2030-01-01 10:00:00.5+00", "2030-01-01 11:00:00+00"),
        ("char(8)", "AB12", "AB13"),
        ("inet", "10.0.0.1", "10.0.0.2"),
        ("boolean", "true", "false"),
        ("numeric", "12", "12.5"),
        ("bytea", "ab", "ac"),
    ],
)
def test_constraint_joins_on_any_string_column(open_member, tmp_path, column_type, value, other_value):
    rules = f"""{ITEM_RULES} source slot('ID':int, 'VALUE':string).
        _|_ :- slot(I, V), slot(J, V), I <> J."""
    schema = f"{ITEM_SCHEMA} CREATE TABLE slot (id BIGINT PRIMARY KEY, value {column_type})"
    member = open_member(schema, define_rules(tmp_path, "id", rules))
    member.commit_statements(f"INSERT INTO slot VALUES (1, '{value}'), (2, '{other_value}'), (3, NULL)")
    assert member.get_refusal(f"INSERT INTO slot VALUES (4, '{value}')").code == "rule_rejected"
    assert member.get_refusal(f"UPDATE slot SET value = '{value}' WHERE id = 2").code == "rule_rejected"


def test_booleans_and_numbers_are_different_constants(open_member, tmp_path):
    rules = """source cab('ID':int, 'POOLED':bool, 'SEATS':int, 'BUSY':bool, 'FARE':int). view v('ID':int).
        v(I) :- cab(I, _, _, _, _). +cab(I, true, 1, false, 0) :- v(I), not cab(I, _, _, _, _)."""
    schema = "CREATE TABLE cab (id BIGINT PRIMARY KEY, pooled BOOLEAN, seats INT, busy BOOLEAN, fare INT)"
    member = open_member(schema, define_rules(tmp_path, "id", rules))
    commit_changes(member, ("t", (1,), None, (1,)))
    assert member.select_rows("SELECT * FROM cab") == [(1, True, 1, False, 0)]


@pytest.mark.parametrize(
    ("condition", "row", "is_shown"),
    [
        ("S / D >= 0", "4, 0", False),
        ("S / 0 >= D", "4, 1", False),
        ("S * D > 0", "100000, 100000", True),
        ("S / D = 3", "7, 2", True),
    ],
)
def test_get_uses_datalog_arithmetic(open_member, tmp_path, condition, row, is_shown):
    rules = f"""source cab('ID':int, 'S':int, 'D':int). view v('ID':int).
        v(I) :- cab(I, S, D), {condition}. -cab(I, S, D) :- cab(I, S, D), {condition}, not v(I)."""
    schema = "CREATE TABLE cab (id BIGINT PRIMARY KEY, s INTEGER, d INTEGER)"
    member = open_member(schema, define_rules(tmp_path, "id", rules))
    assert bool(member.commit_statements(f"INSERT INTO cab VALUES (1, {row})").changes) == is_shown


@on_postgresql
@pytest.mark.parametrize("column_type", ["integer", "numeric(3,0)"])
def test_lookup_accepts_a_value_outside_the_column_range(open_member, tmp_path, column_type):
    rules = f"{ITEM_RULES} source blocked('ID':int). _|_ :- v(I), blocked(I)."
    schema = f"{ITEM_SCHEMA} CREATE TABLE blocked (id {column_type} PRIMARY KEY)"
    member = open_member(schema, define_rules(tmp_path, "id", rules))
    commit_changes(member, ("t", (2**40,), None, (2**40,)))
    assert member.select_rows("SELECT id FROM item") == [(2**40,)]
