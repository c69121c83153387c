# The second copy of a row lacked its rank lock

**Found by.** An audit of the design (a model), and an independent tester (a model), concurrency control.

**Symptom.** An ordered claim committed after the release of the first vehicle, and took a later one.

**Cause.** Later column copies of one row in a trial were locked only if they assigned an indexed column. An ordered claim
also depends on its filter and its `ORDER BY` column.

**Fix.** Every copy takes the locks of its operation. A differential test compares batches with their SQL.

**Cost.** One call of the lock function for each copy.

**Test.** `tests/engine/test_shortcuts.py`
