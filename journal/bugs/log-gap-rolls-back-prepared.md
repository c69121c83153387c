# A gap in the log rolled back a committed transaction's unmanaged rows

**Found by.** A developer (a model), archives, from reading.

**Symptom.** A physical PostgreSQL restore had a prepared transaction whose commit was only in a standby's archive. The primary
rolled it back, which lost its unmanaged rows.

**Cause.** Recovery took a prepared transaction as aborted unless the local log or the mirror had it, even if those had a gap.

**Fix.** A start rolls nothing back unless the log has every commit after the database's position. After a failed replay, it also
reads the standbys' archives for the transactions and for the replayed tables.

**Cost.** A start that finds an aborted prepared transaction reads the segments after the database's position once more.

**Test.** `test_restore_commits_a_prepared_transaction_from_a_standby_archive`
