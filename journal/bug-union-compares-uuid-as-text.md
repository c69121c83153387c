# A lookup in a UNION misses an upper-case UUID

**Found by.** An independent tester (a model), SQL values.

**State.** Open (answers; S1, S17; no regression).

**Symptom.** At a SQLite member, `device = $1` over a derived table with `UNION ALL` misses an upper-case UUID of the second
branch. The same query as a view finds it.

**Cause.** From reading: `TypeResolver._find_output` follows only the first branch, whose column is canonical.

**Test.** `tests/api/test_known_values.py::test_uuid_in_a_union_is_compared_by_value`
