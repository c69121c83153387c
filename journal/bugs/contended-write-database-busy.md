# Contended PostgreSQL writes got `database_busy`

**Found by.** Developer (a model), contended writes on PostgreSQL

**Symptom.** About 0.1% of contended writes were refused.

**Cause.** The causes in `postgresql-server-checks.md` were fixed in d833baf and 6acd7b6. No other is known: on a saturated
machine, 8 clients sent 4,000 writes to four rows through HTTP and the SQL port, and all committed.

**Fix.** None beyond those commits.

**Cost.** With those commits, a write that the peer's own session blocks waits longer before it is refused, and blocked trials query
`pg_locks` at most every 50 ms. A trial that changes the kind of connection can wait for its predecessor's rollback. This is from reading
the change, and unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_contended_writes.py`, `tests/frontends/postgresql_relay/test_server_locks.py`
