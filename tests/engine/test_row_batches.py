"""A copy reads the rows of many keys with few queries, and gets what one query per key gives."""

import pytest

from tests.engine.test_key_updates import READ_ONLY
from tests.support.members import define_share

SCHEMA = """CREATE TABLE item (id bigint PRIMARY KEY, shelf text, total bigint);
INSERT INTO item WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 700)
SELECT CAST(n AS bigint) + 2147483300, 'it''s ' || (n % 300), n FROM s"""
IDS = range(2147483200, 2147484100)
SHELVES = [f"it's {number}" for number in range(400)]


@pytest.mark.parametrize(
    ("columns", "view", "keys"),
    [
        ("id, total", "SELECT id, total FROM item WHERE total % 3 > 0", [(each,) for each in IDS]),
        (
            "shelf:text, id, total",
            "SELECT shelf, id, total FROM item",
            [(SHELVES[(each - 2147483300) % (299 + each % 2)], each) for each in IDS],
        ),
        (
            "shelf:text, total",
            "SELECT shelf, sum(total) AS total FROM item GROUP BY shelf",
            [(each,) for each in SHELVES],
        ),
    ],
    ids=["integer", "composite", "grouped"],
)
def test_batch_equals_single_reads(open_member, monkeypatch, columns, view, keys):
    key = [column.partition(":")[0] for column in columns.split(", ")[:-1]]
    database = open_member(SCHEMA, define_share("g.t", columns, view, key=key, **READ_ONLY)).database
    table_keys = [("t", each) for each in keys]
    expected_rows = [row for each in table_keys for row in database.read_shared_rows("g", [each])]
    monkeypatch.setattr(database.views["g_t"], "read_row", None)

    assert database.read_shared_rows("g", table_keys) == expected_rows
    assert 100 <= expected_rows.count(None) <= len(keys) - 100
