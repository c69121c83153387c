# A session's table lock outlasted its half-open connection

**Found by.** An independent tester (a model), core.

**Symptom.** A transaction had run `LOCK TABLE` when the peer's connections began to drop packets. 150 s later, each write of
that table still got `database_busy`.

**Cause.** Only a write set the server's `tcp_user_timeout`. Linux sends no keepalives while a reply is unacknowledged.

**Fix.** `LOCK` sets it too, except in the mode `ACCESS SHARE` of `pg_dump`, which blocks no write.

The connections that check a migration and reserve its tables had the same defect, and now have the writer's timeout.

**Cost.** Such a transaction ends if its client leaves a long result unread for 60 s.

**Test.** `tests/frontends/postgresql_relay/test_tcp_timeout.py`, `test_server_would_end_the_silent_connections_of_a_migration`
