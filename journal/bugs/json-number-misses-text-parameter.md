# A JSON number misses a parameter that is already text

Found by an independent tester (a model), SQLite values.

- **Symptom:** at a SQLite member, `$1::text IS NULL OR data->>'k' = $1` omits `{"k": 7}` for `'7'`. So does `data->>'k' = $1::text`.
- **Cause:** SQLite's `->>` returns a number, and PostgreSQL's returns text. Only a comparison whose parameter had no type yet was rewritten.
- **Fix:** the rewrite also applies to a parameter that has the type `text`.
- **Test:** `test_json_number_equals_a_parameter_after_its_text_cast` in `tests/frontends/test_parameter_comparisons.py`
