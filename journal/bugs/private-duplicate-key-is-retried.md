# A duplicate key of a private table was retried

**Found by** an independent tester (a model), clients and connectors.

**Symptom.** An insert whose default drew a stored key of a private table succeeded with a later key, where the server gives 23505.

**Cause.** The peer matched a unique violation to a shared key by the column name alone.

**Fix.** It also looks up the table of the index that the error names.

**Cost.** One catalog query for each shared key with that column name, only after a unique violation; time unmeasured.

**Test.** `tests/backends/postgresql/test_sequence_positions.py::test_duplicate_key_of_a_private_table_is_refused`
