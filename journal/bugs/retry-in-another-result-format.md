# A retry in another result format was refused

**Found by.** An independent tester (a model), SQL port of PostgreSQL members.

**Symptom.** JDBC's retry on a new connection got `idempotency_key_reused`, because the driver asks for binary results only
after several executions.

**Cause.** The request digest covers the whole Bind message, and the stored responses have the formats of the first run.

**Fix.** A one-shot transaction also stores its result formats and a digest without them. If that digest agrees, the server
converts the stored rows. The other digests are unchanged, so earlier keys remain valid.

**Cost.** Two more small results are stored with each key of an extended query.

**Test.** `test_retry_gets_its_first_rows_in_another_result_format` in `tests/frontends/postgresql_relay/test_retries.py`, with psycopg in both
formats
