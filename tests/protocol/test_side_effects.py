"""A `reject` rule sees which member's trigger or putback added a change to another member's write."""

from itertools import product

import pytest

from dejima.config.model import RejectRule, Settings, Share
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from tests.protocol.scenarios import create_rule_scenario
from tests.protocol.test_amendments import (
    COLUMNS,
    TOPOLOGIES,
    create_scenario,
    define_amender,
    define_peer,
    define_rejecter,
    read_common_rows,
    run_write,
)

FORBIDDEN_CHANGE = "dejima_origin() = 'b' AND new.value IS NOT old.value"
OTHER_UPDATE = "UPDATE entry SET value = 1 WHERE id = 2"


def define_trigger(statement):
    """The note 7 runs `statement`, and the note 8 a permitted change of another row."""
    return f"""
        CREATE TRIGGER forbidden AFTER UPDATE ON entry WHEN new.note = 7 BEGIN {statement}; END;
        CREATE TRIGGER permitted AFTER UPDATE ON entry WHEN new.note = 8
        BEGIN UPDATE entry SET stamp = 1 WHERE id = 2; END;"""


def check_outcomes(scenario, rejecter):
    error = run_write(scenario, "UPDATE entry SET note = 7 WHERE id <> 2").error
    assert error and (error.code, error.peer) == ("rule_rejected", rejecter)
    assert run_write(scenario, "UPDATE entry SET note = 8, value = 60 WHERE id <> 2").error is None
    assert read_common_rows(scenario, "SELECT value, stamp FROM entry WHERE id = 2") == [(50, 1)]


@pytest.mark.parametrize(
    ("topology", "member", "timing"), list(product([*TOPOLOGIES, "ab bd dc"], "ac", ["after", "before"]))
)
def test_rule_sees_the_member_whose_trigger_changes_another_row(topology, member, timing):
    rule = define_rejecter(FORBIDDEN_CHANGE, timing)
    check_outcomes(
        create_scenario(topology, b=define_peer(define_trigger(OTHER_UPDATE)), **{member: rule}), member
    )


@pytest.mark.parametrize("member", "ac")
@pytest.mark.parametrize("settings", [None, Settings(large_transaction_rows=1, chunk_rows=1)])
@pytest.mark.parametrize(
    "statement",
    [OTHER_UPDATE, "DELETE FROM entry WHERE id = 2", "INSERT INTO entry VALUES (new.id + 10, 1, 0, 0)"],
)
def test_author_passes_a_member_that_converts_keys(statement, settings, member):
    views = {(name, "dc"): "SELECT id + 1000 AS id, value, note, stamp FROM entry" for name in "dc"}
    peers = {"b": define_peer(define_trigger(statement)), member: define_rejecter(FORBIDDEN_CHANGE)}
    check_outcomes(create_scenario("ab bd dc", settings, views, **peers), member)


def test_side_effect_of_an_amended_write_has_its_author():
    amender = define_amender(define_trigger(OTHER_UPDATE), stamp="new.note")
    check_outcomes(create_scenario("ab bd dc", b=amender, c=define_rejecter(FORBIDDEN_CHANGE)), "c")


def test_side_effect_past_the_key_limit_has_its_author(monkeypatch):
    monkeypatch.setattr("dejima.model.changes.MAX_SIDE_EFFECT_KEY_COUNT", 0)
    peers = {"b": define_peer(define_trigger(OTHER_UPDATE)), "c": define_rejecter(FORBIDDEN_CHANGE)}
    check_outcomes(create_scenario("ab bd dc", **peers), "c")


def test_every_rule_of_the_origin_sees_a_side_effect_but_not_its_own_write():
    putback = f"""UPDATE entry SET value = new.value, note = new.note WHERE id = old.id;
        {OTHER_UPDATE} AND new.note = 7; UPDATE entry SET stamp = 1 WHERE id = 2"""
    peers = {"a": define_rejecter("new.value <> old.value"), "b": define_peer(on_update=putback)}
    check_outcomes(create_scenario("ac cb", **peers), "a")


@pytest.mark.parametrize("table", ["entry", "other"])
@pytest.mark.parametrize(("uses_trigger", "status"), [(True, Status.REJECTED), (False, Status.COMMITTED)])
def test_only_a_putback_translates_a_write_for_another_group(table, uses_trigger, status):
    schema = "".join(
        f"""CREATE TABLE {name} (id INTEGER PRIMARY KEY, value INTEGER, fare INTEGER);
        INSERT INTO {name} VALUES (1, 0, 0);"""
        for name in ("entry", "other")
    )
    update = f"UPDATE {table} SET fare = new.value WHERE id = new.id;"
    trigger = f"CREATE TRIGGER set_fare AFTER UPDATE OF value ON entry BEGIN {update} END"
    putback = "UPDATE entry SET value = new.value WHERE id = new.id;" + ("" if uses_trigger else update)
    values = Share("ab", "entry", "SELECT id, value FROM entry", on_update=putback)
    fares = f"SELECT id, fare AS value FROM {table}"
    scenario = create_rule_scenario(
        a=(schema, values),
        b=(schema + (trigger if uses_trigger else ""), values, Share("bc", "entry", fares)),
        c=(schema, Share("bc", "entry", fares, reject=(RejectRule(FORBIDDEN_CHANGE, "refused"),))),
    )
    assert run_write(scenario, "UPDATE entry SET value = 5").status is status


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_relayed_write_has_no_side_effect(topology):
    scenario = create_scenario(topology, c=define_rejecter("dejima_origin() <> 'a'"))
    for sql in (OTHER_UPDATE, "UPDATE entry SET id = 9 WHERE id = 1", "DELETE FROM entry"):
        assert run_write(scenario, sql).error is None
    assert not any(delta.side_effects for delta in scenario.list_messages(Delta))


@pytest.mark.parametrize("author", "abd")
@pytest.mark.parametrize("sender", "abd")
def test_column_that_combines_the_changes_of_several_members_has_each_as_author(sender, author):
    group, options = f"{sender}c", {"on_insert": "reject", "on_update": "reject", "on_delete": "reject"}
    members = {"a": define_peer(), "b": define_amender(note="2"), "d": define_amender(stamp="4")}
    peers = {
        name: [schema, Share("abd", "entry", "SELECT * FROM entry", **rules)]
        for name, (schema, rules) in members.items()
    }
    view = "SELECT id, value + note + stamp AS value, 0 AS note, 0 AS stamp FROM entry"
    peers[sender].append(Share(group, "entry", view, **options))
    schema, rules = define_rejecter(f"dejima_origin() = '{author}' AND new.value <> old.value")
    peers["c"] = [schema, Share(group, "entry", "SELECT * FROM entry", **rules)]
    error = run_write(create_rule_scenario(None, COLUMNS, **peers), OTHER_UPDATE).error
    assert error and error.code == "rule_rejected"


@pytest.mark.parametrize("group", ["ac", "bc"])
@pytest.mark.parametrize(
    ("view_filter", "condition", "sql"),
    [
        ("note = 0", "dejima_origin() = 'b' AND new.id IS NULL", OTHER_UPDATE),
        (
            "note = 9 OR id < 4",
            "dejima_origin() = 'a' AND new.value = 1",
            "INSERT INTO entry VALUES (4, 1, 0, 0)",
        ),
    ],
)
def test_amendment_that_decides_whether_a_view_shows_a_row_hides_no_author(
    group, view_filter, condition, sql
):
    views = {(group[0], group): f"SELECT * FROM entry WHERE {view_filter}"}
    scenario = create_scenario(
        f"ab {group}", None, views, b=define_amender(note="9"), c=define_rejecter(condition)
    )
    error = run_write(scenario, sql).error
    assert error and error.code == "rule_rejected"


@pytest.mark.parametrize("topology", [*TOPOLOGIES, "ab bd dc"])
def test_value_that_an_amender_adds_to_an_inserted_row_is_not_the_origins(topology):
    rule = define_rejecter("dejima_origin() = 'a' AND new.note IS NOT NULL")
    scenario = create_scenario(topology, b=define_amender(note="9"), c=rule)
    assert run_write(scenario, "INSERT INTO entry VALUES (4, 1, 5, 0)").error.code == "rule_rejected"
    assert run_write(scenario, "INSERT INTO entry VALUES (4, 1, NULL, 0)").error is None
