# A SQLite migration stored views with NOT INDEXED

**Found by.** Independent tester (a model), operator's tools

**Symptom.** Each lookup through a view that a migration had created scanned its table.

**Cause.** The check fixes the scan order of `CREATE TABLE ... AS` with that clause, and added it to every `CREATE`.

**Fix.** It edits only statements that fill a table.

**Cost.** None known.

**Test.** `test_sqlite_view_is_stored_as_written` in `tests/engine/test_migration_statements.py`
