# Cached transaction modes outlived their transaction

**Found by.** An independent tester (a model), applications on the SQL port.

**Symptom.** After `COMMIT AND CHAIN`, two withdrawals committed on an old snapshot. After a read-only savepoint, a write was
refused.

**Cause.** Modes are cached by the options of `BEGIN`. A chained transaction was cached under its predecessor's options, and
options outlived their savepoint.

**Fix.** A chained transaction has its actual modes as options. One that changes its access mode in a savepoint takes locks
throughout. Before the vote, the peer also compares the server's isolation level with the one that it assumed, which covers
defaults that a function or a reload has changed.

**Cost.** One more statement in an existing round trip.

**Test.** `test_chained_*` and `test_write_commits_after_a_read_only_savepoint` in `tests/frontends/postgresql_relay/test_aborts.py`;
`test_default_isolation_*` in `tests/frontends/postgresql_relay/test_statement_effects.py`
