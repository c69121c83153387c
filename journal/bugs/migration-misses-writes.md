# A migration missed rows of triggers and rules, and skipped Datalog constraints

**Found by.** Independent testers (models): clients, and the core

**Symptom.** A transaction with DDL committed without the rows of a deferred trigger, of a rule, or of a table on which the peer lacks
`TRIGGER`. It deleted a row whose deferred key was duplicated for a while, or a row of an inheriting table. An `ALWAYS` trigger ran twice.
A migration could commit rows that violate a Datalog constraint.

**Cause.** The recording triggers were installed only before a write, and only where permitted; nothing tested that they had seen every write.
Rows were deleted by any primary key, and without `ONLY`. Constraints were checked only in the steps of ordinary transactions.

**Fix.** The triggers are also installed after DDL that follows a write. The server's write counts show any write outside their reach,
which is refused. A deferrable key does not identify a row. The check evaluates each constraint that reads a changed table, as one query.

**Cost.** A transaction with DDL cannot write a table with `ALWAYS` or `REPLICA` triggers or rules. A violation that existed before
also refuses a migration that writes its tables.

**Test.** `tests/frontends/postgresql_relay/test_migrated_unmanaged_tables.py`, `test_script_must_satisfy_the_datalog_constraints`
