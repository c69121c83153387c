"""Deltas of set operations whose branches differ in type, against PostgreSQL's result for the whole view."""

from contextlib import closing

import pytest

from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.errors import ConfigurationError
from dejima.model.values import RowCanonicalizer
from tests.support.members import Member, define_share

SCHEMA = """
CREATE COLLATION case_insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TYPE "Size" AS ENUM ('small', 'large');
CREATE TABLE a (
    id integer PRIMARY KEY, padded char(4), label varchar(8), ratio real, amount numeric, total bigint,
    day date, created timestamp, size "Size", name text COLLATE case_insensitive, code text COLLATE "C"
);
CREATE TABLE b (id integer PRIMARY KEY);
"""
WRITES = [
    """INSERT INTO a VALUES
       (1, 'x', 'y ', 0.1, 0.1, 9007199254740993, '2024-02-29', '2024-02-29 12:00', 'large', 'n')""",
    "INSERT INTO b VALUES (3)",
    "UPDATE a SET padded = 'z', label = 'z ', ratio = 0.3, amount = 0.7, day = day + 1, total = total + 2",
    "UPDATE b SET id = 5",
    "DELETE FROM a",
    "DELETE FROM b",
]


def build_union(first_output, second_output, operator="UNION ALL"):
    return f"SELECT id, {first_output} AS v FROM b {operator} SELECT id, {second_output} FROM a"


def build_nested_union(outputs, first_output, second_output, condition="TRUE"):
    return f"SELECT {outputs} FROM ({build_union(first_output, second_output)}) u WHERE {condition}"


VIEWS = {
    "char_to_text": ("text", build_union("CAST('9' AS text)", "padded")),
    "char_to_varchar": ("text", build_union("CAST('9' AS varchar)", "padded")),
    "varchar_to_char": ("text", build_union("CAST('9' AS char(2))", "label")),
    "literal_to_char": ("text", build_union("'long literal '", "padded")),
    "real_to_double": ("float", build_union("CAST(1 AS float8)", "ratio")),
    "numeric_to_real": ("float", build_union("0.123456789", "ratio")),
    "bigint_to_real": ("float", build_union("CAST(1 AS real)", "total")),
    "bigint_to_double": ("float", build_union("CAST(id AS float8)", "total")),
    "integer_to_numeric": ("decimal", build_union("id", "amount")),
    "literal_to_bigint": ("integer", build_union("'07'", "total")),
    "null_to_date": ("date", build_union("NULL", "day")),
    "literal_to_date": ("date", build_union("'Jan 2 2024'", "day")),
    "date_to_timestamp": ("timestamp", build_union("CAST('2024-01-02' AS timestamp)", "day")),
    "timestamp_to_timestamptz": ("timestamp", build_union("CAST('2024-01-02' AS timestamptz)", "created")),
    "literal_to_enum": ("text", build_union("'small'", "size")),
    "distinct": ("text", build_union("CAST('9' AS text)", "padded", "UNION")),
    "pairwise": (
        "float",
        build_union("16777217", "ratio") + " UNION ALL (SELECT -id, CAST(1 AS float8) FROM b)",
    ),
    "nested_division": (
        "integer",
        build_nested_union("CAST(v / 2 * 10 AS integer) AS id, 0 AS v", "id", "amount"),
    ),
    "nested_overflow": ("integer", build_nested_union("-id AS id, v", "id", "total", "v + 2147483647 > 0")),
    "nested_padding": (
        "text",
        build_nested_union("-id AS id, v", "CAST('9' AS text)", "padded", "v LIKE '_'"),
    ),
    "nested_enum_order": ("text", build_nested_union("-id AS id, v", "'small'", "size", "v < 'large'")),
    "nested_collation": ("text", build_nested_union("-id AS id, v", "'n' || id", "name", "v = 'N3'")),
    "nested_explicit_collation": (
        "text",
        build_nested_union("-id AS id, v", "'n' || id", "name", "v = 'n3' COLLATE \"C\""),
    ),
    "correlated_subquery": (
        "integer",
        """SELECT id, 0 AS v FROM a WHERE CAST(16777216 AS real) IN
           (SELECT 16777214 + id FROM b WHERE id > a.id UNION ALL SELECT CAST(0 AS real))""",
    ),
}


@pytest.mark.parametrize(("shared_type", "view"), VIEWS.values(), ids=VIEWS)
def test_deltas_have_the_resolved_type(postgresql_url, connect_directly, shared_type, view):
    putbacks = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    share, table = define_share("g.t", f"id, v:{shared_type}", view, **putbacks)
    canonicalize_row = RowCanonicalizer(table.columns, POSTGRESQL_DIALECT.numeric_text_types).canonicalize_row
    connection, shared_rows = connect_directly(), {}
    with closing(Member(postgresql_url, SCHEMA, (share, table))) as member:
        for sql in WRITES:
            for _, key, old_row, new_row in member.commit_statements(sql).changes.get("g", []):
                assert shared_rows.get(key) == old_row
                shared_rows[key] = new_row
            expected_rows = set(map(canonicalize_row, connection.execute(view)))
            assert set(filter(None, shared_rows.values())) == expected_rows, sql


def open_filtered_member(url, condition):
    putbacks = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    return Member(url, SCHEMA, define_share("g.t", "id", f"SELECT id FROM a WHERE {condition}", **putbacks))


@pytest.mark.parametrize(
    "condition",
    [
        "EXISTS (SELECT 1 FROM a s WHERE s.code IN (s.name, s.name) AND s.total = a.id)",
        "code || name = 'x'",
        "nullif(code, name) IS NULL",
        "code IN (SELECT s.name FROM a s WHERE s.total = a.id)",
        "name = (SELECT max(s.code) FROM a s WHERE s.total = a.id)",
        "(id, code) < (total, name)",
        "code = ANY (ARRAY[name])",
        "CASE code WHEN name THEN true END",
        "lower(code || name) IS NULL",
        "greatest(code, name) IS NULL",
    ],
)
def test_comparison_of_conflicting_collations_is_refused(postgresql_url, condition):
    with pytest.raises(ConfigurationError, match="different collations"):
        open_filtered_member(postgresql_url, condition)


def test_comparisons_with_one_collation_are_accepted(postgresql_url):
    condition = """code = name COLLATE "C" AND label = name AND code || name IS NOT NULL AND label < 'x'
        AND (id, code) IN (SELECT id, 'x' FROM b) AND (id, code) = (1, label) AND label LIKE code
        AND id = ANY (SELECT id FROM b) AND padded BETWEEN label AND code AND size = 'small'"""
    open_filtered_member(postgresql_url, condition).close()
