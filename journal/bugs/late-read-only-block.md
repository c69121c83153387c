# A block that became read-only after a query saw half a cascade

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** At a PostgreSQL member, `BEGIN; SELECT set_config(...); SET TRANSACTION READ ONLY` read a total of 210 instead of 200.

**Cause.** The server cannot raise the isolation level after a snapshot or inside a savepoint, and a read-only block took no locks.

**Fix.** A read-only block that has no snapshot of its own, and names no level, takes locks like any interactive transaction.

A read-only token must not delay writes, so it takes no locks. Its requests with several statements run at `REPEATABLE READ` from
their start instead.

**Cost.** Such a block can get 40001, and can delay a write by 200 ms. Those requests of a read-only token take two more round trips.
After a query, their `BEGIN` cannot name `READ COMMITTED` (25001). A `BEGIN` that follows a query and Flush, without Sync, gets 0A000.

**Test.** `tests/frontends/test_read_only_isolation.py::test_late_read_only_block_never_sees_half_a_cascade`
