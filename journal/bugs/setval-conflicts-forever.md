# A transaction that set its sequence back got 40001 at every attempt

**Found by** a developer (a model), by reading the code.

**Symptom.** `setval` to a stored key and an INSERT in one transaction never got a final error. A one-shot transaction ran for 30 s.

**Cause.** The peer moved the sequence past the key and asked for a retry, which moved it back.

**Fix.** If a session reaches the same stored key twice in a row, it gets 23505. This needs no search for `setval` in functions.
The trigger's error now names its table, so equal keys of two tables do not count.

**Cost.** An interactive transaction still gets 40001 once per connection. An upsert gets 23505 too, where a plain server would update
the stored row. No more queries.

**Test.** `tests/backends/postgresql/test_drawn_keys.py::test_transaction_that_sets_its_sequence_to_a_stored_key_gets_a_final_error`
