# A restore recreated a migration's trigger that the operator had dropped

**Found by** a model, which recorded it as an expected failure without its role.

**Symptom.** A migration created a trigger, and the operator dropped it directly before the next commit. After the restore of an earlier
PostgreSQL dump, the peer served with the trigger. SQLite had the same bug.

**Cause.** A replay compared only the definitions of headers that a commit follows. It skipped the header after the migration, and the
headers before and after that one were equal.

**Fix.** A replay also stores the definitions of a header without commits, if the database has them. It then stops at the removal and
prints it, as for other direct DDL.

**Option not taken.** Requiring the definitions of every header would make the operator repeat and revert DDL that no commit depends on.

**Cost.** Two metadata reads for each replayed header without commits; time unmeasured. No format changes.

**Test.** `test_restore_keeps_the_direct_removal_of_a_migrations_trigger` in `tests/operations/test_restored_server_definitions.py`, and
`test_replay_stops_at_the_direct_removal_of_a_migrations_trigger` in `tests/operations/test_restored_definitions.py`
