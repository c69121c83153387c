# A detached partition became managed without its rows in the log

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A partition was detached, took direct writes, and became managed through `reconfigure`. After a restore, an
inserted row was missing and a deleted one was back.

**Cause.** Any trigger of the peer made a table count as logged. A detached partition loses its row triggers, but keeps the
one for `TRUNCATE`.

**Fix.** Only row triggers count, so the table gets an image in the log.

**Cost.** That image, as for any other newly managed table.

**Test.** `test_restore_has_the_direct_writes_of_a_detached_partition_that_became_managed`
