# A join's copy deleted an acknowledged write

**Found by.** An independent tester (a model), reconfiguration.

**Symptom.** During a copy, the joiner committed a transaction that wrote the filling view and another group. The copy
then deleted the first half.

**Cause.** Such a write was refused only if it changed no started group and had no incoming change. The copy also began
while writes of the view were undecided.

**Fix.** Every step that changes the view is refused, except an incoming one whose rows a started group shares too. The
view is reserved first, and the copy begins only after the attempts of that moment have ended.

**Alternatives.** Refusing all incoming changes would stop the other groups of a member that joins a cycle. The copy
cannot undo those rows, because it never changes another group.

**Cost.** A joiner's own writes of the view are `unavailable` during the copy even if another group shares the rows.

**Test.** `tests/protocol/test_joins.py`
