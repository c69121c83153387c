# A decimal quotient has only 53 bits

**Found by.** An independent tester (a model), SQL.

**Symptom.** At a SQLite member, `sum(bigint) / $1` gives 2^53 for (2^54 + 2) / 2.

**Cause.** A decimal division [runs on floats](untyped-divisor.md).

**Fix.** A function encloses each decimal division that has a parameter or stands beside a cast to NUMERIC, and refuses a float
of 2^53 or more with 0A000. Over HTTP that applies to statements that divide with a decimal parameter. Other divisions keep SQLite's meaning.

The new test also showed that a whole decimal parameter and a JSON value divided as integers: `'[5]' ->> 0 / $1` gave 1 for 4.
The decimal operand now decides if the quotient has no numeric type.

**Options rejected on reading.** No SQLite value holds 2^53 + 1.5, and an integer for a whole quotient would make an enclosing
division truncate. Refusing a large dividend would refuse the conversion of nanosecond timestamps to seconds.

**Cost.** One Python call per evaluation, and one more parse per statement text. Not measured. A large quotient is refused even if it is
exact, and a smaller one still has the precision of a float. In a comparison of 61 statements with 4 kinds of parameter, on both ports,
only such divisions of an untyped value and one column name with a comment changed.

**Test.** `tests/frontends/test_value_rewrites.py::test_decimal_quotient_above_53_bits_is_refused` and the three tests after it
