# An evicted member returned without a comparison

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** The files from before an eviction were restored. The member rejoined with stale rows, and overwrote the
group's.

**Cause.** Only a joiner asked for a comparison, and a member that was evicted while it was down does not know that it
joins.

**Fix.** Each member whose definition gains a member asks for the comparison.

**Cost.** None: an ordinary join already scans all copies.

**Test.** `tests/protocol/test_joins.py`
