# An overflow of a Datalog aggregate did not reject the change

**Found by.** An independent tester (a model), core.

**Symptom.** A write committed although a constraint's `SUM` exceeded 64 bits.

**Cause.** Aggregates used Python's unbounded integers, and did not test a float result.

**Fix.** A `SUM` or `AVG` outside the range of its type is rejected as `invalid_value`. The state before the
transaction is exempt, so that the member can correct a stored overflow.

**Cost.** One comparison per aggregate, unmeasured.

**Test.** `tests/engine/test_datalog_constraints.py`
