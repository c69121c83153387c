# A PostgreSQL migration deadlocked with queries

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A migration of two tables was refused with "deadlock detected" while a client queried both.

**Cause.** A query held one table and waited for the other. The server looks for a deadlock once per wait, after a second, so a
migration that requested the first table later than that was always the victim. Repeating the check would not have helped under
steady queries.

**Fix.** A query waits 0.25 s for a lock, and then releases its locks and starts again, until its own timeout. A direct
connection cannot be made to do that. So a run of the check that loses a deadlock locks the managed tables that the script alters or
drops, and is repeated once. It releases them after each wait of 200 ms, and then starts with the table that it waited for.

**Open.** As on a plain server, the direct query can be the victim instead. A deadlock on an unmanaged table can still refuse the
migration, which changes nothing. Locking before every first run would block readers earlier and more strongly than the script does,
and would hide from the recording which statements use an unmanaged table.

**Cost.** A blocked query reconnects four times per second. A repeated run delays writes by the server's `deadlock_timeout`,
up to 3 s of lock timeouts, and its own duration.

**Test.** `test_migration_does_not_deadlock_with_queries` and `test_deadlock_with_direct_queries_refuses_no_migration`, with an
expected failure after it

**Review.** An independent reviewer (a model) checked the argument, and agrees that the remaining deadlocks break no promise.
