# An upgraded Python client's retry of a committed key is refused

**Found by** an independent tester (a model), clients. It is open.

**Symptom.** The client of 683fc72 commits a keyed write. After the client's upgrade, the identical call raises `InvalidError`
(`idempotency_key_reused`), although the write was applied. It is not applied again. That takes a `Decimal` at a PostgreSQL member, or a
`datetime` with an offset other than UTC. A PostgreSQL `timestamp` that the old client wrote from `09:00+02:00` holds 09:00, so that value no longer finds it.

**Cause.** A key's fingerprint covers the statements and their values. The client now sends a `datetime` in UTC, and declares a decimal,
which a PostgreSQL member casts to `numeric` in the statement's text. Both changes fixed wrong comparisons.

**Not fixed.** The peer never receives the original offset, so it cannot compute the old fingerprint. The client would have to send both
forms of each value, only for keys of older clients. Omitting the cast from the fingerprint would cover only decimals, and would give two
requests with different types one outcome. Neither was built. The changelog says to finish retries first; `get_outcome` still returns the result.

**Test.** `tests/operations/test_upgraded_client_keys.py`, an expected failure
