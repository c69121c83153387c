# A parameter's cast to timestamp(3) was refused

**Found by** an independent tester (a model), clients, as a lead. It is a regression since 683fc72.

**Symptom.** At a SQLite member, `CAST($1 AS timestamp(3)) IS NULL` got 0A000.

**Cause.** Only the default precision, 6, was translated. Any other reached the refusal of SQLite's own cast, which yields a number.

**Fix.** A cast of a parameter or a string to a time or a timestamp rounds to its precision, as PostgreSQL does. `WITH TIME ZONE` may
follow the precision. `CAST($1::timestamp(3) AS timestamp(3))` is still refused.

**Cost.** None is known. Speed is unmeasured.

**Test.** `tests/frontends/test_implicit_casts.py::test_cast_rounds_to_its_precision`

**Regression.** Found by an independent tester (a model), clients. `CAST($1 AS timestamp(6))` with `$1::timestamp` failed with 0A000,
because the modifiers differed. A cast to a time type now drops the default precision, 6. No cost is known.
Test: `test_default_precision_is_not_a_second_type`.
