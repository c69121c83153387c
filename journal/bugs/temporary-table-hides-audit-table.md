# A temporary table hid an audit table from a trigger

**Symptom.** A session with a temporary table of the audit table's name wrote without leaving audit rows.

**Cause.** PostgreSQL searches temporary relations first, also inside a trigger function. The relay also missed such a table whenever the
catalog listed the hidden one after it.

**Fix.** The capture refuses a row while a temporary relation has a name that the table's functions use without a schema, and the relay
repeats the test before deferred triggers. Pinning each function's `search_path` would let the write succeed, but needs ownership and breaks
a schema per tenant. The SQL port now accepts a function whose `search_path` ends with `pg_temp`, which is exempt.

**Open.** A function that the member installed itself can create the table between a row's change and its `AFTER` trigger. A token cannot
create such a function.

**Test.** `tests/frontends/postgresql_relay/test_rights.py`
