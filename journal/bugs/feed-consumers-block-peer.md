# Consumers of a large feed event made the peer unreachable

**Found by** an independent tester (a model), clients.

**Symptom.** Four consumers read one event of 90,000 rows. The peer stalled for seconds and took over 2 GiB, and its partner's
writes got `peer_unreachable`.

**Cause.** Each consumer decoded the whole commit into dictionaries, and encoded it in one call that holds the interpreter lock.
On PostgreSQL, a reader also fetched 32 batches at once, whatever their size.

**Fix.** The rows of a batch over 1 MiB stay encoded. An event is sent in parts of 1,000 rows, each once the connection is writable.
No heartbeat or error event can follow a partial event. The query for batches stops after 1 MiB.

**Cost.** A consumer still holds the stored form of one batch, up to 64 MiB. Each row's table name is decoded twice.

**Test.** `tests/frontends/test_large_feed_events.py`
