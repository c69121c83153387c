# PostgreSQL 18's constraints were read as older kinds

**Symptom.** Overlapping rows committed under a deferred `WITHOUT OVERLAPS` key, and an immediate one gave all insertions one lock. Filling
in an old NULL under `NOT NULL ... NOT VALID` gave a commit that could not be applied. A foreign key with `PERIOD` locked equal periods
only, so an insertion and the removal of its covering period could both commit. A `NOT ENFORCED` constraint refused rows or the start.

**Cause.** Version 18 keeps the old catalog columns and changes what they imply: `indisunique`, `attnotnull` and `contype`.

**Fix.** `catalog/queries.py` reports each constraint by its behavior, once for all readers: a temporal key as an exclusion constraint, an
unvalidated NOT NULL as an unvalidated check, an unenforced one not at all. A temporal foreign key counts as a trigger that reads the other
table. Servers after 18, unknown kinds of constraint or generated column, and other access methods than heap are refused.

**Wrong guess.** To test a temporal foreign key after a migration, I toggled `NOT ENFORCED` and `ENFORCED`. On 18.6 that accepted a period
that was only partly covered. Adding a second copy of the key refuses it.

**Test.** `tests/backends/postgresql/version_18/test_catalog.py`, `tests/backends/postgresql/test_maintenance.py`
