# A request bypassed a Datalog constraint on a derived private table

**Found by.** An independent tester (a model), core.

**Symptom.** A trigger listed closed rides in the private table `closed_ride`, and a constraint protected them. A partner could reopen
a ride if a second shared table also had its status.

**Cause.** The [fix for derived columns](bug-derived-column-bypasses-constraint.md) reverted only the view's sources. So it accepted a
state with the old `ride` and the new `closed_ride`.

**Fix.** A source keeps its new rows in that state only if another view with a request reads it. Requests of all senders count, so that
a request may still refer to a row that another member has inserted.

**Cost.** From reading: if another share writes a request's change first, the request cannot rely on private rows that a trigger derives
in the same transaction. The test is per table, so derived rows in a table that another requested view reads still count. Speed was not measured.

**Test.** `tests/database/test_datalog_with_other_shares.py::test_derived_private_table_does_not_hide_a_violation`
