"""Wrong answers that depend on how a database stores or computes values."""

from contextlib import closing

import pytest

from dejima.config.model import RejectRule
from tests.backends.sqlite.test_index_triggers import build_schema, open_member
from tests.support.members import Member, define_share, have_conflict


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Rows of a virtual table take no locks")
def test_insertions_of_one_full_text_rowid_conflict(tmp_path):
    body = "INSERT INTO search (rowid, note) VALUES (new.driver_id, new.note);"
    with open_member(tmp_path, build_schema({"AFTER INSERT": body})) as member:
        trials = [member.run_statements(f"INSERT INTO ride VALUES ({key}, 'n{key}', 1)") for key in (1, 2)]
        assert have_conflict(*trials)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite multiplies a decimal as a float")
def test_sqlite_reject_rule_multiplies_a_decimal_exactly(tmp_path):
    rule = RejectRule(when="new.fare * 100 >= 115", message="the fare is too high")
    share = define_share("pool.ride", "id, fare:decimal", "SELECT id, fare FROM ride", reject=(rule,))
    with open_member(tmp_path, "CREATE TABLE ride (id INTEGER PRIMARY KEY, fare DECIMAL)", share) as member:
        assert member.run_incoming(("pool", [("ride", (1,), None, (1, "1.15"))])).steps[0].refusal


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The server keeps 15 digits of a float")
def test_postgresql_numeric_column_accepts_every_digit_of_a_shared_float(postgresql_url):
    share = define_share("pool.ride", "id, fare:float", "SELECT id, fare FROM ride")
    with closing(
        Member(postgresql_url, "CREATE TABLE ride (id int PRIMARY KEY, fare numeric)", share)
    ) as member:
        assert member.run_incoming(("pool", [("ride", (1,), None, (1, 0.1 + 0.2))])).steps[0].refusal is None
