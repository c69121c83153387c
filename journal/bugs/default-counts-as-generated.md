# A column default discarded an amendment

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** Two members amended one column. The second one's value was overwritten in place of `amendment_conflict`, because its
column had `DEFAULT CURRENT_TIMESTAMP`.

**Cause.** The default made the column count as generated, although no putback used it. So did comparisons with the time, and
assignments to a column of that name in another table.

**Fix.** Only assignments to the table's own column count, and the default only for a statement that uses it.

**Cost.** None measured.

**Test.** `tests/engine/test_reject_rules.py::test_column_that_nothing_sets_to_the_time_is_not_generated`
