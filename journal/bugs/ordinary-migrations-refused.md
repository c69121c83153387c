# The SQL port refused ordinary migrations

**Found by.** An independent tester (a model), clients and connectors.

**Symptom.** DDL after Django's `get_or_create` got 0A000. `ADD COLUMN` with the default `CURRENT_DATE` or
`timezone('utc', now())` got 42000.

**Cause.** The writes before the first DDL statement are a fixed prefix of the script, so any earlier savepoint was
refused, even a released one. The transaction's time replaced only a `now()` or `CURRENT_TIMESTAMP` right after `DEFAULT`.

**Fix.** Only a rollback to a savepoint that precedes one of those writes is refused, because only that can undo the prefix. Any other
rollback of the first DDL statement also undoes the recording's triggers and the firing of the capture's events, so both are repeated. The time replaces `now()` and the
five SQL keywords for the date and time anywhere in the default of an added column, also after a comma in `ARRAY[now(), now()]`.

**Open.** A rollback that undoes part of the prefix fails the whole transaction. After any other, the transaction is still a migration,
so it may not change shared rows.

**Cost.** After a write, each DDL statement and the commit take two more round trips. Their time is unmeasured.

**Test.** `tests/frontends/postgresql_relay/test_ordinary_ddl.py`, and `tests/frontends/postgresql_relay/test_known_ddl_refusals.py` for the open case.
