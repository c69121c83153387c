# A standby takes a replayed migration for a direct write

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** After each migration of an unmanaged table, a SQLite standby logs `database_replaced`, blames another
connection, and keeps a full `.replaced` copy. Commit 3225e61 passes.

**Cause.** The replay of a migration does not update the digests of `replication/imported_rows.py`.

**Fix.** None yet.

**Test.** `test_standby_keeps_no_file_after_a_migration_of_an_unmanaged_table` in
`tests/operations/test_known_restores.py`
