# A key update under DISTINCT or GROUP BY deleted private data

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** The origin's view was `SELECT DISTINCT id, ...` or grouped by the primary key. After `SET id = 2`, the receiver
deleted and inserted the row, so its private columns became NULL.

**Cause.** A view that may merge rows had no identifying columns at all, so it produced no marker.

**Fix.** Such a view identifies a table's rows if its key determines a unique key of that table through injective expressions and
constant filters.

**Options not taken.** A marker for every change of a grouping column would move a partner's private data whenever one row changes
its group.

**Cost.** None measured.

**Follow-up.** An independent tester (a model, rules) found that join equalities and casts of integers hid the unique key, and
that a receiver whose view merges rows never counted as having private data. Both are fixed.

**Test.** `tests/engine/test_key_updates.py::test_key_update_under_a_view_that_groups_by_a_unique_key`
