# A large table could not be converted with AT TIME ZONE 'UTC'

**Found by.** An independent tester (a model), SQL port.

**Symptom.** `ALTER start TYPE timestamptz USING start AT TIME ZONE 'UTC'` failed with 54000 on a table of 25 MB.

**Cause.** The string `'utc'` made a statement count as not repeatable, so all rows had to be logged. Only in SQLite does
it convert from the machine's time zone.

**Fix.** The rule applies only to SQLite.

**Cost.** None known.

**Test.** `tests/engine/test_migration_rewrites.py::test_repeatable_statement_has_no_row_limit`
