"""A member with `amends` stores another value than the incoming one, and every member commits that value."""

from dataclasses import replace
from itertools import product
from random import Random

import pytest

from dejima.config.model import RejectRule, Settings, Share
from dejima.model.transactions import AmendedRow, Status
from dejima.protocol.messages import Delta, RoundGrant
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_hints import check_convergence, generate_cyclic_layout

COLUMNS = ("id", "value", "note", "stamp")
SCHEMA = """
CREATE TABLE entry (id INTEGER PRIMARY KEY, value INTEGER {constraint}, note INTEGER, stamp INTEGER);
INSERT INTO entry VALUES (1, 50, 0, 0), (2, 50, 0, 0), (3, 100, 0, 0);
CREATE TABLE audit (origin TEXT, value INTEGER, note INTEGER);"""
AUDIT_TRIGGER = """CREATE TRIGGER record_update AFTER UPDATE ON entry
BEGIN INSERT INTO audit VALUES (dejima_origin(), new.value, new.note); END;"""
STAMP_TRIGGER = """CREATE TRIGGER set_stamp AFTER UPDATE ON entry
BEGIN UPDATE entry SET stamp = random() WHERE id = new.id; END;"""
TOPOLOGIES = ["ab bc", "ac cb", "ab ac", "abc", "ab bc ca", "ab bd dc ca"]
"""The client is at a, and b amends."""


def define_peer(triggers="", constraint="", **share_options):
    return SCHEMA.format(constraint=constraint) + triggers, share_options


def define_amender(triggers="", **expressions):
    assignments = ", ".join(f"{name} = {expressions.get(name, f'new.{name}')}" for name in COLUMNS[1:])
    values = ", ".join(expressions.get(name, f"new.{name}") for name in COLUMNS)
    return define_peer(
        triggers,
        on_insert=f"INSERT INTO entry VALUES ({values})",
        on_update=f"UPDATE entry SET {assignments} WHERE id = old.id",
        amends=tuple(expressions),
    )


def define_rejecter(condition, timing="after"):
    return define_peer(reject=(RejectRule(condition, "refused by the rule", timing),))


CAP = define_amender(value="min(new.value, 100)")


def create_scenario(topology, settings=None, views=(), **peers):
    """`views` replaces the default view of some (peer, group) pairs."""
    groups, definitions = topology.split(), {}
    for name in sorted(set("".join(groups))):
        schema, options = peers.get(name) or define_peer()
        definitions[name] = [schema] + [
            Share(group, "entry", dict(views).get((name, group), "SELECT * FROM entry"), **options)
            for group in groups
            if name in group
        ]
    return create_rule_scenario(settings, COLUMNS, **definitions)


def run_write(scenario, sql, origin="a"):
    transaction = scenario.submit_transaction(origin, SqlAction(sql))
    scenario.wait_for_status(transaction)
    return transaction.replies[-1].outcome


def read_common_rows(scenario, sql="SELECT value, note FROM entry WHERE id = 1"):
    scenario.heal_and_check()
    first, *others = (scenario.select_rows(name, sql) for name in scenario.cluster.peers)
    assert others == [first] * len(others)
    return first


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_every_member_and_the_client_get_the_amended_row(topology):
    scenario = create_scenario(topology, b=CAP)
    outcome = run_write(scenario, "UPDATE entry SET value = 120, note = 7 WHERE id = 1")
    row = {"id": 1, "value": 100, "note": 7, "stamp": 0}
    assert sorted(outcome.amendments, key=lambda each: each.group) == [
        AmendedRow(group, "entry", {"id": 1}, row, {"value": "b"})
        for group in topology.split()
        if "a" in group
    ]
    assert run_write(scenario, "INSERT INTO entry VALUES (4, 500, 0, 0)").amendments[0].row["value"] == 100
    assert run_write(scenario, "UPDATE entry SET value = 101 WHERE id = 3").amendments[0].row["value"] == 100
    assert not run_write(scenario, "UPDATE entry SET value = 60 WHERE id = 2").amendments
    assert read_common_rows(scenario, "SELECT value FROM entry") == [(100,), (60,), (100,), (100,)]


def test_repeated_key_returns_the_amended_row():
    scenario = create_scenario("ab", b=CAP)
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE entry SET value = 120 WHERE id = 1"))
    scenario.wait_for_status(transaction)
    scenario.restart_node("a")
    scenario.wait_until_idle()
    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    assert transaction.replies[-1].outcome.amendments[0].row["value"] == 100


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_each_part_of_an_amended_write_has_one_putback_with_its_origin(topology):
    amender = define_amender(AUDIT_TRIGGER, value="new.value + 1")
    scenario = create_scenario(
        topology, a=define_peer(AUDIT_TRIGGER), b=amender, c=define_peer(AUDIT_TRIGGER)
    )
    run_write(scenario, "UPDATE entry SET note = 7 WHERE id = 1")
    assert read_common_rows(scenario) == [(51, 7)]
    audits = [scenario.select_rows(name, "SELECT * FROM audit") for name in "abc"]
    assert audits == [[("a", 50, 7), ("b", 51, 7)], [("a", 51, 7)], [("a", 50, 7), ("b", 51, 7)]]


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_hazard_57_triggers_of_all_members_amend_a_column_in_one_round(topology):
    stamper = define_peer(STAMP_TRIGGER, amends=("stamp",))
    scenario = create_scenario(topology, **dict.fromkeys("abcd", stamper))
    outcome = run_write(scenario, "UPDATE entry SET value = 60 WHERE id = 1")
    assert len(scenario.list_messages(RoundGrant)) == 1
    expected_row = (60, outcome.amendments[0].row["stamp"])
    assert read_common_rows(scenario, "SELECT value, stamp FROM entry WHERE id = 1") == [expected_row]


@pytest.mark.parametrize(
    ("topology", "member", "timing"), list(product(TOPOLOGIES, "ac", ["after", "before"]))
)
def test_hazard_58_rule_sees_the_amender_as_the_origin(topology, member, timing):
    rule = define_rejecter("dejima_origin() = 'b' AND new.value IS NOT old.value", timing)
    scenario = create_scenario(topology, b=define_amender(value="new.note"), **{member: rule})
    for sql in ("UPDATE entry SET note = 7 WHERE id = 1", "INSERT INTO entry VALUES (4, 50, 7, 0)"):
        error = run_write(scenario, sql).error
        assert (error.code, error.peer) == ("rule_rejected", member)
    assert run_write(scenario, "UPDATE entry SET note = 8, value = 8 WHERE id = 1").status is Status.COMMITTED


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_amendment_neither_hides_nor_extends_the_change_of_the_client(topology):
    condition = "dejima_origin() = 'a' AND (new.value <> old.value OR new.stamp <> old.stamp)"
    scenario = create_scenario(
        topology, b=define_amender(stamp="new.stamp + 1"), c=define_rejecter(condition)
    )
    assert run_write(scenario, "UPDATE entry SET value = 60 WHERE id = 1").error.code == "rule_rejected"
    assert run_write(scenario, "UPDATE entry SET note = 7 WHERE id = 1").status is Status.COMMITTED


@pytest.mark.parametrize("topology", [each for each in TOPOLOGIES if each != "ac cb"])
@pytest.mark.parametrize(
    "member", [define_rejecter("new.value > 100"), define_peer(constraint="CHECK (value <= 100)")]
)
def test_rules_and_constraints_need_to_accept_only_the_final_row(topology, member):
    scenario = create_scenario(topology, b=CAP, c=member)
    assert run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1").status is Status.COMMITTED
    assert read_common_rows(scenario) == [(100, 0)]


@pytest.mark.parametrize(("topology", "member"), list(product(TOPOLOGIES, "ac")))
def test_rule_of_any_member_rejects_the_final_row(topology, member):
    scenario = create_scenario(topology, b=CAP, **{member: define_rejecter("new.value = 100")})
    error = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1").error
    assert (error.code, error.peer) == ("rule_rejected", member)
    assert read_common_rows(scenario) == [(50, 0)]


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_amendments_of_different_columns_combine(topology):
    """Until it has both, the origin refuses the row, and so passes neither amendment on."""
    origin = define_rejecter("new.value > 100 OR new.note <> 9")
    scenario = create_scenario(topology, a=origin, b=CAP, c=define_amender(note="9"))
    outcome = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1")
    assert outcome.amendments[0].amended_by == {"value": "b", "note": "c"}
    assert read_common_rows(scenario) == [(100, 9)]


@pytest.mark.parametrize("topology", ["ab bc", "abc", "ab bc ca"])
def test_second_amendment_of_a_column_is_refused(topology):
    scenario = create_scenario(topology, b=CAP, c=define_amender(value="min(new.value, 80)"))
    error = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1").error
    assert error.code == "amendment_conflict" and error.message.endswith("both b and c amend column value")


def test_amendments_that_depend_on_each_other_end_after_the_last_round():
    scenario = create_scenario(
        "abc", b=define_amender(value="new.note + 1"), c=define_amender(note="new.value + 1")
    )
    assert run_write(scenario, "UPDATE entry SET stamp = 1 WHERE id = 1").error.code == "too_many_amendments"
    assert len(scenario.list_messages(RoundGrant)) == 8
    assert read_common_rows(scenario) == [(50, 0)]


def test_column_outside_amends_is_a_mismatch():
    schema, options = define_amender(value="min(new.value, 100)", note="9")
    scenario = create_scenario("ab", b=(schema, options | {"amends": ("value",)}))
    error = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1").error
    assert error.code == "putback_mismatch" and "column note" in error.message


def test_amendment_takes_a_row_out_of_another_view():
    views = {(name, "ac"): "SELECT * FROM entry WHERE value > 100" for name in "ac"}
    scenario = create_scenario("ab ac", views=views, b=CAP)
    assert run_write(scenario, "INSERT INTO entry VALUES (4, 120, 0, 0)").status is Status.COMMITTED
    scenario.heal_and_check()
    assert [scenario.select_rows(name, "SELECT value FROM entry WHERE id = 4") for name in "abc"] == [
        [(100,)],
        [(100,)],
        [],
    ]


def test_cycle_with_converted_keys_and_units_amends_each_row_once():
    view = "SELECT id + 1000 AS id, value * 10 AS value, note, stamp FROM entry"
    trigger = """CREATE TRIGGER limit_value AFTER UPDATE ON entry WHEN new.value > 100 BEGIN
        UPDATE entry SET value = 90 WHERE id = new.id;
        INSERT INTO audit VALUES (NULL, new.value, NULL); END"""
    views = {(name, "bc"): view for name in "bc"}
    scenario = create_scenario("ab bc ca", views=views, b=define_peer(trigger, amends=("value",)))
    assert run_write(scenario, "UPDATE entry SET value = value + 20").status is Status.COMMITTED
    assert read_common_rows(scenario, "SELECT value FROM entry") == [(70,), (70,), (90,)]
    assert scenario.select_rows("b", "SELECT value FROM audit") == [(120,)]


def test_amender_sends_only_its_final_row_to_other_groups():
    scenario = create_scenario("ab bc", b=CAP)
    run_write(scenario, "UPDATE entry SET value = 987654 WHERE id = 1")
    [delta] = scenario.list_messages(Delta, receiver="c")
    assert "987654" not in repr(delta.steps)


def test_sole_receiver_amends_coalesced_writes_without_another_round_trip():
    scenario = create_scenario("ab bc", b=define_amender(stamp="new.note"))
    run_write(scenario, "UPDATE entry SET note = 1 WHERE id = 1")
    scenario.wait_until_idle()
    transactions = [
        scenario.submit_transaction("a", SqlAction(f"UPDATE entry SET note = {key + 5} WHERE id = {key}"))
        for key in (1, 2, 3)
    ]
    assert set(map(scenario.wait_for_status, transactions)) == {Status.COMMITTED}
    assert [each.replies[-1].outcome.amendments[0].row["stamp"] for each in transactions] == [6, 7, 8]
    assert (len(scenario.list_messages(Delta)), scenario.list_messages(RoundGrant)) == (3, [])


@pytest.mark.parametrize("delegate", [False, True])
@pytest.mark.parametrize("amender", "bc")
def test_hot_row_keeps_every_increment_and_amendment(delegate, amender):
    peers = {
        name: define_amender(stamp="new.value * 2") if name == amender else define_peer() for name in "abcde"
    }
    peers = {name: (schema, options | {"delegate": delegate}) for name, (schema, options) in peers.items()}
    scenario = create_scenario("ab bc cd de", **peers)
    for _ in range(4):
        for origin in "ae" * 5:
            scenario.submit_transaction(origin, SqlAction("UPDATE entry SET value = value + 1 WHERE id = 1"))
        scenario.wait_until_idle()
    outcomes = [each.replies[-1].outcome for each in scenario.clients.transactions.values()]
    assert sorted(each.amendments[0].row["stamp"] for each in outcomes) == list(range(102, 182, 2))
    assert read_common_rows(scenario, "SELECT value, stamp FROM entry WHERE id = 1") == [(90, 180)]


def test_probe_is_not_rejected_for_a_value_that_a_member_would_amend():
    peers = {"b": define_peer(constraint="CHECK (value <= 100)"), "c": CAP}
    scenario = create_scenario("ab ac ad", d=define_peer(constraint="CHECK (value >= 0)"), **peers)
    rounds = [range(8)] * 3 + [[-1, -2, -3, 200, -4, 7, 201, -6]] * 3
    for values in rounds:
        for value in values:
            scenario.submit_transaction("a", SqlAction(f"UPDATE entry SET value = {value} WHERE id = 1"))
        scenario.wait_until_idle()
    expected = [Status.REJECTED if value < 0 else Status.COMMITTED for values in rounds for value in values]
    assert [each.status for each in scenario.clients.transactions.values()] == expected


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_large_transaction_is_amended(topology):
    scenario = create_scenario(topology, Settings(large_transaction_rows=1, chunk_rows=1), b=CAP)
    for _ in range(2):
        assert run_write(scenario, "UPDATE entry SET value = value + 30").status is Status.COMMITTED
    assert read_common_rows(scenario, "SELECT value FROM entry") == [(100,)] * 3


@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_random_amendment_survives_the_trial_of_a_later_round(topology):
    scenario = create_scenario(topology, b=define_amender(stamp="coalesce(new.stamp, random())"), c=CAP)
    outcome = run_write(scenario, "INSERT INTO entry VALUES (4, 120, 0, NULL)")
    expected_row = (100, outcome.amendments[0].row["stamp"])
    assert read_common_rows(scenario, "SELECT value, stamp FROM entry WHERE id = 4") == [expected_row]


def test_amended_key_update_keeps_private_data():
    schema, _ = define_peer("ALTER TABLE entry ADD secret; UPDATE entry SET secret = id;")
    trigger = """CREATE TRIGGER mark AFTER UPDATE OF id ON entry
        BEGIN UPDATE entry SET note = 9 WHERE id = new.id; END"""
    views = {("c", "bc"): "SELECT id, value, note, stamp FROM entry"}
    scenario = create_scenario("ab bc", views=views, b=define_peer(trigger, amends=("note",)), c=(schema, {}))
    assert run_write(scenario, "UPDATE entry SET id = 7 WHERE id = 1").status is Status.COMMITTED
    assert scenario.select_rows("c", "SELECT note, secret FROM entry WHERE id = 7") == [(9, 1)]


@pytest.mark.parametrize("topology", ["ab ac bd", "ab ac cd", "ab ac ad"])
def test_members_behind_a_refusal_agree_on_one_generated_value(topology):
    stamper = define_peer(STAMP_TRIGGER, amends=("stamp",))
    scenario = create_scenario(topology, a=define_rejecter("new.value > 100"), b=stamper, c=stamper, d=CAP)
    outcome = run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1")
    assert outcome.amendments[0].amended_by == {"value": "d", "stamp": "b"}
    assert read_common_rows(scenario) == [(100, 0)]


@pytest.mark.parametrize(("limit", "value"), [("MAX_AMENDED_ROW_COUNT", 2), ("MAX_AMENDED_BYTES", 45)])
def test_size_limit_applies_only_to_amended_transactions(monkeypatch, limit, value):
    monkeypatch.setattr(f"dejima.engine.amendments.versions.{limit}", value)
    scenario = create_scenario("ab bc", b=CAP)
    for _ in range(2):  # The second write has its round in advance.
        assert (
            run_write(scenario, "UPDATE entry SET value = 120, note = 1").error.code
            == "transaction_too_large"
        )
    assert run_write(scenario, "UPDATE entry SET value = 70").status is Status.COMMITTED
    assert run_write(scenario, "UPDATE entry SET value = 120 WHERE id < 3").status is Status.COMMITTED


def test_later_step_of_a_batch_reads_the_amended_value():
    scenario = create_scenario("ab", b=define_amender(value="min(new.value, 100)", stamp="new.stamp + 1"))
    statements = [
        "UPDATE entry SET value = value + 30 WHERE id = 1",
        "UPDATE entry SET note = (SELECT value FROM entry WHERE id = 1) WHERE id = 2",
    ]
    for _ in range(2):  # Only statements that have run before are coalesced.
        for sql in statements:
            scenario.submit_transaction("a", SqlAction(sql))
        scenario.wait_until_idle()
    assert scenario.get_counter("coalesced_writes")
    assert read_common_rows(scenario, "SELECT note FROM entry WHERE id = 2") in ([(80,)], [(100,)])


@pytest.mark.parametrize("topology", [*TOPOLOGIES, "ab bd dc"])
def test_capped_value_still_counts_as_a_change_of_the_client(topology):
    rule = define_rejecter("dejima_origin() = 'a' AND new.value <> old.value")
    scenario = create_scenario(topology, b=CAP, c=rule)
    assert run_write(scenario, "UPDATE entry SET value = 120 WHERE id = 1").error.code == "rule_rejected"


@pytest.mark.parametrize("seed", [21, 25, 30, 35, 48, 100, 115, 129])
def test_amended_write_converges_although_it_splits_a_row(seed):
    random = Random(seed)
    layout = generate_cyclic_layout(random)
    peers = {name: PeerLayout(stamp_increment=random.randrange(3)) for name in layout.peers}
    check_convergence(
        replace(layout, peers=peers, amender=random.choice(list(peers))), seed, [[UpdateItem(0, 3)]]
    )
