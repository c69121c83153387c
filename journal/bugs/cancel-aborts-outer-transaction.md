# Canceling a lock wait aborted the whole transaction

**Found by.** An independent tester (a model), applications on the SQL port.

**Symptom.** A cancel in a nested block lost the outer block's write, and the driver raised nothing. SQLite members dropped
their savepoints in the same case.

**Cause.** Only closing a session withdrew its request for the peer's locks.

**Fix.** `cancel_session_request` refuses the request and keeps the session. A request that only carries the locks of earlier
statements stays queued, and the cancel just ends the wait for it.

**Cost.** One more message between a worker and its peer process.

**Test.** `test_canceled_lock_wait_undoes_only_its_savepoint`, in `tests/frontends/postgresql_relay/test_aborts.py` and
`tests/frontends/test_sqlite_savepoints.py`
