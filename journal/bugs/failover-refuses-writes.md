# A failover refused writes that should have waited

**Found by.** Developer (a model), benchmarks on several machines

**Symptom.** After destroyed machines, 5,064 writes to hot rows were refused. In the simulator, a failover after 2 s of silence at
500 hot writes/s gave 272 `queue_timeout`. Writes beyond `max_active_transactions` got it too.

**Cause.** `max_queue_delay_ms` was suspended only from the takeover on, not during the silence before it. Also, no batch was
measured for 3 s after a takeover. That kept the size limit of batches from growing while the backlog had to drain: 1,000 writes
took 31 turns.

**Fix.** The time for which a peer with standbys is silent, but not yet unreachable, does not count towards `max_queue_delay_ms`.
Fast batches count during the 3 s.

**Cost.** While such a peer takes over a third of `unreachable_timeout_ms` to answer pings, only the admission limit and the
timeouts bound the queue. The run on several machines was not repeated.

**Test.** `tests/protocol/test_failover_backlog.py`
