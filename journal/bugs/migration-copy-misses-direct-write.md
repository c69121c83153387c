# A migration marked rows that it had not copied

**Found by.** An independent tester (a model), operator's tools, by reading.

**Symptom.** A script updated or renamed an unmanaged table and then copied it into a managed one. A row that another connection
inserted after the check was updated, or moved with its table, but not copied.

**Cause.** The copy is logged as the rows of the check, and the change as text. The [earlier
refusal](migration-moves-unmanaged-rows.md) covers only changes that follow the copy.

**Fix.** The check takes a digest of each source table under a lock. The reservation compares it, and refuses the migration if it
differs. Refusing every such script would also have refused the ordinary cleanup of a staging table.

**Cost.** Two scans of the sources. On PostgreSQL the check runs twice, because only the first run reveals which tables to lock.

**Test.** `test_copy_of_a_changed_table_misses_no_direct_write`,
`test_migration_copies_each_row_that_it_marks_despite_direct_writes`
