# NOWAIT in a savepoint waited

**Found by.** An independent tester (a model), applications on the SQL port.

**Symptom.** `FOR UPDATE NOWAIT` in a nested block got 25P02, and the transaction then waited for the row's holder.

**Cause.** A statement that fails after a savepoint locks whatever can have caused its error. The search for deadlocks then
ran its query in the failed transaction.

**Fix.** A lock timeout or a cancellation reveals no data and takes no locks. For other errors, the search runs on a
connection of the peer.

**Cost.** A worker may open one more connection.

**Test.** `test_nowait_*` and `test_deadlock_*` in `tests/frontends/postgresql_relay/test_aborts.py`
