# A directly renamed sequence was not logged

**Found by** a developer (a model), by reading the code.

**Symptom.** After `ALTER SEQUENCE ... RENAME` on another connection, a replay did not advance the sequence past its generated keys.

**Cause.** The capture and the tracker looked up the old name, and got NULL.

**Fix.** If the name is gone, both use the OID that it had at the start. An operation on such a sequence is logged under both names.

**Cost.** One more name lookup per inserted row and sequence.

**Test.** `tests/backends/postgresql/test_sequence_recovery.py::test_renamed_sequence_is_logged`
