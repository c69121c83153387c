"""A step is refused before its rows exceed `max_transaction_bytes`."""

import pytest

from dejima.engine import refusals
from dejima.engine.chunks.encoding import unpack_operations
from dejima.model.transactions import Statement
from tests.support.members import define_share

NUMBERS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000)"
SCHEMA = f"""CREATE TABLE parent (id int PRIMARY KEY, version int); INSERT INTO parent VALUES (1, 0);
CREATE TABLE item (id int PRIMARY KEY, parent_id int, note text);
CREATE INDEX item_parent ON item (parent_id);
{NUMBERS} INSERT INTO item SELECT i, 1, '' FROM n;"""
JOIN_VIEW = "SELECT item.id, note, version FROM item JOIN parent ON parent.id = parent_id"
WIDE_UPDATE = "UPDATE item SET note = :note WHERE id {}"


@pytest.fixture
def open_limited_member(open_member):
    def open_with_view(view=JOIN_VIEW):
        share = define_share("g.t", "id, note:text, version", view)
        member = open_member(SCHEMA, share, max_transaction_bytes=2_000_000)
        member.audits_deltas = False  # The whole view exceeds the limit.
        return member

    return open_with_view


@pytest.mark.parametrize("view", [JOIN_VIEW, f"{JOIN_VIEW} WHERE version >= (SELECT 0)"])
def test_step_past_the_limit_is_refused_and_the_next_one_runs(open_limited_member, view):
    member, note = open_limited_member(view), {"note": "x" * 500_000}
    for statements in [
        [Statement(WIDE_UPDATE.format("<= 5"), note)],
        [Statement(WIDE_UPDATE.format(f"= {key}"), note) for key in range(1, 6)],
        ["UPDATE item SET note = 'x'"],
        ["UPDATE g_t SET note = 'x'"],
        ["UPDATE parent SET version = 1"],
    ]:
        refusal = member.get_refusal(*statements)
        assert refusal.code == "transaction_too_large"
        assert "max_transaction_bytes=2000000" in refusal.message
        assert len(member.run_statements(Statement(WIDE_UPDATE.format("= 1"), note)).operations) == 1


def test_compressed_operations_do_not_count(open_limited_member):
    statements = [Statement(f"UPDATE {sql}") for sql in ("parent SET version = 1", "item SET note = 'x'") * 2]
    [step] = open_limited_member().database.capture_statements(statements).steps
    tables = [operation[0] for chunk in step.chunks for operation in unpack_operations(chunk)]
    assert tables == ["parent", *["item"] * 10_000] * 2


def test_results_of_all_statements_share_one_limit(open_limited_member, monkeypatch):
    monkeypatch.setattr(refusals, "MAX_RESULT_BYTES", 500_000)
    member = open_limited_member()
    assert member.get_refusal("SELECT id FROM item") is None
    assert member.get_refusal(*["SELECT id FROM item"] * 2).code == "result_too_large"
