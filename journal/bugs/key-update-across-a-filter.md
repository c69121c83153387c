# A key update across a filter gave a row the private data of another

**Found by** following a lead of an independent tester (a model), cascades. It also occurs at 683fc72.

**Symptom.** Groups share `WHERE y = 0` and `WHERE y = 1`. After `SET id = id - 1, y = 1 - y`, rows at the receiver had the private
column of the previous row of their key, or NULL.

**Cause.** A view had a marker only if it showed the row both before and after. If one row left a key and another took it, the
group saw an update.

**Fix.** Such a key gets a reuse marker, which discloses no key outside the view. A member with private data rejects the write unless
another of its views moves the rows, or `policy.key_update` is `replace`. A relay forwards the marker.

A move in which no view reuses a key is [a separate bug](key-update-between-views.md).

**Cost.** Of 500 random key updates through filtered views, 6 that committed wrong private data are now rejected, and none that was correct.

**Test.** `tests/engine/test_key_shift_order.py`.
