# A replaced primary rolled back its successor's prepared transactions

**Found by** an independent tester (a model), core.

**Symptom.** A promoted standby paused while it waited for PostgreSQL, and another replica replaced it. After it resumed, the
successor committed transactions without their unmanaged rows.

**Cause.** The start confirmed its epoch once, and then retried for as long as the server was down. It ended the other replicas'
backends and rolled back each prepared transaction that its own log lacked.

**Fix.** The start confirms its epoch before each retry. It rolls back only transactions that it had seen before a confirmation,
which no successor can have prepared. A pause between the confirmation and the rollback is therefore harmless.

**Alternative.** Comparing the database's timeline with the log's does not tell a successor's timeline from an earlier one without
commits, which the log drops.

**Cost.** A failover that finds an aborted, prepared transaction waits 0.2 s and compiles its rules again. A retry needs a majority
of the witnesses, or every in-sync standby.

**Test.** `tests/operations/test_replaced_primary.py`
