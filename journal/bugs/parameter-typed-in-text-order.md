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

**Test.** `tests/frontends/test_implicit_casts.py::test_first_analyzed_occurrence_types_a_parameter` and the test after it

## The 42P18 for `->>`

**Found by** an independent tester (a model), clients, who reported that cost as a regression.

**Alternative.** Skipping the refusal was not built: SQLite's `->>` can return a number, which never equals a text, so rows would be omitted.

**Fix.** Where the peer would refuse a parameter that has a cast to text elsewhere, `emulation/json_text.py` gives the `->>` operand of `=`
or `<>` PostgreSQL's value: for a number or a boolean, the JSON text from `->`. The result of `replace` now has the type text.

**Cost.** For those values, the path is evaluated twice per row, and no index on the expression applies. Speed is unmeasured.
Other comparisons and operands, such as `<`, `IN` or `json_extract`, still get 42P18.

**Open.** If the path is a parameter too, sqlglot gives `->>` the type json, so nothing is refused or rewritten, and a JSON number is missed.
The new tests found that. No fix was tried: an unknown type would also refuse `data->>$1 = $2` for a string of digits, which works.

**Tests.** Those with `json` or `text_function` in their names, in the same file. `test_later_text_cast_does_not_hide_an_unknown_type`
now uses `json_extract`, because its `->>` returns the right row.
