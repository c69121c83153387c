# A bulk statement made its peer unreachable

**Found by** an independent tester (a model), clients.

**Symptom.** During a private `INSERT` of 10,000 rows, or a `DELETE` with 2,000 alternatives, the partner's writes got
`peer_unreachable`. A trial worker was killed as stalled, and its job started again.

**Cause.** Parsing and lock planning ran on the event loop, also for the protocol's lock estimates. Each column of a chain of
`OR` walked the whole chain to find its statement.

**Fix.** From 16,384 characters, each phase of the analysis runs in the lane's thread. Estimates skip such a statement until a
trial has compiled it. The resolver remembers the root of a chain. Moving only the parser and the planner left pauses of up to
1.2 s in the adapters' tokenizing at the token limit, on a loaded machine. With those moved too, the longest was 0.45 s, in
SQLite's own compilation of a `CASE` with 15,000 branches.

**Cost.** Several thread handoffs per new bulk statement. A transaction with one is not delegated.

**Test.** `tests/engine/test_bulk_statements.py`

**Other instances.** A SQLite member's SQL port translated the text on the event loop, and SQLite compiles named parameters in
quadratic time: with 20,000 of them, a status request waited 3.3 s. The translation now runs in a thread
(`tests/frontends/test_bulk_translation.py`), and so does a statement with over 5,000 parameters. The driver still held the
interpreter lock while it looked up their names, twice for about 0.6 s, so they are now bound by position.
Other bulk statements execute in the lane, because in a thread each
captured row would wait for the interpreter lock.

A PostgreSQL member's SQL port planned the locks of a statement that failed after a savepoint on the event loop, for 7.7 s with
15,000 rows. That also runs in a thread now.
