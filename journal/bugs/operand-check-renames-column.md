# The operand check renames a result column

**Found by.** An independent tester (a model), SQL values.

**State.** Fixed (answers, minor; S1, S17; regression of 65cd1c5).

**Symptom.** At a SQLite member, the column `strftime('%s', at) / 3600` is named `dejima_check_operand(strftime('%s', at)) /
3600`, so a lookup by name fails.

**Cause.** From reading: SQLite names a column without an alias by its text, which `_rewrite_operators` has changed.

**Fix.** A rewritten result column gets its original text as an alias.

**Cost.** None known.

**Test.** `tests/frontends/test_value_rewrites.py::test_arithmetic_keeps_the_column_name`
