# A `CYCLE` sequence returned to its maximum after the wraparound

**Found by** an independent tester (a model), SQL and clients. A regression of ae985f7.

**Symptom.** A shared table with an identity key `MAXVALUE 300 CYCLE` kept its newest 200 rows. Inserts of free keys got 23505.

**Cause.** The search for other members' keys ahead of a sequence found the member's own keys of the previous cycle. A skip also
moved every other sequence to its highest logged value.

**Fix.** A cyclic sequence is not searched, and a skip moves only its own sequence.

**Cost.** A cyclic sequence skips another member's key only if it is within 256 values on arrival.

**Later.** [Recovery](recovery-rewinds-cyclic-sequence.md) had the same mistake.

**Test.** `tests/backends/postgresql/test_sequence_keys.py::test_cyclic_sequence_generates_free_keys_after_the_wraparound`
