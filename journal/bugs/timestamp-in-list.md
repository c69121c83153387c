# A SQLite rule compared timestamps as text in a list or a subquery

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** `at IN (new.pickup_at, new.dropoff_at)` did not match the same instant in another spelling, so a forbidden row
committed.

**Cause.** The parameter carries the collation, but SQLite takes that of a list from the left operand, and none from a scalar
subquery or a derived table on the right.

**Fix.** Such a comparison gets the collation on its left operand (`backends/sqlite/timestamp_comparisons.py`).

**Cost.** Those comparisons use no index, like the others of timestamps.

**Test.** `tests/engine/test_reject_rules.py::test_timestamps_compare_as_instants`
