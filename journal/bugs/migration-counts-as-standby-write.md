# A standby takes a replayed migration for a direct write

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** After each migration of an unmanaged table, a SQLite standby logs `database_replaced`, blames another
connection, and keeps a full `.replaced` copy. Commit 3225e61 passes.

**Cause.** The replay of a migration does not update the digests of `replication/imported_rows.py`.

**Fix.** A standby compares the digests before a migration, and records them again after it.

**Cost.** A standby reads its unmanaged tables twice per migration.

**Test.** `tests/replication/test_migrated_rows.py`
