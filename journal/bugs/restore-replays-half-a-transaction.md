# A restore replayed half of a transaction

**Found by** reading the manual's limits.

**Symptom.** A transaction wrote managed and unmanaged PostgreSQL tables. After a restore or an asynchronous failover, the peer replayed
its managed rows and served, without an error. Its idempotency key said `committed`.

**Cause.** The log has only managed rows, and did not say which commits had others.

**Fix.** The log marks each commit that wrote unmanaged rows. If the server has neither that prepared transaction nor its marker,
the peer stops before it, so the database stays a prefix of whole transactions. The operator restores a later state, or accepts
partial commits with one row in the peer's metadata.

**Why the rows are not logged.** Their replay would be wrong. Let a direct connection insert `receipt` 7 after the backup, and let the
transaction then update that row, or insert a row that references it. The restored server lacks the receipt, so the update has no row
and the insert breaks its foreign key. If the direct connection instead deletes a job that the transaction inserted, the replay brings
the job back. A correct replay needs every direct write too, in order, which is the server's own write-ahead log. Capture would also
need triggers and privileges on tables that the peer promises to leave alone, and to keep out of its log.

**Cost.** After an asynchronous failover that loses such a transaction, the member takes no writes until its operator acts, unless
partial commits were accepted in advance. A log segment with such a commit is replayed one commit at a time.

**Tests.** `tests/operations/test_mixed_restores.py`

**Review.** An independent reviewer (a model) checked the argument against logging the rows, and agrees.
