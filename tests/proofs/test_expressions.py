"""The encoding of a random expression admits the value that SQLite computes."""

from contextlib import closing
from random import Random

import apsw
import pytest
import z3

from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.proofs.symbolic.expressions import translate_value
from dejima.proofs.symbolic.logic import NotModelledError, conjoin, negate
from dejima.proofs.symbolic.queries import create_scope
from dejima.proofs.symbolic.relations import Branch, Relation
from dejima.proofs.symbolic.scopes import State
from dejima.proofs.symbolic.sqlite import SqliteSemantics
from dejima.proofs.symbolic.syntax import parse_sql
from dejima.proofs.symbolic.values import are_identical
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column

EXPRESSION_COUNT = 150
COLUMNS = [
    *(Column(name, type_name) for name, type_name in zip("irtb", ("INT", "REAL", "TEXT", ""), strict=True)),
    Column("c", "TEXT", collation="nocase"),
]
VALUES = [None, 0, 1, 2, -7, 1.0, 2.5, -0.5, "1", "2.5", " 1", "a", "A", ""]
OPERATORS = [
    "=",
    "<>",
    "<",
    "<=",
    ">",
    ">=",
    "IS",
    "IS NOT",
    "AND",
    "OR",
    "+",
    "-",
    "*",
    "/",
    "%",
    "||",
    "LIKE",
]
FORMS = [
    *(f"{{}} {operator} {{}}" for operator in OPERATORS),
    *(f"CAST({{}} AS {name})" for name in ("INTEGER", "REAL", "TEXT", "NUMERIC")),
    *(f"{{}} {test}" for test in ("IS NULL", "NOTNULL", "IS TRUE", "IS NOT FALSE")),
    "NOT {}",
    "- {}",
    "+ {}",
    "{} IN ({})",
    "{} NOT IN ({}, {})",
    "{} NOT IN (SELECT {} FROM item WHERE {})",
    "{} IN (SELECT x FROM (SELECT {} AS x FROM item UNION SELECT {}))",
    "{} = (SELECT {} FROM item WHERE {})",
    "EXISTS (SELECT {} EXCEPT SELECT {})",
    "{} BETWEEN {} AND {}",
    "CASE {} WHEN {} THEN {} END",
    "iif({}, {}, {})",
    "coalesce({}, {})",
    "nullif({}, {})",
]


def generate_expression(random, depth):
    if depth == 0:
        literal = repr(random.choice(VALUES)).replace("None", "NULL")
        return random.choice([literal, random.choice(COLUMNS).name])
    operands = [generate_expression(random, random.randrange(depth)) for _ in range(3)]
    return random.choice(["{}", "({})"]).format(random.choice(FORMS).format(*operands))


def evaluate_in_sqlite(sql, row):
    definitions = [
        f"{item.name} {item.declared_type} COLLATE {item.collation or 'binary'}" for item in COLUMNS
    ]
    with closing(apsw.Connection(":memory:")) as connection:
        connection.execute(f"CREATE TABLE item ({', '.join(definitions)})")
        return connection.execute(f"INSERT INTO item VALUES (?, ?, ?, ?, ?); SELECT {sql} FROM item", row).get


def check_expression(sql, row):
    """Return whether the encoding also excludes every other value."""
    semantics, names = SqliteSemantics(), [column.name for column in COLUMNS]
    branch = Branch(values=tuple(map(semantics.store_value, map(semantics.build_constant, row), COLUMNS)))
    state = State(semantics, Catalog(SQLITE_DIALECT, {}), {"item": Relation(names, [branch])})
    scope = create_scope(state, {}).enter_row(names, branch)
    try:
        expected = semantics.build_constant(evaluate_in_sqlite(sql, row))
        actual = translate_value(parse_sql(sql, SQLITE_SYNTAX), scope)
    except (apsw.SQLError, NotModelledError):
        return False
    is_equal = conjoin(are_identical([actual], [expected]), actual.is_integer() == expected.is_integer())
    solver = z3.SimpleSolver()
    solver.add(semantics.list_axioms())
    assert solver.check(is_equal) == z3.sat, (sql, row)
    return solver.check(negate(is_equal)) == z3.unsat


@pytest.mark.parametrize("seed", [1, 2])
def test_encoding_admits_the_real_value(seed):
    random = Random(seed)
    exact_count = sum(
        check_expression(generate_expression(random, 3), random.choices(VALUES, k=len(COLUMNS)))
        for _ in range(EXPRESSION_COUNT)
    )
    assert exact_count > EXPRESSION_COUNT / 4
