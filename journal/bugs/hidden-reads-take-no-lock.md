# Policies, NULL keys and trigger columns took no lock

**Found by.** Independent testers (models), concurrency control and commits.

**Symptom.** Write skew through a row security policy, or through an upsert that skipped a `NULLS NOT DISTINCT` key. False
`unique_violation` for a column that a BEFORE trigger assigns.

**Cause.** The audit did not know `pg_policy`, and it exempted every `IMMUTABLE` function of an extension. An upsert locked
only the exact index, which has no key for a NULL. Failure locks covered only the columns that the statement's text assigns.

**Fix.** The relations and functions of a policy make a statement audited, as does an extension's function with a query in
its text. An upsert also locks the coarse index of its constraint. A trigger's assignments count as the statement's.

**Cost.** A statement on a table whose policy has a subquery or a function needs the server's report, about 5 ms, also for a
role that bypasses the policy.

**Test.** `tests/backends/postgresql/test_hidden_reads.py`, `tests/frontends/postgresql_relay/test_function_reads.py`
