# Migration pragmas broke a replay and bypassed constraints

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** After a migration removed NOT NULL with `writable_schema`, a restore from the mirror failed on that constraint. With
`ignore_check_constraints`, a migration committed a row that violated a CHECK.

**Cause.** The replay's connection kept its cached schema, and the migration check relied on SQLite's own enforcement.

**Fix.** The schema is reloaded after each script. A script that names either pragma is refused if it adds a finding of
`integrity_check`.

**Cost.** The check of such a script reads the whole database twice.

**Test.** `tests/engine/test_migration_state.py`
