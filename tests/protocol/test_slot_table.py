"""The slots follow the load of the workers."""

from dejima.protocol.workers.slot_table import MIN_BUSY_LOAD, SlotTable
from dejima.protocol.workers.slots import NUMBER_SLOT_COUNT, SLOT_COUNT

WORKERS = ["first", "second", "third"]


def create_table(slot_load, range_loads=()):
    """`range_loads` has those of the first worker's ranges."""
    table = SlotTable()
    table.set_workers(WORKERS)
    table.loads[:NUMBER_SLOT_COUNT] = [slot_load] * NUMBER_SLOT_COUNT
    for index, load in enumerate(range_loads):
        table.loads[SLOT_COUNT + index * len(WORKERS)] = load
    return table


def test_worker_of_a_hot_range_keeps_only_that_and_a_slot_for_votes():
    table = create_table(MIN_BUSY_LOAD, [20 * MIN_BUSY_LOAD])

    assert table.balance_slots()
    assert table.owners[SLOT_COUNT] == "first"
    assert sorted(table.owners[:NUMBER_SLOT_COUNT]) == ["second"] * 6 + ["third"] * 6
    assert "first" in table.owners[NUMBER_SLOT_COUNT:SLOT_COUNT]
    assert not table.balance_slots()


def test_every_worker_keeps_an_addressed_slot():
    table, workers = SlotTable(), list("abcdefgh")
    table.set_workers(workers)
    table.loads[:NUMBER_SLOT_COUNT] = [MIN_BUSY_LOAD] * NUMBER_SLOT_COUNT
    table.loads[SLOT_COUNT : SLOT_COUNT + 6] = [50 * MIN_BUSY_LOAD] * 6

    assert table.balance_slots()
    assert set(table.owners[:SLOT_COUNT]) == set(workers)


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


def test_hot_range_stays_while_its_load_pauses():
    table = SlotTable()
    table.set_workers("abc")
    owner = table.owners[SLOT_COUNT]

    for range_load in (20, 0, 0, 0, 0, 0):
        table.loads[SLOT_COUNT] += range_load * MIN_BUSY_LOAD
        if not range_load:
            table.loads[SLOT_COUNT + 3] += 4 * MIN_BUSY_LOAD
        table.balance_slots()
        assert table.owners[SLOT_COUNT] is owner
    assert table.owners[SLOT_COUNT + 3] is not owner
