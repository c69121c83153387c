# A Datalog request could not rely on a column that another share wrote

**Found by.** An independent tester (a model), Datalog fixes.

**Symptom.** With `_|_ :- vehicle(I, 'airport'), not cab(I, _, 1)` and the permit in a second shared table, a partner could not insert a
cab at the airport with a permit. An update of both columns was rejected too if its transaction inserted any cab.

**Cause.** The check of [datalog-request-constraint-is-skipped.md](datalog-request-constraint-is-skipped.md) reverted whole
source rows, including the other share's column.

**Fix.** It also tries a state that reverts only the view's columns. A constraint that reads another column may further see an inserted
row, with NULL in the view's columns outside its key. Any other constraint still sees no such row, so a ban on insertions holds.

**Open.** The source must declare a unique key, and for an inserted row, get must not read the other column. Otherwise the valid request
gets `rule_rejected`, on both databases. `tests/engine/test_known_datalog_refusals.py` has both as expected failures.

**Cost.** Up to four more evaluations per set of reverted sources, only for requests that were rejected before. Unmeasured.

**Test.** `tests/engine/test_datalog_with_other_shares.py`
