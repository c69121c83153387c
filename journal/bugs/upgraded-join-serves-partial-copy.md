# A join that 0.1.0 began served its partial copy

**Found by** an independent tester (a model), membership.

**Symptom.** After the upgrade, a query at the joiner returned one of the group's two rows instead of `copy_incomplete`.

**Cause.** The refusal depends on `copied_tables` in the group's record, which 0.1.0 did not write.

**Fix.** A start at the position of the upgrade marks the base tables of the shared columns of each running copy.

**Limit.** Other tables that a trigger or a written putback filled under 0.1.0 are marked only by the next copied chunk.

**Cost.** Those reads are refused until the join ends, even if 0.1.0 had copied no row yet.

**Test.** `tests/operations/test_upgraded_joins.py`
