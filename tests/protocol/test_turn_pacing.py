import pytest

from tests.protocol.open_loop import HOT_UPDATE, count_failures, create_chain, run_load

ONE_WAY_SECONDS = 0.0001


def create_star(leaves):
    """Return a hub "a" whose row is hot at all `leaves`, which delegate their writes to it."""
    scenario = create_chain(" ".join(f"a{leaf}" for leaf in leaves), ONE_WAY_SECONDS, delegates=True)
    for _ in range(3):
        for origin in leaves * 3:
            scenario.submit_transaction(origin, HOT_UPDATE)
        scenario.wait_until_idle()
    return scenario


@pytest.mark.parametrize(("leaves", "is_paced"), [("bcde", False), ("bcdefghijklmno", True)])
def test_only_batches_with_many_participants_wait_for_more_writes(leaves, is_paced):
    scenario = create_star(leaves)
    initial_turn_count = scenario.get_counter("turns")
    writes = run_load(scenario, leaves, HOT_UPDATE, rate=200, seconds=0.2)

    assert not count_failures(scenario, writes)
    turn_count = scenario.get_counter("turns") - initial_turn_count
    assert turn_count <= 12 if is_paced else turn_count > 20
    scenario.heal_and_check()
