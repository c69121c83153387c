# A batch continued in the server's failed transaction

**Found by.** A developer (a model), withholding, in a test that failed now and then under load.

**Symptom.** A valid write in a cycle got `unavailable` with `conflict` from a healthy PostgreSQL member. The server had
answered "current transaction is aborted".

**Cause.** If the replay of a batch's base failed, as after a lock timeout, its steps ran again one by one. The transaction
was rolled back first only if a step had already written. The test reproduces this path; the failure under load was not
traced to it.

**Fix.** A failed batch always rolls back. The lock timeout is then `database_busy`, after which the protocol repeats the
trial.

**Cost.** One more replay of the base after a failed batch. Not measured.

**Test.** `test_batch_whose_base_waits_for_a_lock_is_only_busy`
