# DDL behind a full pooler stops all writes

**Found by.** An independent tester (a model), SQL port.

**Symptom.** Idle SQL clients fill PgBouncer's pool. `CREATE TABLE` then hangs, and the member takes no write.

**Cause.** A migration opens a connection while writes wait. PgBouncer accepts the login and queues the first query, which
`connect_timeout` does not cover.

**Fix.** The first query of each connection of the peer has a timeout of 3 s. The DDL is refused, and writes continue.

**Cost.** A server that needs over 3 s for that query counts as unavailable, whatever `connect_timeout` is. No further round trip.

**Open.** The clients can still fill the pool, whose size the peer does not know, and DDL is then refused
(`tests/backends/postgresql/test_known_connection_limits.py`). No fix was tried.

**Test.** `tests/frontends/postgresql_relay/test_pooler.py`
