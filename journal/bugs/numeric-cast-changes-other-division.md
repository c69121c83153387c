# A cast to NUMERIC changes an unrelated division

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, `SELECT CAST(sum(cents) AS NUMERIC) ... GROUP BY unixepoch(at) / 3600` returns one group per
second instead of one per hour.

**Cause.** From reading: `_rewrite_operators` rewrites each division with a decimal operand, and its `TypeResolver` takes
`unixepoch` for a decimal.

**Fix.** The rewrite takes `unixepoch` for an integer.

**Cost.** None known.

**Test.** `tests/frontends/test_value_rewrites.py::test_numeric_cast_keeps_another_integer_division`
