# A replayed partition lacked its schema, indexes and constraints

**Found by.** Independent tester (a model), recovery, by reading

**Symptom.** A restore could not create a partition in a schema that is newer than the backup. A replayed partition also
lacks its own indexes and constraints.

**Cause.** The log has only a partition's name, bound and rows.

**Fix.** The replay creates a missing schema. The indexes and constraints are still open.

**Cost.** None.

**Test.** The last two tests of `tests/operations/test_restored_partitions.py`; the second is an expected failure.
