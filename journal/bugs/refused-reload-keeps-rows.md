# The report of a refused reload kept erased values

**Found by.** An independent tester (a model), access control.

**Symptom.** The file `reloaded` quoted the rows of a refused migration past their erasure deadline.

**Cause.** Nothing removed the file before the next reload.

**Fix.** The command deletes it after reading. The node replaces an unread cause after 5 s, and at its start.

**Cost.** None.

**Test.** `tests/operations/test_reconfiguration_reports.py`
