# A held cursor ran its query after the vote

**Found by** reading the manual's limits.

**Symptom.** A transaction wrote rows and declared a cursor `WITH HOLD` that failed or took over a second to fill. The rows
committed without its notifications, settings, cursors and temporary rows, and the client got 08007.

**Cause.** PostgreSQL fills such a cursor during `COMMIT`, which runs after the decision and delays all later commits of the peer.

**Fix.** The relay declares the cursor as `SCROLL` over a materialized `WITH` query. Before the vote it moves the cursor to the end
and back. A failure then aborts the transaction, as on the server, and `COMMIT` only copies stored rows. Its timeout is now 20 s.

**Alternatives.** Moving an unchanged cursor does not help: `COMMIT` runs a scrollable one's query again, and any other cannot move
back. Only removing the timeout would let a slow query hold up the member, and would not cover a failure.

**Cost.** The server stores the rows twice during `COMMIT`. Such a cursor ignores `NO SCROLL`, is no target for `WHERE CURRENT OF`,
and shows the changed text in `pg_cursors` and in error positions. A `DECLARE` that is a whole, read-only transaction is unchanged.

**Open.** A cursor that a function declares still fills after the vote. A backend that is lost after the vote takes its session's effects
with it; PostgreSQL cannot prepare a transaction that has them. The transaction is then not all-or-nothing.
`tests/frontends/postgresql_relay/test_known_session_losses.py` has the function's cursor as an expected failure.

**Tests.** `tests/frontends/postgresql_relay/test_held_cursors.py`. Three tests that used a held cursor to delay or fail a commit now declare it in a function.
