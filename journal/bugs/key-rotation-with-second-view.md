# A rotation of keys was rejected if a second view showed its rows

**Found by** an independent tester (a model), cascades. Some of these writes commit at 683fc72.

**Symptom.** Rows exchanged their keys, and the write got `unique_violation` in two cases. They had private data, and a second view showed them
under another key. Or they had none, and all of them crossed the filter of a second view.

**Cause.** In the first case, the view by the rotated key ran first or together with the other, and a cycle has no first move.
In the second, the filtered view had no marker of a move, so it inserted before the keys were free.

**Fix.** The view under the other key runs first, as an exchange of unique values. The filtered view runs together with the rotating one.

Without such a second key, rows with private data still cannot exchange their keys, as the manual says.

**Cost.** One more search for a cycle per view of a shift; not measured. Of 200 random rotations, 80 commit at 683fc72, 99 before the fix
and 124 after it. None that commits at 683fc72 is rejected.

**Tests.** The last two of `tests/engine/test_key_shift_order.py`
