"""Every change of another member meets the `reject` rules, and each trigger once."""

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import RejectRule
from dejima.engine.interface import Step
from dejima.rules.putbacks.triggers import Volatility
from tests.support.members import define_share, submit_statements

RIDE_SCHEMA = """CREATE TABLE ride (id int PRIMARY KEY, fare int, note text);
INSERT INTO ride VALUES (1, 800, 'x'), (2, 900, 'y');"""
RIDE_VIEW = "SELECT id, fare FROM ride"
ON_SQLITE = pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)


@pytest.mark.parametrize("timing", ["after", "before"])
@pytest.mark.parametrize("rule_group", ["g", "h"])
@pytest.mark.parametrize(
    ("sql", "expected_code"),
    [
        ("UPDATE ride SET id = 3, fare = 1 WHERE id = 1", "rule_rejected"),
        (
            "UPDATE ride SET id = 0 WHERE id = 1; UPDATE ride SET id = 1, fare = 850 WHERE id = 2",
            "rule_rejected",
        ),
        ("UPDATE ride SET id = 3 WHERE id = 2; UPDATE ride SET id = 2 WHERE id = 1", None),
    ],
)
def test_rule_sees_both_rows_of_a_key_update(open_member, timing, rule_group, sql, expected_code):
    rule = RejectRule("new.fare < old.fare", "reduced", timing=timing)
    origin = open_member(RIDE_SCHEMA, define_share("g.t", "id, fare", RIDE_VIEW), url=MEMORY_URL)
    shares = [
        define_share(f"{group}.t", "id, fare", RIDE_VIEW, reject=(rule,) * (group == rule_group))
        for group in "gh"
    ]
    refusal = submit_statements(origin, open_member(RIDE_SCHEMA, *shares), *sql.split(";"))
    assert (refusal and refusal.code) == expected_code


@ON_SQLITE
@pytest.mark.parametrize(
    ("table", "other_name", "other_view"),
    [
        ("price", "g.u", "SELECT ride.id, price.fare FROM ride JOIN price ON price.id = ride.id"),
        ("price", "h.u", "SELECT ride.id, price.fare FROM ride JOIN price ON price.id = ride.id"),
        ("ride", "g.u", "SELECT id + 100 AS id, fare FROM ride"),
        ("ride", "h.u", "SELECT id + 100 AS id, fare FROM ride"),
    ],
)
def test_change_of_another_row_is_a_side_effect(open_member, table, other_name, other_view):
    schema = f"""{RIDE_SCHEMA} CREATE TABLE price (id int PRIMARY KEY, fare int);
        INSERT INTO price VALUES (1, 800), (2, 900);
        CREATE TRIGGER t AFTER UPDATE OF fare ON {table} WHEN NEW.id = 1
        BEGIN UPDATE {table} SET fare = 0 WHERE id = 2; END;"""
    view = other_view if table == "price" else RIDE_VIEW
    member = open_member(
        schema, define_share("g.t", "id, fare", view), define_share(other_name, "id, fare", other_view)
    )
    step = Step(incoming=[("g", [("t", (1,), (1, 800), (1, 801))])], origin="other")
    [result] = member.run_steps([step]).steps
    keys = {f"{effect.group}.{effect.table}": list(keys) for effect, keys in result.side_effects.items()}
    assert keys == {"g.t": [(2,)], other_name: [(2,) if table == "price" else (102,)]}


@ON_SQLITE
@pytest.mark.parametrize(
    "condition",
    [
        "EXISTS (SELECT 1 FROM closure WHERE at IN (new.pickup_at, new.dropoff_at))",
        "NOT EXISTS (SELECT 1 FROM closure WHERE at NOT IN (new.pickup_at, '2000-01-01'))",
        "EXISTS (SELECT 1 FROM closure WHERE at = (SELECT new.pickup_at))",
        "EXISTS (SELECT 1 FROM closure WHERE at = (SELECT max(new.pickup_at, new.pickup_at) AS last))",
        "EXISTS (WITH r AS (SELECT new.pickup_at AS p) SELECT 1 FROM closure, r WHERE at = r.p)",
        "EXISTS (WITH r (p) AS (VALUES (new.pickup_at)) SELECT 1 FROM closure, r WHERE at = p)",
        "EXISTS (SELECT 1 FROM closure JOIN (SELECT new.pickup_at AS p) ON at IN (p, NULL))",
    ],
)
def test_timestamps_compare_as_instants(open_member, condition):
    schema = """CREATE TABLE ride (id int PRIMARY KEY, pickup_at text, dropoff_at text);
        CREATE TABLE closure (at text); INSERT INTO closure VALUES ('2027-01-09 10:00:00');"""
    arguments = "g.t", "id, pickup_at:timestamp, dropoff_at:timestamp", "SELECT * FROM ride"
    origin = open_member(schema, define_share(*arguments), url=MEMORY_URL)
    receiver = open_member(schema, define_share(*arguments, reject=(RejectRule(condition, "closed"),)))
    sql = "INSERT INTO ride VALUES ({0}, '2027-01-09 {0}:00:00', '2027-01-09 12:00:00')"
    assert submit_statements(origin, receiver, sql.format(11)) is None
    assert submit_statements(origin, receiver, sql.format(10)).message == "closed"


@ON_SQLITE
@pytest.mark.parametrize(
    ("before", "after", "expected_rows"),
    [((1, 800, "x"), (1, 5, "z"), [("update", 5, "z")]), (None, (3, 5, "z"), [("insert", 5, "z")])],
)
def test_narrow_view_of_a_change_does_not_fire_triggers_again(open_member, before, after, expected_rows):
    schema = RIDE_SCHEMA + "CREATE TABLE audit (event text, fare int, note text);"
    for event in ("insert", "update"):
        schema += f"""CREATE TRIGGER on_{event} AFTER {event} ON ride
            BEGIN INSERT INTO audit VALUES ('{event}', NEW.fare, NEW.note); END;"""
    member = open_member(
        schema,
        define_share("g.t", "id, fare", RIDE_VIEW),
        define_share("h.t", "id, fare, note:text", "SELECT * FROM ride"),
    )
    narrow, wide = ("t", after[:1], before and before[:2], after[:2]), ("t", after[:1], before, after)
    member.apply_trial(member.run_incoming(("g", [narrow]), ("h", [wide])))
    assert member.select_rows("SELECT * FROM audit") == expected_rows


@ON_SQLITE
@pytest.mark.parametrize(
    ("default", "body"),
    [
        ("DEFAULT CURRENT_TIMESTAMP", "UPDATE ride SET at = '2027-01-09 08:00:00' WHERE id = NEW.id"),
        ("", "UPDATE other SET at = CURRENT_TIMESTAMP"),
        ("", "DELETE FROM other WHERE NEW.at = CURRENT_TIMESTAMP"),
    ],
)
def test_column_that_nothing_sets_to_the_time_is_not_generated(open_member, default, body):
    schema = f"""CREATE TABLE ride (id int PRIMARY KEY, at text {default}); CREATE TABLE other (at text);
        CREATE TRIGGER t AFTER UPDATE ON ride BEGIN {body}; END"""
    share = define_share("g.t", "id, at:timestamp", "SELECT * FROM ride", amends=("at",))
    volatility = open_member(schema, share).database.views["g_t"].volatile_columns.get(1, Volatility.NONE)
    assert Volatility.GENERATED not in volatility


@ON_SQLITE
def test_key_update_of_another_row_is_a_side_effect(open_member):
    trigger = """CREATE TRIGGER t AFTER UPDATE OF fare ON ride WHEN NEW.id = 1
        BEGIN UPDATE ride SET id = 52, fare = -5 WHERE id = 2; END"""
    member = open_member(RIDE_SCHEMA + trigger, define_share("g.t", "id, fare", RIDE_VIEW))
    step = Step(incoming=[("g", [("t", (1,), (1, 800), (1, 801))])], origin="other")
    [result] = member.run_steps([step]).steps
    assert [sorted(keys) for keys in result.side_effects.values()] == [[(2,), (52,)]]
