# Standbys and snapshots kept erased rows in free pages

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** A SQLite standby's file held deleted rows of an unmanaged table after the erasure deadline.

**Cause.** The import of tables, which also installs table images in a mirror's snapshot, ran without `secure_delete`.

**Fix.** Its connection sets that pragma.

**Cost.** An import also writes the pages that it frees.

**Test.** `test_import_overwrites_the_rows_that_it_deletes`
