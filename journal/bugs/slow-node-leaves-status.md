# A slow coordinator left the status for one second in four

**Found by.** A developer (a model), from a deterministic test that failed after an unrelated change of timing.

**Symptom.** While a member behind a 500 ms link kept writing, its neighbor dropped it from `slow_nodes` after 3 s and found it
again 1 s later.

**Cause.** A slow node is watched for 3 s after the last demand. Its late deltas counted as demand only until it was known to be
slow.

**Fix.** Every late delta counts as demand.

**Cost.** None measured.

**Test.** `tests/protocol/test_stragglers.py::test_slow_coordinator_stays_in_the_status_while_it_writes`
