# A trigger's SKIP LOCKED skipped the rows of a trial

**Found by.** An independent tester (a model), commits.

**Symptom.** A third of valid bookings were rejected with "no free vehicle", beside transactions that failed later.

**Cause.** The server skips a row that another trial has locked, although each trial rolls back. The peer's locks showed no
conflict, because that trial never got them.

**Fix.** An advisory lock: exclusive for a statement that can reach such a function, and shared for a write or a replay of a
table that the function names. Sessions take it too.

**Alternatives.** Without the lock on replay, 2 of 77 bookings were still rejected. `LOCK TABLE IN EXCLUSIVE MODE` would also
wait for autovacuum. Repeating only refused trials misses a trigger that continues without a row.

**Cost.** Such claims run one at a time, and wait for open sessions that wrote the table. With four sessions that did nothing
else, three runs of 5 s had two stalls of about 1 s, as after a deadlock between the peer's and the server's locks.

**Test.** `tests/backends/postgresql/test_hidden_reads.py`, `tests/frontends/postgresql_relay/test_function_reads.py`
