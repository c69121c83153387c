"""An extension's IMMUTABLE cast or operator-family operator reads its statement's table without locks."""

import pytest

from tests.postgresql.test_hidden_reads import open_member  # noqa: F401

# These functions run no query, so the test checks which reads the audit would lock.
SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY); CREATE TYPE pair AS (name text, value text);
CREATE TABLE report (id int PRIMARY KEY, source pair);
CREATE FUNCTION convert_pair(pair) RETURNS bytea IMMUTABLE STRICT LANGUAGE c AS 'fuzzystrmatch', 'soundex';
CREATE FUNCTION match_pairs(pair, pair) RETURNS bool IMMUTABLE STRICT LANGUAGE c
    AS 'fuzzystrmatch', 'difference';
ALTER EXTENSION plpgsql ADD FUNCTION convert_pair; ALTER EXTENSION plpgsql ADD FUNCTION match_pairs;
CREATE CAST (pair AS bytea) WITH FUNCTION convert_pair;
CREATE OPERATOR @@@ (FUNCTION = match_pairs, LEFTARG = pair, RIGHTARG = pair);
CREATE OPERATOR ### (FUNCTION = match_pairs, LEFTARG = pair, RIGHTARG = pair);
CREATE OPERATOR FAMILY pairs USING hash;
ALTER OPERATOR FAMILY pairs USING hash ADD OPERATOR 1 @@@ (pair, pair)"""

is_unlocked = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lock plan is trusted")


@pytest.mark.parametrize(
    "expression",
    [
        "source ### source",
        pytest.param("source @@@ source", marks=is_unlocked),
        pytest.param("source::bytea", marks=is_unlocked),
    ],
)
def test_audit_covers_the_statements_own_table(open_member, expression):  # noqa: F811
    auditor = open_member(SCHEMA).database.pool.auditor
    assert "report" in auditor.find_scope(f"SELECT {expression} FROM report WHERE id = 1").reachable_tables
