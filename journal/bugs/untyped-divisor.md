# A parameter changed the type of a division

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** At a SQLite member, `quantity / $1` with an untyped 2 committed 2.5 to an integer column. Conversely, a `numeric` 2
divided as an integer.

**Cause.** sqlglot makes a quotient a float unless both operands are integers, and the parameter took that type. A whole decimal
was bound as an integer.

**Fix.** A quotient has the type that a product would have, counting the declared types of other parameters. A decimal in a
division is bound as a float.

**Cost.** It made [sums of bigints truncate](sum-of-bigints-truncates.md), which is fixed. A decimal quotient has the precision of a float.

**Test.** `tests/frontends/test_value_meaning.py::test_division_has_the_type_of_its_operands`
