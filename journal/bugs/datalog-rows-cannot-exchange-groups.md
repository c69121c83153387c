# Rows could not move in both directions between two Datalog shares

**Found by.** An independent tester (a model), core.

**Symptom.** Two groups divided a table by zone. One `UPDATE` moved a row each way, and got `unique_violation`.

**Cause.** A Datalog request runs whole, so each share's insertion waited for the other share's deletion.

**Fix.** When several requests remain blocked by unique constraints, the deletions of each Datalog request run first.
Rules may relate a deletion to an insertion, so the split is undone unless both parts together have exactly the writes
of the whole request. The constraints see the whole request, and not the state between the parts.

**Cost.** Three more evaluations of such a request, only in transactions that were rejected before. Unmeasured.

**Test.** `tests/engine/test_datalog_with_other_shares.py`
