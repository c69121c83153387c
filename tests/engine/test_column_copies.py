"""A putback that is evaluated on row images gives the same trial as its SQL."""

from contextlib import closing
from random import Random

import pytest

from dejima.backends.connect import MEMORY_URL
from dejima.config.model import RejectRule
from dejima.engine.interface import Step
from dejima.model.changes import RowUpdate
from tests.support.members import Member, build_step, define_share

COLUMNS = "id, amount, label:text"
PLAIN = "id INTEGER PRIMARY KEY, amount INT NOT NULL, label TEXT, note"
ROWS = (
    "INSERT INTO item (id, amount, label, note) VALUES (1, 1, 'a', 1.5), (2, 2, 'b', NULL), (3, 3, 'c', 'x')"
)
SCHEMAS = {
    "rowid": f"({PLAIN})",
    "hidden_rowid": "(id BIGINT PRIMARY KEY, amount INT, label TEXT NOT NULL, note REAL)",
    "without_rowid": f"({PLAIN}) WITHOUT ROWID",
    "strict": "(id INT PRIMARY KEY, amount INT, label TEXT, note ANY) STRICT",
    "no_primary_key": "(id INT, amount INT, label TEXT, note)",
    "affinity": "(id INTEGER PRIMARY KEY, amount REAL, label INT, note)",
    "replace": "(id INT PRIMARY KEY, amount INT NOT NULL ON CONFLICT REPLACE DEFAULT 2, label TEXT, note)",
    "check": f"({PLAIN}, CHECK (AMOUNT < 4))",
    "unique": f"({PLAIN}, UNIQUE (label))",
    "generated": f"({PLAIN}, twice AS (amount % 7 * 2) STORED)",
    "index": f"({PLAIN}); CREATE INDEX by_amount ON item (amount, label)",
    "expression_index": f"({PLAIN}); CREATE UNIQUE INDEX by_amount ON item (amount % 4)",
    "partial_index": f"({PLAIN}, kind DEFAULT 0); CREATE UNIQUE INDEX large ON item (kind) WHERE amount > 3",
    "child": f"({PLAIN}, FOREIGN KEY (amount) REFERENCES item)",
    "composite_key": "(id INT, amount INT, label TEXT, note, kind DEFAULT 0, PRIMARY KEY (id, kind))",
    "trigger": f"""({PLAIN});
        CREATE TRIGGER mark AFTER UPDATE OF amount ON item BEGIN UPDATE item SET note = new.amount; END""",
}
SELECT = "SELECT id, amount, label FROM item"
REJECT = (RejectRule("new.amount = 4 AND EXISTS (SELECT 1 FROM item WHERE amount = 2)", "rejected"),)
SHARE = define_share("a.item", COLUMNS, SELECT)
READ_ONLY = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
SHARES = {
    "equal": [SHARE, define_share("b.item", COLUMNS, SELECT)],
    "filtered": [
        define_share("a.item", COLUMNS, f"{SELECT} WHERE amount < 5"),
        define_share("a.small", "id", "SELECT id FROM item WHERE amount = 1", **READ_ONLY),
        define_share("b.item", "id, label:text", "SELECT id, label FROM item", **READ_ONLY),
    ],
    "own_rule": [define_share("a.item", COLUMNS, SELECT, reject=REJECT)],
    "other_rule": [SHARE, define_share("b.item", COLUMNS, SELECT, reject=REJECT)],
    "other_key": [SHARE, define_share("b.amount", "id", "SELECT amount AS id FROM item", **READ_ONLY)],
    "aggregate": [
        SHARE,
        define_share(
            "b.total", "id, n", "SELECT id % 2 AS id, count(label) AS n FROM item GROUP BY 1", **READ_ONLY
        ),
    ],
}


def generate_update(random, group, row):
    """Return a prediction that usually yields `row`."""
    key, amount, group = (
        other if random.random() < 0.1 else value for value, other in ((row[0], 1), (row[1], 9), (group, "b"))
    )
    program = '[{"amount":["parameter",0],"label":["parameter",1]},[]]'
    return None if random.random() < 0.1 else RowUpdate(group, "item", (key,), (program, (amount, row[2])))


def generate_steps(random, rows):
    """Return updates that mostly continue from each other, among statements on the same rows."""
    steps = []
    for _ in range(random.randrange(1, 7)):
        key = random.randrange(1, 5)
        before = rows.get(key, (key, 0, "missing"))
        after = (key, random.choice([1, 2, 3, 4, 5, 2**63 - 1, None]), random.choice([*"abcd", "7", None]))
        if random.random() < 0.2:
            steps.append(build_step(f"UPDATE item SET note = amount WHERE id = {key} RETURNING note"))
        elif before != after:
            incoming = [("a", [("item", (key,), before, after)])]
            steps.append(Step(incoming=incoming, is_probe=random.random() < 0.1))
            if random.random() < 0.3:
                steps[-1].prediction = generate_update(random, "b", after)
                steps[-1].expected = generate_update(random, "a", after)
            rows[key] = after
    return steps


def describe_trial(trial):
    """`repr` distinguishes 1 from 1.0."""
    return repr(trial.steps), repr(trial.operations), trial.locks


@pytest.mark.parametrize("shares", SHARES)
@pytest.mark.parametrize("schema", SCHEMAS)
def test_trial_equals_that_of_the_sql(schema, shares, monkeypatch):
    arguments = (MEMORY_URL, f"CREATE TABLE item {SCHEMAS[schema]}; {ROWS}", *SHARES[shares])
    random = Random(f"{schema} {shares}")
    with closing(Member(*arguments)) as member:
        monkeypatch.setattr("dejima.engine.steps.column_copies.find_column_copy", lambda *_: None)
        with closing(Member(*arguments)) as reference:
            for _ in range(100):
                steps = generate_steps(random, {row[0]: row for row in member.select_rows(SELECT)})
                trial, expected = member.database.run_trial(steps), reference.database.run_trial(steps)
                assert describe_trial(trial) == describe_trial(expected), steps
                member.apply_trial(trial)
                reference.apply_trial(expected)


@pytest.mark.parametrize("shares", ["equal", "filtered", "own_rule"])
def test_successive_updates_of_one_row_run_one_lookup_and_no_write(shares):
    with closing(Member(MEMORY_URL, f"CREATE TABLE item ({PLAIN}); {ROWS}", *SHARES[shares])) as member:
        keywords = []
        member.database.connection.exec_trace = lambda _, sql, __: not keywords.append(sql.split()[0])
        changes = [("item", (1,), (1, 1, old), (1, 1, new)) for old, new in ("ab", "bc", "cd")]
        trial = member.database.run_trial([Step(incoming=[("a", [change])]) for change in changes])
        assert (keywords.count("SELECT"), keywords.count("UPDATE")) == (1, 0)
        member.apply_trial(trial)
        assert member.select_rows("SELECT * FROM item WHERE id = 1") == [(1, 1, "d", 1.5)]
