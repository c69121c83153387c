# A migration beside a value over 64 MiB stopped the peer

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A SQLite table held a value of 70 MB, and a migration dropped another column. The check passed and the script was
logged, but its apply failed with "string or blob too big", also at every later start.

**Cause.** The applying connection has the length limit for client SQL. The check's connections do not.

**Fix.** A migration is applied without that limit, as an oversized commit already was. A peer that was stopped this way starts again.

**Cost.** None.

**Test.** `tests/engine/test_migration_large_values.py`
