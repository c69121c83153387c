# A Datalog constraint rejects a key update that cascades to a private table

**Found by.** An independent tester (a model), Datalog.

**Symptom.** A key update cascades to a table in two shares and to a private table that a constraint reads. It gets `rule_rejected`,
although the constraint holds before and after.

**Cause.** A regression of e284174e. The check of an overlapped request reverts all private rows, also those of a foreign key's action.

**Open.** No fix was tried, and no test shows it. That commit stays, because without it a partner bypasses the constraint.
