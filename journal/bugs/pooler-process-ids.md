# Behind a pooler, one direct row lock stops all writes

**Found by.** An independent tester (a model), clients and connectors.

**State.** Fixed (progress; D8, B4, O27).

**Symptom.** With PgBouncer in session mode, a reader that blocks a decided commit is never ended, and nothing is logged.

**Cause.** The peer took its backends' process ids from BackendKeyData, where a pooler sends random ones. It so found no blocker,
and could not exempt its own backends at a takeover.

**Fix.** Each connection asks for `pg_backend_pid()`.

**Cost.** One more round trip per new connection. Unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_pooler.py::test_reader_that_blocks_a_decided_commit_is_terminated`
