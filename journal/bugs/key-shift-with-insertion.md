# A key shift with an insertion lost a value, or was rejected

**Found by** an independent tester (a model), cascades. 96b079e had widened it to members without private data.

**Symptom.** A transaction shifts keys by one and inserts a row at the vacated key. It got `putback_mismatch`. If two groups share
different columns and the receiver may amend one, it committed NULL in that column at every member.

**Cause.** The insertion ran while the move away from its key was still blocked, and overwrote that row. The move then took the row
away. The other view inserted it again, and the column's default counted as an amendment.

**Fix.** An insertion waits for the move away from its key, in any view. A filtered view leaves a row to the view that moves it.
If a shifted row is missing after its own putback, a differing value from another putback is rejected.

**Cost.** A step with several requests compares the keys of each updated row.

**Test.** `tests/engine/test_key_shift_order.py`
