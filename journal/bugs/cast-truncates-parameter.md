# A cast of a parameter truncated its other uses

**Found by** an independent tester (a model), SQL port. For `CAST`, it is a regression of 216309f.

**Symptom.** At a SQLite member, `VALUES ($1, CAST($1 AS DATE))` stored midnight in a timestamp column. `$1::date` did the same, and
`$1::numeric(5, 1)` rounded every `$1`.

**Cause.** The cast converted the one value that all occurrences of the parameter use.

**Fix.** If the parameter also occurs without the cast, the cast converts a copy. An untyped parameter that occurs before its cast to
a date, a time or a timestamp takes the type of its context, if that implies one.

**Cost.** Such a statement is translated twice when it is prepared. Not measured. Its translated text changes, and so does the
fingerprint that is stored with an idempotency key.

**Test.** `tests/frontends/test_value_meaning.py::test_cast_does_not_truncate_other_uses_of_a_parameter` and the test after it
