# A sum of booleans was described as a boolean at a SQLite member

**Found by** an independent tester (a model), SQL port.

**Symptom.** With asyncpg, `SELECT *, ok + ok` failed with 42804, as did `-ok` and `(a > 0) + (b > 0)`, also without the `*`.

**Cause.** sqlglot gives arithmetic the type of its operands. SQLite computes an integer.

**Fix.** If an expression's inferred type is boolean, it is inferred again with its arithmetic as `bigint`.

**Cost.** A second inference for such an expression. Not measured.

**Test.** `tests/frontends/test_value_rewrites.py::test_arithmetic_on_booleans_yields_an_integer`
