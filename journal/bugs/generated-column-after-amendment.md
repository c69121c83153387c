# A generated column kept the value of a discarded time

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A member's `updated_at` was replaced with the agreed one. Another group got the column that is generated from it with
the discarded time, and later writes got `copies_differ`.

**Cause.** The replacement changed one value of the image, and the database recomputed the generated columns only when it stored
the row.

**Fix.** The replacement runs once in a savepoint, and the image takes the generated columns that it reads back.

**Cost.** One more write and lookup for each replaced value of a table with generated columns.

**Test.** `tests/engine/test_equal_copies.py::test_generated_column_follows_an_agreed_value`
