# lastval() returned a value of the recording's own sequence

**Found by.** Independent tester (a model), operator's tools

**Symptom.** In a migration or a transaction with DDL, a row that referenced `lastval()` got the key of another row.

**Cause.** The recording numbered and counted row images with sequences, in the session of the script.

**Fix.** Both counters are settings. A replay cannot set `lastval()`, so a statement on an unmanaged table is refused if it would read that
of logged rows.

**Cost.** That statement must use `currval()`.

**Test.** The `lastval` tests of `tests/engine/test_migration_statements.py` and `tests/frontends/postgresql_relay/test_migration_effects.py`
