"""An extension's IMMUTABLE cast or operator-family operator may read its statement's table."""

import pytest

from tests.backends.postgresql.test_hidden_reads import open_member  # noqa: F401
from tests.support.members import have_conflict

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


@pytest.mark.parametrize(
    "expression",
    [
        "source ### source",
        "source @@@ source",
        "source::bytea",
    ],
)
def test_audit_covers_the_statements_own_table(open_member, expression):  # noqa: F811
    auditor = open_member(SCHEMA).database.pool.auditor
    assert "report" in auditor.find_scope(f"SELECT {expression} FROM report WHERE id = 1").reachable_tables


def test_audit_covers_an_operand_that_only_a_star_selects(open_member):  # noqa: F811
    auditor = open_member(SCHEMA).database.pool.auditor
    for source in ("SELECT * FROM report", "SELECT r.* FROM report AS r", "TABLE report"):
        scope = auditor.find_scope(f"WITH copied (a, b) AS ({source}) SELECT b::bytea FROM copied")
        assert "report" in scope.reachable_tables
    assert auditor.find_scope("SELECT count(*), 2 * max(id) FROM report") is None
    assert auditor.find_scope("SELECT * FROM cab") is None


@pytest.mark.parametrize(("extension", "locks_table"), [("other", True), ("postgis", False), ("cube", False)])
def test_only_a_column_of_an_unknown_extension_locks_its_table(open_member, extension, locks_table):  # noqa: F811
    """A renamed bundled module replaces the extensions that the server may lack."""
    member = open_member(f"""CREATE EXTENSION cube;
        UPDATE pg_extension SET extname = '{extension}' WHERE extname = 'cube';
        CREATE TABLE cab (id int PRIMARY KEY, area text); INSERT INTO cab VALUES (1), (2);
        CREATE TABLE zone (id int PRIMARY KEY, fare int, area cube); INSERT INTO zone VALUES (1), (2)""")
    for update, expected in [
        ("zone SET area = '(1)'", locks_table),
        ("zone SET fare = 1", False),
        ("cab SET area = '(1)'", False),
    ]:
        trials = [member.run_statements(f"UPDATE {update} WHERE id = {key}") for key in (1, 2)]
        assert [trial.steps[0].refusal for trial in trials] == [None, None]
        assert have_conflict(*trials) == expected
