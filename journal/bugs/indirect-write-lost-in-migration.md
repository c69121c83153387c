# A transaction with DDL lost the writes of `SET CONSTRAINTS`, `FETCH` or an operator

**Found by** an independent tester (a model), SQL port. A developer (a model) found the statements other than `SET CONSTRAINTS`.

**Symptom.** After a write and a `ROLLBACK TO` of the first DDL statement, `SET CONSTRAINTS ALL IMMEDIATE` ran a deferred trigger.
`COMMIT` succeeded without that trigger's writes (a regression of dbfd722). `FETCH`, `MOVE` and an operator lost a function's writes
in the same way. Those three were also unrecorded without any rollback, if no write preceded them.

**Cause.** Only a statement whose text shows a write installed the recording's triggers and checked for unrecorded writes.

**Fix.** These statements, and all that the audit covers, get the check, which refuses an unrecorded write with 0A000. If a write preceded
the DDL, they also reinstall the triggers. Installing them in every case would make a mere cursor block writes to all unmanaged tables.

**Cost.** Two more round trips and the recording's preparation for such a statement in a transaction with DDL, or for one that names every managed table. Not measured.

**Test.** `tests/frontends/postgresql_relay/test_indirect_migration_writes.py`
