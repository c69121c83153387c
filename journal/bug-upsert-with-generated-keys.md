# `ON CONFLICT` takes a generated key for another member's row

**Found by** an independent tester (a model), SQL and clients. **Open.**

**Symptom.** A partner has keys 300 to 399. One `INSERT ... ON CONFLICT DO NOTHING` of 350 rows with generated keys commits 299.
`DO UPDATE` updates the partner's row instead of inserting one.

**Cause.** A sequence skips stored keys after a write or after a unique violation, and `ON CONFLICT` raises none.

**Options not taken.** No fix was attempted. A trigger cannot tell a generated key from an equal explicit one, and skipping any
distance would move the sequence into another member's range. A fix could compare the values that a statement drew from the
sequence with the keys stored before it, and run the transaction again. The manual now describes the case.

**Test.** `tests/postgresql/test_sequence_keys.py::test_large_upsert_passes_a_distant_key`, an expected failure
