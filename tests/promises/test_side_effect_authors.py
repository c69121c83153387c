"""A putback sees the member whose side effect it applies, at both kinds of member."""

from tests.support.alliances import ON_MIXED_DATABASES, create_item_alliance


@ON_MIXED_DATABASES
def test_putback_sees_the_author_of_each_row(start_alliance):
    alliance = create_item_alliance("ab", "bc", row_count=20)
    alliance.schemas["b"] += """CREATE TRIGGER copy_value AFTER UPDATE ON item WHEN NEW.id <= 10
        BEGIN UPDATE item SET value = NEW.value WHERE id = NEW.id + 10; END;"""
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
