"""Client SQL becomes a cached template with the meaning and the column names of the original."""

import apsw
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.sql.catalog import Catalog, Table
from dejima.sql.definitions import Column, Index
from dejima.sql.errors import StatementError
from dejima.sql.literals import LiteralLifter, lift_literals
from dejima.sql.templates import CACHE_SIZE, StatementCache
from dejima.sql.tokens import replace_parameters

SCHEMA = """
CREATE TABLE car (id INTEGER PRIMARY KEY, name TEXT, fare);
CREATE UNIQUE INDEX car_name ON car (name) WHERE fare > 100;
CREATE INDEX car_initial ON car (substr(name, 1, 1));
INSERT INTO car VALUES (1, 'b', 200), (2, 'a', 2.5), (3, '7', NULL);
"""


DIALECTS = [SQLITE_DIALECT, POSTGRESQL_DIALECT]


def create_cache(dialect=SQLITE_DIALECT):
    table = Table("car", (Column("id", "integer"), Column("name", "text"), Column("fare", "")), ("id",))
    catalog = Catalog(dialect, {"car": table}, {"pool_car": "SELECT id, name FROM car"})
    return StatementCache(catalog, ["pool_car"], ["audit"])


def run_statement(sql, parameters):
    connection = apsw.Connection(":memory:")
    connection.execute(SCHEMA)
    names = []
    cursor = connection.cursor()
    cursor.exec_trace = lambda cursor, *_: names.extend(cursor.get_description()) or True
    rows = cursor.execute(sql, parameters).fetchall()
    return repr((names, rows, connection.execute("SELECT * FROM car").fetchall()))


@pytest.mark.parametrize(
    ("sql", "expected_values"),
    [
        ("UPDATE car SET name = 'it''s', fare=fare-1.25 WHERE id IN (1,2)", ["it's", 1.25, 1, 2]),
        ("INSERT INTO car VALUES (4, upper('x'), x'00ff'), (5, '', -0)", [4, "x", b"\x00\xff", 5, "", 0]),
        ("REPLACE INTO car VALUES (1, 1e3, -9223372036854775808);", [1]),
        ("INSERT INTO car SELECT 8, 'x', CAST(1 AS decimal(4, 2)) WHERE 0x10", [8, "x", 1]),
        ("UPDATE car SET fare = CAST(1 AS decimal(4, 2)) RETURNING fare + 1, (SELECT 1 WHERE 2 = 2)", [1]),
        ("SELECT 1, name, (SELECT id FROM car WHERE id = 2) FROM car WHERE id < 3 ORDER BY 1, 2", [3]),
        ("SELECT id IS DISTINCT FROM (SELECT 1 WHERE 1 = 1) FROM car", []),
        ("SELECT * FROM (SELECT id + 1, name FROM car WHERE name = 7 GROUP BY 1, 2)", [7]),
        ("DELETE FROM car WHERE substr(name, 1, 1) = 'a' AND likelihood(id = 2, 0.5)", ["a"]),
        ("UPDATE car SET fare = 'car'.id /* = 1 */ WHERE \"id\" = 1 -- = 2", [1]),
        (
            "INSERT INTO car VALUES (9, 'b', 300) ON CONFLICT (name) WHERE fare > 100 DO UPDATE SET fare = 7",
            [9, "b", 300, 7],
        ),
    ],
)
def test_lifting_preserves_results_and_column_names(sql, expected_values):
    template, parameters = create_cache().prepare_statement(sql, {})
    assert list(parameters.values()) == expected_values
    assert run_statement(template.sql, parameters) == run_statement(sql, {})


@settings(deadline=None, max_examples=300)
@given(st.integers(0, 10**15 - 1), st.integers(1, 14))
def test_lifted_real_equals_the_value_that_sqlite_parses(digits, scale):
    sql = f"VALUES ({digits // 10**scale}.{digits % 10**scale:0{scale}})"
    _, values = lift_literals(sql, SQLITE_DIALECT)
    assert list(values.values()) == [apsw.Connection(":memory:").execute(sql).get]


@settings(deadline=None)
@given(st.text("'\"`[]-/*$:?.eEx01 \n\\;é"), st.sampled_from(DIALECTS))
def test_tokens_concatenate_to_the_input(text, dialect):
    text = text.replace("/*", "", max(0, text.count("/*") - 1))
    if text.count("/*") <= 1:
        assert "".join(dialect.split_tokens(text)) == text


FRAGMENTS = [*"'\" =(),.:?$-xe\n", "12", "3.5", "9" * 19, "'a'", "''", "/*", "*/", " OR id = ", " ORDER BY "]


@pytest.mark.parametrize("dialect", DIALECTS, ids=["sqlite", "postgres"])
@settings(deadline=None, max_examples=500)
@given(st.lists(st.sampled_from(FRAGMENTS), max_size=10).filter(lambda parts: "".join(parts).count("/*") < 2))
def test_lifting_by_shape_equals_lifting_by_tokens(dialect, fragments):
    sql = "DELETE FROM car WHERE id = " + "".join(fragments)
    assert LiteralLifter(Catalog(dialect, {})).lift_literals(sql) == lift_literals(sql, dialect)


def test_literal_of_a_partial_index_is_not_lifted():
    table = Table("car", (), (), (Index("free_cars", ("zone",), where_sql="state = 'free'"),))
    lifter = LiteralLifter(Catalog(SQLITE_DIALECT, {"car": table}))
    _, values = lifter.lift_literals("SELECT id FROM car WHERE state = 'free' AND zone = 7")
    assert list(values.values()) == [7]


def test_parameters_are_not_found_in_quotes_comments_or_casts():
    sql = "SELECT :a::int, ':b', $x$ :c $x$, E'\\' :d', v[1:e] -- :f"
    assert replace_parameters(sql, POSTGRESQL_SYNTAX, str.upper) == sql.replace(":a", "A")


def test_statements_that_differ_in_literals_share_a_template():
    cache = create_cache()
    first, _ = cache.prepare_statement("UPDATE pool_car SET name = 'x' WHERE id = 1 + :from", {"from": 0})
    second, _ = cache.prepare_statement("UPDATE pool_car SET name = 'y' WHERE id = 22 + :from", {"from": 0})
    assert first is second
    assert (first.target, first.is_target_shared) == ("pool_car", True)


def test_cache_evicts_the_least_recently_used_template():
    cache = create_cache()
    first = cache.get_template("SELECT * FROM car")
    for index in range(CACHE_SIZE):
        cache.get_template(f"SELECT {index}")
    assert cache.get_template("SELECT * FROM car") is not first


@pytest.mark.parametrize("dialect", DIALECTS, ids=["sqlite", "postgres"])
@pytest.mark.parametrize(
    ("sql", "expected_code"),
    [
        ("DROP TABLE car", "unsupported_statement"),
        ("/* x */ pragma foreign_keys = off", "unsupported_statement"),
        ("ATTACH 'other.db' AS other", "unsupported_statement"),
        ("COMMIT", "unsupported_statement"),
        ("SELECT * INTO copy FROM car", "unsupported_statement"),
        ("WITH d AS (DELETE FROM pool_car) DELETE FROM car", "unsupported_statement"),
        ("SELECT 1; DELETE FROM car", "multiple_statements"),
        ("DELETE FROM AUDIT", "exempt_table"),
        ("DELETE FROM car WHERE id IN (SELECT id FROM audit)", "exempt_table"),
        ("DELETE FROM bus", "unknown_table"),
        ("DELETE FROM car WHERE id = :id", "missing_parameter"),
        ("DELETE FROM car WHERE id = ?", "syntax_error"),
        ("DELETE FROM car WHERE id = $1", "syntax_error"),
        ("UPDATE car SET name = 'x", "syntax_error"),
        (" ; ", "syntax_error"),
        ("SELECT 1 \0", "syntax_error"),
        pytest.param("SELECT " + "(" * 100 + "1" + ")" * 100, "statement_too_complex", id="parentheses"),
        pytest.param("SELECT " + "NOT " * 5000 + "1", "statement_too_complex", id="operators"),
        pytest.param("SELECT 1" + " " * (1 << 20), "statement_too_large", id="length"),
        pytest.param("SELECT 1" + ",1" * 60_000, "statement_too_large", id="tokens"),
    ],
)
def test_unsupported_sql_is_refused(sql, expected_code, dialect):
    with pytest.raises(StatementError) as error:
        create_cache(dialect).prepare_statement(sql, {})
    assert error.value.code == expected_code
