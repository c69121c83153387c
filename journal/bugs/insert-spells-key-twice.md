# A plain INSERT stored one time key in two spellings

**Found by** a developer (a model), SQL values.

**Symptom.** At a SQLite member, an `INSERT` of `(0 + 1, $1)` added `09:30:00` beside `09:30` under a primary key. So did an `UPDATE`
of the time alone, and two parameters of one statement.

**Cause.** A parameter took a stored spelling only if the rest of its key was known before the execution.

**Fix.** With an unknown rest, it takes the column's only spelling of that value. Parameters that may be in one key take the first
one's spelling. The unique index then reports 23505.

**Cost.** Such a parameter can be stored in another row's spelling. No more queries, and no new refusal of a valid write.

**Open.** If the column already has the value in two spellings, the parameter stays as sent, and can duplicate a key. The
[refusal of upserts](upsert-spells-key-twice.md) was not extended to this case: an ORM's `UPDATE` and `INSERT ... SELECT` also have
an unknown rest. `test_insert_does_not_duplicate_a_computed_key_among_two_spellings` is an expected failure.

**Test.** `tests/frontends/test_value_meaning.py::test_write_does_not_duplicate_a_computed_or_repeated_time_key`
