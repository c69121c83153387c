# `CAST($1 AS DATE)` was refused at a SQLite member

**Found by** an independent tester (a model), SQL port. It is a regression of 68afd79.

**Symptom.** The optional filter `CAST($1 AS DATE) IS NULL OR day = $1` got 0A000.

**Cause.** The port converted the operand of a `CAST` only for UUID, and the member refuses a cast that would yield a number.

**Fix.** A `CAST` of a parameter or a string literal to a date, time, timestamp or JSON type is translated like `::`.

**Cost.** None expected. Not measured.

**Test.** `tests/frontends/test_value_rewrites.py::test_cast_of_a_parameter_or_a_literal_equals_the_cast_operator`
