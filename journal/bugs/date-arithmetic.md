# Date arithmetic used only the year

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member's SQL port, `DELETE ... WHERE created_at + $1 < $2` with an interval deleted every row.
So did `day + 30 < $1`.

**Cause.** SQLite reads the numeric prefix of a text operand, and orders every number before text.

**Fix.** An interval parameter gets 0A000. In a statement that names a date or a time, each operand that may be one passes through
a function that refuses such text. A check of declared types alone would refuse TIMESTAMP columns that hold Unix times.

**Cost.** Such a statement is parsed once, and calls Python for each operand's value. Storing an interval needs `$1::text`.
HTTP statements, and dates in TEXT columns of a statement that names no other, keep SQLite's arithmetic.

**Test.** `tests/frontends/test_value_meaning.py::test_arithmetic_on_date_text_is_refused`, `test_arithmetic_on_numeric_timestamps_is_accepted`
