# A request bypassed a Datalog constraint on a derived private column

**Found by.** An independent tester (a model), recent fixes.

**Symptom.** A trigger derived the private `closed` from `status`, and a constraint protected closed rides. A partner could reopen
a ride if a second shared table also had `status`.

**Cause.** [An earlier fix](datalog-request-reverts-other-columns.md) accepted a state with the old `status` and the new `closed`.

**Fix.** A column keeps its new value in that state only if another view with a request from the same sender shows it.

**Cost.** From reading: a request cannot rely on a private column that a trigger derives from another share's column, as before the
earlier fix. Two small sets per checked request, unmeasured.

**Test.** `tests/engine/test_datalog_with_other_shares.py::test_derived_private_column_does_not_hide_a_violation`
