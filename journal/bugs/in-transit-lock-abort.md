# A blocked trial aborted unrelated sessions

**Found by.** Independent tester (a model), recorded histories

**Symptom.** About 1% of interactive inserts into a private table got 40001 while clients contended for a row of another
table. This is the symptom of the two unexplained 40001s of the `production` profile; that run was not repeated.

**Cause.** When a server lock blocked a trial, every session with an unanswered request for row locks was aborted. In a
worker, a request is also unanswered while it is merely in transit.

**Fix.** The session cancels its request and aborts only if the peer refuses it. The cancellation follows the request on the
same channel, so a request without a blocker is granted first.

**Cost.** A blocking session is aborted one message round trip later.

**Test.** `tests/frontends/postgresql_relay/test_false_refusals.py::test_locks_of_another_table_abort_no_private_insert`
