# Two promoted replicas ended each other's PostgreSQL backends

**Found by.** An independent tester (a model), core.

**Symptom.** A replica was replaced while it waited for PostgreSQL. It and its successor then kept ending each other's
backends, and neither served within 60 s.

**Cause.** The replaced replica never checked its epoch between its attempts to open the database.

**Fix.** The fix of [the rollback by a replaced primary](replaced-primary-rolls-back.md) checks it before each attempt.
The tester's reproduction then committed after 1.1 s.

**Cost.** None.

**Test.** `tests/operations/test_replaced_primary.py::test_replica_that_is_replaced_while_it_waits_for_postgresql_steps_down`
