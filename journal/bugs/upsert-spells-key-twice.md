# An upsert stored one time key in two spellings

**Found by.** A developer (a model), SQL values.

**Symptom.** At a SQLite member, an upsert of `(0 + 1, $1)` added `09:30:00` beside `09:30`. So did two parameters of one statement.

**Cause.** The row of a computed key is unknown before the execution, and parameters were not compared with each other.

**Fix.** Both get 0A000, which names the spellings and the remedy.

**Cost.** A computed key is also refused if only another row has the other spelling. No more queries.

**Test.** `tests/frontends/test_value_meaning.py::test_upsert_of_a_computed_or_repeated_time_key_is_refused`
