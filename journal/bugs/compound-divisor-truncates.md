# A division of a NUMERIC cast by a JSON value truncated

**Found by.** An independent tester (a model), SQL values.

**Symptom.** At a SQLite member, `CAST(x AS NUMERIC) / data->>'n'` gave 0 for 1 / 2.

**Cause.** The parser records no source offsets for a right operand with `->>`, `||` or COLLATE, so the rewrite skipped it.

**Fix.** The rewrite uses the offset of the leftmost part of that operand.

**Cost.** None known.

**Test.** `tests/frontends/test_value_rewrites.py::test_numeric_cast_keeps_its_fraction_with_a_compound_divisor`
