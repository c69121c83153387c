# A peer did not leave a server that hung during a migration's check

**Found by.** An independent tester (a model), failover and archives.

**Symptom.** The first PostgreSQL host got SIGSTOP during the check of `migration.sql`, and the second was promoted. No
write committed in 75 s, even with a standby.

**Cause.** The check waited in `Connection.open_session`, which detected no failover. So did starts, takeovers and table images.

**Fix.** `WatchedSession` runs the same detection whenever psycopg waits.

**Cost.** One probe connection per 5 s in such a session, and a generator step per wait. The time is unmeasured.

**Test.** `test_peer_leaves_a_server_that_hangs_during_a_migration` in `tests/backends/postgresql/test_second_host.py`
