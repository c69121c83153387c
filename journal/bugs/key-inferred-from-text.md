# The peer inferred the idempotency key from statement text

**Found by.** An independent tester (a model), applications on the SQL port.

**Symptom.** A used key returned and discarded the next equal write. Other keys were ignored, consumed by a query or not
restored by `ROLLBACK TO`, so a retry applied twice. Defaults and triggers read an earlier key.

**Cause.** The peer kept its own copy of the key and followed the assignments that it could see in a statement. It missed
bound scopes, conditions, functions and savepoints, and never cleared the backend's copy. Any query with the name of a
volatile function counted as a write. On SQLite, `SELECT 1` in a block counted as taking locks.

**Fix.** The backend's setting is the key. The peer reads it before each commit and empties it after each transaction that
uses it, outside any transaction, so that no rollback restores it. A transaction uses the key if it changed rows, has a write
or a call of a writing function, or locked tables in a block. The SQLite emulation treats the key as a transactional setting.
A portal keeps its parameters for a later Execute, and the server converts the argument of `dejima_outcome` to text.

**Cost.** Up to three more round trips to the backend for each write transaction, and two for `SET` of the key. `AND CHAIN`
takes three more, because the chained transaction begins again after the key is cleared. The effect on throughput was not
measured.

**Test.** `tests/frontends/postgresql_relay/test_idempotency_keys.py`, `tests/frontends/test_sqlite_savepoints.py`
