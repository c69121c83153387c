# A key update in a cycle of DISTINCT views was rejected

**Found by** a developer (a model), while testing key shifts. It also occurs at 683fc72.

**Symptom.** `UPDATE item SET id = id + 10, z = 3` was `non_convergent` in a triangle of `SELECT DISTINCT` views.

**Cause.** Every view that needs a query counted as one in which a column can mask another. A member with two contradicting inputs
therefore forwarded neither.

**Fix.** A view of plain columns of one table, without grouping, masks no value, even with `DISTINCT` or a subquery in its filter.

**Limit.** Other queried views still count as masking, because forwarding one input could disclose a value that
the other hides. The test file has an expected failure for `DISTINCT` over a left join.

**Cost.** One more check when a view is compiled; not measured.

**Test.** `tests/protocol/test_key_shifts.py::test_key_update_commits_in_a_cycle_of_queried_views`
