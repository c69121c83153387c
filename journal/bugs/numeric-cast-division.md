# A division by a cast to NUMERIC truncated

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, SQLAlchemy's `cents / 100` stored 12 for 1250. Conversely, `unixepoch(at) / $1` was a float.

**Cause.** SQLAlchemy casts the divisor to NUMERIC, which in SQLite keeps an integer. `unixepoch` counted as a decimal.

**Fix.** In a statement with such a cast, a division with a decimal operand first divides by 1.0. In a division, `unixepoch` is an
integer unless it may have the modifier `subsec`.

**Cost.** The statement is parsed once. The quotient has the precision of a float.

**Test.** `tests/frontends/test_value_meaning.py::test_division_with_a_numeric_cast_keeps_its_fraction`, `test_unixepoch_divides_as_an_integer`
