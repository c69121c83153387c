# Direct DDL between a vote and its apply blocks the member

**Found by** reading the manual's limits.

**Symptom.** Another connection creates a unique index after the peer has voted for a row that violates it. The commit stays `pending`,
and the member takes no writes until the index is dropped. Nothing is lost, and the status names the index.

**Cause.** A vote holds the peer's locks, but none of the database. Both the DDL and the commit have then succeeded, and no state satisfies both.

**Fix.** None. These designs were examined, and none was built.

| Design | Why not |
|---|---|
| Drop the index and apply | The manual tells an operator to restart the peer after direct DDL. It would then serve without a constraint whose creation succeeded, which turns a reported stall into wrong data. |
| Apply without updating the index | Queries that use it would miss the row. |
| Hold a database lock while any vote is undecided | Under load that is always. On SQLite it is the only write lock, so writes to unmanaged tables would stop. On PostgreSQL, waiting DDL queues all later trials behind it, also during a witness outage. |
| Refuse the DDL | SQLite has no hook for other connections. A PostgreSQL event trigger needs a superuser. |

DDL through the SQL port or `migration.sql` waits for all votes.

**Test.** `tests/engine/test_late_schema_changes.py`, an expected failure. `tests/operations/test_blocked_commits.py` tests the remedy.

**Review.** An independent reviewer (a model) checked the argument, and agrees.
