# Advancing a sequence undid concurrent draws

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** A lead from reading. The test then got 3 duplicates among 1,220,001 values.

**Cause.** The peer compared the last value and then called `setval`. Another session could pass the target in between.

**Fix.** The peer calls `nextval` up to the target. Only its owner can lock a sequence, so `setval` remains for a target over 100,000
values ahead, for one that the increment does not reach, and for `CYCLE` sequences.

**Cost.** One call for each skipped value; time unmeasured.

**Test.** `tests/backends/postgresql/test_sequence_positions.py::test_advance_does_not_rewind_concurrent_draws`
