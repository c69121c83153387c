# A periodic catalog query terminates direct DDL (open)

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** Within a second of a new relation, another transaction locks an unmanaged table for DDL. An idle peer terminates
it, a migration on the SQL port gets 40001, or, if the peer may not terminate it, shared writes wait.

**Cause.** `refresh_definitions` runs on the writer's connection. `pg_get_expr` waits for the table's lock, and each wait of
that connection counts as a blocked apply.

**Fix.** None yet. A `lock_timeout` alone would let sessions classify statements by outdated definitions for as long as any
table is locked. They would need to lock conservatively meanwhile.

**Cost.** None.

**Test.** `tests/database/test_periodic_queries.py`, an expected failure
