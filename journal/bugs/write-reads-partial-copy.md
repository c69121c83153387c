# A waiting write read a partial copy

**Found by.** An independent tester (a model), commits.

**Symptom.** A joiner restarted during its copy. A write that arrived during the start committed the count of the rows
copied so far.

**Cause.** The check ran at admission, and only if the peer was ready. Any write that waited could run in another state.

**Fix.** The check follows each trial.

**Cost.** A refused statement now runs before it is refused.

**Test.** `tests/operations/test_reconfiguration_checks.py`
