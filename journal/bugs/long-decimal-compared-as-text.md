# A decimal with more digits than a float was compared as text

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, `DELETE ... WHERE fare + tip < $1` with `Decimal(25) / 3` deleted every row, and `HAVING sum(fare) > $1` returned none.

**Cause.** Such a value is bound as text to keep its digits. A column's affinity converts that text, but a computed value has none, and SQLite orders text after every number.

**Fix.** A use that is compared with anything but a stored column, or is an argument of `min` or `max`, is bound as the nearest number. That includes
a view's computed column and a literal with `::numeric`. Stored uses keep their digits.

**Cost.** The comparison has a float's precision, as it has with a `NUMERIC` column: `Decimal(8.1)` equals 8.1. The fingerprint of a keyed write at the SQL port
has the bound decimal, so by the code, a retry of such a statement across the upgrade gets `idempotency_key_reused`. That was not run.

**Failed attempt.** A derived table's column was rounded too, unless a column of its name was stored. An independent tester (a model), SQLite
values, showed that `INSERT ... SELECT *` then committed the rounded value. Such a column has one binding, so it remains text, and its comparison with a computed value is refused.

**Test.** `tests/frontends/test_parameter_comparisons.py::test_long_decimal_is_compared_as_a_number`, and
`test_long_decimal_of_a_derived_table_is_not_compared_as_text`
