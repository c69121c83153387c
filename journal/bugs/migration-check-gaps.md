# The check of a migration missed violations and changed sequences

**Found by.** Independent testers (models): operations and access

**Symptom.** A PostgreSQL script committed a violated foreign key or deferrable unique constraint, so later dumps could not be restored. A refused script
had reset a live sequence. `BEGIN; DELETE ...; ROLLBACK` on SQLite committed the DELETE. `reload_failed` quoted a row's value.

**Cause.** Triggers enforce those constraints, and a migration fires none. A rollback does not undo `setval`. SQLite's authorizer ignored `ROLLBACK` like
`COMMIT`. The server's message was in the refusal's first line.

**Fix.** The check queries the foreign keys and rebuilds the deferrable indexes of written tables. It first alters the sequences that `setval` may
name, which makes their state transactional. It refuses `ROLLBACK`; a replay still ignores it, as older logs need. Database errors start at the second line.

**Cost.** Scans of the written tables and their children. During the check of a script with `setval`, `nextval` of those sequences waits.

**Test.** `tests/engine/test_migration_replay.py`, `tests/operations/test_migrated_clients.py::test_log_has_no_value_of_a_refused_migration`
