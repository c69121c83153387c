"""Packed lock sets conflict where their keys do."""

from random import Random

import pytest
from msgspec import msgpack

from dejima.engine.chunks.large_steps import ConflictDetector
from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import is_box, pack_locks
from dejima.rules.locks.escalation import MAX_LOCK_COUNT
from tests.rules.lock_support import LockedDatabase, has_conflict


@pytest.mark.parametrize("build_values", [lambda n: (n,), lambda n: (f"k{n}",), lambda n: (n % 7, n)])
def test_packing_neither_adds_nor_removes_conflicts(build_values):
    random = Random(0)

    def generate_locks():
        start, step = random.randrange(-100, 100), random.choice([1, 2, 6])
        numbers = range(start, start + step * random.choice([1, 40]), step)
        keys = (("t(k)", *build_values(number)) for number in numbers)
        return dict.fromkeys(keys, random.choice([READ, WRITE, EXCLUSIVE]))

    outcomes = set()
    for _ in range(2000):
        pair = generate_locks(), generate_locks()
        packed = [msgpack.decode(msgpack.encode(pack_locks(locks))) for locks in pair]
        assert max(map(len, packed)) <= 2
        assert has_conflict(*packed) == has_conflict(*pair)
        outcomes.add(has_conflict(*pair))
    assert outcomes == {False, True}


@pytest.fixture
def database():
    return LockedDatabase(
        """CREATE TABLE slot (id INTEGER PRIMARY KEY); CREATE TABLE visit (id INTEGER PRIMARY KEY);
        CREATE TRIGGER check_slots AFTER INSERT ON visit
        BEGIN SELECT 1 FROM slot WHERE id < new.id; END"""
    )


def insert_rows(database, table, first_id, row_count):
    series = f"SELECT {first_id} UNION ALL SELECT n + 1 FROM series LIMIT {row_count}"
    return database.run_trial(
        f"INSERT INTO {table} WITH RECURSIVE series (n) AS ({series}) SELECT n FROM series"
    )[1]


def test_range_in_a_trigger_of_many_rows_takes_few_locks(database):
    locks = insert_rows(database, "visit", 0, 2 * MAX_LOCK_COUNT)
    database.planner.escalator.add_intention_locks(locks)
    assert sum(map(is_box, locks)) < 100
    assert has_conflict(locks, insert_rows(database, "slot", 5, 1))


def test_long_list_locks_only_its_keys_in_one_span(database):
    ids = ", ".join(map(str, range(0, 6000, 2)))
    _, locks = database.run_trial(f"SELECT 1 FROM slot WHERE id IN ({ids})")
    assert len(locks) == 3
    assert [has_conflict(locks, insert_rows(database, "slot", each, 1)) for each in (4, 5)] == [True, False]


def test_chunks_that_conflict_only_through_spans_are_dependent(database):
    packed_sets = [insert_rows(database, "slot", first_id, MAX_LOCK_COUNT) for first_id in (0, 1)]
    range_sets = [insert_rows(database, table, 5, 1) for table in ("visit", "slot")]
    for lock_sets in ([pack_locks(each) for each in packed_sets], range_sets):
        assert not all(map(ConflictDetector().add_locks, lock_sets))
