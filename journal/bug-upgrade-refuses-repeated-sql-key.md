# After the upgrade from 0.1.0, a repeated SQL-port key is refused

**Found by** an independent tester (a model), operator's tools. **Open.**

**Symptom.** A client repeats a transaction that it committed with a key under 0.1.0, and gets `idempotency_key_reused`.
The transaction is not applied again. Keys of the HTTP API are not affected.

**Cause.** A stored fingerprint is a digest of the statements as the port translated them. Both ports now translate them differently.

**Options.** Computing the old digest needs the translation of 0.1.0, which is gone. Accepting any old digest would confirm a
transaction with other statements that never ran. Neither was implemented. The upgrade has a step instead: finish such retries first.

**Test.** `tests/operations/test_upgraded_keys.py`, an expected failure.
