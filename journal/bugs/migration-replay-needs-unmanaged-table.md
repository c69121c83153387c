# A replay of managed DDL failed for the lack of unmanaged data

**Found by.** Independent tester (a model), operator's tools

**Symptom.** A SQLite peer could not restore itself from its mirror: `ALTER TABLE` of a managed table failed with "error in view". A restored
PostgreSQL backup stopped at a migration that added a foreign key to an unmanaged table.

**Cause.** SQLite's `ALTER TABLE` checks all views and triggers, and the snapshot lacked the table of one, or still had
a view that was dropped directly. PostgreSQL validated the key against
the backup's old parent rows, because the image of the newly managed parent follows the migration.

**Fix.** A SQLite replay drops such a view or trigger, runs the statement, and creates it again. So does the renaming of outdated tables.
A PostgreSQL replay that meets a violation adds the key to the emptied child table, and then restores its rows. A first apply does neither.

**Options not taken.** `writable_schema` would also hide the error of an index on a dropped column. Logging the image first needs a second
check, and subjects the script's writes of that table to the row limit.

**Cost.** Such a view or trigger keeps its old text, with the warning `migration_statement_skipped`. The child's rows must satisfy its
`NOT VALID` checks.

**Test.** The tests that begin with `test_copy_` in `tests/engine/test_migration_statements.py`
