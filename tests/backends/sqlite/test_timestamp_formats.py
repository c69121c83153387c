"""At a SQLite member, incoming timestamps sort correctly among those that the member writes itself."""

import sqlite3
from contextlib import closing

import pytest

from dejima.errors import ConfigurationError
from tests.support.members import AuditedMember, define_share, have_conflict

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


SHARE = define_share("g.t", "id, at:timestamp", "SELECT id, at FROM job")
INCOMING = ("g", [("t", (9,), None, (9, "2027-01-08T10:00:00+00:00"))])
MIXED_VALUES = {
    "2027-01-08 09:00:00": "2027-01-08 09:00:00",
    "2027-01-08T12:00:00.9996+02:00": "2027-01-08 10:00:00.999600",
    "2027-01-09 01:00:10.120 +1400": "2027-01-08 11:00:10.120000",
    "2027-01-08T12:00Z": "2027-01-08 12:00:00",
    "2027-01-08 10:00:00.000000-03": "2027-01-08 13:00:00",
    "2027-01-08T14:00:00.123456000Z": "2027-01-08 14:00:00.123456",
}
"""With the result of their conversion."""


@pytest.mark.parametrize("declared_type", ["DATETIME", "TIMESTAMPTZ", "TEXT"])
def test_first_start_refuses_several_formats_until_the_conversion_has_run(tmp_path, declared_type):
    path = tmp_path / "member.db"
    with closing(sqlite3.connect(path, isolation_level=None)) as direct:
        direct.execute(f"CREATE TABLE job (id INTEGER PRIMARY KEY, at {declared_type})")
        texts = ["2027-01-08 09:00:00"] * 40 + list(MIXED_VALUES)
        direct.executemany("INSERT INTO job (at) VALUES (?)", zip(texts))
        for _ in range(2):
            with pytest.raises(
                ConfigurationError, match=r"job\.at has TIMESTAMP values in several"
            ) as raised:
                AuditedMember(f"sqlite:///{path}", None, SHARE)
        direct.execute(raised.value.fix.partition("convert it: ")[2])
    with closing(AuditedMember(f"sqlite:///{path}", None, SHARE)) as member:
        assert member.select_rows("SELECT at FROM job WHERE id > 40") == list(zip(MIXED_VALUES.values()))


def test_first_start_refuses_a_trigger_that_writes_another_format(sqlite_url):
    schema = TABLE("") + "INSERT INTO job VALUES (1, '2027-01-08T10:00:00Z');" + TRIGGER
    with pytest.raises(ConfigurationError, match="that its triggers write"):
        AuditedMember(sqlite_url, schema)


@pytest.mark.parametrize("restarts", [False, True])
def test_second_format_is_refused_after_an_incoming_first_value(sqlite_url, restarts):
    with closing(AuditedMember(sqlite_url, TABLE("").replace("DATETIME", "TEXT"), SHARE)) as member:
        member.apply_trial(member.run_incoming(INCOMING))
        if restarts:
            member.restart()
        for text in ("2027-01-08 18:00:00", "2027-01-08T18:00:00Z", "2027-01-08T19:00+01:00"):
            refusal = member.get_refusal(f"INSERT INTO job VALUES (2, '{text}')")
            assert refusal.code == "invalid_value"
            assert "as '2027-01-08T18:00:00+00:00'" in refusal.detail
        member.commit_statements("INSERT INTO job VALUES (2, '2027-01-08T10:00:00.5+00:00'), (3, NULL)")
        assert member.select_rows("SELECT id FROM job ORDER BY at") == [(3,), (9,), (2,)]


def test_first_values_conflict_only_if_their_formats_differ(sqlite_url):
    with closing(AuditedMember(sqlite_url, TABLE(""))) as member:
        first, padded, other = (
            member.run_statements(f"INSERT INTO job VALUES ({key}, '2027-01-08{time}')")
            for key, time in enumerate([" 10:00:00", " 10:00:00.120", "T10:00:00"])
        )
        assert (have_conflict(first, padded), have_conflict(first, other)) == (False, True)


@pytest.mark.parametrize(
    "schema",
    [
        TABLE("DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ', 'now'))"),
        TABLE("")
        + TRIGGER.replace("datetime(", "strftime('%Y-%m-%dT%H:%M:%fZ', ").replace("DELETE", "INSERT"),
    ],
    ids=["default", "trigger"],
)
def test_incoming_first_value_leaves_the_format_of_the_schema_usable(sqlite_url, schema):
    schema = schema.replace("'now');", "'now') WHERE at ISNULL;")
    with closing(AuditedMember(sqlite_url, schema, SHARE)) as member:
        member.apply_trial(member.run_incoming(INCOMING))
        member.commit_statements("INSERT INTO job (id) VALUES (1)")
        assert member.select_rows("SELECT substr(at, 11, 1), substr(at, -1) FROM job") == [("T", "Z")] * 2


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
