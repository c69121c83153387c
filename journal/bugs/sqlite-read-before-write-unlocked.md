# On SQLite, a read before a write took no lock

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** A pipeline fetched a balance and wrote it back before one Sync. It overwrote a partner's acknowledged deposit. A
read in a read-only savepoint did the same.

**Cause.** A query outside a block runs without locks when the client asks for its result, and a read-only savepoint counted
as a read-only transaction. The commit ignored both.

**Fix.** Before the first statement that takes locks, the earlier queries run again under locks, and a changed result is a
conflict. A block takes locks if it was writable before its first savepoint.

**Cost.** Such queries run twice, and a write after more than 100 of them gets 54000. A query with a random result conflicts
with any commit in between.

**Test.** `test_write_in_a_pipeline_*` and `test_read_in_a_read_only_savepoint_takes_locks` in
`tests/frontends/test_sqlite_savepoints.py`
