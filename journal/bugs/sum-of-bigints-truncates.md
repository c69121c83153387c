# A sum of bigints divided as an integer

**Found by** a comparison with 683fc72 and PostgreSQL. An unreleased regression of the [fix for untyped divisors](untyped-divisor.md).

**Symptom.** At a SQLite member, `sum(cents) / $1` with an untyped 2 returned 2 instead of 2.5.

**Cause.** The inference gave every sum of integers an integer type. PostgreSQL's sum of `bigint` is `numeric`. Next to an operand
of unknown type, such as a view's computed column, the parameter's text selected the kind of division.

**Fix.** The inference keeps the width of integers and follows views. In a division with a parameter, a sum of bigints is a
decimal, also next to a typed integer. If an unknown type would decide the result, an untyped whole number fails with 42P18, and
the message names the casts.

**Cost.** A statement with `/` and an integer parameter is described first. The quotient has the precision of a float.
`sum(cents) / 2` with a literal keeps SQLite's meaning.

**Test.** `tests/frontends/test_value_meaning.py::test_only_a_sum_of_narrow_integers_divides_as_an_integer`, which also runs on
PostgreSQL, and `test_division_of_an_unknown_type_needs_a_cast`
