# The type of a computed column ignored a parameter's cast

**Found by** following a lead of an independent tester (a model).

**Symptom.** At a SQLite member, asyncpg got 42804 for `SELECT id * $1::float8`.

**Cause.** The port removes the cast before it infers types, so it described the column as `bigint`.

**Fix.** The inference of result columns gets the parameters that are cast to `float8` or `numeric`.

**Cost.** None.

**Test.** `tests/frontends/test_cast_parameters.py`
