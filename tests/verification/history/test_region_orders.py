"""Checking the global order region by region finds exactly the cycles that one whole check finds."""

from collections import Counter
from random import Random

from dejima.verification.history.checks.order import check_boundary_orders, check_global_order, reduce_orders

REGIONS = [["a", "b", "c"], ["d", "e", "f"], ["g", "h", "i"]]


def create_orders(random):
    """Return the orders of a serial history, with one pair of consecutive commits swapped at one peer."""
    orders = {peer: [] for region in REGIONS for peer in region}
    for index in range(30):
        for peer in random.sample(random.choice([*REGIONS, list(orders), list(orders)]), 2):
            orders[peer].append(f"commit-{index}")
    order = random.choice([order for order in orders.values() if len(order) > 1])
    index = random.randrange(len(order) - 1)
    order.insert(index, order.pop(index + 1))
    return orders


def test_regional_checks_agree_with_the_whole_check():
    outcomes = Counter()
    for seed in range(500):
        orders = create_orders(Random(seed))
        parts = [{peer: orders[peer] for peer in region} for region in REGIONS]
        graphs = [
            reduce_orders(part, {commit_id for peer in orders.keys() - part for commit_id in orders[peer]})
            for part in parts
        ]
        has_inner_cycle = any(list(check_global_order(part)) for part in parts)
        has_boundary_cycle = bool(list(check_boundary_orders(graphs)))
        assert (has_inner_cycle or has_boundary_cycle) == bool(list(check_global_order(orders))), seed
        outcomes[has_inner_cycle, has_boundary_cycle] += 1
    assert min(outcomes[False, False], outcomes[False, True], outcomes[True, False]) > 5
