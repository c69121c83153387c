# A Datalog constraint rejected the member's own row with NULL

**Found by.** An independent tester (a model), Datalog fixes.

**Symptom.** The view filtered `S > 0`, and `_|_ :- cab(I, Z, 2), not vehicle(I, Z)` protected booked cabs. The member could not book
a cab whose zone was NULL, and its group did not start with such a row.

**Cause.** After [datalog-constraint-matches-null.md](datalog-constraint-matches-null.md), NULL matched only in rules that
provably have no solution, and that proof cannot derive `2 > 0`. The SQL of the check at the start never matched NULL.

**Fix.** NULL also matches where get copies the negated atom's values from the rule's own atoms, whatever its filters are. The check at
the start uses the same test.

**Cost.** At the start, one more lookup per row with NULL under such a constraint. Unmeasured.

**Test.** `tests/engine/test_datalog_constraints.py`
