# A restore from the mirror undid direct DDL

**Found by.** A developer (a model), migrations, by reading.

**Symptom.** After a disk loss, a directly dropped SQLite trigger existed again, and a directly redefined view was missing.

**Cause.** Only a start compared the snapshot's schema with the database's.

**Fix.** The running peer stores the snapshot again after direct DDL. It reads the schema before and after each migration, so
that a migration neither hides such DDL nor causes a copy. A disk loss before the copy ends still loses the DDL, [as a failover
does](losses-without-a-copy.md).

**Cost.** A copy of the whole file after direct DDL, for at most a tenth of the time.

**Test.** `tests/operations/test_restored_definitions.py`
