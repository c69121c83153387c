"""Valid Datalog requests that rely on a column from another share, and are rejected."""

import pytest

from tests.engine.test_datalog_with_other_shares import (
    PERMIT_CONSTRAINT,
    PERMIT_INPUTS,
    PERMIT_RULES,
    get_refusal_code,
)
from tests.support.members import define_share

FILTERED_RULES = PERMIT_RULES.replace("v(I, Z) :- cab(I, Z, _).", "v(I, Z) :- cab(I, Z, P), P >= 0.").replace(
    "not v(I, Z).", "P >= 0, not v(I, Z)."
)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the request check reverts the other share's column"
)
@pytest.mark.parametrize(
    ("key_constraint", "rules"),
    [("NOT NULL", PERMIT_RULES), ("PRIMARY KEY", FILTERED_RULES)],
    ids=["source_without_key", "column_in_filter"],
)
def test_request_may_refer_to_a_column_from_another_share(open_member, tmp_path, key_constraint, rules):
    (path := tmp_path / "g.dl").write_text(f"{rules} {PERMIT_CONSTRAINT}")
    member = open_member(
        f"""CREATE TABLE cab (id BIGINT {key_constraint}, zone BIGINT DEFAULT 1, permit BIGINT DEFAULT 0);
        INSERT INTO cab VALUES (1, 1, 0)""",
        define_share("permits.t", "id, permit", "SELECT id, permit FROM cab"),
        define_share("g.t", "id, zone", None, datalog=str(path)),
    )

    assert get_refusal_code(member, PERMIT_INPUTS) is None
