"""A predicted update equals the real change, hop by hop, and reads nothing but its shared row."""

import json
from contextlib import closing
from random import Random

import pytest
from msgspec import msgpack

from dejima.engine.interface import MISPREDICTED, Step
from dejima.model.changes import RowUpdate
from dejima.model.transactions import Statement
from tests.support.members import Member, build_step, define_share

SCHEMA = """
CREATE TABLE point (
    point_no BIGINT PRIMARY KEY, waiting BIGINT, ticket BIGINT, phase TEXT, mills BIGINT,
    is_listed BIGINT, secret BIGINT
);
CREATE TABLE audit (id BIGINT PRIMARY KEY);
INSERT INTO point VALUES (1, 9, 4, 'O', 125, 1, 77), (2, -7, NULL, 'C', 0, 1, 78), (3, 0, 0, 'O', 0, 0, 79);
"""
COLUMNS = "id, length, version, status:text, cents"
VIEW = """SELECT point_no AS id, waiting AS length, ticket + 100 AS version,
    CASE phase WHEN 'O' THEN 'open' WHEN 'C' THEN 'closed' END AS status, mills / 10 AS cents
    FROM point WHERE is_listed = 1"""
HOT_WRITE = Statement(
    "UPDATE point SET waiting = waiting / 2 + :amount, ticket = ticket + 1 "
    "WHERE point_no = :id RETURNING ticket",
    {"id": 1, "amount": 30},
)


@pytest.fixture
def origin(open_member):
    return open_member(SCHEMA, define_share("near.queue", COLUMNS, VIEW, delegate=True))


def transmit_update(update):
    return msgpack.decode(msgpack.encode(update), type=RowUpdate)


def run_step(member, step):
    return member.database.run_trial([step]).steps[0]


def predict_statements(member, *statements):
    return member.database.predict_updates(build_step(*statements).statements)


@pytest.mark.parametrize(
    "statements",
    [
        [HOT_WRITE],
        [HOT_WRITE, "INSERT INTO audit VALUES (1)", "SELECT secret FROM point"],
        ["UPDATE point SET waiting = (waiting * 3 + 1) % 6 WHERE point_no = 2 AND is_listed = 1"],
        ["UPDATE point SET phase = 'C', mills = 990 WHERE 1 = point_no AND waiting > 3"],
        [Statement("UPDATE point SET waiting = waiting - :n WHERE point_no = 1 AND waiting >= :n", {"n": 7})],
        ["UPDATE near_queue SET length = 4242 WHERE id = 1 AND status = 'open'"],
        ["UPDATE point SET ticket = coalesce(ticket, 5), secret = 1, waiting = 1 WHERE point_no = 1"],
        ["UPDATE near_queue SET length = -length WHERE id = 2 AND version IS NULL AND status IS NOT NULL"],
    ],
)
def test_prediction_equals_real_change(origin, statements):
    [update] = predict_statements(origin, *statements)
    actual = run_step(origin, build_step(*statements, expected=update))
    assert actual.refusal is None
    assert (
        actual.changes["near"] == run_step(origin, Step(prediction=transmit_update(update))).changes["near"]
    )


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE point SET waiting = secret WHERE point_no = 1",
        "UPDATE point SET waiting = 1 WHERE point_no = 1 AND secret = 77",
        "UPDATE point SET waiting = 1 WHERE point_no = 1 AND is_listed = 0",
        "UPDATE point SET waiting = 1 WHERE point_no = 3",
        "UPDATE point SET waiting = 1 WHERE point_no > 0",
        "UPDATE point SET waiting = 1, is_listed = 0 WHERE point_no = 1",
        "UPDATE point SET waiting = (SELECT max(id) FROM audit) WHERE point_no = 1",
        "UPDATE point SET waiting = random() WHERE point_no = 1",
        "UPDATE point SET mills = mills + 5 WHERE point_no = 1",
        "UPDATE point SET point_no = 9 WHERE point_no = 1",
        "UPDATE point SET secret = 9 WHERE point_no = 1",
        "UPDATE point SET missing = 9 WHERE point_no = 1",
        "UPDATE point SET waiting = :missing WHERE point_no = 1",
        "DELETE FROM point WHERE point_no = 1",
        "UPDATE point SET",
    ],
)
def test_write_that_is_no_function_of_one_shown_row_has_no_prediction(origin, sql):
    assert predict_statements(origin, sql) == []


@pytest.mark.parametrize(
    "clauses",
    [
        "length = length + 1 WHERE id = 1 AND status <> :text",
        "length = length + 1 WHERE id = 1 AND status <> 'secret'",
        "length = length + 1 WHERE id = 1 AND length < 987654",
        "length = length + 1 WHERE id = 1 AND length > :number",
        "length = length % :number WHERE id = 1",
        "length = length + 987654 - 987653 WHERE id = 1",
        "status = coalesce(status, :text) WHERE id = 1",
        "status = CASE WHEN length > 0 THEN 'open' ELSE :text END WHERE id = 1",
        "length = 987654 WHERE id = 1 AND length < 0",
    ],
)
def test_update_with_an_argument_that_no_row_would_disclose_has_no_prediction(origin, clauses):
    statement = Statement(f"UPDATE near_queue SET {clauses}", {"text": "secret", "number": 7})
    assert run_step(origin, build_step(statement)).refusal is None
    assert predict_statements(origin, statement) == []


def test_refusal_of_a_delegated_write_has_no_private_result(origin):
    statements = [HOT_WRITE, Statement("SELECT secret FROM point", expected_row_count=98765)]
    [update] = predict_statements(origin, *statements)
    refusal = run_step(origin, build_step(*statements, expected=update)).refusal
    assert refusal.code == MISPREDICTED
    assert "row_count" not in repr(refusal)


def test_prediction_requires_delegate_share_and_one_write(open_member):
    shares = [define_share(f"{group}.queue", COLUMNS, VIEW, delegate=group != "c") for group in "abc"]
    member = open_member(SCHEMA, *shares)
    assert [update.group for update in predict_statements(member, HOT_WRITE)] == ["a", "b"]
    assert [update.group for update in member.database.predict_updates([HOT_WRITE], ["b", "c"])] == ["b"]
    assert predict_statements(member, HOT_WRITE, HOT_WRITE) == []


def test_prediction_omits_private_names_and_values(origin):
    [update] = predict_statements(origin, "UPDATE point SET phase = 'C', secret = 4242 WHERE point_no = 1")
    assert update.expression == ('[{"status":["parameter",0]},[]]', ("closed",))


@pytest.mark.parametrize(
    "on_update",
    [
        None,
        "UPDATE rank SET size = new.length, edits = new.version, calls = 1 WHERE code = old.id + 10",
    ],
)
def test_prediction_crosses_relay_with_another_schema(origin, on_update):
    schema = """CREATE TABLE rank (code INT PRIMARY KEY, size INT, edits INT, state TEXT, fee INT, calls INT);
                INSERT INTO rank VALUES (11, 9, 104, 'open', 12, 0)"""
    near = "SELECT code - 10 AS id, size AS length, edits AS version, state AS status, fee AS cents FROM rank"
    far = "SELECT code AS id, size * 2 AS seats FROM rank"
    shares = [
        define_share("near.queue", COLUMNS, near, on_update=on_update, delegate=True),
        define_share("far.demand", "id, seats", far, delegate=True),
    ]
    with closing(Member("sqlite:///:memory:", schema, *shares)) as relay:
        first = transmit_update(*predict_statements(origin, HOT_WRITE))
        [second] = relay.database.predict_updates(first)
        far_changes = [("demand", (11,), (11, 18), (11, 68))]
        assert run_step(relay, Step(prediction=transmit_update(second))).changes["far"] == far_changes
        result = run_step(relay, Step(prediction=first, expected=second, incoming=[("far", far_changes)]))
    incoming = [("near", result.changes["near"])]
    result = run_step(origin, build_step(HOT_WRITE, expected=first, incoming=incoming))
    assert (result.refusal, result.results[0].rows) == (None, [(5,)])


def test_prediction_follows_join_key(open_member):
    schema = """CREATE TABLE car (id BIGINT PRIMARY KEY, owner BIGINT);
        CREATE TABLE state (car_id BIGINT PRIMARY KEY REFERENCES car (id), trips BIGINT);
        INSERT INTO car VALUES (1, 5), (2, 6); INSERT INTO state VALUES (1, 0), (2, 0)"""
    view = "SELECT id, trips FROM car JOIN state ON car_id = id WHERE owner = 5"
    member = open_member(schema, define_share("g.car", "id, trips", view, delegate=True))
    [update] = predict_statements(member, "UPDATE state SET trips = trips + 1 WHERE car_id = 1")
    assert run_step(member, Step(prediction=update)).changes == {"g": [("car", (1,), (1, 0), (1, 1))]}
    assert predict_statements(member, "UPDATE state SET trips = trips + 1 WHERE car_id = 2") == []


def test_different_real_change_is_mispredicted(origin):
    [update] = predict_statements(origin, HOT_WRITE)
    step = build_step("UPDATE point SET waiting = 0 WHERE point_no = 1", expected=update)
    assert run_step(origin, step).refusal.code == MISPREDICTED


def test_malformed_expression_is_refused(open_member):
    member = open_member(SCHEMA, *(define_share(f"{g}.queue", COLUMNS, VIEW, delegate=True) for g in "ab"))
    terms = [
        ["column", "secret"],
        ["column", "waiting"],
        ["parameter", 3],
        ["constant", 2**63],
        ["select", ["constant", "secret"]],
        ["add", ["column", "length"]],
        ["div", ["constant", 1], ["constant", 0]],
        json.loads('["integer",' * 100 + '["constant",1]' + "]" * 100),
        [],
    ]
    expressions = [(json.dumps([{"length": term}, []]), [1]) for term in terms]
    expressions += [None, "SELECT 1", ("[" * 5000, []), ('[{"id":["constant",5]},[]]', [])]
    expressions += [('[{"length":["parameter",0]},[]]', [[1]])]
    for expression in expressions:
        update = RowUpdate("a", "queue", (1,), expression)
        assert run_step(member, Step(prediction=update)).refusal.code == MISPREDICTED, expression
        assert member.database.predict_updates(update) == [], expression


def generate_expression(random, depth):
    if depth == 0:
        return random.choice(["waiting", "ticket", "waiting", str(random.randint(-9, 9))])
    left, right, other = (generate_expression(random, random.randrange(depth)) for _ in range(3))
    comparison = random.choice(["=", "<>", "<", ">=", "IS DISTINCT FROM"])
    condition = f"{left} {comparison} {right} {random.choice(['AND', 'OR NOT'])} {other} > 0"
    arithmetic = [f"({left} {operator} {right})" for operator in "+-*/%"]
    return random.choice(
        [*arithmetic, f"coalesce({left}, {right})", f"CASE WHEN {condition} THEN {other} ELSE {left} END"]
    )


def test_random_expressions_evaluate_as_in_database(origin):
    random, compared_count = Random(1), 0
    for _ in range(200):
        expression = generate_expression(random, 3)
        sql = f"UPDATE point SET waiting = {expression} WHERE point_no = {random.randint(1, 2)}"
        for update in predict_statements(origin, sql):
            predicted = run_step(origin, Step(prediction=update))
            if predicted.refusal is None:
                assert predicted.changes == run_step(origin, build_step(sql)).changes, sql
                compared_count += 1
    assert compared_count > 100
