# A restore restarted the retention of erased values

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A new `pg_dump` held an erased value after the deadline.

**Cause.** The replay stored feed entries and results with its own time.

**Fix.** It stores them with the time at which their log segment ended, at most one sweep after their commit.

**Cost.** None.

**Test.** `test_replay_does_not_restart_the_retention_of_a_commit`
