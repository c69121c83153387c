# The change feed missed the rows of a dropped partition

**Found by.** Independent tester (a model), storage and migrations

**Symptom.** After a migration dropped a partition or renamed an enum label, the feed continued without an event or an expired cursor.

**Cause.** The check compared only the tables whose rows the script wrote.

**Fix.** On PostgreSQL it also compares a table that loses a partition or gains an existing one, that has a column replaced under the same name, or that stores an enum with a renamed label.

**Cost.** Two scans of such a table. Its cursors expire if it has over 250,000 rows.

**Test.** `test_feed_has_the_rows_that_ddl_changes` in `tests/engine/test_migration_identity.py`
