"""Wrong answers that depend on how a database stores or computes values."""

from contextlib import closing

import pytest

from tests.support.members import Member, define_share


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The server keeps 15 digits of a float")
def test_postgresql_numeric_column_accepts_every_digit_of_a_shared_float(postgresql_url):
    share = define_share("pool.ride", "id, fare:float", "SELECT id, fare FROM ride")
    with closing(
        Member(postgresql_url, "CREATE TABLE ride (id int PRIMARY KEY, fare numeric)", share)
    ) as member:
        assert member.run_incoming(("pool", [("ride", (1,), None, (1, 0.1 + 0.2))])).steps[0].refusal is None
