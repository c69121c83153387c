# A large claim changed twice its limit

**Found by.** An independent tester (a model), concurrency control.

**Symptom.** `DELETE ... LIMIT 5000 FOR UPDATE SKIP LOCKED` reported 5,000 rows and deleted 10,000.

**Cause.** A claim reads its keys from the trial's operations, and undoes them if there are too few. In a large transaction
they were spilled to chunks, so it found none, undid nothing and ran again.

**Fix.** The capture trial of a large transaction runs no claim. It locks the searched range, as the fallback of a claim
does.

**Cost.** None: that trial had no keys to skip, and it already locked the range in advance.

**Test.** `tests/engine/test_shortcuts.py`
