# An error closed portals from before the savepoint

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, a JDBC result with `setFetchSize` got 34000 after a savepoint had recovered from an error.

**Cause.** Every error closed all portals.

**Fix.** An error or a rollback closes only the portals that were bound or started since the innermost savepoint.

**Test.** `tests/frontends/test_value_meaning.py::test_portal_survives_rollback_to_a_later_savepoint`

**Cost.** A portal's rows stay in memory after a rollback to a later savepoint.
