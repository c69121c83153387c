"""A Datalog share keeps its semantics when the same transaction also arrives through other shares."""

import pytest

from dejima.engine.interface import Step, TrialRequest
from tests.support.members import define_share

SCHEMA = """CREATE TABLE cab (id BIGINT PRIMARY KEY, zone BIGINT, seats BIGINT);
    INSERT INTO cab VALUES (1, 1, 4), (2, 2, 4); CREATE TABLE area (id BIGINT PRIMARY KEY);
    INSERT INTO area VALUES (1), (2)"""
RULES = """source cab('ID':int, 'ZONE':int, 'SEATS':int). source area('ID':int).
    view v('ID':int, 'ZONE':int, 'SEATS':int).
    v(I, Z, S) :- cab(I, Z, S), {condition}.
    +cab(I, Z, S) :- v(I, Z, S), not cab(I, Z, S).
    -cab(I, Z, S) :- cab(I, Z, S), {condition}, not v(I, Z, S)."""
DEPOT_CONSTRAINT = "_|_ :- v(I, 9, _), not cab(I, 9, _)."
POSITION_SHARE = define_share("map.t", "id, zone", "SELECT id, zone FROM cab")
EXCHANGE = [
    ("g1", [("t", (1,), (1, 1, 4), None), ("t", (2,), None, (2, 1, 4))]),
    ("g2", [("t", (1,), None, (1, 2, 4)), ("t", (2,), (2, 2, 4), None)]),
]

in_both_orders = pytest.mark.parametrize("order", [list, reversed])


@pytest.fixture
def define_cabs(tmp_path):
    def define_datalog_share(group, rules, condition="Z > 0"):
        path = tmp_path / f"{group}.dl"
        path.write_text(f"{RULES.format(condition=condition)} {rules}")
        return define_share(f"{group}.t", "id, zone, seats", None, datalog=str(path))

    return define_datalog_share


def build_inputs(zone, seat_count=4):
    return [("map", [("t", (1,), (1, 1), (1, zone))]), ("g", [("t", (1,), (1, 1, 4), (1, zone, seat_count))])]


def get_refusal_code(member, inputs):
    incoming = list(inputs)
    step = Step(incoming=incoming, joint_groups=tuple(group for group, _ in incoming))
    refusal = member.run_steps([step]).steps[0].refusal
    return refusal and refusal.code


@in_both_orders
@pytest.mark.parametrize("constraint", [DEPOT_CONSTRAINT, "_|_ :- v(I, Z, _), cab(I, Y, _), Z > Y + 5."])
def test_request_is_checked_if_another_share_writes_it(open_member, define_cabs, constraint, order):
    member = open_member(SCHEMA, POSITION_SHARE, define_cabs("g", constraint))
    for seat_count in (4, 5):
        assert get_refusal_code(member, order(build_inputs(3, seat_count))) is None
        assert get_refusal_code(member, order(build_inputs(9, seat_count))) == "rule_rejected"


def test_other_changes_of_the_view_are_no_requests(open_member, define_cabs):
    member = open_member(SCHEMA, POSITION_SHARE, define_cabs("g", DEPOT_CONSTRAINT))
    assert get_refusal_code(member, build_inputs(9)[:1]) is None
    assert member.commit_statements("UPDATE cab SET zone = 9").changes.keys() == {"map", "g"}


@in_both_orders
@pytest.mark.parametrize("condition", ["Z > 0", "area(Z)"])
def test_request_may_refer_to_a_row_from_another_share(open_member, define_cabs, condition, order):
    share = define_cabs("g", "_|_ :- v(_, Z, _), not area(Z).", condition)
    member = open_member(SCHEMA, POSITION_SHARE, share, define_share("areas.t", "id", "SELECT id FROM area"))
    assert get_refusal_code(member, order([*build_inputs(3), ("areas", [("t", (3,), None, (3,))])])) is None


@pytest.mark.parametrize("rules", ["", "_|_ :- area(1), not v(_, _, _)."], ids=["plain", "never_empty"])
def test_rows_exchange_groups(open_member, define_cabs, rules):
    member = open_member(SCHEMA, *(define_cabs(f"g{zone}", rules, f"Z = {zone}") for zone in (1, 2)))
    trial = member.run_incoming(*EXCHANGE)
    assert trial.steps[0].refusal is None
    member.apply_trial(trial)
    assert member.select_rows("SELECT * FROM cab ORDER BY id") == [(1, 2, 4), (2, 1, 4)]


def test_request_is_not_split_if_its_parts_write_other_rows(open_member, define_cabs):
    rules = "-area(Z) :- -cab(_, Z, _), not v(_, _, _)."
    member = open_member(SCHEMA, *(define_cabs(f"g{zone}", rules, f"Z = {zone}") for zone in (1, 2)))
    assert get_refusal_code(member, EXCHANGE) == "unique_violation"


@in_both_orders
def test_requested_null_is_rejected_if_another_share_writes_it(open_member, define_cabs, order):
    seat_share = define_share("seats.t", "id, seats", "SELECT id, seats FROM cab")
    member = open_member(SCHEMA, seat_share, define_cabs("g", ""))
    inputs = [("seats", [("t", (1,), (1, 4), (1, None))]), ("g", [("t", (1,), (1, 1, 4), (1, 1, None))])]
    assert get_refusal_code(member, order(inputs)) == "putback_rejected"


PERMIT_RULES = """source cab('ID':int, 'ZONE':int, 'PERMIT':int). view v('ID':int, 'ZONE':int).
    v(I, Z) :- cab(I, Z, _). -cab(I, Z, P) :- cab(I, Z, P), not v(I, Z).
    +cab(I, Z, P) :- v(I, Z), cab(I, _, P), not cab(I, Z, _). +cab(I, Z, 0) :- v(I, Z), not cab(I, _, _)."""
PERMIT_CONSTRAINT = "_|_ :- v(I, 9), not cab(I, _, 1)."
PERMIT_INPUTS = [
    ("permits", [("t", (1,), (1, 0), (1, 1)), ("t", (2,), None, (2, 1))]),
    ("g", [("t", (1,), (1, 1), (1, 9)), ("t", (2,), None, (2, 9))]),
]


@pytest.fixture
def open_with_permits(open_member, tmp_path):
    def open_constrained(rules):
        (path := tmp_path / "g.dl").write_text(f"{PERMIT_RULES} {rules}")
        return open_member(
            """CREATE TABLE cab (id BIGINT PRIMARY KEY, zone BIGINT DEFAULT 1, permit BIGINT DEFAULT 0);
            INSERT INTO cab VALUES (1, 1, 0)""",
            POSITION_SHARE,
            define_share("permits.t", "id, permit", "SELECT id, permit FROM cab"),
            define_share("g.t", "id, zone", None, datalog=str(path)),
        )

    return open_constrained


@pytest.mark.parametrize(
    "rules",
    [
        PERMIT_CONSTRAINT,
        "allowed(I) :- cab(I, _, P), P > 0. _|_ :- v(I, 9), not cab(I, 9, _), not allowed(I).",
    ],
)
def test_request_may_refer_to_a_column_from_another_share(open_with_permits, rules):
    member = open_with_permits(rules)
    permits, zones = PERMIT_INPUTS
    for order in (list, reversed):
        assert get_refusal_code(member, order(PERMIT_INPUTS)) is None
        for change in permits[1]:
            inputs = [("map", zones[1]), ("permits", [change]), zones]
            assert get_refusal_code(member, order(inputs)) == "rule_rejected"


@pytest.mark.parametrize(
    "body",
    ["v(I, _), not cab(I, _, _)", "v(I, 9), not cab(I, 9, _)", "v(2, Z), not cab(2, Z, 1)", "+cab(_, 9, _)"],
)
def test_column_from_another_share_does_not_hide_a_violation(open_with_permits, body):
    member = open_with_permits(f"{PERMIT_CONSTRAINT} _|_ :- {body}.")
    assert get_refusal_code(member, [("map", PERMIT_INPUTS[1][1]), *PERMIT_INPUTS]) == "rule_rejected"


def test_concurrent_requests_may_refer_to_rows_outside_the_view(open_member, define_cabs):
    share = define_cabs("g", "_|_ :- v(_, Z, _), not cab(Z, _, _).")
    member = open_member(SCHEMA + "; INSERT INTO cab VALUES (3, 1, 4), (4, 1, 4)", POSITION_SHARE, share)
    inputs = [
        [("map", [("t", (n + 10,), None, (n + 10, 0))]), ("g", [("t", (n,), (n, 1, 4), (n, n + 10, 4))])]
        for n in (1, 3, 4)
    ]
    requests = [TrialRequest([Step(incoming=each, joint_groups=("map", "g"))]) for each in inputs]
    assert [trial.steps[0].refusal for trial in member.database.run_trials(requests)] == [None] * 3


def test_derived_private_column_does_not_hide_a_violation(open_member, tmp_path):
    (path := tmp_path / "g.dl").write_text(f"{PERMIT_RULES} _|_ :- cab(I, Z, 1), not v(I, Z).")
    (map_path := tmp_path / "map.dl").write_text(PERMIT_RULES.replace("+cab(I, Z, P)", "+cab(I, Z, 0)"))
    member = open_member(
        """CREATE TABLE cab (id BIGINT PRIMARY KEY, zone BIGINT, permit BIGINT);
        INSERT INTO cab VALUES (1, 1, 1), (2, 1, 0)""",
        define_share("map.t", "id, zone", None, datalog=str(map_path)),
        define_share("g.t", "id, zone", None, datalog=str(path)),
    )
    for key, expected_code in (1, "rule_rejected"), (2, None):
        changes = [("t", (key,), (key, 1), (key, 2))]
        assert get_refusal_code(member, [("map", changes), ("g", changes)]) == expected_code


def test_derived_private_table_does_not_hide_a_violation(open_member, define_cabs):
    member = open_member(
        SCHEMA + "; DELETE FROM area WHERE id = 2",
        define_cabs("map", "-area(Z) :- -cab(_, Z, _), area(Z)."),
        define_cabs("g", "_|_ :- cab(I, Z, _), area(Z), not v(I, Z, _)."),
    )
    for key, expected_code in (1, "rule_rejected"), (2, None):
        changes = [("t", (key,), (key, key, 4), (key, 3, 4))]
        assert get_refusal_code(member, [("map", changes), ("g", changes)]) == expected_code


CASCADE_SCHEMA = """CREATE TABLE area (id BIGINT PRIMARY KEY); INSERT INTO area VALUES (1), (2), (5);
    CREATE TABLE cab (id BIGINT PRIMARY KEY, zone BIGINT REFERENCES area ON UPDATE CASCADE, seats BIGINT);
    CREATE TABLE permit (id BIGINT PRIMARY KEY REFERENCES area ON UPDATE CASCADE);
    CREATE TABLE stamp (id BIGINT PRIMARY KEY REFERENCES permit ON UPDATE CASCADE);
    CREATE TABLE seal (id BIGINT PRIMARY KEY REFERENCES cab ON UPDATE CASCADE);
    INSERT INTO cab VALUES (1, 1, 4), (2, 2, 4); INSERT INTO permit VALUES (1), (2);
    INSERT INTO stamp VALUES (1), (2); INSERT INTO seal VALUES (1)"""
AREA_UPDATE_SQL = "UPDATE area SET id = 9 WHERE id = 1"


@pytest.fixture
def open_with_cascades(open_member, define_cabs, tmp_path):
    """A function that returns a sender, and a receiver whose share g has the constraint `body`."""

    def open_members(body, other_groups, condition="Z > 0"):
        view = "SELECT id, zone, seats FROM cab"
        shares = [define_share(f"{group}.t", "id, zone, seats", view) for group in other_groups]
        shares.append(define_share("areas.t", "id", "SELECT id FROM area"))
        sources = " ".join(f"source {name}('ID':int)." for name in ("permit", "stamp", "seal"))
        return (
            open_member(
                CASCADE_SCHEMA,
                *shares,
                define_share("g.t", "id, zone, seats", view),
                url=f"sqlite:///{tmp_path}/sender.db",
            ),
            open_member(CASCADE_SCHEMA, *shares, define_cabs("g", f"{sources} _|_ :- {body}.", condition)),
        )

    return open_members


@pytest.mark.parametrize("other_groups", [[], ["map"]], ids=["one_share", "two_shares"])
@pytest.mark.parametrize(
    ("body", "statements"),
    [
        ("v(_, Z, _), not permit(Z)", [AREA_UPDATE_SQL]),
        ("v(_, Z, _), not stamp(Z)", [AREA_UPDATE_SQL]),
        ("v(_, Z, _), not permit(Z), area(Z)", ["UPDATE cab SET seats = 5", AREA_UPDATE_SQL]),
        (
            "v(_, Z, _), not permit(Z)",
            ["UPDATE area SET id = 3 WHERE id = 2", "UPDATE area SET id = 2 WHERE id = 1"],
        ),
        ("cab(I, Z, S), permit(Z), not v(I, Z, S)", [AREA_UPDATE_SQL]),
    ],
)
def test_key_update_may_cascade_to_a_private_table(open_with_cascades, body, statements, other_groups):
    sender, receiver = open_with_cascades(body, other_groups)
    changes = sender.run_statements(*statements).steps[0].changes
    for order in (list, reversed):
        assert get_refusal_code(receiver, order(changes.items())) is None


@pytest.mark.parametrize("other_groups", [[], ["map"]], ids=["one_share", "two_shares"])
@pytest.mark.parametrize(
    ("body", "statements"),
    [
        ("v(_, Z, _), not permit(Z)", [AREA_UPDATE_SQL, "UPDATE cab SET zone = 5 WHERE id = 1"]),
        (
            "cab(I, Z, S), permit(Z), not v(I, Z, S)",
            [AREA_UPDATE_SQL, "UPDATE cab SET seats = 5 WHERE id = 1"],
        ),
        ("cab(I, Z, S), stamp(Z), not v(I, Z, S)", [AREA_UPDATE_SQL, "UPDATE cab SET zone = 5 WHERE id = 1"]),
        ("cab(I, Z, S), area(Z), not v(I, Z, S)", [AREA_UPDATE_SQL, "UPDATE cab SET seats = 5 WHERE id = 1"]),
        ("cab(I, Z, S), seal(I), not v(I, Z, S)", [AREA_UPDATE_SQL, "UPDATE cab SET id = 7 WHERE id = 1"]),
    ],
)
def test_cascade_does_not_hide_a_violation(open_with_cascades, body, statements, other_groups):
    sender, receiver = open_with_cascades(body, other_groups)
    changes = sender.run_statements(*statements).steps[0].changes
    for order in (list, reversed):
        assert get_refusal_code(receiver, order(changes.items())) == "rule_rejected"


def test_key_update_of_a_joined_table_may_cascade_to_a_private_table(open_with_cascades):
    sender, receiver = open_with_cascades("v(_, Z, _), not permit(Z)", [], "area(Z)")
    for zone, expected_code in (9, None), (5, "rule_rejected"):
        trial = sender.run_statements(AREA_UPDATE_SQL, f"UPDATE cab SET zone = {zone} WHERE id = 1")
        assert get_refusal_code(receiver, trial.steps[0].changes.items()) == expected_code
