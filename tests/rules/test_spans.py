"""Packed lock sets conflict where their keys do."""

from random import Random

import pytest
from msgspec import msgpack

from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import pack_locks
from tests.rules.lock_support import has_conflict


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
