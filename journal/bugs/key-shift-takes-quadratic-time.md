# A shift of 2,000 keys timed out

**Found by** an independent tester (a model), cascades. A regression of 96b079e.

**Symptom.** If the origin did not store the rows in key order, the shift timed out after 31 s and blocked the receiver's private writes.

**Cause.** The receiver retried the blocked moves in their order of arrival, so the number of passes grew with the row count.

**Fix.** The moves run along their chain, starting at the unused key, also across views. The same shift commits in 1.2 s.

**Cost.** One sort of the moves.

**Test.** `tests/engine/test_key_shift_order.py::test_unordered_shift_needs_a_linear_number_of_putbacks`
