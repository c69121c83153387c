# A PostgreSQL migration deadlocked with queries

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A migration of two tables was refused with "deadlock detected" while a client queried both.

**Cause.** A query held one table and waited for the other. The server looks for a deadlock once per wait, after a second, so a
migration that requested the first table later than that was always the victim. Repeating the check would not have helped under
steady queries.

**Fix.** A query waits 0.25 s for a lock, and then releases its locks and starts again, until its own timeout. A direct
connection can still cause this refusal, which changes nothing.

**Cost.** A blocked query reconnects four times per second.

**Test.** `test_migration_does_not_deadlock_with_queries`
