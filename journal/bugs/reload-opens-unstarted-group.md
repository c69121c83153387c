# Any reload opened a group with differing copies for writes

**Found by.** A review of the journal and the manual (a model).

**Symptom.** After a first start with differing copies, a new token or a publication made writes of the group commit at
one member only.

**Cause.** Every reload began the documented repair, during which each member's rows are private.

**Fix.** Only `dejima reconfigure` begins it, and only if it changes nothing or edits that group or its shares.

**Alternatives.** A separate option would break the documented steps.

**Cost.** SIGHUP no longer begins a repair.

**Test.** `tests/operations/test_reconfiguration_reports.py`
