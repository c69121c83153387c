# A decimal quotient has only 53 bits

**Found by.** An independent tester (a model), SQL.

**Symptom.** At a SQLite member, `sum(bigint) / $1` gives 2^53 for (2^54 + 2) / 2.

**Cause.** A decimal division [runs on floats](bug-untyped-divisor.md).

**Open.** SQLite has only 64-bit integers and floats, so no value holds a quotient such as 2^53 + 1.5. Integer division, the earlier
behavior, [dropped the fraction of small values](bug-sum-of-bigints-truncates.md). Not tried: a function that returns an integer for a whole
quotient, which would make an enclosing division truncate.

**Cost.** None.

**Test.** `tests/api/test_value_rewrites.py::test_decimal_quotient_keeps_more_than_53_bits`
