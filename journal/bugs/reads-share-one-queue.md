# Slow queries blocked the change feed and Describe

**Found by** an independent tester (a model), clients.

**Symptom.** With four slow queries running, no feed page was read, and a write with an untyped parameter waited. A fifth query
outlasted its `timeout_ms`. Many feed streams could fill the queue of slow queries.

**Cause.** All reads shared four threads and one queue, and a query's timeout started only on its thread.

**Fix.** Queries, feed pages and statement descriptions each have their own threads and queue. A timer on the event loop ends a
query at its timeout, whether it runs or waits.

**Cost.** Up to four more threads and readers. A query that waits for a migration now ends at its timeout too.

**Test.** `tests/frontends/test_read_queues.py`
