# A start without a log rolled back committed transactions

**Found by.** An independent tester (a model), failover.

**Symptom.** A peer was killed with prepared transactions, and started once without its log and mirror. It rolled them back before it was
fenced. Their unmanaged rows were lost even if the log returned, and `peer resynchronize` had nothing left to refuse.

**Cause.** Recovery took a prepared transaction without a record as aborted, and an empty log has no gap.

**Fix.** A start rolls nothing back if its log is empty or fenced, or ends before the database's position.

**Cost.** Those transactions keep their locks until the complete log returns or a command has `--discard-log`. A start that finds an
unlogged prepared transaction reads the last segment again. The time is unmeasured.

A [later fix](old-log-rolls-back-prepared.md) covers an old log.

**Test.** `test_start_without_a_log_keeps_a_prepared_transaction`
