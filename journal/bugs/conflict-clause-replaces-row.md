# ON CONFLICT REPLACE overwrote an unshared row

**Found by.** Independent tester (a model), views and putbacks

**Symptom.** A partner inserted the key of an unshared row of a SQLite table with `ON CONFLICT REPLACE`. That row and its children
were deleted, under `conflict = "reject"`.

**Cause.** Derived putbacks rely on the constraint's error, which the clause suppresses.

**Fix.** If a generated `INSERT` or `UPDATE` deletes a row of such a table and then writes one with the same unique value, it fails with `unique_violation`.

**Options not taken.** `OR ABORT` also overrides the `OR REPLACE` and `OR IGNORE` of the table's triggers, which would reject
valid rows.

**Cost.** None measured.

**Failed attempt.** Judging by the first operation on the table let a `BEFORE` trigger hide the deletion, or look like one.
An independent tester (a model, rules) showed both.

**Test.** `tests/engine/test_key_updates.py::test_conflict_clause_does_not_replace_a_row`
