# Odd and even sequences generated the same key

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** After `INCREMENT BY 2 RESTART WITH 6`, an incoming odd key moved the sequence to odd values. Two members drew 9, and an upsert
overwrote a row.

**Cause.** The peer computed the values of a sequence from `seqstart`, which `RESTART` and `setval` do not change.

**Fix.** All three searches for stored keys count from the position of the sequence.

**Cost.** An incoming insert takes two more queries while its sequence is unused (time unmeasured). Without the `SELECT` privilege, reading
that position skips one value.

**Test.** `tests/backends/postgresql/test_sequence_positions.py::test_even_sequence_skips_only_even_keys`
