# An INSERT converted a parameter by the wrong column after a generated one

**Found by** an independent tester (a model), clients.

**Symptom.** At a SQLite member, `INSERT INTO line VALUES (1, 3, $1)` committed `'01234'` as `'1234'` in a `TEXT` column that follows a
generated `NUMERIC` column. `'abc'` got 22P02.

**Cause.** Without a column list, type inference counted generated columns, which SQLite omits.
[An earlier fix](fraction-in-integer-column.md) had omitted them only for rounding.

**Fix.** A relation names its generated columns, and inference and rounding share one implicit column list.

**Cost.** One more pass over the columns of a statement's tables per description. Not measured.

**Test.** `tests/frontends/test_implicit_casts.py::test_parameter_after_a_generated_column_gets_the_type_of_its_own`
