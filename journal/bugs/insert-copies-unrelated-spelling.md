# An INSERT took the UUID spelling of an unrelated row

**Found by** an independent tester (a model), SQL port. It is a regression of 7394cbe.

**Symptom.** At a SQLite member, an `INSERT` left one column of a unique key to its default. It stored a canonical UUID in the upper
case of a row with another key, so a join omitted the new row.

**Cause.** If one column of the key was unknown, the search for a duplicate ignored the known columns too.

**Fix.** Only rows that match the known columns supply a spelling.

**Cost.** One query per inserted row and stored spelling, if the column spells the value differently. Not measured.

**Open.** An `UPDATE` or an `INSERT ... SELECT` has no known column, and still takes the column's only spelling. Otherwise it could
[duplicate a key](insert-spells-key-twice.md), which is worse. The test's `SELECT` case is an expected failure.

A time has the same limit (`test_update_ignores_the_time_spelling_of_another_key`).

**Failed attempt.** 59f58a18 also read key values from defaults, `SELECT`, `SET` and `WHERE`, and made a differing key canonical. An independent
tester (a model), clients, found that an ORM's `UPDATE` with an unchanged UUID then changed its case, and that two such updates committed a
duplicate key. That is worse, so it was reverted, together with its resolution of an ambiguous target column in `UPDATE ... FROM`,
which was [restored later](update-from-target-type.md).

**Tests.** `test_insert_ignores_the_uuid_spelling_of_another_key` and `test_update_with_an_unchanged_uuid_keeps_its_spelling` in
`tests/frontends/test_value_meaning.py`
