"""P4 and P5 on real processes: cycles, diamonds, non-convergent rules and distant rejections."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.alliances import ITEM_VIEW, AllianceBuilder, create_item_alliance, parametrize_databases

pytestmark = parametrize_databases("ab")

TOTAL_SCHEMA = "CREATE TABLE total (id INTEGER PRIMARY KEY, amount INTEGER); INSERT INTO total VALUES (1, 0);"
ADDING_PUTBACK = """
    UPDATE item SET value = value + new.value - old.value WHERE id = old.id;
    UPDATE total SET amount = amount + new.value - old.value WHERE id = 1"""
TWO_COLUMN_SCHEMA = """
    CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER, other INTEGER);
    INSERT INTO item VALUES (1, 0, 0), (2, 0, 0);"""
OTHER_VIEW = "SELECT id, other AS value FROM item"


def create_adding_alliance(*groups):
    """Every putback adds the change to the row and to a private total, so a second run is visible."""
    alliance = create_item_alliance(*groups)
    for name, peer in alliance.peers.items():
        alliance.schemas[name] += TOTAL_SCHEMA
        for share in peer["shares"]:
            share["on_update"] = ADDING_PUTBACK
    return alliance


def get_distinct_results(cluster, sql):
    return {tuple(rows) for rows in cluster.query_all_peers(sql).values()}


def test_p5_overlapping_cycles_run_each_putback_once(start_alliance):
    cluster = start_alliance(create_adding_alliance("ab", "bc", "ca", "cd", "da", "bde"))
    writes = [(origin, 1 + index % 3, 1 + index) for index, origin in enumerate("abcde" * 12)]

    def add_amount(write):
        origin, item_id, amount = write
        cluster.commit_transaction(origin, f"UPDATE item SET value = value + {amount} WHERE id = {item_id}")

    for write in writes[:10]:
        add_amount(write)
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(add_amount, writes[10:]))

    expected_totals = {
        peer: [(sum(amount for origin, _, amount in writes if origin != peer),)] for peer in "abcde"
    }
    assert cluster.query_all_peers("SELECT amount FROM total") == expected_totals
    expected_sum = sum(amount for _, _, amount in writes)
    sums = get_distinct_results(cluster, "SELECT sum(value) FROM item")
    assert {int(total) for ((total,),) in sums} == {expected_sum}
    cluster.assert_copies_equal()


def test_p5_insertions_key_updates_and_deletions_cross_a_cycle_once(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc", "ca", row_count=1))
    cluster.commit_transaction("a", "INSERT INTO item VALUES (2, 20), (3, NULL)")
    cluster.commit_transaction("b", "UPDATE item SET id = 4 WHERE id = 2")
    cluster.commit_transaction("c", "DELETE FROM ca_item WHERE id = 1")
    assert get_distinct_results(cluster, "SELECT * FROM item ORDER BY id") == {((3, None), (4, 20))}


def test_p5_both_paths_of_a_diamond_run_the_putback_once(start_alliance):
    cluster = start_alliance(create_adding_alliance("ab", "bd", "ac", "ce", "ed"))
    for _ in range(10):
        cluster.commit_transaction("a", "UPDATE item SET value = value + 3 WHERE id = 1")
    assert cluster.query_rows("d", "SELECT amount FROM total") == [(30,)]
    assert get_distinct_results(cluster, "SELECT value FROM item WHERE id = 1") == {((30,),)}


def test_diamond_commits_when_the_long_path_satisfies_a_deferred_constraint(start_alliance):
    alliance = create_item_alliance("ab", "bc", "cd", row_count=0)
    alliance.schemas["a"] += "CREATE TABLE child (id INTEGER PRIMARY KEY, value INTEGER);"
    alliance.schemas["d"] += """CREATE TABLE child (
        id INTEGER PRIMARY KEY, value INTEGER REFERENCES item (id) DEFERRABLE INITIALLY DEFERRED);"""
    cluster = start_alliance(alliance.add_group("ad", dict.fromkeys("ad", "SELECT id, value FROM child")))

    for key in range(5):
        cluster.commit_transaction(
            "a", f"INSERT INTO item VALUES ({key}, 0)", f"INSERT INTO child VALUES ({key}, {key})"
        )
    outcome = cluster.submit_transaction(
        "a", "INSERT INTO item VALUES (7, 0)", "INSERT INTO child VALUES (7, 8)"
    )

    assert (outcome["status"], outcome["error"]["peer"]) == ("rejected", "d")
    assert cluster.query_rows("d", "SELECT count(*) FROM child") == [(5,)]
    assert get_distinct_results(cluster, "SELECT count(*) FROM item") == {((5,),)}


def test_diamond_forwards_a_value_that_depends_on_both_paths(start_alliance):
    alliance = create_item_alliance("ad", "ab", "bc", "cd", "de", row_count=2)
    alliance.schemas["d"] = TWO_COLUMN_SCHEMA
    alliance.get_share("d", "ad").update(on_delete="reject")
    alliance.get_share("d", "cd").update(view=OTHER_VIEW, on_delete="reject")
    alliance.get_share("d", "de").update(
        view="SELECT id, value + other AS value FROM item",
        on_insert="reject",
        on_update="reject",
        on_delete="reject",
    )
    cluster = start_alliance(alliance)
    for value in range(1, 8):
        cluster.commit_transaction("a", f"UPDATE item SET value = {value} WHERE id = 1")
        assert cluster.query_rows("e", "SELECT value FROM item WHERE id = 1") == [(2 * value,)]
    cluster.assert_copies_equal()


def test_non_convergent_cycle_is_rejected_and_names_a_group(start_alliance):
    alliance = create_item_alliance("xy", "yz", "zx", row_count=2)
    alliance.schemas["y"] = TWO_COLUMN_SCHEMA
    # From 100 up, y passes on one more than it received, in either direction.
    putback = "UPDATE item SET {} = new.value, {} = new.value + (new.value >= 100) WHERE id = old.id"
    alliance.get_share("y", "xy").update(on_update=putback.format("value", "other"), on_delete="reject")
    alliance.get_share("y", "yz").update(
        view=OTHER_VIEW, on_update=putback.format("other", "value"), on_delete="reject"
    )
    cluster = start_alliance(alliance)

    for origin in "xzx":
        outcome = cluster.submit_transaction(origin, "UPDATE item SET value = 100 WHERE id = 1")
        assert (outcome["status"], outcome["error"]["code"]) == ("rejected", "non_convergent"), outcome
        assert any(group in outcome["error"]["message"] for group in alliance.document["groups"])
    assert get_distinct_results(cluster, "SELECT value FROM item WHERE id = 1") == {((0,),)}

    cluster.commit_transaction("x", "UPDATE item SET value = 99 WHERE id = 1")
    assert get_distinct_results(cluster, "SELECT value FROM item WHERE id = 1") == {((99,),)}


def test_putback_that_amends_the_change_is_rejected(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.get_share("b", "ab")["on_update"] = (
        "UPDATE item SET value = CASE WHEN new.value > 10 THEN 10 ELSE new.value END WHERE id = old.id"
    )
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "UPDATE item SET value = 9 WHERE id = 1")

    outcome = cluster.submit_transaction("a", "UPDATE item SET value = 11 WHERE id = 1")

    assert (outcome["status"], outcome["error"]["peer"]) == ("rejected", "b")
    assert get_distinct_results(cluster, "SELECT value FROM item WHERE id = 1") == {((9,),)}


@pytest.fixture(scope="module")
def chain(start_module_alliance):
    alliance = create_adding_alliance("ab", "bc", "cd", "de")
    alliance.schemas["e"] = alliance.schemas["e"].replace("value BIGINT", "value BIGINT CHECK (value >= 0)")
    alliance.get_share("e", "de").update(
        reject=[{"when": "new.value > 100", "message": "over capacity"}], on_delete="reject"
    )
    return start_module_alliance(alliance)


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("UPDATE item SET value = 101 WHERE id = 2", "over capacity"),
        ("UPDATE item SET value = -1 WHERE id = 2", "constraint"),
        ("DELETE FROM item WHERE id = 2", "delet"),
    ],
)
def test_p4_rejection_four_hops_away_changes_nothing(chain, sql, expected_text):
    state_sql = "SELECT * FROM item, total ORDER BY 1"
    expected_state = chain.query_all_peers(state_sql)

    outcome = chain.submit_transaction("a", "UPDATE item SET value = value + 1 WHERE id = 1", sql)

    assert (outcome["status"], outcome["error"]["peer"]) == ("rejected", "e")
    assert expected_text in outcome["error"]["message"]
    assert chain.query_all_peers(state_sql) == expected_state
    chain.commit_transaction("c", "UPDATE item SET value = value + 1 WHERE id IN (1, 2)")


def test_rows_enter_and_leave_a_filtered_view(start_alliance):
    alliance = AllianceBuilder()
    alliance.add_peer("a", TWO_COLUMN_SCHEMA)
    alliance.add_peer("b", "CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER);")
    filtered_share = {
        "view": f"{ITEM_VIEW} WHERE other = 1",
        "on_insert": "reject",
        "on_delete": "UPDATE item SET other = 0 WHERE id = old.id",
    }
    cluster = start_alliance(alliance.add_group("ab", {"a": filtered_share, "b": ITEM_VIEW}))

    cluster.commit_transaction("a", "UPDATE item SET other = 1, value = id")
    assert cluster.query_rows("b", "SELECT * FROM item ORDER BY id") == [(1, 1), (2, 2)]
    cluster.commit_transaction("a", "UPDATE item SET other = 5 WHERE id = 1")
    cluster.commit_transaction("b", {"sql": "DELETE FROM item", "expected_row_count": 1})
    assert cluster.query_rows("a", "SELECT * FROM item ORDER BY id") == [(1, 1, 5), (2, 2, 0)]
