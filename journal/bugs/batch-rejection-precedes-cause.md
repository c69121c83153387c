# A step of a batch was rejected before reads showed its cause

**Found by.** An audit of the design (a model), and an independent tester (a model), commits.

**Symptom.** A client got `unique_violation`, and its next query found no such row.

**Cause.** Coalesced batches and turns reported their refused steps at the decision, before the apply of the earlier steps.

**Fix.** The refusal waits until the coordinator and the refusing peer have confirmed the apply.

**Alternatives.** Waiting for all participants would let an unrelated slow member delay it. Running the step again alone does
not suit a hot row with many rejections.

**Cost.** Such a rejection takes as long as a commit.

**Test.** `tests/protocol/test_batch_rejections.py`
