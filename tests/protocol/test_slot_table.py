"""The slots follow the load of the workers."""

from dejima.protocol.workers.slot_table import MIN_BUSY_LOAD, SlotTable
from dejima.protocol.workers.slots import ADDRESSED_SLOTS, SLOT_COUNT

WORKERS = ["first", "second", "third"]


def create_table(slot_load, range_loads=()):
    """`range_loads` has those of the first worker's ranges."""
    table = SlotTable()
    table.set_workers(WORKERS)
    table.loads[:SLOT_COUNT] = [slot_load] * SLOT_COUNT
    for index, load in enumerate(range_loads):
        table.loads[SLOT_COUNT + index * len(WORKERS)] = load
    return table


def count_addressed_slots(table):
    return [(table.get_slot_mask(worker) & ADDRESSED_SLOTS).bit_count() for worker in WORKERS]


def test_worker_of_a_hot_range_keeps_it_and_one_addressed_slot():
    table = create_table(MIN_BUSY_LOAD, [20 * MIN_BUSY_LOAD])

    assert table.balance_slots()
    assert table.owners[SLOT_COUNT] == "first"
    assert count_addressed_slots(table) == [1, 6, 5]
    assert not table.balance_slots()


def test_hot_ranges_of_one_worker_are_separated():
    table = create_table(0, [5 * MIN_BUSY_LOAD] * 3)

    assert table.balance_slots()
    assert sorted(table.owners[SLOT_COUNT : SLOT_COUNT + 9 : 3]) == WORKERS


def test_even_or_light_load_moves_no_slot():
    assert not create_table(10 * MIN_BUSY_LOAD, [MIN_BUSY_LOAD]).balance_slots()
    assert not create_table(1, [MIN_BUSY_LOAD]).balance_slots()


def test_range_in_use_moves_only_with_its_worker():
    table = create_table(0, [0, 1])
    slot = SLOT_COUNT + len(WORKERS)

    table.set_workers([*WORKERS, "fourth"])
    assert table.owners[slot] == "first"
    table.set_workers(WORKERS[1:])
    assert set(table.owners) == set(WORKERS[1:])
