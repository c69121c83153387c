"""The check of unmanaged rows finds every disagreement with a write's outcome."""

from types import SimpleNamespace

import pytest

from dejima.model.transactions import Status
from dejima.verification.bench.unmanaged_notes import PARAMETER, check_unmanaged_notes


@pytest.mark.parametrize(("status", "expected_row_count"), [(Status.COMMITTED, 1), (Status.REJECTED, 0)])
def test_only_the_expected_row_count_passes(status, expected_row_count):
    write = SimpleNamespace(origin="app", kind="book", status=status, parameters={PARAMETER: 7})
    for row_count, rows in enumerate([{}, {7: (1,)}, {7: (2,)}]):
        reader = SimpleNamespace(read_rows=lambda *_, rows=rows: rows)
        assert any(check_unmanaged_notes(reader, [write])) == (row_count != expected_row_count)
