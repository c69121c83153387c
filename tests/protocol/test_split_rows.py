"""One row whose columns travel through three or more narrow views, on random cyclic layouts."""

from itertools import combinations, product
from random import Random

import pytest

from dejima.config.model import (
    Alliance,
    ColumnType,
    Group,
    PeerConfig,
    RejectRule,
    Settings,
    Share,
    SharedTable,
)
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import Scenario, SqlAction
from tests.protocol.test_amendments import run_write

CHECK = ", CHECK (x >= 0));"
TRIGGER = "); CREATE TRIGGER refuse AFTER UPDATE ON cell WHEN NEW.x < 0 BEGIN SELECT RAISE(ABORT, 'x'); END;"
FOREIGN_KEY = """, FOREIGN KEY (x) REFERENCES level);
CREATE TABLE level (x INTEGER PRIMARY KEY); INSERT INTO level VALUES (0);"""
REJECT_RULE = ");"
"""Each ends the definition of table cell. With the last, a rule of each share refuses a negative x."""


def generate_groups(random, peers, columns):
    """Return the (members, shared columns) of each group."""
    tree = [(random.choice(peers[:index]), peers[index]) for index in range(1, len(peers))]
    others = random.choices([*combinations(peers, 2), *combinations(peers, 3)], k=random.randint(2, 7))
    widths = [1, 1, 1, 2, len(columns)]
    return [(members, sorted(random.sample(columns, random.choice(widths)))) for members in tree + others]


def create_scenario(peers, columns, groups, checking_peer, seed, view_filters, settings=None, rule=CHECK):
    """Every peer has one row of zeros in `columns`. Only `checking_peer` refuses a negative `x`."""
    definitions, shares = {}, {peer: [] for peer in peers}
    for index, (members, shared_columns) in enumerate(groups):
        table = SharedTable(("id",), dict.fromkeys(["id", *shared_columns], ColumnType.INTEGER))
        definitions[f"g{index}"] = Group(members, {"entry": table})
        for member in members:
            view = f"SELECT {', '.join(table.columns)} FROM cell {view_filters.get(index, '')}"
            has_rule = member == checking_peer and rule == REJECT_RULE and "x" in shared_columns
            rules = (RejectRule("new.x < 0", "x is negative"),) if has_rule else ()
            on_delete = "DELETE FROM cell WHERE id = old.id"
            shares[member].append(Share(f"g{index}", "entry", view, "reject", None, on_delete, reject=rules))
    witnesses = {"main": ("w1", "w2", "w3")}
    alliance = Alliance(
        "test", dict.fromkeys(peers, "main"), witnesses, definitions, settings=settings or Settings()
    )
    column_definitions, databases = ", ".join(f"{column} INTEGER DEFAULT 0" for column in columns), {}
    for peer in peers:
        constraint = rule if peer == checking_peer else ");"
        schema = f"""
            CREATE TABLE cell (id INTEGER PRIMARY KEY, {column_definitions}{constraint}
            INSERT INTO cell (id) VALUES (1)"""
        config = PeerConfig(peer, "peer.toml", tuple(shares[peer]), schema)
        databases[peer] = ReusableDatabase(alliance, config)
    scenario = Scenario(alliance, databases, "SELECT 1", seed, write_trace=None)
    scenario.cluster.network.conditions = Conditions(0.0001, 0.01)
    return scenario


def compute_changed_columns(peers, groups, origin, columns):
    """Return the columns that reach each peer, if a member sends only once it has all those of a group."""
    changed = {peer: set(columns if peer == origin else ()) for peer in peers}
    for members, shared_columns in groups * len(groups):
        if any(changed[member].issuperset(shared_columns) for member in members):
            for member in members:
                changed[member].update(shared_columns)
    return changed


def predict_cascade(peers, groups, origin, columns):
    """Return the columns that a write changes at each peer, and whether some sending order converges."""
    single_columns = [(members, [column]) for members, shared in groups for column in shared]
    changed = compute_changed_columns(peers, single_columns, origin, columns)
    deltas = [(members, changed[members[0]].intersection(shared)) for members, shared in groups]
    return changed, compute_changed_columns(peers, deltas, origin, columns) == changed


@pytest.mark.parametrize(
    ("seed", "view_filter"), [*product(range(15), [""]), *product([22, 32, 52, 62], ["WHERE y < 1000"])]
)
def test_write_commits_exactly_if_it_is_valid_and_can_converge(seed, view_filter):
    """With `view_filter`, a peer withholds the other columns while `y` can still arrive."""
    random = Random(seed)
    peers, columns = "abcdef"[: random.randint(3, 6)], "xyzuv"[: random.randint(3, 5)]
    groups, checking_peer = generate_groups(random, peers, columns), random.choice(peers)
    view_filters = dict.fromkeys(range(len(groups)), view_filter)
    scenario = create_scenario(peers, columns, groups, checking_peer, seed, view_filters)
    expected_rows = {peer: dict.fromkeys(columns, 0) for peer in peers}
    for magnitude, (origin, sign) in enumerate(product(peers, [1, -1, 1]), 1):
        changed, can_converge = predict_cascade(peers, groups, origin, columns)
        assignments = ", ".join(f"{column} = {sign * magnitude}" for column in columns)
        transaction = scenario.submit_transaction(origin, SqlAction(f"UPDATE cell SET {assignments}"))
        if can_converge and (sign > 0 or "x" not in changed[checking_peer]):
            assert scenario.wait_for_status(transaction) is Status.COMMITTED, (origin, groups)
            for peer in peers:
                expected_rows[peer] |= dict.fromkeys(changed[peer], sign * magnitude)
        else:
            assert scenario.wait_for_status(transaction) is Status.REJECTED, (origin, groups)
        scenario.wait_until_idle()
        for peer, row in expected_rows.items():
            assert scenario.select_rows(peer, f"SELECT {', '.join(row)} FROM cell") == [tuple(row.values())]


@pytest.mark.parametrize("seed", range(3))
def test_subset_of_contradicting_inputs_sends_no_row_that_another_input_hides(seed):
    """Before the z of d arrives, b sends c the new y with the old z."""
    groups = [(tuple(each[:2]), each[3:]) for each in ["ac:xz", "ab:y", "ad:z", "db:z", "bc:yz", "ce:x"]]
    scenario = create_scenario("abcde", "xyz", groups, None, seed, {5: "WHERE y = 0"})
    transaction = scenario.submit_transaction("a", SqlAction("UPDATE cell SET x = 42, y = 1, z = 1"))
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    deltas = scenario.list_messages(Delta, receiver="e")
    assert {change for delta in deltas for change in delta.steps[0]} == {("entry", (1,), (1, 0), None)}


@pytest.mark.parametrize(
    ("rule", "expected_code"),
    [
        (CHECK, "check_violation"),
        (TRIGGER, "constraint_violation"),
        (FOREIGN_KEY, "foreign_key_violation"),
        (REJECT_RULE, "rule_rejected"),
    ],
    ids=["check", "trigger", "foreign_key", "reject_rule"],
)
def test_invalid_write_of_a_split_row_gets_the_code_of_its_constraint(rule, expected_code):
    cases = [
        ("ab:uv bc:x bc:u ab:v bc:z bc:vz ac:uvxyz", "abc", "xyzuv", "a", 37),
        ("ab:z ac:z bd:xyz de:xyz abd:z ace:y ade:xz bde:y", "abcde", "xyz", "a", 35),
        ("ab:xyz bc:z cd:z de:xz af:z ac:xyz acd:z ae:z bef:xz", "abcdef", "xyz", "d", 25),
    ]
    codes = set()
    for topology, peers, columns, checking_peer, seed in cases:
        groups = [(tuple(word.split(":")[0]), word.split(":")[1]) for word in topology.split()]
        scenario = create_scenario(peers, columns, groups, checking_peer, seed, {}, rule=rule)
        assignments = ", ".join(f"{column} = -1" for column in columns)
        codes.add(run_write(scenario, f"UPDATE cell SET {assignments}", "b").error.code)

    assert codes == {expected_code}
