# `coalesce` of two columns missed a UUID

**Found by.** An independent tester (a model), SQL values.

**Symptom.** At a SQLite member, `coalesce(a.id, b.id) = $1` missed an upper-case value of the second column.

**Cause.** Only the spellings of the first column counted.

**Fix.** As with UNION, a statement with a conditional expression allows for the spellings of all its tables.

**Cost.** If one of those tables has a non-canonical UUID, only `column = $1` and IN use an index. Not measured.

**Test.** `tests/frontends/test_value_rewrites.py::test_uuid_from_one_of_two_columns_is_compared_by_value`
