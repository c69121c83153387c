# A partition's primary key stopped a restore

**Found by.** An independent tester (a model), recovery.

**Symptom.** A partition got a primary key and later lost a CHECK. The replay failed at `DROP NOT NULL`, which nobody had
run.

**Cause.** A regression of 229e181. The replay dropped each constraint that the logged layout lacked, in order to add it
again.

**Fix.** It keeps a `NOT NULL` that the new definitions still have.

**Cost.** None.

**Test.** `test_partition_keeps_its_primary_key_when_it_loses_a_check`
