# An AsyncClient stayed unavailable

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** After a pause of the peer, during which callers timed out, every call failed. A burst of 1,000 calls failed at a
healthy peer.

**Cause.** Calls queued in httpcore's pool, which keeps the entries of canceled requests and scans all entries at each event.

**Fix.** Each running call has an HTTP client of its own, from a stack of at most 100. A canceled call closes its client.

**Failed attempt.** A semaphore in front of the shared pool fixed neither case: 100 connections are still scanned at each
event, and a cancellation right after connecting still leaked one.

**Cost.** None measured.

**Test.** `tests/frontends/test_client_retries.py::test_async_client_works_after_many_cancellations`
