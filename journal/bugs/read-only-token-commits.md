# A read-only token committed changes

**Found by.** Independent testers (models), access control, and clients and connectors.

**Symptom.** At a PostgreSQL member, the token created tables with `EXPLAIN ANALYZE`, wrote through a held cursor, and
notified through a function. At a SQLite member, it took locks and committed an idempotency key.

**Cause.** The relay relied on the server's read-only mode and then committed. That mode misses those statements, and
ends with the savepoint in which it was set. SQLite's emulation checked the isolation level in effect, but not a new
default.

**Fix.** Every query of such a token runs in a block, which is rolled back. A transaction that changes its session must
commit, so it does so in read-only mode, and only if the server has assigned it no transaction id. DDL, and functions
that notify or lock, get 25006. So does DDL in any read-only transaction. The emulation also checks the default.

**Alternatives.** Always rolling back would lose `SET`, `LISTEN` and held cursors. The server cannot report a pending
notification, so that check reads the functions' text.

**Cost.** One more round trip for each autocommit query of a read-only token. A setting that a function changes is
rolled back if the peer has not yet read that function.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`, `tests/frontends/test_read_only_isolation.py`
