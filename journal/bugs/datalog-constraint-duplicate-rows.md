# A Datalog constraint missed a write that duplicated a source row

**Found by.** An independent tester (a model), core.

**Symptom.** A source omitted its table's key, and a constraint required a `COUNT` of two. An `UPDATE` that made two
rows equal in the declared columns committed. A constraint on a helper predicate with a join had the same fault.

**Cause.** The incremental check reconstructs the previous state from the written rows. It removed each new image from
that state, although another base row already had those values. The previous `COUNT` then equalled the new one.

**Fix.** `PreviousState` removes an image only if the table has no more such rows than the transaction added.

**Cost.** One lookup per written row whose declared values include no unique key, and only if the check reads the
previous state of that source. Without an index on a declared column, it scans the table. The time is unmeasured.

**Test.** `tests/engine/test_datalog_constraints.py`
