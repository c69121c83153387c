# An INSERT took the UUID spelling of an unrelated row

**Found by** an independent tester (a model), SQL port. It is a regression of 7394cbe.

**Symptom.** At a SQLite member, an `INSERT` left one column of a unique key to its default. It stored a canonical UUID in the upper
case of a row with another key, so a join omitted the new row.

**Cause.** If one column of the key was unknown, the search for a duplicate ignored the known columns too.

**Fix.** Only rows that match the known columns supply a spelling.

**Cost.** One query per inserted row and stored spelling, if the column spells the value differently. Not measured.

**UPDATE and INSERT ... SELECT.** These had no known column, and still took the column's only spelling, so as not to
[duplicate a key](bug-insert-spells-key-twice.md). For a UUID, the peer now also reads constant defaults, the `SELECT` list, `SET` and the
equalities of `WHERE`. A key that differs is canonical, and one that matches takes the row's spelling. If an unknown column decides, the
write fails with 0A000. The exception is a spelling that is also the only one in all single-column keys: in a database that is all upper
case, a canonical child would miss its parent.

The new tests also showed that `UPDATE ... FROM` looked up no spelling if another table had a column with the target's name. The
inference now resolves that name to the updated table.

That costs the refusal, and one lookup per single-column UUID key for each such parameter, after one scan of that key per process.
Not measured. In an upper-case database without a parent row, a new key is now canonical, as with `INSERT ... VALUES`.

**Open.** A time still takes the column's only spelling. Equal times in different keys are ordinary, so the refusal would fail
`test_new_key_may_have_the_time_of_other_rows` (from reading; not tried).
`test_update_ignores_the_time_spelling_of_another_key` is an expected failure.

**Test.** `tests/api/test_value_meaning.py::test_insert_ignores_the_uuid_spelling_of_another_key` and the tests after it
