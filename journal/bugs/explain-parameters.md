# `explain` misread parameters

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A list for `IN (:ids)` or a tagged value was reported as `invalid`, although the peer committed it.

**Cause.** The command did not use the HTTP API's decoder.

**Fix.** It does now, so the API's limits apply too.

**Cost.** None.

**Test.** `tests/operations/test_explain_copy.py`
