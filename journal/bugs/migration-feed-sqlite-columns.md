# The SQLite feed missed a replaced column

**Found by.** Independent tester (a model), operator's tools

**Symptom.** After a migration exchanged the names of two columns, or dropped a column and added it again, the feed had no event.

**Cause.** On SQLite, the check compared only the tables whose rows the script wrote.

**Fix.** It also compares a table in which a column name disappears and returns.

**Cost.** Two scans of such a table. Its cursors expire if it has over 250,000 rows.

**Test.** `test_feed_has_the_rows_of_a_replaced_sqlite_column` in `tests/engine/test_migration_statements.py`
