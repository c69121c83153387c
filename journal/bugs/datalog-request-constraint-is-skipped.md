# A Datalog constraint on the request was skipped if another share showed the rows

**Found by.** An independent tester (a model), core.

**Symptom.** A member shared its cabs with one partner in two tables, one of them with the depot constraint of
`docs/datalog.md`. The partner sent a cab to the depot, and the write committed.

**Cause.** Only the putback checked requests, and it omits the changes that the view already shows. Also, a peer drops
an incoming change that it has already sent to that group, so the second request may never reach the database.

**Fix.** If one sender writes a base table through several views, `RequestChecker` evaluates the whole request on the
reconstructed previous state. It also accepts a state with the new rows of other sources, so that a request can refer
to a row that another share inserts. `Cascade` keeps such a request as an input even if its changes are known.

**Options rejected on reading.** Checking every change of the view, as for a SQL `reject` rule, would make a relay with
a read-only Datalog view refuse all writes of its other groups. Checking the requests of all senders would make the
outcome in a cycle depend on whether the change returns before the peer sends it.

**Cost.** It applies only to shares with a constraint that compares the view with a source: a lookup per overlapping
row, at most one more trial, and no column-copy shortcut for their tables. A large transaction that arrives through
both groups is expanded in memory and runs undivided, within `max_transaction_bytes`. The times are unmeasured.

**Tests.** `tests/engine/test_datalog_with_other_shares.py`, `tests/protocol/test_datalog_requests.py`
