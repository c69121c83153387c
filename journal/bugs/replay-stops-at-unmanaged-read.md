# A replay stopped at a transaction that only read an unmanaged table

**Found by** an independent tester (a model), recovery and protocol. It was a regression of 3f42155.

**Symptom.** A `SERIALIZABLE` transaction read an unmanaged table, ran `SET` and updated a managed row. After a restore the peer did
not start, because the server supposedly lacked that transaction's unmanaged rows.

**Cause.** The log marked every prepared transaction as having such rows. This one is prepared only so that its `COMMIT` cannot fail.

**Fix.** The session reports the two reasons separately, after its deferred triggers have run. Only a write marks the commit.

**Cost.** None.

**Test.** `tests/operations/test_mixed_restores.py`
