"""At a SQLite member, incoming timestamps sort correctly among those that the member writes itself."""

from contextlib import closing

import pytest

from tests.database.members import AuditedMember, define_share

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
