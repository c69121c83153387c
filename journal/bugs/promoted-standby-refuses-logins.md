# A promoted standby refused SQL logins after a reconnection

**Found by.** An independent tester (a model), failover.

**Symptom.** After a takeover and a later restart of PostgreSQL, the SQL port refused each login until the peer restarted. HTTP worked.

**Cause.** The login check contained the advisory lock key that the standby had drawn. A takeover draws another key, and a reconnection
locks only that one.

**Fix.** Each login uses the store's current key.

**Cost.** One short message is encoded per login. The time is unmeasured.

**Test.** `tests/backends/postgresql/test_promoted_logins.py`
