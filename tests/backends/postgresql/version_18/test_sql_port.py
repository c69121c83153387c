"""DDL of PostgreSQL 18 on the SQL port."""

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import ITEM_VIEW, AllianceBuilder, create_item_schema

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, distance int,
    value bigint GENERATED ALWAYS AS (distance * 5) STORED);
INSERT INTO item VALUES (1, 0);
CREATE TABLE driver (id int PRIMARY KEY, license int);
INSERT INTO driver VALUES (1, NULL), (2, 7)"""


@pytest.fixture(scope="module")
def connection(start_module_alliance):
    alliance = (
        AllianceBuilder().add_peer("a", SCHEMA, database="postgresql").add_peer("b", create_item_schema(1))
    )
    rejections = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    alliance.add_group("ab", {"a": {"view": ITEM_VIEW, **rejections}, "b": ITEM_VIEW})
    with psycopg.connect(
        start_module_alliance(alliance).manifest.peers["a"].sql_url, autocommit=True
    ) as connection:
        yield connection


def test_new_generation_expression_cannot_change_a_shared_row(connection):
    with pytest.raises(psycopg.Error, match="would change shared rows"):
        connection.execute("ALTER TABLE item ALTER value SET EXPRESSION AS (distance + 1)")
    assert get_result(connection, "SELECT value FROM item") == [(0,)]


def test_rewrite_keeps_the_rows_that_violate_an_unvalidated_not_null(connection):
    connection.execute("ALTER TABLE driver ADD CONSTRAINT has_license NOT NULL license NOT VALID")
    connection.execute("ALTER TABLE driver ADD token uuid DEFAULT gen_random_uuid()")
    assert get_result(connection, "SELECT license FROM driver ORDER BY id") == [(None,), (7,)]
    assert get_result(connection, "INSERT INTO driver (id) VALUES (3)") == "23502"
