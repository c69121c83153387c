# A replay had another plan than its trial

**Symptom.** One update in 1,095 partitions was decided, and every apply failed with "out of shared memory". An apply of 3,900 rows scanned
a skewed secondary index for each, for 5 s.

**Cause.** A generic plan locks every partition, and picks an index by average selectivity.

**Fix.** See [replay-addressing](../replay-addressing.md).

**Test.** `tests/backends/postgresql/test_replay_plans.py`
