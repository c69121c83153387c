"""Which member a trigger sees for a side effect."""

import pytest

from dejima.model.transactions import Status
from tests.protocol.test_amendments import AUDIT_TRIGGER, TOPOLOGIES, create_scenario, define_peer, run_write
from tests.protocol.test_side_effects import OTHER_UPDATE, define_trigger

VIEW = "SELECT id, value, note, stamp FROM entry"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `reject` rules get the author")
@pytest.mark.parametrize("amends", [(), ("stamp",)])
@pytest.mark.parametrize("topology", TOPOLOGIES)
def test_trigger_sees_the_author_of_a_side_effect(topology, amends):
    auditor = define_peer(AUDIT_TRIGGER, amends=amends)
    scenario = create_scenario(topology, a=auditor, b=define_peer(define_trigger(OTHER_UPDATE)), c=auditor)

    assert run_write(scenario, "UPDATE entry SET note = 7 WHERE id = 1").status is Status.COMMITTED

    for peer in "ac":
        assert scenario.select_rows(peer, "SELECT * FROM audit ORDER BY origin") == [
            ("a", 50, 7),
            ("b", 1, 0),
        ]


def test_origin_stays_the_author_of_a_row_that_a_trigger_shares():
    sharing_trigger = """ALTER TABLE entry ADD is_shared BOOLEAN DEFAULT FALSE;
        UPDATE entry SET is_shared = TRUE;
        CREATE TRIGGER share_row AFTER INSERT ON entry
        BEGIN UPDATE entry SET is_shared = TRUE WHERE id = new.id; END;"""
    scenario = create_scenario(
        "ab bc",
        views={("b", "ab"): VIEW, ("b", "bc"): f"{VIEW} WHERE is_shared"},
        b=define_peer(sharing_trigger),
        c=define_peer(AUDIT_TRIGGER.replace("AFTER UPDATE", "AFTER INSERT")),
    )

    assert run_write(scenario, "INSERT INTO entry VALUES (4, 5, 6, 0)").status is Status.COMMITTED

    assert scenario.select_rows("c", "SELECT * FROM audit") == [("a", 5, 6)]
