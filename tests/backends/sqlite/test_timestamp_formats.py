"""At a SQLite member, incoming timestamps sort correctly among those that the member writes itself."""

import sqlite3
from contextlib import closing

import pytest

from tests.support.members import AuditedMember, define_share

TABLE = "CREATE TABLE job (id INTEGER PRIMARY KEY, at DATETIME {});".format
TRIGGER = "CREATE TRIGGER t AFTER DELETE ON job BEGIN UPDATE job SET at = datetime('now'); END"


@pytest.mark.parametrize(
    ("schema", "own_value"),
    [
        (TABLE("DEFAULT CURRENT_TIMESTAMP"), "2027-01-08 18:00:00"),
        (TABLE("") + TRIGGER, "2027-01-08 18:00:00"),
        (TABLE("") + "INSERT INTO job VALUES (0, '2020-01-01 00:00:00.5')", "2027-01-08 18:00:00"),
        (TABLE("") + "INSERT INTO job VALUES (0, '2020-01-01T00:00:00Z')", "2027-01-08T18:00:00.000Z"),
    ],
)
def test_incoming_timestamps_take_the_format_of_their_column(tmp_path, schema, own_value):
    share = define_share("g.t", "id, starts_at:timestamp", "SELECT at AS starts_at, id FROM job")
    early, late = (1, "2027-01-08T10:00:00+00:00"), (3, "2027-01-08T18:00:00.250000+00:00")
    with closing(AuditedMember(f"sqlite:///{tmp_path}/member.db", schema, share)) as member:
        member.commit_statements(f"INSERT INTO job VALUES (2, '{own_value}')")
        for changes in (
            [("t", (1,), None, early), ("t", (3,), None, late)],
            [("t", (1,), early, (1, "2027-01-08T11:00:00+00:00"))],
        ):
            trial = member.run_incoming(("g", changes))
            assert trial.steps[0].changes == {"g": changes}
            member.apply_trial(trial)
            assert member.select_rows("SELECT id FROM job WHERE id > 0 ORDER BY at") == [(1,), (2,), (3,)]


NULL_ROWS = """WITH RECURSIVE n(i) AS (SELECT -200 UNION ALL SELECT i + 1 FROM n WHERE i < -1)
INSERT INTO job SELECT i, NULL FROM n;"""


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("template", "utc_hour"),
    [
        ("2027-01-08 {}:00:00", 12),
        ("2027-01-08 {}:00:00.000000", 12),
        ("2027-01-08 {}:00:00+00:00", 12),
        ("2027-01-08T{}:00:00", 12),
        ("2027-01-08T{}:00:00.000Z", 12),
        ("2027-01-08T{}:00:00+00:00", 12),
        ("2027-01-08T{}:00:00-09:00", 21),
    ],
)
def test_column_without_initial_values_compares_as_in_plain_sqlite(tmp_path, template, utc_hour, restarts):
    share = define_share("g.t", "id, at:timestamp", "SELECT id, at FROM job")
    early, noon, late = (template.format(hour) for hour in (10, 12, 14))
    own_insert = f"INSERT INTO job VALUES (1, '{early}'), (3, '{late}')"
    with (
        closing(AuditedMember(f"sqlite:///{tmp_path}/member.db", TABLE("") + NULL_ROWS, share)) as member,
        closing(sqlite3.connect(":memory:")) as reference,
    ):
        reference.executescript(f"{TABLE('')} {own_insert}; INSERT INTO job VALUES (2, '{noon}')")
        member.commit_statements(own_insert)
        if restarts:
            member.restart()
        row = (2, f"2027-01-08T{utc_hour}:00:00+00:00")
        member.apply_trial(member.run_incoming(("g", [("t", (2,), None, row)])))
        for condition in ("at NOTNULL", f"at = '{noon}'", f"at >= '{noon}'", f"at <= '{noon}'"):
            query = f"SELECT id FROM job WHERE {condition} ORDER BY at"
            assert member.select_rows(query) == reference.execute(query).fetchall()


def test_one_value_in_another_format_does_not_change_the_format_at_restart(tmp_path):
    share = define_share("g.t", "id, at:timestamp", "SELECT id, at FROM job")
    value = "2027-01-08T10:00:00+00:00"
    with closing(AuditedMember(f"sqlite:///{tmp_path}/member.db", TABLE(""), share)) as member:
        member.commit_statements(
            f"INSERT INTO job VALUES (1, '2020-01-01 00:00:00'), (2, '{value}'), (3, '{value}')"
        )
        member.restart()
        member.apply_trial(member.run_incoming(("g", [("t", (4,), None, (4, value))])))
        assert member.select_rows(f"SELECT id FROM job WHERE at = '{value}'") == [(2,), (3,), (4,)]


@pytest.mark.parametrize(
    ("columns", "own_start", "expected_end"),
    [
        ("starts_at DATETIME, ends_at TIMESTAMP", None, "2027-01-08T10:00:00+00:00"),
        ("starts_at TEXT, ends_at TEXT", "2027-01-08 18:00:00", "2027-01-08 10:00:00"),
        ("starts_at DATETIME, ends_at DATETIME", "2027-01-08T18:00:00.000Z", "2027-01-08T10:00:00.000Z"),
        ("starts_at TEXT, ends_at TEXT", None, "2027-01-08T10:00:00+00:00"),
        (
            "starts_at DATETIME DEFAULT (strftime('%FT%TZ')), ends_at DATETIME",
            None,
            "2027-01-08T10:00:00+00:00",
        ),
    ],
)
def test_column_whose_first_value_is_incoming_gets_the_members_format(
    tmp_path, columns, own_start, expected_end
):
    schema = f"CREATE TABLE job (id INTEGER PRIMARY KEY, {columns})"
    share = define_share("g.t", "id, starts_at:timestamp, ends_at:timestamp", "SELECT * FROM job")
    with closing(AuditedMember(f"sqlite:///{tmp_path}/member.db", schema, share)) as member:
        if own_start:
            member.commit_statements(f"INSERT INTO job (id, starts_at) VALUES (2, '{own_start}')")
        row = (1, None, "2027-01-08T10:00:00+00:00")
        member.apply_trial(member.run_incoming(("g", [("t", (1,), None, row)])))
        assert member.select_rows("SELECT ends_at FROM job WHERE id = 1") == [(expected_end,)]


@pytest.mark.parametrize("declared_type", ["DATETIME", "TIMESTAMP"])
def test_delete_with_iso_text_keeps_a_later_first_incoming_value(tmp_path, declared_type):
    schema = f"CREATE TABLE job (id INTEGER PRIMARY KEY, at {declared_type})"
    share = define_share("g.t", "id, at:timestamp", "SELECT id, at FROM job")
    with closing(AuditedMember(f"sqlite:///{tmp_path}/member.db", schema, share)) as member:
        member.apply_trial(member.run_incoming(("g", [("t", (1,), None, (1, "2027-01-09T18:00:00+00:00"))])))
        member.commit_statements("DELETE FROM job WHERE at < '2027-01-09T09:00:00+00:00'")
        assert member.select_rows("SELECT id FROM job") == [(1,)]
