# An incoming key moved a restarted sequence back

**Found by** a developer (a model), by reading the code.

**Symptom.** After `RESTART WITH 1000000`, another member inserted key 5, and the sequence continued in that member's range.

**Cause.** `pg_sequence_last_value` is NULL until the first use, which the peer took for the start of the sequence.

**Fix.** The peer then calls `nextval` to find the position. Reading the sequence as a table would need another privilege.

**Cost.** That can skip one value.

**Test.** `tests/backends/postgresql/test_sequence_recovery.py::test_incoming_key_does_not_move_a_restarted_sequence_back`
