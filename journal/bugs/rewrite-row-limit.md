# Ordinary type changes of large tables were refused

**Found by.** Independent testers (models): operator's tools, and the SQL port

**Symptom.** Above 32 MiB, or 16 MiB through the SQL port, a type change was refused if it widened an identity column, called a function such
as `regexp_replace`, also set a default, stood in a `DO` block, or concerned a column named `serial`.

**Cause.** Such a statement did not count as repeatable, so all rows had to be logged. The test knew a short list of functions, read the
actions that compute no row, and took an altered sequence for a call of `nextval`.

**Fix.** PostgreSQL's catalog says which functions are immutable. Defaults, constraints and type modifiers are skipped. A `DO` block without
writes or dynamic SQL is examined like an `ALTER`. On SQLite, the source of an `INSERT ... SELECT` may have an alias.

**Cost.** A function that is wrongly declared `IMMUTABLE` can give a copy other rows of a large table.

**Test.** `test_ordinary_conversion_has_no_row_limit` in `tests/engine/test_migration_rewrites.py`, and
`test_table_above_the_row_limit_is_converted_with_an_immutable_function`
