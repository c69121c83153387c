# A lookup in a UNION misses an upper-case UUID

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers; S1, S17; no regression).

**Symptom.** At a SQLite member, `device = $1` over a derived table with `UNION ALL` misses an upper-case UUID of the second
branch. The same query as a view finds it.

**Cause.** From reading: `TypeResolver._find_output` follows only the first branch, whose column is canonical.

**Fix.** In a statement with UNION, a comparison allows for the spellings of all UUID columns of its tables.

**Cost.** One non-canonical column there leaves an index only to `=` and IN.

**Test.** `tests/frontends/test_value_rewrites.py::test_uuid_in_a_union_is_compared_by_value`
