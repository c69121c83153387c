# A transaction compares the UUIDs that it has copied as text

**Found by.** An independent tester (a model), SQL values.

**State.** Partly fixed (answers, deletes rows; S1, S17; the deletion is a regression from 3225e61, and 683fc72 has it too).

**Symptom.** At a SQLite member, `INSERT ... SELECT` copies an upper-case UUID into an empty table. In that transaction, `=
$1` misses the row and `DELETE ... WHERE device <> $1` removes it.

**Cause.** From reading: `SpellingTracker` sees only commits, and `UncommittedSpellings` only parameters, literals and
results, so the column counts as canonical.

**Fix.** A comparison also allows for the spellings of the tables and views that the transaction's writes name, or of all
tables if one of those has a trigger. After a write or a trigger with a text function or `||`, it allows for all
usual spellings (`test_computed_uuid_is_compared_by_value`). Still open: `=` and IN miss a computed spelling in mixed case until it is
returned or committed.

**Cost.** Such a comparison locks eight keys per UUID, and only `=` and IN use an index.

**Test.** `tests/frontends/test_value_rewrites.py::test_copied_uuid_is_compared_by_value`
