# A replay failed on a partition's dropped constraint

**Found by.** Independent tester (a model), restores

**Symptom.** A partition's own `CHECK` was dropped while the peer ran, and a row that violates it was committed. The restore of an
earlier dump stopped at that row.

**Cause.** The log had [the constraints of a new partition](replayed-partition-lacks-definitions.md), but not their removal.

**Fix.** The logged layout identifies each partition's own `CHECK` and `NOT NULL` constraints. When one disappears, the peer logs the
remaining ones before its next write. The replay drops the others, and adds a replacement.

**Cost.** Two optional fields in stored formats. If a partition has such a constraint, each schema check runs one more catalog query.
Writes wait while a removal is logged. All is unmeasured.

**Test.** `test_replay_drops_and_replaces_the_constraints_of_a_partition` in `tests/operations/test_restored_server_definitions.py`

**Limit.** The peer cannot alter a partition that its role does not own. Its owner drops the constraint that the error names.
