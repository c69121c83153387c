# A SQLite restore undid the direct creation or removal of a view

**Found by.** A developer (a model), archives, from reading.

**Symptom.** After the restore of an older backup, a view that another connection had created was missing, and a dropped one was back.

**Cause.** The replay compared only the views that both the backup and the log had, and only a start recorded them.

**Fix.** The running peer [records them too](restore-drops-reconfigured-ddl.md), and keeps the names of the last 1,024 dropped
views. A view has no rows, so the replay creates, replaces or drops it, with its triggers.

**Option not taken.** Stopping the replay, as for a constraint, would stop it twice for each temporary view of a nightly report.

**Failed attempt.** Comparing two histories missed a view that a migration created and an operator dropped before the next commit,
because the replay skips the header in between.

**Cost.** A replay or a standby compiles its rules again after it repeats a change; unmeasured.

**Test.** `tests/operations/test_restored_views.py`
