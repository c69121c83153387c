# Group totals were cached without a concurrent commit

**Found by.** An independent tester (a model), concurrency control.

**Symptom.** A write that crossed a `HAVING` limit committed at one member only.

**Cause.** A commit in a client's backend or of a stage did not mark its apply, so a query of totals that overlapped it was
cached. A trial that ran during that query also changed which operations the totals counted.

**Fix.** Every apply is marked, and the totals follow the trial again after their query.

**Cost.** None.

**Test.** `tests/engine/test_shortcuts.py`
