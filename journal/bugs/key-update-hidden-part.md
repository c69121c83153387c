# A key update lost the hidden part of a column

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A member shared `mills / 10` and had a written putback. A key update turned its 12345 into 12340.

**Cause.** Every column that an output or an `IN` filter reads counted as determined by the shared row, so the replacement seemed
harmless.

**Fix.** Only injective outputs and filters with one constant determine a column (`rules/views/private_data.py`).

**Cost.** Such a share rejects key updates that it cannot run as one `UPDATE`, unless it has `policy.key_update = "replace"`.

**Test.** `tests/engine/test_key_updates.py::test_hidden_part_of_a_column_is_private_data`
