# An offline change of a SQL view started no comparison

**Found by.** Independent tester (a model), operator's tools

**Symptom.** `CREATE OR REPLACE VIEW` at a stopped PostgreSQL peer hid a shared row, and the group committed on differing copies after the
start. So it did after two columns of one type exchanged their names.

**Cause.** The stop stamp covered neither the SQL views that shares read nor the numbers of columns.

**Fix.** It covers both. A running peer uses the same column definitions to detect direct DDL.

**Cost.** After such DDL, shared writes wait for a comparison even if no row has changed. So they do once if the stamp predates this fix.
683fc72 wrote no stamp.

**Test.** `test_offline_change_of_what_a_share_reads_stops_the_group` in `tests/operations/test_outside_changes.py`
