# DETACH PARTITION CONCURRENTLY stopped a later restore

**Found by.** Independent tester (a model), restores

**Symptom.** A restore told the operator to add a `CHECK` to the detached table.

**Cause.** That statement turns the bound into a constraint, which the next start recorded. The replay runs a plain `DETACH`, which adds none.

**Fix.** For a table that has just become managed, the comparison does not require a `CHECK` that starts like a partition bound.

**Option not taken.** A replay that adds the constraint would fail after the operator had dropped it and attached the table with a wider bound.

**Cost.** The restored table lacks that constraint, as in earlier releases. It also lacks a `CHECK (x IS NOT NULL AND x ...)` that was
added directly between the backup and the start that made it managed.

**Test.** `test_replay_accepts_a_concurrently_detached_partition` in `tests/operations/test_restored_server_definitions.py`
