# `nextval` returned another member's key under a table lock

**Found by** a developer (a model), sequences.

**Symptom.** After `LOCK` or `ALTER TABLE`, in the same session or in another, 350 drawn keys included a partner's key.

**Cause.** The [search for the next stored key](drawn-key-is-stored.md) ran on a connection of the peer, and ignored its lock timeout.

**Fix.** The search is repeated in the session's transaction, in a savepoint and with the peer's role. If another transaction holds the
lock, a one-shot transaction runs again, an interactive one gets 40001, and an HTTP one is `unavailable`.

**Cost.** The first such statement of a transaction waits for the lock timeout of 100 ms. Each takes four more round trips per sequence,
not measured. A plain server lets `nextval` proceed under another session's table lock.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_single_draws_under_a_table_lock_pass_a_distant_key` and the two tests after it
