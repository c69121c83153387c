import math
from decimal import Decimal
from hashlib import blake2b

import pytest

from dejima.model.transactions import Statement
from dejima.protocol.transactions.results import compute_fingerprint


def compute_for_value(value):
    return compute_fingerprint([Statement("SELECT :value", {"value": value})])


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (None, math.inf),
        (math.nan, math.inf),
        ("AP8=", b"\x00\xff"),
        ("1.5", Decimal("1.5")),
        ([None], [math.nan]),
    ],
)
def test_parameters_that_json_confuses_do_not_match(first, second):
    assert not compute_for_value(first).startswith(compute_for_value(second))
    assert not compute_for_value(second).startswith(compute_for_value(first))


def test_order_of_object_members_does_not_matter():
    assert compute_for_value({"a": 1.5, "b": 2}) == compute_for_value({"b": 2, "a": 1.5})


def test_fingerprint_of_format_version_1_is_a_prefix():
    body = b'[{"sql":"SELECT :value","parameters":{"value":1.5},"expected_row_count":null}]'
    assert compute_for_value(1.5).startswith(blake2b(body, digest_size=16).digest())
