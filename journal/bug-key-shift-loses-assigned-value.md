# A key shift committed without a value that it assigned

**Found by.** Independent tester (a model), recovery and protocol

**Symptom.** Two groups share different columns of one table. `UPDATE item SET id = id - 1, amount = 3` commits, but one row keeps its
old amount at every peer, the origin included. That row takes the key of a row whose amount was already 3.

**Cause.** That key has no change in the view of `amount`, only a marker. The receiver moves the rows through the other view, and the
moved row's old amount then looks like its own change. It returns to the origin, where it contradicts no change that was sent.

**Fix.** If another view moves the rows first, the receiver also requests the unchanged row at each such key (`add_unchanged_targets`).
If the two deltas arrive separately, the old value can still return, and the origin rejects the write as `putback_mismatch`
(`check_unchanged_targets`). Of 400 random key updates in the simulator, 20 committed wrongly before the fix and none after it.

**Open.** Most of those 20 are now rejected, although they are valid. To commit them, a delta would have to carry the unchanged row.
The origin's check skips a step that has an amendment round, because an amendment may change that row.

**Cost.** An origin that writes several rows and receives a delta computes its view changes once more.

**Test.** `tests/protocol/test_key_shifts.py`, with an expected failure for the rejection.
