# A replayed partition lacked its schema, indexes and constraints

**Found by.** Independent tester (a model), recovery, by reading

**Symptom.** A restore could not create a partition in a schema that is newer than the backup. A replayed partition also
lacked its own indexes and constraints.

**Cause.** The log had only a partition's name, bound and rows.

**Fix.** The replay creates a missing schema. The log also has the indexes, constraints and `NOT NULL` columns that a new
partition does not inherit. The replay adds the missing ones after the rows.

**Cost.** One catalog query per new partition while writes wait, and the index builds during a restore; both are unmeasured.
A restore stops and names the statement if it needs a function or table that the backup lacks.

**Test.** The tests `test_restore_creates_*` in `tests/operations/test_restored_partitions.py`. The first version of the schema test passed
without the fix, because its restore kept the schema.

**Open.** A constraint that is added directly to one partition after that was logged is neither replayed nor compared
(`test_replay_stops_at_a_later_constraint_of_a_partition`, an expected failure). No fix was tried.
