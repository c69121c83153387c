"""A view's changes can need far more bytes than the operations that cause them."""

import pytest

from dejima.engine.chunks.encoding import MAX_INLINE_BYTES
from tests.support.members import build_step, define_share


@pytest.mark.parametrize("database_url", ["sqlite"], indirect=True)
def test_small_rows_with_wide_view_rows_make_a_step_large(open_member):
    view = "SELECT i.id, i.value, c.terms FROM item i JOIN contract c ON c.id = i.contract_id"
    member = open_member(
        f"""CREATE TABLE contract (id int PRIMARY KEY, terms text);
        CREATE TABLE item (id int PRIMARY KEY, value int, contract_id int NOT NULL REFERENCES contract);
        INSERT INTO contract VALUES (1, hex(zeroblob({MAX_INLINE_BYTES // 16})));
        INSERT INTO item VALUES {", ".join(f"({index}, 0, 1)" for index in range(10))}""",
        define_share("g.t", "id, value, terms:text", view),
    )

    def get_refusal(condition):
        step = build_step(f"UPDATE item SET value = 1 WHERE {condition}", max_row_count=1000)
        return member.run_steps([step]).steps[0].refusal

    assert get_refusal("id = 1") is None
    assert getattr(get_refusal("id < 10"), "code", None) == "transaction_too_large"
