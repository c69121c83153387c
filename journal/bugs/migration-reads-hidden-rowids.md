# A large SQLite migration read other rowids after a restore

**Found by.** Independent tester (a model), operator's tools

**Symptom.** `UPDATE customer SET id = rowid` gave other ids to the rows of a restored dump, so payments named other customers.

**Cause.** Above 256 KiB of rows the statement was logged as text, although a dump renumbers hidden rowids.

**Fix.** A statement is not repeatable if it names both a rowid and a table whose rowid is hidden.

**Cost.** Such a statement may produce 32 MiB of rows.

**Test.** `test_statement_with_many_rows_does_not_read_the_hidden_rowids_of_a_copy` in `tests/engine/test_migration_statements.py`
