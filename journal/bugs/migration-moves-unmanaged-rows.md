# A migration deleted committed direct writes

**Found by.** Independent tester (a model), storage and migrations

**Symptom.** `INSERT INTO event SELECT id FROM inbox; DELETE FROM inbox` succeeded, and rows that an application had committed to the unmanaged `inbox` meanwhile were in neither table.

**Cause.** The INSERT was logged as the rows of the check, and the DELETE as text that ran on later rows. Logging a migration's rows introduced this.

**Fix.** The check follows which unmanaged tables the logged rows derive from, also through temporary tables. It refuses a script that then writes or drops one of them, or drops a column. An atomic move was not attempted: SQLite cannot hand a lock from the check to the apply.

**Cost.** Such a script is refused even if the table has no writers, and must be split.

**Test.** `test_script_cannot_move_rows_out_of_an_unmanaged_table` in `tests/engine/test_migration_identity.py`
