# A restored backup lacked concurrently built indexes

**Found by.** A documented limit, from an audit of the manual (a model)

**Symptom.** `CREATE INDEX CONCURRENTLY` and `DROP INDEX CONCURRENTLY` through the SQL port had no effect on a restored dump.

**Cause.** They were only relayed, because a migration makes all writes wait.

**Fix.** After the command, the session commits one operation that takes no lock. It holds SQL that restores the named indexes as they
are then. Only a recovery runs it, and skips it if it fails on later rows.

**Cost.** The command needs a peer that takes writes, or it reports an error after its effect. An earlier release cannot replay the operation.
A crash between the command and its commit leaves the index unlogged, and its client without an answer.

**Test.** `tests/operations/test_restored_indexes.py`
