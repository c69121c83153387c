# `ON CONFLICT` took a generated key for another member's row

**Found by** an independent tester (a model), SQL and clients.

**Symptom.** A partner had keys 300 to 399. One `INSERT ... ON CONFLICT DO NOTHING` of 350 rows with generated keys committed 299.
`DO UPDATE` updated the partner's row, and a plain INSERT in an interactive transaction got 23505.

**Cause.** A sequence skipped stored keys only after a write or after a unique violation, and `ON CONFLICT` raises none.

**Fix.** A statement trigger records `currval`, and a row trigger looks up each new key of a shared table. If the statement has drawn
a stored key, it fails with 40001, and a one-shot transaction runs again. [Replacing the key was unsafe](trigger-replaces-explicit-key.md).

| Option | Why it was not taken |
|---|---|
| Skip any distance on arrival | It moves the sequence into another member's range. |
| Skip ahead from a row trigger | `nextval` and `setval` change the client's `currval`, and concurrent `setval` calls can move a sequence back. |

**Cost.** Two more triggers on a managed table with a generated key, and in a shared table one index lookup per inserted row.
An INSERT of 50,000 rows took 3.5 to 5.3 s instead of 1.7 to 2.2 s (six runs each, on a busy machine).
Under `SERIALIZABLE` the lookup takes a predicate lock in the server; concurrent inserts still commit in the tests.

A key that an earlier statement drew is [another bug](drawn-key-is-stored.md).

**Test.** `tests/backends/postgresql/test_sequence_keys.py`: `test_large_upsert_passes_a_distant_key` and the tests after it
