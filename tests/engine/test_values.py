from datetime import datetime
from decimal import Decimal

import pytest

from dejima.config.model import ColumnType
from dejima.model.values import InvalidValueError, RowCanonicalizer, canonicalize_value


@pytest.mark.parametrize(
    ("type_name", "value", "expected"),
    [
        ("integer", 2**63 - 1, 2**63 - 1),
        ("integer", 3.0, 3),
        ("float", 2**53, float(2**53)),
        ("float", Decimal("0.1"), 0.1),
        ("decimal", "+012.3400", "12.34"),
        ("decimal", "-0.0", "0"),
        ("decimal", 1e20, "100000000000000000000"),
        ("decimal", "1." + "1" * 60, "1." + "1" * 60),
        ("text", "", ""),
        ("boolean", 1, True),
        ("bytes", memoryview(b"\0"), b"\0"),
        ("date", "2024-02-29", "2024-02-29"),
        ("timestamp", "2024-03-31T03:30:00.5+02:00", "2024-03-31T01:30:00.500000+00:00"),
        ("timestamp", datetime(2024, 1, 1), "2024-01-01T00:00:00+00:00"),
        ("uuid", "A" * 32, "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa"),
        (
            "json",
            '{"b": [0.10000000000000000001, 1e2], "a": "\\u00e9"}',
            '{"a":"é","b":[0.10000000000000000001,100]}',
        ),
    ],
)
def test_canonical_form_is_exact_and_stable(type_name, value, expected):
    for candidate in (value, expected):
        canonical = canonicalize_value(candidate, ColumnType(type_name))
        assert (canonical, type(canonical)) == (expected, type(expected))


@pytest.mark.parametrize(
    ("type_name", "value"),
    [
        ("integer", 1.5),
        ("integer", 1e19),
        ("integer", "77"),
        ("float", 2**53 + 1),
        ("float", float("nan")),
        ("decimal", "1_000"),
        ("decimal", "1e99999"),
        ("text", 77),
        ("boolean", 77),
        ("bytes", "secret"),
        ("date", "2023-02-29"),
        ("timestamp", "2024-01-01T00:00:00.1234567Z"),
        ("uuid", "secret"),
        ("json", '{"a": 1, "a": 2}'),
        ("json", "[NaN]"),
    ],
)
def test_inexact_value_is_refused_by_column_without_quoting_it(type_name, value):
    with pytest.raises(InvalidValueError, match="column amount") as raised:
        RowCanonicalizer({"amount": ColumnType(type_name)}).canonicalize_row((value,))
    assert str(value) not in str(raised.value)
