# Letting PostgreSQL check the peer's inferences

## Reads and effects of member code

The peer derived a function's tables from its text. A read through an operator, an aggregate or `EXECUTE` took no lock, and a
large object or a new table vanished with the trial's rollback.

The server's counters for the transaction, read before and after a statement, show both. `pg_locks` alone forgets a
subtransaction that rolls back, and scan counts miss a read by `ctid`. The count of fetched blocks covers their combination.

| When to ask | Verdict |
|---|---|
| Once per batch | Not built. The answer cannot be attributed to a step, so every scanned table would need a table lock. |
| Wherever a trigger fires | Not built. That is every write of a real schema. |
| **Around a statement that calls a function which names a table, or reaches code with `EXECUTE`, a handler, a utility command or a session function** | Chosen. It takes 0.9 ms of server time with 8 tables and 2.9 ms with 200, against 0.03 ms for a trivial trial. No statement of `production` needs it. |

## Schema changes

A digest of object identifiers, compared each second, took `REINDEX CONCURRENTLY` for a change. It missed partitions, enum
labels, inheritance and everything within that second. The peer now compares definitions without their names.

That comparison took 1.2 ms of server time with 8 tables and 16 ms with 200, on the connection that applies commits. It is too
slow for each trial, and too slow for each second. Event triggers need a superuser. But the server already invalidates cached
plans: a prepared statement names every managed table as a `regclass` constant, and calls an `IMMUTABLE` function that sends a
notice. The notice arrives only when the statement is planned again. It follows each `BEGIN`, and only a notice starts the
comparison. The periodic check now takes 0.1 and 0.2 ms.

Reloading the schema in place was not built: undecided attempts hold locks and images of the old one.

## Idempotency keys

After a restart, each key took its own lookup on the applying connection until the filter was rebuilt. Rebuilding faster
does not scale to a day of keys. The keys of one pass now share one lookup on a trial connection. With 700,000 stored keys and
no filter, it takes 29 us in the peer and 32 us in the server for one key, and 71 and 137 us for 16.

## Locks of the peer's own clients

A trial gave up after five lock timeouts, whoever held the lock. A stress test of about 6,800 contended writes on a starved
core did not reproduce that. Three scripted cases did: a slow statement, and `FOR SHARE` or `LOCK` in a session that awaits its
vote. Raising the limit for all would let one direct client's table lock occupy the trial connections, so the peer asks
`pg_locks`, at most every 50 ms, whether another role holds a lock.

## CHECK constraints and collations

The apply evaluates each CHECK again, and PostgreSQL cannot skip that. A pattern refused `at >= now()`, but passed
`now() - at < '1 s'`, `NOT at < now()` and any function. The peer now derives in which direction each operand moves with the time, and
accepts only a condition that cannot go from true to false. A local time repeats an hour when daylight saving ends. A commit
that was decided across that instant waited for up to an hour. Refusing such a check at the start would also refuse `now() + interval '1 day'`, which is
local arithmetic. The capture trigger instead evaluates the row's checks for each minute of the next hour. That costs a dynamic query per check and row, only in
tables with such a check and such a zone.

Asking `pg_collation_for` about the operands of each comparison missed subqueries, rows, arrays and most functions. The stored
parse tree of the view has the collation that the server derived for every call, so the peer reads that.
