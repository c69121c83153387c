# A replaced replica kept the writer's lock from its successor

**Found by.** An independent tester (a model), core, from reading.

**Symptom.** A promoted replica pauses before it opens PostgreSQL, is replaced, and resumes cut off from the other nodes. It ends its
successor's backends and takes the writer's lock. The test makes those two calls itself, and the primary did not reconnect in 30 s.

**Cause.** A primary ended other writers only while it took over.

**Fix.** A primary that finds the lock taken confirms its epoch with its standbys, and then ends the holder's backend. A replaced
replica gets no such confirmation.

**Cost.** None while the lock is free. Otherwise one round of the standbys and one connection; the test's outage took about 5 s.

**Test.** `test_primary_takes_the_writer_lock_back`
