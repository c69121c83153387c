# A NULL satisfied a Datalog constraint by matching a NULL of the view

**Found by.** An independent tester (a model), core.

**Symptom.** With `_|_ :- shift(C, _), not vehicle(_, C)`, a shift with NULL committed if a view row had NULL too.

**Cause.** A negated atom of the view matched NULL in every rule. Delta rules need that, or they would delete each
stored row that has a NULL.

**Fix.** The check of a transaction's result matches NULL only in delta rules and in rules that provably have no
solution while the view equals get. Without that exception, a limit on deletions would count stored rows with NULL.

**Cost.** No further queries per write. The result checks compile their own lookups, in unmeasured time.

**Test.** `tests/engine/test_datalog_constraints.py`
