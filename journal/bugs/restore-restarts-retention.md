# A restore restarted the retention of erased values

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A new `pg_dump` held an erased value after the deadline.

**Cause.** The replay stored feed entries and results with its own time.

**Fix.** It stores them with the time at which their log segment ended, at most one sweep after their commit.

**Cost.** None.

**Test.** `test_replay_does_not_restart_the_retention_of_a_commit`

**Open.** A SQLite member's `.replaced` files keep the value for `log_retention_seconds` after the restore. They may be the only copy
of direct writes, so an earlier deletion could lose data. Emptying only the file's managed tables is also unsafe, from reading: after a gap in the
log or a resynchronization, it has the only copy of the private writes that followed the backup. Nor can the peer tell whether an
unmanaged row that only this file has was erased or lost. No fix was built.
`test_replaced_file_loses_a_value_within_the_retention_after_its_erasure` is expected to fail.

**Review.** An independent reviewer (a model) checked the argument, and agrees that an earlier deletion could lose direct writes.
