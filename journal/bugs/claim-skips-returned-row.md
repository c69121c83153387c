# An ordered claim passed over a returned row

**Found by.** A review of the filter of skipped rows (a model).

**Symptom.** A booking took the second free vehicle of its zone.

**Cause.** A claim skips the rows of its unapplied predecessors. A cancellation followed one of them, and both were applied before the claim's trial ran.
The trial's snapshot then included the cancellation, so no later commit made it stale, although it had skipped the returned row.

**Fix.** A trial that skips rows is validated from the position at which its predecessors were selected.

**Cost.** None was measured. A conflicting commit between that position and the trial's start now repeats the trial.

**Test.** `test_claim_takes_a_skipped_vehicle_that_was_returned_before_its_trial_ran` in `tests/protocol/test_range_batches.py`

## The step cache had the same fault

An independent tester (a model) found by reading that the fix covered only a batch's complete trial. The cache kept the later snapshot of a partial or a
discarded trial, so a retry could reuse such a claim. Since 012f6880, a cached trial that skips rows is validated from that position too, or from the snapshot of
an earlier reused step. Two tests in `tests/protocol/test_step_cache.py` drive the cache directly. No simulated run has shown the fault.
