"""Values that differ in their bytes, and are equal under a collation, take conflicting locks."""

from contextlib import closing

import pytest

from tests.support.members import Member, have_conflict

SCHEMA = """CREATE TABLE plain (name text PRIMARY KEY); CREATE TABLE tag (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX tag_name ON tag (name COLLATE nocase);
CREATE TABLE folded (id int PRIMARY KEY, name text COLLATE nocase UNIQUE);
CREATE TABLE child (id int PRIMARY KEY, name text COLLATE nocase REFERENCES folded (name));
INSERT INTO folded VALUES (1, 'ann');"""
COLLATION = "CREATE COLLATION nocase (provider = icu, locale = 'und-u-ks-level2', deterministic = false);"
INSERTION = "INSERT INTO plain VALUES ('ANN')"


@pytest.fixture(scope="module", params=["sqlite", "postgresql"])
def member(request, tmp_path_factory):
    url, schema = f"sqlite:///{tmp_path_factory.mktemp('collations')}/member.db", SCHEMA
    if request.param == "postgresql":
        url, schema = request.getfixturevalue("create_postgresql_database")(), COLLATION + SCHEMA
    with closing(Member(url, schema)) as member:
        yield member


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("INSERT INTO tag VALUES (1, 'bo')", "INSERT INTO tag VALUES (2, 'BO')"),
        ("INSERT INTO folded VALUES (2, 'bo')", "INSERT INTO folded VALUES (3, 'BO')"),
        ("SELECT * FROM folded WHERE name = 'bo'", "INSERT INTO folded VALUES (3, 'BO')"),
        ("INSERT INTO child VALUES (1, 'ANN')", "DELETE FROM folded WHERE id = 1"),
        ("SELECT * FROM plain WHERE name = 'ann' COLLATE nocase", INSERTION),
        ("SELECT * FROM plain WHERE name COLLATE nocase IN ('ann', 'bo')", INSERTION),
        ("SELECT * FROM folded JOIN plain USING (name) WHERE id = 1", INSERTION),
        ("SELECT * FROM folded f, plain p WHERE f.name = p.name AND f.name = 'ann'", INSERTION),
        ("SELECT * FROM folded WHERE id = 1 AND name IN (SELECT name FROM plain)", INSERTION),
        ("SELECT * FROM plain WHERE name = (SELECT name FROM folded WHERE name = 'ann')", INSERTION),
    ],
)
def test_statements_on_equal_values_conflict(member, first, second):
    trials = [member.run_statements(sql) for sql in (first, second)]
    assert [trial.steps[0].refusal for trial in trials] == [None, None]
    assert have_conflict(*trials)
