# A parameter took its type from its first occurrence in the text

**Found by** an independent tester (a model), clients. For dates, it is a regression of ecfd729.

**Symptom.** At a SQLite member, `UPDATE ride SET billed_on = $1::date WHERE started < $1` compared an untyped timestamp as midnight,
and updated the wrong rows. `WHERE active = $1 OR $1::text IS NULL` returned no row.

**Cause.** PostgreSQL analyzes `FROM` before the select list, and an `UPDATE`'s `WHERE` before `SET`. The peer used the order of the
text. A cast to text typed the parameter wherever it stood.

**Fix.** The occurrences are sorted in PostgreSQL's order of clauses. A later cast to `text` or `varchar` converts only a copy.
Casts to other types, such as numbers, still type all occurrences: a copy of the float 3.0 would not convert to an integer.

**Cost.** `body ->> 'a' = $1 OR $1::text IS NULL` now gets 42P18 for a value that looks like a number or a boolean, as it does without
the cast. It was right before if the operand was text, and wrong if it was a number. The remedy is a cast on the first `$1`.
The translated text of a statement with a new copy changes, and so does the fingerprint of its idempotency key. Speed is unmeasured.

**Test.** `tests/api/test_implicit_casts.py::test_first_analyzed_occurrence_types_a_parameter` and the test after it

**Open.** An independent tester (a model), clients, reported that 42P18 as a regression. It stays: SQLite's `->>` can return a number,
which never equals a text parameter, so rows would be omitted. `test_json_text_is_compared_before_a_text_cast` is an expected failure.
