# A keyed retry ignored the rows of a cursor that writes

**Found by.** An independent tester (a model), SQL port.

**Symptom.** A transaction fetched new ids from a cursor over a function that inserts. Its retry with the same key fetched
other ids and got `COMMIT`, although only the first ids exist.

**Cause.** Only the responses of statements that may write were compared with the first run's, and `FETCH` is not one.

**Fix.** After a `DECLARE` that may write, or a call of a volatile function, which can open a cursor, each `FETCH` counts as
a write's response.

**Cost.** A retry that fetches other rows from such a cursor gets `idempotency_key_reused`.

**Test.** `tests/frontends/postgresql_relay/test_retries.py`: `test_retry_compares_the_rows_of_a_cursor_that_writes`.
