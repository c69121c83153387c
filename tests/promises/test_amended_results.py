"""The result of a statement whose row another member amends."""

import psycopg
import pytest

from tests.support.alliances import WITH_MYSQL_PARTNER, create_item_alliance

CAPPED_UPDATE = (
    "UPDATE item SET value = CASE WHEN new.value > 100 THEN 100 ELSE new.value END WHERE id = old.id"
)
UPDATE_SQL = "UPDATE item SET value = 120 WHERE id = 1 RETURNING value"


@pytest.fixture
def alliance():
    alliance = create_item_alliance("ab")
    alliance.get_share("b", "ab").update(
        amends=["value"], on_insert="INSERT INTO item VALUES (new.id, new.value)", on_update=CAPPED_UPDATE
    )
    return alliance


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_http_reply_has_the_clients_row_and_the_amended_row(start_alliance, alliance, postgresql_peers):
    alliance.schemas["a"] += """CREATE VIEW own_item AS SELECT * FROM item;
        CREATE FUNCTION set_value(int) RETURNS bigint LANGUAGE sql
            AS 'UPDATE item SET value = 120 WHERE id = $1 RETURNING value';"""
    cluster = start_alliance(alliance)
    statements = [
        UPDATE_SQL,
        "SELECT set_value(2)",
        "UPDATE own_item SET value = 120 WHERE id = 3 RETURNING value",
    ]
    for key, sql in enumerate(statements, 1):
        reply = cluster.commit_transaction("a", sql)
        assert reply["results"][0]["rows"] == [[120]]
        assert [each["row"] for each in reply["amendments"]] == [{"id": key, "value": 100}]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the result precedes the amendment")
@WITH_MYSQL_PARTNER
def test_returning_on_the_sql_port_shows_the_amended_row(start_alliance, alliance):
    cluster = start_alliance(alliance)
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        rows = connection.execute(UPDATE_SQL).fetchall()
    assert rows == cluster.query_rows("a", "SELECT value FROM item WHERE id = 1")
