# A key shift was rejected if a second view showed its rows

**Found by** an independent tester (a model), cascades. A regression of 96b079e.

**Symptom.** A shift of `id` got `unique_violation` if another shared table showed the rows under the key `code`. So did a rotation
of keys whose rows are in different filtered views.

**Cause.** The updates by `code` have no markers but moved the rows, and the view by `id` moved them again. A rotation was
recognized only if one view had all its markers.

**Fix.** Updates under another key run after the shift. A rotation is recognized from the markers of all views with the same key.
If one amending view vacates a key that another takes, their putbacks run together.

**Cost.** None measured.

**Test.** `tests/engine/test_key_shift_order.py`
