"""Which member putbacks, triggers and the feed name for a side effect."""

import pytest

from dejima.client import Client, RejectedError
from tests.support.alliances import ON_ALL_DATABASES, create_item_alliance

COPY_TRIGGER = """CREATE TRIGGER copy_value AFTER UPDATE ON item WHEN NEW.id <= 10
    BEGIN UPDATE item SET value = NEW.value WHERE id = NEW.id + 10; END;"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `reject` rules get the author")
@ON_ALL_DATABASES
def test_putback_sees_the_author_of_each_row(start_alliance):
    alliance = create_item_alliance("ab", "bc", row_count=20)
    alliance.schemas["b"] += COPY_TRIGGER
    for peer, group in [("a", "ab"), ("c", "bc")]:
        alliance.schemas[peer] += "ALTER TABLE item ADD COLUMN author TEXT;"
        on_update = "UPDATE item SET value = new.value, author = dejima_origin() WHERE id = old.id"
        alliance.get_share(peer, group)["on_update"] = on_update
    cluster = start_alliance(alliance)
    for row_count in (1, 10):
        cluster.commit_transaction(
            "a", f"UPDATE item SET value = {row_count}, author = 'a' WHERE id <= {row_count}"
        )
        for peer in "ac":
            authors = cluster.query_rows(peer, "SELECT author FROM item WHERE value > 0 ORDER BY id")
            assert authors == [("a",)] * row_count + [("b",)] * row_count


@pytest.fixture(scope="module")
def cluster_with_side_effect(start_module_alliance, create_postgresql_database):
    """Member a has updated row 1, and the trigger of b has updated row 11."""
    alliance = create_item_alliance("ab", row_count=20)
    alliance.peers["a"]["database"] = create_postgresql_database()
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += """CREATE TABLE audit (id int PRIMARY KEY, author text);
        CREATE FUNCTION record_author() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO audit VALUES (NEW.id, dejima_origin()); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER record_author AFTER UPDATE ON item INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION record_author();"""
    alliance.schemas["b"] += COPY_TRIGGER
    cluster = start_module_alliance(alliance)
    cluster.commit_transaction("a", "UPDATE item SET value = 1 WHERE id = 1")
    return cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all deferred triggers run in one statement")
def test_deferred_trigger_sees_the_author_of_each_row(cluster_with_side_effect):
    assert cluster_with_side_effect.query_rows("a", "SELECT * FROM audit ORDER BY id") == [
        (1, "a"),
        (11, "b"),
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an event names only its transaction's origin")
def test_feed_names_the_author_of_each_row(cluster_with_side_effect):
    entry = cluster_with_side_effect.manifest.peers["a"]
    with Client(entry.http_url, entry.token) as client:
        event = next(client.stream_changes(0, tables=["item"]))
    authors = {change.new["id"]: getattr(change, "author", event.origin) for change in event.changes}
    assert authors == {1: "a", 11: "b"}


def test_trigger_refuses_the_origins_change_that_a_side_effect_repeats(start_alliance):
    alliance = create_item_alliance("ab", "ac", "bc", row_count=20)
    for group, condition in [("ab", "id <= 10"), ("ac", "id > 10"), ("bc", "id > 10")]:
        for peer in group:
            alliance.get_share(peer, group)["view"] = f"SELECT id, value FROM item WHERE {condition}"
    alliance.schemas["b"] += COPY_TRIGGER
    alliance.schemas["c"] += """CREATE TRIGGER protect_item BEFORE UPDATE ON item WHEN dejima_origin() = 'a'
        BEGIN SELECT RAISE(ABORT, 'a cannot change this item'); END;"""
    cluster = start_alliance(alliance)
    entry = cluster.manifest.peers["a"]
    with Client(entry.http_url, entry.token) as client:
        for key in range(1, 11):
            with pytest.raises(RejectedError):
                client.execute_statement(f"UPDATE item SET value = 1 WHERE id IN ({key}, {key + 10})")
