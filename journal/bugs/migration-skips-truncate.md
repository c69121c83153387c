# A PostgreSQL migration omitted TRUNCATE

**Found by.** Independent tester (a model), operator's tools

**Symptom.** After a type change, `TRUNCATE` of that table had no effect, and the migration succeeded.

**Cause.** The server truncates a file in place if the current subtransaction has created it. That writes no catalog and fires no row
trigger, so the check saw a statement without an effect.

**Fix.** The check runs each statement in its own subtransaction, where `TRUNCATE` creates a new file.

**Cost.** One savepoint per statement.

**Test.** `test_table_is_truncated_after_its_rewrite` in `tests/engine/test_migration_statements.py`
