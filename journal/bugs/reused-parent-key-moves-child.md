# A child that returned to a reused parent key was moved again

**Found by.** An independent tester (a model), recovery.

**Symptom.** One transaction changed ride 1 to 7, inserted a new ride 1 and moved a stop back to it. It committed, but the
stop belonged to ride 7 at every member.

**Cause.** The stop has no net change, so the receiver's cascade moved it, and the origin accepted that side effect.

**Fix.** The origin rejects that side effect, as it does for a deleted parent. Open: since faf6839, renumbering a child and
inserting another at its number, together with the parent's key update, is rejected.

**Cost.** Such a valid transaction must be split in two.

**Test.** `tests/protocol/test_cascaded_key_shifts.py`
