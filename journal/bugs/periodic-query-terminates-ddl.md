# A periodic catalog query terminated direct DDL

**Found by.** Independent testers (models), clients and connectors, and the SQL port

**Symptom.** Within a second of a new or dropped relation, another transaction locked an unmanaged table for DDL. An idle peer
terminated it, a migration on the SQL port got 40001, or, if the peer could not terminate it, shared writes waited.

**Cause.** `refresh_definitions` runs on the writer's connection. `pg_get_expr` waits for the table's lock, and each wait of
that connection counted as a blocked apply. The audit's reading of SQL function bodies and the scan of a new partition could wait
too, as could the position check and the expiry during `VACUUM FULL` or `REINDEX` of the peer's own tables.

**Fix.** These queries have a `lock_timeout` of 20 ms, and terminate nobody. That alone would leave sessions with outdated
definitions for as long as any table is locked. So a definition that uses a locked relation is read from its stored node tree, as a
list of its functions, relations and strings. After a timeout, all are. The text replaces that summary once the lock is gone.
Always using the tree would have been simpler, but a summary cannot tell a local `set_config` from one for the session.

**Limit.** The position check is skipped if a probe finds the peer's own tables locked. A lock on those tables that begins during the
few round trips after the probe still counts as a blocked apply.

**Cost.** One more round trip per second. While a lock lasts, `pg_locks` is read twice per second, and the definitions are read again
after it. A summarized function that calls `set_config` counts as changing the session. With 300 tables and 300 views, the main query
took 18 to 69 ms before and 18 to 45 ms now, and 90 to 159 ms if it summarizes everything (four alternating runs on a busy machine).

**Test.** `tests/engine/test_periodic_queries.py`
